//! A plan, for people.

use anyhow::Result;

use super::plan::Step;
use crate::output::{line, table};

fn row(step: &Step) -> [String; 3] {
    let at = |address: Option<String>| address.map(|address| format!(", at {address}")).unwrap_or_default();
    let (change, name, detail) = match step {
        Step::AddUnit(new) if new.repeater => ("add unit", &new.unit, format!("a repeater{}", at(new.address.clone()))),
        Step::AddUnit(new) => (
            "add unit",
            &new.unit,
            format!("under {}{}", new.parent.as_deref().unwrap_or_default(), at(new.address.clone())),
        ),
        Step::MoveUnit { unit, from, to } => ("move unit", unit, format!("from {from} to {to}")),
        Step::Address { unit, from: Some(from), to } => ("address", unit, format!("from {from} to {to}")),
        Step::Address { unit, from: None, to } => ("address", unit, to.to_string()),
        Step::Rate { unit, kbps } => ("rate", unit, format!("{kbps} kbps")),
        Step::Leaders { unit, leaders } if leaders.is_empty() => ("leaders", unit, "no one".to_owned()),
        Step::Leaders { unit, leaders } => ("leaders", unit, leaders.join(", ")),
        Step::Enrol { device, listen } => {
            let crew = device.crew.as_deref().unwrap_or_default();
            ("enrol", &device.device, format!("in {crew}{}", at(listen.map(|listen| listen.to_string()))))
        }
        Step::Reassign { device, from, to } if from == to => ("reassign", device, format!("to stay in {to}")),
        Step::Reassign { device, from, to } => ("reassign", device, format!("from {from} to {to}")),
        Step::Moving { device, from, to } => ("waiting", device, format!("ordered to {to}, and still in {from}")),
        Step::AwaitsCrew { device, from, to } => {
            ("later", device, format!("from {from} to {to}, once that relay is heard"))
        }
        Step::MissingUnit { unit, devices, .. } if devices.is_empty() => {
            ("missing", unit, "a unit with no devices".to_owned())
        }
        Step::MissingUnit { unit, devices, .. } => ("missing", unit, format!("a unit, with {}", devices.join(", "))),
        Step::AwaitsMoves { unit } => {
            ("later", unit, "missing, but devices of the file have yet to leave it".to_owned())
        }
        Step::MissingDevice { device, crew } => ("missing", device, format!("a device in {crew}")),
    };
    [change.to_owned(), name.clone(), detail]
}

/// Such as `enrol Engine 12`.
pub fn title(step: &Step) -> String {
    row(step)[..2].join(" ")
}

pub fn steps(steps: &[Step]) -> Result<()> {
    if steps.is_empty() {
        line("The incident matches the file.")
    } else {
        table(["CHANGE", "NAME", "DETAIL"], steps.iter().map(row))
    }
}

/// `folders` is where the new ones are, if the steps were applied.
pub fn outcome(steps: &[Step], folders: Option<String>, removes: bool) -> Result<()> {
    let count = |is: fn(&Step) -> bool| steps.iter().filter(|step| is(step)).count();
    let missing = count(|step| matches!(step, Step::MissingUnit { .. } | Step::MissingDevice { .. }));
    let later = count(|step| matches!(step, Step::AwaitsCrew { .. } | Step::AwaitsMoves { .. }));
    let kept = if removes { 0 } else { missing };
    let changes = steps.len() - kept - later - count(|step| matches!(step, Step::Moving { .. }));
    let new = count(|step| step.newcomer().is_some());
    match folders {
        _ if steps.is_empty() => {}
        _ if changes == 0 => line("There is nothing to change now.")?,
        None => line("Nothing was changed. To make these changes, add --apply.")?,
        Some(_) if new == 0 => line(format_args!("Changes made: {changes}."))?,
        Some(at) => line(format_args!(
            "Changes made: {changes}. New folders in {at}: {new}. Copy each to its radio, and start it."
        ))?,
    }
    if kept > 0 {
        line(
            "Those who are missing stay in the incident. To retire those units and revoke those devices, add --remove-missing.",
        )?;
    }
    if later > 0 {
        line("Apply the file again for the changes marked `later`.")?;
    }
    Ok(())
}
