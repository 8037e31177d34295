//! `enrol` and `revoke`

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use echelon_api::{Enrolled, NewDevice, NodeState, Request, Revocation, Revoked, UnitQuery};
use echelon_daemon::folder::{SharedFiles, SpareFolder};
use echelon_incident::name;

use super::KeyArg;
use super::muster::{self, MusterArgs};
use crate::output::{command, line};
use crate::parse;
use crate::session::{Session, SessionArgs, call};

#[derive(clap::Args)]
pub struct EnrolArgs {
    /// The device's call sign
    #[arg(required_unless_present = "roster")]
    device: Option<String>,
    /// The crew that it joins, or the higher unit that it works directly for [default: that of the radio it replaces]
    #[arg(long)]
    crew: Option<String>,
    /// Take the call sign from the radio that has it, and shut that one out
    #[arg(long)]
    replace: bool,
    /// Such as engine or drone
    #[arg(long)]
    kind: Option<String>,
    /// Something that it can do, from the incident's catalogue
    #[arg(long = "capability", value_name = "NAME=INTEGER", value_parser = parse::named::<i64>)]
    capabilities: Vec<(String, i64)>,
    /// Where its radio listens
    #[arg(long, value_name = "IP:PORT", value_parser = parse::listening)]
    listen: Option<SocketAddr>,
    /// The folder to make for it [default: DIR/nodes/NAME]. With --roster, the folder to make the new ones in
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    muster: MusterArgs,
    #[command(flatten)]
    session: SessionArgs,
}

/// Where a new node's folder is made, and where that node listens.
#[derive(Clone, Copy)]
pub(super) struct FolderPlace<'a> {
    pub dir: &'a Path,
    pub out: Option<&'a Path>,
    pub listen: Option<SocketAddr>,
}

pub fn enrol(args: EnrolArgs) -> Result<()> {
    if let Some(file) = &args.muster.roster {
        return muster::run(file, &args.muster, args.out.as_deref(), &args.session);
    }
    let session = args.session.open()?;
    let device = name::tidy(&args.device.unwrap_or_default());
    anyhow::ensure!(!device.is_empty(), "the name is empty; give the device's call sign");
    let capabilities = (!args.capabilities.is_empty()).then(|| args.capabilities.into_iter().collect());
    let new = NewDevice { device, crew: args.crew, kind: args.kind, capabilities, replace: args.replace };
    let place = FolderPlace { dir: &args.session.target.dir, out: args.out.as_deref(), listen: args.listen };
    let (enrolled, start) = enrol_with_folder(&session, new, place, args.key.key)?;
    session.show(&enrolled, |enrolled| {
        let fate = if enrolled.replaced { " Its earlier radio is shut out wherever the news reaches." } else { "" };
        line(format_args!("Enrolled {} in {}.{fate}", enrolled.device, enrolled.crew))?;
        line(format_args!("Copy its folder to it, and start it: {}", command(&start)?))
    })
}

/// Also gives the arguments that start the new node.
pub(super) fn enrol_with_folder(
    session: &Session,
    new: NewDevice,
    place: FolderPlace,
    key: Option<String>,
) -> Result<(Enrolled, Vec<String>)> {
    let device = new.device.clone();
    let keyed = key.as_ref().map(|key| serde_json::to_string(&(key, &new))).transpose()?;
    let spare = SpareFolder::prepare(place.dir, &device, place.out, keyed)
        .with_context(|| format!("{device:?} was not enrolled, as its folder can't be made"))?;
    let enrolled = match spare.first_result() {
        Some(mut enrolled) => {
            anyhow::ensure!(
                session.status()?.state == NodeState::Ready,
                "{device:?} was enrolled by this request, but this node is catching up, and can't tell yet whether it has been \
                 replaced or revoked since; nothing was changed. Try again shortly"
            );
            let roster = call!(session, Request::Roster(UnitQuery::default()) => Roster)?;
            let holders = Vec::from_iter(roster.members.iter().filter(|member| member.device == enrolled.device));
            let fate = if holders.is_empty() { "has been revoked since" } else { "another radio has that name now" };
            // An earlier release names no radios.
            let is_live =
                holders.iter().any(|holder| holder.radio.is_none() || holder.radio == spare.code(&enrolled.key));
            anyhow::ensure!(is_live, "{device:?} was enrolled by this request, but {fate}; nothing was changed");
            enrolled.doubt_key(roster.unheard);
            enrolled
        }
        None => {
            require_same_incident(session, spare.shared(), place.dir, &format!("{device:?} was not enrolled"))?;
            call!(session, Request::Enrol { device: new, key } => Enrolled)?
        }
    };
    let folder = spare.fill(&enrolled, place.listen).context(
        "the device was enrolled, but has no folder; repeat this with the same --key, or enrol it again with --replace",
    )?;
    let mut words = vec!["node".to_owned(), folder.path().display().to_string()];
    words.extend(spare.displaced_crews(&enrolled.crew).iter().map(|(crew, at)| format!("--peer={crew}={at}")));
    Ok((enrolled, words))
}

pub(super) fn require_same_incident(session: &Session, shared: &SharedFiles, dir: &Path, refusal: &str) -> Result<()> {
    // An earlier release gives none.
    let theirs = session.status()?.fingerprint;
    anyhow::ensure!(
        theirs.is_empty() || theirs == shared.incident().fingerprint_text(),
        "{refusal}, as it could not link: the node that was called has another catalogue than {}, or is of another \
         incident. Give that file the node's catalogue",
        dir.join("settings.toml").display()
    );
    Ok(())
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// The device's call sign
    device: String,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn revoke(args: RevokeArgs) -> Result<()> {
    let session = args.session.open()?;
    let request = Request::Revoke { revocation: Revocation { device: args.device }, key: args.key.key };
    session.show(&call!(session, request => Revoked)?, |Revoked { device, only_here }| {
        line(format_args!("Revoked {device}. It is off the roster, and is shut out wherever the news reaches."))?;
        if *only_here {
            line("CUT OFF: no division has confirmed it, so it may be on this node's disk alone. If that disk is lost first, revoke again.")?;
        }
        Ok(())
    })
}
