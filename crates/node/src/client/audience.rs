//! Whom a new order names, and which devices that is as far as this node knows.

use echelon_api::{self as api, ApiError, CommandKind, ErrorCode, NewCommand, Position, TARGETS_MAX};
use echelon_crdt::{Action, Area, Audience, Ground, IdSet, Point};
use echelon_incident::{NodeId, Topology};
use geo::algorithm::validation::InvalidPolygon;
use geo::{Area as _, Validation};

use super::names::parse_position;
use super::routes::{action_of, parse_zone};
use super::{Lookup, Outcome, bad_request, position};

/// Less than this is a line, but for rounding.
const SQUARE_METRES_MIN: f64 = 1.0;

/// By the last position that this node has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Whereabout {
    Inside,
    Unknown,
    Outside,
}

pub fn show_area(area: &Area) -> api::Area {
    let degrees = |point| {
        let Position { lat, lon } = position(point);
        [lon, lat]
    };
    api::Area {
        coordinates: area.rings().map(|ring| ring.clone().chain(ring.take(1)).map(degrees).collect()).collect(),
    }
}

fn parse_ring(ring: &[[f64; 2]]) -> Outcome<Vec<Point>> {
    let point = |&[lon, lat]: &[f64; 2]| {
        parse_position(Position { lat, lon }).map_err(|_| {
            bad_request(format!(
                "the area's point [{lon}, {lat}] is not on Earth; give degrees of WGS 84, with the longitude first"
            ))
        })
    };
    if ring.iter().zip(ring.iter().cycle().skip(1)).any(|(from, to)| (180.0..=360.0).contains(&(to[0] - from[0]).abs()))
        && ring.iter().all(|at| point(at).is_ok())
    {
        return Err(bad_request("the area crosses the 180th meridian; give an order for each side of it"));
    }
    let mut points = ring.iter().map(point).collect::<Outcome<Vec<_>>>()?;
    points.dedup();
    let first = points.first().copied();
    points.pop_if(|last| Some(*last) == first);
    Ok(points)
}

fn parse_area(given: &api::Area) -> Outcome<Area> {
    let rings = given.coordinates.iter().map(|ring| parse_ring(ring)).collect::<Outcome<Vec<_>>>()?;
    let count: usize = rings.iter().map(Vec::len).sum();
    if count > Area::POINTS_MAX {
        let message = format!("the area has {count} points, and the most is {}; draw it more simply", Area::POINTS_MAX);
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    let (area, empty) = (Area::new(&rings), "the area is empty; give at least three points that are not in one line");
    let polygon = area.on_ground().polygon;
    if rings.iter().any(|ring| ring.len() < 3)
        || geo::ConvexHull::convex_hull(&polygon).unsigned_area() < SQUARE_METRES_MIN
    {
        return Err(bad_request(empty));
    }
    match polygon.check_validation() {
        Ok(()) => Ok(area),
        Err(InvalidPolygon::SelfIntersection(_)) => {
            Err(bad_request("the area's outline crosses itself; give its points in order, once round"))
        }
        Err(fault) => Err(bad_request(format!("the area's holes do not lie apart within its outline: {fault}"))),
    }
}

impl Lookup<'_> {
    /// The target of each command that an order takes, and its action unless that is a plain one. A name that was given to several
    /// radios means each of them that this unit may command, and the last is the latest.
    pub fn addressees(&self, command: &NewCommand) -> Outcome<Vec<(NodeId, Option<Action>)>> {
        if self.is_device {
            let message =
                "a device can't issue commands unless it leads a unit; call the node of a unit above the target";
            return Err(ApiError::new(ErrorCode::WrongTier, message));
        }
        if self.incident.tree.is_repeater(self.me) {
            let message = "a repeater gives no orders; call the node of a unit above the target";
            return Err(ApiError::new(ErrorCode::WrongTier, message));
        }
        let zone = parse_zone(command)?;
        if !command.replaces.is_empty() {
            return self.replacing(command, zone);
        }
        let NewCommand { kind, target, targets: names, area, .. } = command;
        let own_unit = vec![self.incident.tree.place(self.me)];
        let (targets, audience) = match (&target[..], &names[..], area) {
            ("", [], None) => return Err(bad_request("the order is for no one; give `target`, `targets` or `area`")),
            (_, [], None) => (self.under_command(target, *kind)?, None),
            _ if *kind == CommandKind::Reassign => {
                return Err(bad_request("a reassign takes neither `targets` nor `area`; give one for each `target`"));
            }
            ("", [], Some(area)) => (own_unit, Some(Audience::Area(parse_area(area)?))),
            (_, [], Some(area)) => (self.under_command(target, *kind)?, Some(Audience::Area(parse_area(area)?))),
            ("", _, None) => (own_unit, Some(Audience::List(self.parse_list(names, *kind)?))),
            (_, _, None) => return Err(bad_request("give `target` or `targets`, not both")),
            (_, _, Some(_)) => return Err(bad_request("an `area` takes one `target`, and no `targets`")),
        };
        let action = action_of(*kind, audience, zone, Box::default());
        Ok(targets.into_iter().map(|target| (target, action.clone())).collect())
    }

    fn parse_list(&self, names: &[String], kind: CommandKind) -> Outcome<IdSet> {
        if names.len() > TARGETS_MAX {
            let message =
                format!("`targets` has {} names, and the most is {TARGETS_MAX}; name their units", names.len());
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        let nodes = names.iter().map(|name| self.under_command(name, kind)).collect::<Outcome<Vec<_>>>()?;
        Ok(nodes.into_iter().flatten().map(|node| node.0).collect())
    }

    /// Whether a client's terms name the audience of an order that this node has given, wherever those have gone since.
    pub fn is_same_audience(&self, command: &NewCommand, target: NodeId, action: &Action) -> bool {
        if parse_zone(command).ok() != Some(action.zone()) {
            return false;
        }
        if !command.replaces.is_empty() || !action.replaces().is_empty() {
            let is_replaced =
                |name: &String| self.parse_command_id(name).is_some_and(|old| action.replaces().contains(&old));
            return !command.replaces.is_empty() && command.replaces.iter().all(is_replaced);
        }
        let name = |node| echelon_incident::name::lower(&self.name(node));
        let named = |given: &str| self.find(given).ok().map(|node| name(self.incident.tree.place(node)));
        let has_target = match &command.target[..] {
            "" => target == self.incident.tree.place(self.me),
            given => named(given) == Some(name(target)),
        };
        let (list, area) = match action.audience() {
            Some(Audience::List(nodes)) => (nodes.iter().map(|node| Some(name(NodeId(node)))).collect(), None),
            Some(Audience::Area(area)) => (Default::default(), Some(area)),
            None => Default::default(),
        };
        has_target
            && std::collections::BTreeSet::from_iter(command.targets.iter().map(|given| named(given))) == list
            && command.area.as_ref().map(parse_area).transpose().is_ok_and(|given| given.as_ref() == area)
    }

    fn under_command(&self, name: &str, kind: CommandKind) -> Outcome<Vec<NodeId>> {
        let named = self.find_target(name)?;
        let mut nodes = Vec::from_iter(self.replica.rivals(named).iter().map(NodeId).chain([named]));
        if kind == CommandKind::Evacuate && !self.incident.tree.retired().is_empty() {
            let namesakes = self.units_on_the_ground(name).into_iter().filter(|&unit| unit != named);
            nodes.splice(..0, namesakes.filter(|&unit| self.incident.tree.is_retired(unit)));
        }
        let is_under = if kind == CommandKind::Evacuate { Topology::may_contain } else { Topology::may_command };
        nodes.retain(|&node| is_under(&self.incident.tree, self.me, self.replica.unit_of(node)));
        if nodes.is_empty() { Err(self.outside_authority(named)) } else { Ok(nodes) }
    }

    /// Any device may have moved in, for all that a node knows that has not heard everyone around it.
    pub fn outside_authority(&self, target: NodeId) -> ApiError {
        let (name, me) = (self.name(target), self.name(self.me));
        match self.incident.tree.is_device(target) && self.staleness(self.me).0 {
            true => self
                .cannot_tell(&format!("whether {name} is under it"), "give the order to a unit, or from a unit above"),
            false => ApiError::new(
                ErrorCode::Forbidden,
                format!("{name} is not under {me}; issue the command from a unit above it"),
            ),
        }
    }

    pub fn whereabout(&self, device: NodeId, area: &Ground) -> Whereabout {
        match self.replica.latest(device).1.fix {
            Some(fix) if area.takes_in(fix.point) => Whereabout::Inside,
            Some(fix) if fix.at >= Some(self.now - Area::FIX_LASTS) => Whereabout::Outside,
            _ => Whereabout::Unknown,
        }
    }
}
