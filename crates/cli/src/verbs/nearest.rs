//! `nearest`

use anyhow::{Context, Result, ensure};
use echelon_api::{
    MaydaysQuery, NEAREST_DEFAULT, NEAREST_MAX, Nearby, NearestQuery, Position, Request, Stale, UnitQuery,
};
use echelon_incident::name;

use super::StaleArg;
use super::caveats::{warn_if_partial, warn_if_stale};
use crate::output::{age, line, table};
use crate::parse;
use crate::session::{Session, SessionArgs, call};

#[derive(clap::Args)]
pub struct NearestArgs {
    /// Such as medic [default: anyone]
    capability: Option<String>,
    /// The point to measure from
    #[arg(long, value_name = "LAT,LON", allow_hyphen_values = true, value_parser = |text: &str| parse::position(text, false))]
    #[arg(required_unless_present = "to")]
    position: Option<Position>,
    /// Measure from where this device last was
    #[arg(long, value_name = "DEVICE", conflicts_with = "position")]
    to: Option<String>,
    /// How many to list
    #[arg(long, default_value_t = NEAREST_DEFAULT)]
    limit: u32,
    #[command(flatten)]
    stale: StaleArg,
    #[command(flatten)]
    session: SessionArgs,
}

/// With its name as the incident spells it.
fn locate(session: &Session, device: &str) -> Result<(String, Position)> {
    let all = call!(session, Request::Positions(UnitQuery { unit: None, stale: Some(Stale::Ok) }) => Positions)?;
    let named = all.features.iter().map(|feature| (feature, feature.properties.device.as_str()));
    let mut found = name::matching(device, named);
    // The one that is meant may have no position.
    let roster = call!(session, Request::Roster(UnitQuery { unit: None, stale: Some(Stale::Ok) }) => Roster)?;
    let crews = name::matching(device, roster.members.iter().map(|member| (&*member.crew, member.device.as_str())));
    ensure!(
        found.len().max(crews.len()) < 2,
        "several radios are named {device:?}, in {}; find the one that you mean with `positions`, and give --position",
        crews.join(" and ")
    );
    // A caller is where its mayday is, which a spare radio or another's handset may not be.
    let calls = call!(session, Request::Maydays(MaydaysQuery::default()) => Maydays)?.maydays;
    let calls = name::matching(device, calls.iter().map(|call| (call, call.device.as_str())));
    if let Some((call, at)) = calls.into_iter().find_map(|call| Some((call, call.last_position.or(call.position)?))) {
        let age_ms = if call.last_position.is_some() { call.last_position_age_ms } else { call.age_ms };
        if !session.json {
            line(format_args!(
                "From the last position of {device}, whose age is {}. That is of its MAYDAY.",
                age(age_ms)
            ))?;
        }
        return Ok((call.device.clone(), at));
    }
    // These have the old radio's, while a spare may not have reached its holder. A radio's lack its crew-mates.
    let query = UnitQuery { unit: None, stale: Some(Stale::Ok) };
    let people = call!(session, Request::Whereabouts(query) => Whereabouts)?.devices;
    let of_person = name::matching(device, people.name.iter().map(String::as_str).enumerate()).pop().map(|row| {
        let at = people.lat[row].zip(people.lon[row]).map(|(lat, lon)| Position { lat, lon });
        at.map(|at| (people.name[row].clone(), at, people.age_ms[row]))
    });
    let of_radio = found.pop().map(|found| {
        let [lon, lat] = found.geometry.coordinates;
        (found.properties.device.clone(), Position { lat, lon }, found.properties.age_ms)
    });
    let (name, at, age_ms) = of_person
        .unwrap_or(of_radio)
        .with_context(|| format!("this node has no position of a device named {device:?}; give --position"))?;
    if !session.json {
        line(format_args!("From the last position of {device}, whose age is {}.", age(age_ms)))?;
    }
    Ok((name, at))
}

fn row(it: &Nearby) -> [String; 7] {
    let (distance, bearing) = (format!("{} m", it.distance_m), format!("{:03}°", it.bearing_deg));
    let amount = it.amount.map(|amount| amount.to_string()).unwrap_or_default();
    [
        it.device.clone(),
        it.crew.clone(),
        distance,
        bearing,
        age(it.age_ms),
        super::device::presence(it.present, it.off_shift),
        amount,
    ]
}

pub fn nearest(args: NearestArgs) -> Result<()> {
    let session = args.session.open()?;
    let (casualty, its_position) = args.to.map(|device| locate(&session, &device)).transpose()?.unzip();
    let Position { lat, lon } = args.position.or(its_position).expect("one of the two is required");
    // The casualty is no help to itself, and may take up a place.
    let limit = args.limit + u32::from(casualty.is_some() && (1..NEAREST_MAX).contains(&args.limit));
    let query = NearestQuery { capability: args.capability, lat, lon, limit: Some(limit), stale: args.stale.query() };
    let mut found = call!(session, Request::Nearest(query) => Nearest)?;
    found.devices.retain(|it| Some(&it.device) != casualty.as_ref());
    found.devices.truncate(args.limit as usize);
    session.show(&found, |found| {
        let head = ["DEVICE", "CREW", "DISTANCE", "BEARING", "POSITION'S AGE", "PRESENT", "AMOUNT"];
        table(head, found.devices.iter().map(row))?;
        let is_part = found.partial.as_ref().is_some_and(|partial| partial.whole_on.is_some());
        let among = if is_part { "among those who work directly for" } else { "within" };
        line(format_args!("That is {among} {}, where {} more have no known position.", found.unit, found.unlocated))?;
        warn_if_partial(found.partial.as_ref(), "devices", None)?;
        warn_if_stale(found.stale, &found.unheard)
    })
}
