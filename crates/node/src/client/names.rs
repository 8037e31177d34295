//! Between what clients write and read, and the ids and integers inside.

mod retired;

use echelon_api::{
    self as api, ApiError, Capabilities, CommandKind, ErrorCode, EventClass, NewEvent, Position, Readings,
};
use echelon_crdt::{Action, Body, CommandId, Entry, IdSet, MILLISECOND, Point, StreamId, Time, Values};
use echelon_incident::{NodeId, ReadingKind, name};

use super::Lookup;
use super::{Outcome, bad_request};
use crate::coding::{hex, parse_hex};
use echelon_crdt::{EventId, TrackId};

const SUGGESTED_MAX: usize = 3;
const NO_FIX: Point = Point { lat: 0, lon: 0 };

/// What is kept of an event's position and readings, and why the rest is not.
#[derive(Default)]
pub struct Measured {
    pub point: Option<Point>,
    pub readings: Values,
    pub ignored: Vec<String>,
}

pub fn digest(digest: u64) -> String {
    format!("{digest:016x}")
}

pub fn position(point: Point) -> Position {
    let degrees = |steps| f64::from(steps) / Point::STEPS_PER_DEGREE;
    Position { lat: degrees(point.lat), lon: degrees(point.lon) }
}

pub fn parse_position(Position { lat, lon }: Position) -> Outcome<Point> {
    if !(lat.abs() <= 90.0 && lon.abs() <= 180.0) {
        return Err(bad_request(format!(
            "position {lat}, {lon} is not on Earth; lat is within ±90 and lon within ±180"
        )));
    }
    let steps = |degrees: f64| (degrees * Point::STEPS_PER_DEGREE).round() as i32;
    Ok(Point { lat: steps(lat), lon: steps(lon) })
}

pub fn check_length(what: &str, text: &str, bytes_max: usize) -> Outcome<()> {
    let message = || format!("{what} is {} bytes long; the most is {bytes_max}", text.len());
    if text.len() <= bytes_max { Ok(()) } else { Err(ApiError::new(ErrorCode::TooLarge, message())) }
}

fn not_in_catalogue<'a>(what: &str, name: &str, known: impl Iterator<Item = &'a str>) -> ApiError {
    bad_request(format!(
        "{name:?} is not a {what} of this incident; its catalogue has {}",
        known.collect::<Vec<_>>().join(", ")
    ))
}

impl Lookup<'_> {
    pub fn name(&self, node: NodeId) -> String {
        self.replica.name(node)
    }

    pub fn sorted_names(&self, devices: &IdSet) -> Vec<String> {
        let mut names = Vec::from_iter(devices.iter().flat_map(|device| self.replica.names_on_roll(NodeId(device))));
        names.sort();
        names
    }

    pub fn find(&self, name: &str) -> Outcome<NodeId> {
        self.replica.find(name).ok_or_else(|| self.unknown_name(name))
    }

    pub fn unknown_name(&self, name: &str) -> ApiError {
        // Units that share a name have their parents' before it.
        let (tree, ending) = (&self.incident.tree, format!("-{}", name::fold(name)));
        let units = tree.units_in(tree.top());
        let units = units.iter().filter(|&unit| !tree.is_hosted(NodeId(unit)));
        let units = units.map_while(|unit| Some(tree.listing(NodeId(unit))?.name));
        let meant: Vec<&str> = units.filter(|unit| name::fold(unit).ends_with(&ending)).take(SUGGESTED_MAX).collect();
        let advice = match meant.as_slice() {
            [] => "the roster has their names, and `ic` is everyone".to_owned(),
            meant => format!("give the full name, such as {}", meant.join(" or ")),
        };
        let message = format!("{} knows no unit or device named {name:?}; {advice}", self.name(self.me));
        ApiError::new(ErrorCode::NotFound, message)
    }

    pub fn find_target(&self, name: &str) -> Outcome<NodeId> {
        let target = self.incident.tree.place(self.find(name)?);
        self.refuse_repeater(target, "has no members and takes no orders; name a unit or a device")?;
        let fate = if self.incident.tree.is_retired(target) { "retired with its unit" } else { "revoked" };
        let message = || format!("{name:?} has been {fate}; enrol a new radio under that name first");
        if self.replica.is_on_roster(target) || self.replica.leaving().contains(target.0) {
            Ok(target)
        } else {
            Err(ApiError::new(ErrorCode::NotFound, message()))
        }
    }

    /// A higher unit's name gives the crew that it hosts.
    pub fn find_crew(&self, name: &str) -> Outcome<NodeId> {
        let tree = &self.incident.tree;
        if !tree.is_unit(self.find(name)?) {
            return Err(bad_request(format!("{name} is not a crew; the roster has the name of each device's crew")));
        }
        let unit = tree.place(self.find_serving_unit(name)?);
        self.refuse_repeater(unit, super::NO_MEMBERS)?;
        [unit].into_iter().chain(tree.hosted_by(tree.place(unit))).rfind(|&crew| tree.is_crew(crew)).ok_or_else(|| {
            let advice = "name a crew, or have a command post that has caught up reassign the device";
            bad_request(format!("{name} is not a crew, and no device has worked directly for it yet; {advice}"))
        })
    }

    pub fn command_name(&self, CommandId { stream, number }: CommandId) -> String {
        format!("{}.{}.{}.{number}", self.incident.tree.code(stream.issuer), stream.epoch, hex(stream.incarnation))
    }

    pub fn parse_command_id(&self, text: &str) -> Option<CommandId> {
        let mut parts = text.rsplitn(4, '.');
        let (number, incarnation) = (parts.next()?.parse().ok()?, parse_hex(parts.next()?)?);
        let (epoch, issuer) = (parts.next()?.parse().ok()?, self.incident.tree.find_code(parts.next()?)?);
        Some(StreamId { issuer, epoch, incarnation }.command(number))
    }

    /// A command whose body this node holds.
    pub fn in_full(&self, id: CommandId) -> Option<(CommandId, &Entry, &Body)> {
        let entry = self.replica.commands().get(&id)?;
        Some((id, entry, entry.body.as_deref()?))
    }

    pub fn find_command(&self, text: &str) -> Outcome<(CommandId, &Entry, &Body)> {
        let found = self.parse_command_id(text).and_then(|id| self.in_full(id));
        found.ok_or_else(|| match self.progress.ready {
            true => ApiError::new(
                ErrorCode::NotFound,
                format!("this node holds no command {text:?}; check the id, or ask its issuer"),
            ),
            false => ApiError::new(
                ErrorCode::CatchingUp,
                format!("this node is catching up and has no command {text:?} yet; try again"),
            ),
        })
    }

    pub fn describe_action(&self, action: &Action) -> (CommandKind, Option<String>) {
        match action.destination() {
            Some(to) => (CommandKind::Reassign, Some(self.name(to))),
            None if action.is_evacuation() => (CommandKind::Evacuate, None),
            None => (CommandKind::Notice, None),
        }
    }

    pub fn describe(&self, id: CommandId, entry: &Entry, body: &Body) -> api::Command {
        let (kind, to) = self.describe_action(&body.action);
        let note = to.as_ref().filter(|_| entry.cancel.is_some()).map(|to| {
            format!("Cancelling moves no one back. Those who have joined {to} stay there until they are reassigned.")
        });
        let (state, replaced_by) =
            (self.state_of(id, entry), self.command_names(self.replica.routes().replaced_by(id)));
        let (rivals, replaces) =
            (self.command_names(self.replica.rivals_of(id)), self.names_replaced_by(id, &body.action));
        let goes_on = || format!("This route is cancelled, but the evacuation goes on by {}.", rivals.join(" and "));
        let note = note.or_else(|| (entry.cancel.is_some() && !rivals.is_empty()).then(goes_on));
        let (issuer, target) = (self.name(id.issuer()), self.name(entry.header.target));
        let (id, text) = (self.command_name(id), body.text.clone());
        let targets = entry.list().into_iter().flat_map(|list| list.iter().map(|node| self.name(NodeId(node))));
        let (target_names, area, doubts) = (targets.collect(), entry.area().map(super::show_area), Vec::new());
        api::Command {
            id,
            issuer,
            by: body.action.leader().map(|leader| self.name(leader)),
            kind,
            target,
            target_names,
            area,
            zone: body.action.zone().map(position),
            replaces,
            replaced_by,
            rivals,
            text,
            to,
            state,
            spared: false,
            unmoved: None,
            note,
            doubts,
        }
    }

    pub fn age_ms(&self, at: Option<Time>) -> Option<u64> {
        at.map(|at| (self.now.saturating_sub(at).max(0) as u64).div_ceil(MILLISECOND as u64))
    }

    pub fn readings(&self, values: &Values) -> Readings {
        let named = |(place, steps): (u8, i32)| {
            let kind = self.incident.settings.catalogue.readings.get(usize::from(place))?;
            Some((kind.name.clone(), kind.value(steps.into())))
        };
        values.iter().filter_map(named).collect()
    }

    /// A broken sensor costs only its own value. A mistake of the client's refuses telemetry, but never a critical event.
    pub fn parse_measured(&self, event: &NewEvent) -> Outcome<Measured> {
        let is_critical = event.class == EventClass::Critical || event.kind.as_deref().is_some_and(api::is_mayday_kind);
        let mut measured = Measured::default();
        let excuse = |mistake: ApiError| if is_critical { Ok(mistake.message) } else { Err(mistake) };
        let is_lost = event.position.is_some_and(|at| !(at.lat.is_finite() && at.lon.is_finite()));
        match event.position.map(parse_position) {
            Some(Ok(NO_FIX)) => measured.ignored.push("position 0, 0 is what a receiver gives with no fix".to_owned()),
            Some(Err(_)) if is_lost => measured.ignored.push("the position is not a number".to_owned()),
            Some(Ok(point)) => measured.point = Some(point),
            Some(Err(mistake)) => measured.ignored.push(excuse(mistake)?),
            None => {}
        }
        for (name, &value) in &event.readings {
            let range = self.incident.settings.ranges.of(name);
            match self.parse_reading(name, value) {
                Ok((place, Ok(steps))) if range.contains(&value) => measured.readings.set(place, steps),
                Ok((_, Err(beyond))) => measured.ignored.push(beyond),
                Ok(_) => measured.ignored.push(format!(
                    "{name} is {value}; a working sensor gives {} to {}",
                    range.start(),
                    range.end()
                )),
                Err(mistake) => measured.ignored.push(excuse(mistake)?),
            }
        }
        let says_more = is_critical || measured.point.is_some() || event.kind.is_some() || event.text.is_some();
        if !says_more && (is_lost || !event.readings.is_empty()) && measured.readings.is_empty() {
            return Err(bad_request(format!("nothing is left to save: {}", measured.ignored.join(", and "))));
        }
        Ok(measured)
    }

    /// Its place in the catalogue, and its steps or why it has none.
    fn parse_reading(&self, name: &str, value: f64) -> Outcome<(u8, Result<i32, String>)> {
        let catalogue = &self.incident.settings.catalogue;
        let known = catalogue.readings.iter().map(|kind| kind.name.as_str());
        let place = catalogue.reading(name).ok_or_else(|| not_in_catalogue("reading", name, known))?;
        let kind = &catalogue.readings[usize::from(place)];
        let most = kind.value(ReadingKind::STEPS_MAX.into());
        Ok((place, kind.quantise(value).ok_or_else(|| format!("{name} is {value:?}; it must be within ±{most}"))))
    }

    pub fn capabilities(&self, values: &Values) -> Capabilities {
        let names = &self.incident.settings.catalogue.capabilities;
        values.iter().map(|(place, amount)| (names[usize::from(place)].clone(), amount.into())).collect()
    }

    pub fn parse_capabilities(&self, capabilities: &Capabilities) -> Outcome<Values> {
        let catalogue = &self.incident.settings.catalogue;
        let parse = |(name, &amount): (&String, &i64)| {
            let known = catalogue.capabilities.iter().map(String::as_str);
            let place = catalogue.capability(name).ok_or_else(|| not_in_catalogue("capability", name, known))?;
            let out_of_range =
                || bad_request(format!("{name} is {amount}; give a whole number from 0 to {}", i32::MAX));
            Ok((place, i32::try_from(amount).ok().filter(|&amount| amount >= 0).ok_or_else(out_of_range)?))
        };
        capabilities.iter().map(parse).collect()
    }

    pub fn log_name(&self, id: TrackId, class: EventClass) -> String {
        format!(
            "{}.{}.{}",
            self.incident.tree.code(id.device),
            hex(id.incarnation),
            if class == EventClass::Critical { 'c' } else { 't' }
        )
    }

    pub fn mayday_name(&self, id: EventId) -> String {
        format!("{}.{}", self.log_name(id.track, EventClass::Critical), id.number)
    }

    pub fn parse_mayday_name(&self, name: &str) -> Option<EventId> {
        let (log, number) = name.rsplit_once(".c.")?;
        let (device, incarnation) = log.rsplit_once('.')?;
        let track = TrackId { device: self.incident.tree.find_code(device)?, incarnation: parse_hex(incarnation)? };
        Some(track.event(number.parse().ok()?))
    }
}
