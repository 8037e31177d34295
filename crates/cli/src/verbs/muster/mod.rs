//! `enrol --roster`, which brings a running incident into line with the day's roster.

mod matching;
mod pending;
mod plan;
mod show;
mod under_way;

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use echelon_api::{
    CommandKind, Doubt, ErrorCode, MaydaysQuery, NewCommand, NodeState, Reply, Request, Retirement, Revocation,
    Revoked, Stale, UnitChange, UnitQuery,
};
use echelon_daemon::CallError;
use echelon_daemon::folder::{BASE_PORT_DEFAULT, NodeFolder, SharedFiles, SpareFolder, require_room};
use echelon_incident::{Tier, name};
use serde::Serialize;

use self::matching::Present;
use self::pending::Pending;
use self::plan::{Planner, Step};
use self::under_way::moves_under_way;
use super::enrol::{FolderPlace, enrol_with_folder, require_same_incident};
use super::units;
use crate::roster_file;
use crate::session::{Session, SessionArgs, call};

/// The doubts that name retired radios which may still be on the ground.
const LINGERING: [&str; 2] = ["may_not_know_retired", "retired_in_serving_crew"];

#[derive(clap::Args)]
#[command(next_help_heading = "A whole roster")]
pub struct MusterArgs {
    /// Show how this file, in the form that `init` reads, differs from the incident
    #[arg(long, value_name = "FILE", conflicts_with_all = ["device", "crew", "replace", "kind", "capabilities", "listen", "key"])]
    pub roster: Option<PathBuf>,
    /// Make those changes, and the new nodes' folders. It is safe to run again
    #[arg(long, requires = "roster", conflicts_with = "device")]
    apply: bool,
    /// Also retire the units, and revoke the devices, that the file lacks
    #[arg(long, requires = "roster", conflicts_with = "device")]
    remove_missing: bool,
    /// Take the file's doubtful rows as it has said that it reads them
    #[arg(long, requires = "roster", conflicts_with = "device")]
    confirm_rows: bool,
}

#[derive(Serialize)]
struct Report {
    applied: bool,
    changes: Vec<Step>,
    /// What was made of the file, wherever that is not plain from the file itself.
    notes: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    doubts: Vec<Doubt>,
}

struct Muster<'a> {
    session: Session,
    args: &'a MusterArgs,
    dir: &'a Path,
    /// Holds the new folders, in place of the incident's `nodes`.
    out: Option<&'a Path>,
}

pub fn run(file: &Path, args: &MusterArgs, out: Option<&Path>, session: &SessionArgs) -> Result<()> {
    let muster = Muster { session: session.open()?, args, dir: &session.target.dir, out };
    let pending = args.apply.then(|| Pending::claim(muster.dir, |name| muster.folder(name))).transpose()?;
    let mut report = muster.compare(file)?;
    if !muster.session.json {
        crate::output::lines(report.notes.clone())?;
        show::steps(&report.changes)?;
    }
    if let Some(mut pending) = pending {
        for step in &report.changes {
            let made = muster.make(step, &mut pending);
            // The next run does not repeat the steps that these doubts are about.
            if made.is_err() && !muster.session.json {
                crate::output::lines(crate::doubts::of(&report)?)?;
            }
            report.doubts.extend(made.with_context(|| {
                format!(
                    "it stopped at `{}`. The changes before that are made; run this again for the rest",
                    show::title(step)
                )
            })?);
        }
    }
    let folders = args.apply.then(|| muster.folder("ic").with_file_name("").display().to_string());
    muster.session.show(&report, |report| show::outcome(&report.changes, folders, args.remove_missing))
}

impl Muster<'_> {
    fn folder(&self, name: &str) -> PathBuf {
        let usual = NodeFolder::in_incident(self.dir, name).path().to_owned();
        self.out.zip(usual.file_name()).map_or(usual.clone(), |(out, name)| out.join(name))
    }

    /// Changes nothing, and fails if any step is known to be impossible.
    fn compare(&self, path: &Path) -> Result<Report> {
        let (session, shared) = (&self.session, SharedFiles::read(self.dir)?);
        let catalogue = &shared.incident().settings.catalogue;
        let file = roster_file::read(path, catalogue, BASE_PORT_DEFAULT, false, self.args.confirm_rows)?;
        require_same_incident(session, &shared, self.dir, "no one was added")?;
        let status = session.status()?;
        ensure!(status.tier == "ic", "only a command post changes the roster; choose one with --node");
        ensure!(
            status.state == NodeState::Ready,
            "this node is catching up, and may not know the whole roster yet; nothing was changed. Try again shortly"
        );
        let units = call!(session, Request::Units => Units)?;
        // Their crews' names may have been given again.
        let left_behind = units.doubts.iter().filter(|doubt| doubt.code == "needs_crew").flat_map(|doubt| &doubt.names);
        let left_behind = HashSet::<&String>::from_iter(left_behind);
        let read_roster = || {
            let mut roster =
                call!(session, Request::Roster(UnitQuery { unit: None, stale: Some(Stale::Ok) }) => Roster)?;
            for member in roster.members.iter_mut().filter(|member| left_behind.contains(&member.device)) {
                member.crew += " (retired)";
            }
            anyhow::Ok(roster)
        };
        let bound_for = moves_under_way(session, &Present::new(&units.units, &read_roster()?.members))?;
        // A move may have ended meanwhile.
        let roster = read_roster()?;
        let present = Present::new(&units.units, &roster.members);
        let planner = Planner::run(&file, &present, &shared, &status.node, &bound_for);

        let respelled = Vec::from_iter(planner.respelled().map(|(written, known)| format!("{written} is {known}")));
        let left_out = [&file.unused_columns, &file.catalogue.capabilities[catalogue.capabilities.len()..]].concat();
        let mut notes = file.doubts.clone();
        notes.extend(roster_file::notes([
            ("Columns left out", &left_out),
            ("Units that the incident names in another way", &respelled),
            ("NOT HEARD since this node started, so changes there may be unknown", &roster.unheard),
        ]));

        let Planner { mut steps, mut problems, .. } = planner;
        self.hold_moves_to_unheard_crews(&mut steps, &present)?;
        let is_in = |name: &str| present.unit(name).is_some() || present.device(name).is_some();
        for name in steps.iter().filter_map(Step::newcomer) {
            let refusal =
                SpareFolder::prepare(self.dir, name, self.out.map(|_| self.folder(name)).as_deref(), None).err();
            problems.extend(refusal.map(|refusal| format!("the folder of {name:?} can't be made: {refusal}")));
        }
        let newcomers = Vec::from_iter(steps.iter().filter_map(Step::newcomer));
        if let Some(first) = newcomers.first().filter(|_| problems.is_empty()) {
            let refusal = require_room(self.dir, &self.folder(first), newcomers.len() as u64).err();
            problems
                .extend(refusal.map(|refusal| format!("the {} new folders can't be made: {refusal}", newcomers.len())));
        }
        let lingering = units.doubts.iter().filter(|doubt| LINGERING.contains(&&*doubt.code));
        let lingering = Vec::from_iter(lingering.flat_map(|doubt| doubt.names.iter().map(move |name| (doubt, name))));
        for name in steps.iter().filter_map(Step::newcomer) {
            problems.extend(name::matching(name, lingering.iter().copied()).pop().map(|doubt| {
                format!(
                    "{name:?} was retired, but may still be on the ground, and a new radio would shut it out. {}",
                    doubt.text
                )
            }));
        }
        let twins = units.doubts.iter().filter(|doubt| doubt.code == "one_name_two_units" && !steps.is_empty());
        problems.extend(twins.map(|doubt| doubt.text.clone()));
        let unfinished = Pending::unfinished(self.dir, |name| self.folder(name));
        steps.splice(..0, unfinished.filter(|step| step.newcomer().is_some_and(is_in)));
        ensure!(
            problems.is_empty(),
            "{} can't be applied, and nothing was changed:\n{}",
            path.display(),
            problems.join("\n")
        );
        Ok(Report { applied: self.args.apply, changes: steps, notes, doubts: [units.doubts, roster.doubts].concat() })
    }

    fn hold_moves_to_unheard_crews(&self, steps: &mut [Step], present: &Present) -> Result<()> {
        let mut is_heard: HashMap<_, _> =
            steps.iter().filter_map(|step| Some((step.newcomer()?.to_owned(), false))).collect();
        for step in steps {
            let Step::Reassign { device, from, to } = step.clone() else { continue };
            if !is_heard.contains_key(&to) {
                is_heard.insert(to.clone(), self.has_heard_relay_of(&to, present)?);
            }
            if from != to && !is_heard[&to] {
                *step = Step::AwaitsCrew { device, from, to };
            }
        }
        Ok(())
    }

    fn has_heard_relay_of(&self, name: &str, present: &Present) -> Result<bool> {
        let unit = Some(name.to_owned());
        if present.unit(name).is_none_or(|unit| unit.tier == Tier::Crew.name()) {
            let query = UnitQuery { unit: unit.clone(), stale: Some(Stale::Ok) };
            let summary = call!(self.session, Request::Summary(query) => Summary)?;
            if summary.present == 0 && summary.age_ms.is_none() {
                return Ok(false);
            }
        }
        // A unit has a summary even if its children go round it.
        let list = call!(self.session, Request::Maydays(MaydaysQuery { unit, ..MaydaysQuery::default() }) => Maydays)?;
        Ok(list.partial.is_none_or(|partial| partial.out_of_reach.iter().all(|lost| lost != name)))
    }

    fn make(&self, step: &Step, pending: &mut Pending) -> Result<Vec<Doubt>> {
        let change = |name, parent, address, kbps| Request::ChangeUnit {
            name,
            change: UnitChange { parent, address, kbps, direct: true, leaders: None },
            key: None,
        };
        let request = match step.clone() {
            Step::AddUnit(new) => {
                let add =
                    |place: FolderPlace, key| Ok(units::add_with_folder(&self.session, new, place, key)?.0.doubts);
                return self.add(step, None, pending, add);
            }
            Step::Enrol { device, listen } => {
                let add = |place: FolderPlace, key| Ok(enrol_with_folder(&self.session, device, place, key)?.0.doubts);
                return self.add(step, listen, pending, add);
            }
            Step::MoveUnit { unit, to, .. } => change(unit, Some(to), None, None),
            Step::Address { unit, to, .. } => change(unit, None, Some(to.to_string()), None),
            Step::Rate { unit, kbps } => change(unit, None, None, Some(kbps)),
            Step::Leaders { unit: name, leaders } => Request::ChangeUnit {
                name,
                change: UnitChange { leaders: Some(leaders), ..UnitChange::default() },
                key: None,
            },
            Step::Reassign { device: target, to, .. } => {
                let (kind, text) = (CommandKind::Reassign, String::new());
                Request::Issue {
                    command: NewCommand { to: Some(to), ..NewCommand::new(kind, target, text) },
                    key: None,
                }
            }
            Step::MissingUnit { unit, code, .. } if self.args.remove_missing => {
                Request::RetireUnit { name: code.unwrap_or(unit), retirement: Retirement::default(), key: None }
            }
            Step::MissingDevice { device, .. } if self.args.remove_missing => {
                Request::Revoke { revocation: Revocation { device }, key: None }
            }
            _ => return Ok(Vec::new()),
        };
        Ok(match self.session.call(request)? {
            Reply::Revoked(Revoked { device, only_here: true }) => {
                vec![Doubt::only_here(&format!("the revocation of {device}")).about([device])]
            }
            _ => Vec::new(),
        })
    }

    fn add(
        &self,
        step: &Step,
        listen: Option<std::net::SocketAddr>,
        pending: &mut Pending,
        add: impl FnOnce(FolderPlace, Option<String>) -> Result<Vec<Doubt>>,
    ) -> Result<Vec<Doubt>> {
        let folder = self.folder(step.newcomer().unwrap_or_default());
        let place = FolderPlace { dir: self.dir, out: self.out.and(Some(&folder)), listen };
        match add(place, Some(pending.begin(step, &folder)?)) {
            Ok(doubts) => pending.end().map(|()| doubts),
            // No repeat can mend this, as when the first try went to the other post.
            Err(error) if matches!(error.downcast_ref(), Some(CallError::Refused(it)) if it.code == ErrorCode::Conflict) =>
            {
                pending.end()?;
                Err(error.context("if it has no folder, replace it"))
            }
            Err(error) => Err(error),
        }
    }
}
