//! `units`, and `unit` with its verbs, which change the tree.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use echelon_api::{NewUnit, NodeState, Request, Retirement, Unit, UnitAdded, UnitChange, UnitRetired};
use echelon_daemon::folder::{NodeFolder, SharedFiles, SpareFolder};
use echelon_incident::{Credentials, REPEATER, name};

use super::KeyArg;
use super::enrol::{FolderPlace, require_same_incident};
use crate::output::{command, line, table};
use crate::parse;
use crate::session::{Session, SessionArgs, call};

#[derive(clap::Subcommand)]
pub enum UnitVerb {
    /// Add a unit to the running incident, and make its relay's folder
    Add {
        /// The unit that it joins. It is of the next tier down, unless --tier says otherwise
        #[arg(long, value_name = "PARENT", required_unless_present_any = ["deputy", "repeater"])]
        under: Option<String>,
        /// For a strike team or a crew that works directly for a higher unit
        #[arg(long, requires = "under", value_parser = ["division", "strike", "crew"])]
        tier: Option<String>,
        /// It is the second command post, whose name is ic2
        #[arg(long, conflicts_with = "under")]
        deputy: bool,
        /// It is a relay for an aircraft, a drone or a hilltop, which carries for whoever is cut off
        #[arg(long, conflicts_with_all = ["under", "deputy"])]
        repeater: bool,
        /// The rate of its uplink [default: the radios']
        #[arg(long, conflicts_with = "deputy", value_parser = parse::finite)]
        kbps: Option<f64>,
        #[command(flatten)]
        relay: RelayArgs,
        #[command(flatten)]
        unit: UnitArgs,
    },
    /// Move a unit, with all that is below it, to another parent of the same tier
    Move {
        /// Its new parent
        #[arg(long, value_name = "PARENT")]
        under: String,
        /// It is to work directly for that unit, which may be of any higher tier
        #[arg(long)]
        direct: bool,
        #[command(flatten)]
        unit: UnitArgs,
    },
    /// Say where a unit's relay is dialled from now on
    Address {
        #[command(flatten)]
        unit: UnitArgs,
        /// Such as 192.0.2.7:17000 or d1.example.org:17000, or up to four with commas between them
        #[arg(help_heading = None)]
        address: String,
    },
    /// Say how fast a unit's uplink is from now on
    Rate {
        #[command(flatten)]
        unit: UnitArgs,
        /// In kilobits a second
        #[arg(help_heading = None, value_parser = parse::finite)]
        kbps: f64,
    },
    /// Give a unit a new relay, make its folder, and shut the old one out
    Replace {
        /// Of what its earlier relays have signed, let only what this post knows of count. The unit may be a retired one
        #[arg(long)]
        stolen: bool,
        #[command(flatten)]
        relay: RelayArgs,
        #[command(flatten)]
        unit: UnitArgs,
    },
    /// Demobilise a unit, with all that is below it. Their events and open maydays stay
    Retire {
        /// Its radios are switched off already, so no evacuation is to wait for them
        #[arg(long)]
        gone: bool,
        #[command(flatten)]
        unit: UnitArgs,
    },
}

#[derive(clap::Args)]
pub struct UnitArgs {
    /// The unit's name
    name: String,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

#[derive(clap::Args)]
pub struct RelayArgs {
    /// Where other nodes dial its relay [default: where it was, or a free port if the incident is on loopback]
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) address: Option<String>,
    /// Where its relay listens [default: its address's port]
    #[arg(long, value_name = "IP:PORT", value_parser = parse::listening)]
    pub(super) listen: Option<SocketAddr>,
    /// The folder to make for its relay [default: DIR/nodes/NAME]
    #[arg(long, value_name = "FOLDER")]
    pub(super) out: Option<PathBuf>,
}

pub fn unit(verb: UnitVerb) -> Result<()> {
    match verb {
        UnitVerb::Add { deputy: true, relay, unit, .. } => super::posts::add_deputy(&unit.name, relay, &unit.session),
        UnitVerb::Add { under, tier, repeater, kbps, relay, unit, .. } => {
            add(NewUnit { parent: under, tier, repeater, kbps, ..NewUnit::default() }, relay, unit)
        }
        UnitVerb::Replace { stolen, relay, unit } => {
            add(NewUnit { replace: true, stolen, ..NewUnit::default() }, relay, unit)
        }
        UnitVerb::Move { under, direct, unit } => {
            change(UnitChange { parent: Some(under), direct, ..UnitChange::default() }, unit)
        }
        UnitVerb::Address { unit, address } => {
            change(UnitChange { address: Some(address), ..UnitChange::default() }, unit)
        }
        UnitVerb::Rate { unit, kbps } => change(UnitChange { kbps: Some(kbps), ..UnitChange::default() }, unit),
        UnitVerb::Retire { gone, unit } => retire(Retirement { gone }, unit),
    }
}

fn add(new: NewUnit, relay: RelayArgs, args: UnitArgs) -> Result<()> {
    let session = args.session.open()?;
    let new = NewUnit { unit: name::tidy(&args.name), address: relay.address, ..new };
    ensure!(!new.unit.is_empty(), "the name is empty; give the unit's name");
    let place = FolderPlace { dir: &args.session.target.dir, out: relay.out.as_deref(), listen: relay.listen };
    let replaces = new.replace;
    let (added, folder) = add_with_folder(&session, new, place, args.key.key)?;
    session.show(&added, |added| {
        let UnitAdded { unit, tier, parent, .. } = added;
        line(match tier.as_str() {
            _ if replaces => format!("{unit} has a new relay. The old one is shut out wherever the news reaches."),
            "ic" => format!("Added {unit} as the deputy."),
            REPEATER => format!("Added {unit} as a repeater."),
            _ => format!("Added {unit} under {parent}."),
        })?;
        let start = command(&["node", &folder.path().to_string_lossy()])?;
        line(format_args!("Copy its folder to its relay, and start it: {start}"))
    })
}

pub(super) fn add_with_folder(
    session: &Session,
    mut new: NewUnit,
    place: FolderPlace,
    key: Option<String>,
) -> Result<(UnitAdded, NodeFolder)> {
    let done = if new.replace { "given a new relay" } else { "added" };
    let refusal = format!("{:?} was not {done}", new.unit);
    let keyed = key.as_ref().map(|key| serde_json::to_string(&(key, &new))).transpose()?;
    let units = call!(session, Request::Units => Units)?.units;
    let namesakes = name::matching(&new.unit, units.iter().map(|unit| (unit, &unit.name)));
    let spare = SpareFolder::prepare(place.dir, &new.unit, place.out, keyed);
    ensure!(
        spare.is_ok() || new.replace || namesakes.is_empty(),
        "{:?} is the name of a unit already; choose another",
        new.unit
    );
    let spare = spare.with_context(|| format!("{refusal}, as its folder can't be made"))?;
    let added = if let Some(added) = spare.first_reply::<UnitAdded>() {
        let unit = &added.unit;
        ensure!(
            session.status()?.state == NodeState::Ready,
            "{unit:?} was {done} by this request, but this node is catching up, and can't tell yet whether it has been retired \
             since; nothing was changed. Try again shortly"
        );
        let is_live =
            new.stolen || namesakes.iter().any(|unit| unit.code.is_none() || unit.code == spare.code(&added.key));
        ensure!(is_live, "{unit:?} was {done} by this request, but is no longer in the tree; nothing was changed");
        let key = Credentials::from_text(&added.key).map(|it| hex::encode(it.public_key())).unwrap_or_default();
        let has_another = |it: &Unit| !it.relays.is_empty() && !it.relays.iter().any(|relay| key.starts_with(relay));
        let mut own = units
            .iter()
            .filter(|it| if it.code.is_some() { it.code == spare.code(&added.key) } else { it.name == *unit });
        ensure!(
            !own.any(has_another),
            "{unit:?} was {done} by this request, but has had another relay since; nothing was changed"
        );
        added
    } else {
        require_same_incident(session, spare.shared(), place.dir, &refusal)?;
        if new.address.is_none() && !new.replace {
            // A repeat must ask for the address that the first try chose. Any other use of the name is the node's to refuse.
            new.address = match namesakes.first() {
                Some(first_try) => first_try.address.clone(),
                None => choose_address(spare.shared(), &units, place.listen).context(refusal)?.map(|at| at.to_string()),
            };
        }
        new.confirm = new.stolen;
        call!(session, Request::AddUnit { unit: new, key } => UnitAdded)?
    };
    let folder = spare.fill_relay(&added, place.listen).with_context(|| {
        format!("the unit was {done}, but has no folder; repeat this with the same --key, or use `unit replace`")
    })?;
    Ok((added, folder.clone()))
}

/// A unit on nets may need none. One that is told to listen on a port can be given its address later.
pub(super) fn choose_address(
    shared: &SharedFiles,
    units: &[Unit],
    listen: Option<SocketAddr>,
) -> Result<Option<SocketAddr>> {
    if let Some(listen) = listen {
        return Ok((listen.port() != 0 && !listen.ip().is_unspecified()).then_some(listen));
    }
    let taken = Vec::from_iter(units.iter().filter_map(|unit| unit.address.as_ref()?.parse().ok()));
    let local = shared.free_local_address(&taken);
    ensure!(local.is_some() || shared.has_nets(), "no one could dial its relay; say where that is with --address");
    Ok(local)
}

fn change(change: UnitChange, args: UnitArgs) -> Result<()> {
    let session = args.session.open()?;
    let request = Request::ChangeUnit { name: args.name, change: change.clone(), key: args.key.key };
    session.show(&call!(session, request => Unit)?, |unit| {
        let name = &unit.name;
        if let Some(kbps) = change.kbps.and(unit.kbps) {
            return line(format_args!("The uplink of {name} runs at {kbps} kbps once the news reaches it."));
        }
        if let Some(address) = change.address.and(unit.address.as_ref()) {
            return line(format_args!("{name} is dialled at {address} wherever the news reaches."));
        }
        line(format_args!("{name} is now under {}.", unit.parent.as_deref().unwrap_or_default()))?;
        if !unit.also_under.is_empty() {
            let others = unit.also_under.join(" and ");
            line(format_args!("Until it has saved the move, the evacuations of {others} bind it too."))?;
        }
        Ok(())
    })
}

fn retire(retirement: Retirement, args: UnitArgs) -> Result<()> {
    let session = args.session.open()?;
    let request = Request::RetireUnit { name: args.name, retirement, key: args.key.key };
    session.show(&call!(session, request => UnitRetired)?, |UnitRetired { units, devices, .. }| {
        line(format_args!("Retired {}.", units.join(", ")))?;
        if devices.is_empty() {
            return Ok(());
        }
        line(format_args!("That takes these devices: {}.", devices.join(", ")))?;
        line(match retirement.gone {
            true => "No evacuation waits for them any more.",
            false => "Each still gets evacuations until it has saved its retirement. If they are off, add --gone.",
        })
    })
}

pub fn units(args: SessionArgs) -> Result<()> {
    let session = args.open()?;
    session.show(&call!(session, Request::Units => Units)?, |list| {
        let rows = list.units.iter().cloned().map(|unit| {
            let [parent, address] = [unit.parent, unit.address].map(Option::unwrap_or_default);
            [
                unit.name,
                unit.tier,
                parent,
                unit.also_under.join(", "),
                address,
                unit.kbps.map(|kbps| kbps.to_string()).unwrap_or_default(),
            ]
        });
        table(["UNIT", "TIER", "PARENT", "ALSO UNDER", "ADDRESS", "KBPS"], rows)?;
        if list.stale {
            line("STALE: this node may lack changes to the tree that were made before it started.")?;
        }
        Ok(())
    })
}
