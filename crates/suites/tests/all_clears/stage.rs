//! Takes a story's steps on whole nodes, and compares what they show with the oracle.

use std::fmt;

use echelon_api::{
    Answer, Area, CommandKind, CommandState, EntryType, NewAccount, NewCommand, NewUnit, Reply, Request, RollCall,
    RollCallQuery, Stale, body_of,
};
use echelon_incident::{Settings, Tree};
use echelon_radio::LinkConditions;
use echelon_scenario::{Chart, FaultId};
use echelon_sim::{Cluster, MILLISECOND, Micros, SECOND, StartDisk};
use echelon_suites::*;

use crate::oracle::Step::*;
use crate::oracle::{Oracle, Route, Start, Step, Verdict};

const CREWS: [&str; 2] = [CREW, "d2-s1-c1"];
const VISITOR: &str = "d2-s1-c1-u1";
const POSTS: [&str; 2] = ["ic", "ic2"];
const INSIDE: f64 = 39.95;
const OUTSIDE: f64 = 40.1;
/// The first route stands for this long, the second for twice that, and so on. It is longer than any story's sweeps.
const LIFE: Micros = 6 * HOUR;
const COMPACTIONS: Micros = 10 * MINUTE;
/// What is right must stay so for this long, in which any news crosses the incident.
const CALM: Micros = SECOND;
const POLL: Micros = 500 * MILLISECOND;

/// A step, and who is cut off before it. Each stays so until a step of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cue {
    step: Step,
    deputy_leaves: bool,
    radio_leaves: bool,
}

impl fmt::Debug for Cue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let away = |name, is_so| if is_so { format!(" without the {name}") } else { String::new() };
        write!(f, "{:?}{}{}", self.step, away("deputy", self.deputy_leaves), away("radio", self.radio_leaves))
    }
}

pub fn cues(story: &[Step]) -> Vec<Cue> {
    let cue = |(place, &step): (usize, &Step)| {
        let next_of_radio = story[place + 1..].iter().find(|later| later.needs_radio() || later.starts_radio());
        let deputy_leaves = story.get(place + 1).is_some_and(|next| next.is_deputys());
        Cue { step, deputy_leaves, radio_leaves: next_of_radio == Some(&UnableOutOfRange) && !step.needs_radio() }
    };
    story.iter().enumerate().map(cue).collect()
}

/// What has gone wrong, in words.
type Fault = String;

#[derive(Clone)]
struct Order {
    id: String,
    issuer: &'static str,
    expiry: Micros,
}

pub struct Stage {
    cluster: Cluster,
    oracle: Oracle,
    start: Start,
    radio: &'static str,
    routes: Vec<Order>,
    old_disks: Vec<StartDisk>,
    mayday: String,
    deputys_cut: Option<FaultId>,
    radios_cut: Option<FaultId>,
}

impl Stage {
    pub fn new(start: Start) -> Self {
        let shape = "2x1x1x1".parse().unwrap();
        let link = LinkConditions { loss: 0.0, jitter_ms: 0.0, delay_ms: 10.0, ..LinkConditions::default() };
        let chart = Chart::new(shape, true, &[]).unwrap();
        let mut cluster = Cluster::charted(Tree::from_shape(shape), chart, Settings::default(), link, 1);
        cluster.run_until_ready();
        let (radio, other) = if start == Start::Visitor { (VISITOR, DEVICE) } else { (DEVICE, VISITOR) };
        cluster.kill(other);
        let mut stage = Self {
            cluster,
            oracle: Oracle::new(start),
            start,
            radio,
            routes: Vec::new(),
            old_disks: Vec::new(),
            mayday: String::new(),
            deputys_cut: None,
            radios_cut: None,
        };
        if let Err(why) = stage.begin() {
            panic!("{start:?} can't be set up: {why}");
        }
        stage
    }

    fn begin(&mut self) -> Result<(), Fault> {
        let ring = vec![[-112.1, 39.9], [-111.9, 39.9], [-111.9, 40.0], [-112.1, 40.0], [-112.1, 39.9]];
        self.call(self.radio, emit(fix(INSIDE)))?;
        match self.start {
            Start::OneOrder | Start::Rivals => {
                self.give("d1", NewCommand { area: Some(Area { coordinates: vec![ring] }), ..evacuation("d1") })?
            }
            Start::ChangedRoute => self.give(STRIKE, evacuation(STRIKE))?,
            Start::Unreached => {
                self.radios_cut = Some(self.cluster.cut(self.radio));
                self.give("d1", evacuation("d1"))?;
            }
            Start::Visitor => {
                self.walk(CREW)?;
                self.cluster.run_for(5 * SECOND);
                self.give("d1", evacuation(VISITOR))?;
            }
        }
        self.cluster.run_for(3 * SECOND);
        self.old_disks = (0..8).map(|_| self.cluster.snapshot(self.radio)).collect();
        match self.start {
            Start::ChangedRoute => self.change("d1", &[0])?,
            Start::Rivals => {
                let cut = self.cluster.cut("ic2");
                POSTS.iter().try_for_each(|post| self.change(post, &[0]))?;
                self.cluster.mend(cut);
            }
            Start::OneOrder | Start::Visitor | Start::Unreached => {}
        }
        self.settle(&self.oracle.clone())
    }

    /// Says whether the story goes on.
    pub fn follow(&mut self, Cue { step, deputy_leaves, radio_leaves }: Cue) -> Result<bool, Fault> {
        if self.oracle.is_unreached && (step.needs_radio() || step == NewRadio) {
            self.cluster.mend(self.radios_cut.take().unwrap());
            if step != NewRadio {
                self.oracle.reach_radio();
                self.settle(&self.oracle.clone())?;
            }
        }
        if deputy_leaves {
            self.deputys_cut = Some(self.cluster.cut("ic2"));
        }
        if radio_leaves && self.radios_cut.is_none() {
            self.radios_cut = Some(self.cluster.cut(self.radio));
        }
        let before = self.oracle.clone();
        match self.take(step, &before.routes_of(step)) {
            // A crew need not hold a mover's order or accounts, nor list a revoked radio. A refusal leaves a shorter story.
            Err(_) if (before.has_moved || before.is_revoked) && matches!(step, CrewAccounts | CrewRemoves) => {
                return Ok(false);
            }
            taken => taken?,
        }
        self.oracle.take(step);
        let returning =
            [self.deputys_cut.take_if(|_| step.is_deputys()), self.radios_cut.take_if(|_| step.needs_radio())];
        returning.into_iter().flatten().for_each(|cut| self.cluster.mend(cut));
        self.settle(&before).map(|()| true)
    }

    fn take(&mut self, step: Step, routes: &[Route]) -> Result<(), Fault> {
        let (radio, crew) = (self.radio, CREWS[usize::from(self.oracle.is_in_second_crew)]);
        let (post, Order { id, expiry, .. }) = (POSTS[usize::from(step.is_deputys())], self.routes[routes[0]].clone());
        match step {
            Change | DeputyChanges => self.change(post, routes)?,
            Cancel | DeputyCancels => _ = self.call(post, cancel(&id))?,
            Expiry => self.sleep(expiry + MINUTE - self.cluster.now()),
            Safe => {
                self.call(radio, emit(fix(OUTSIDE)))?;
                self.call(radio, answer(&id, Answer::Safe))?;
            }
            Accepted | AcceptedOnRival => _ = self.call(radio, answer(&id, Answer::Accepted))?,
            Unable | UnableOnRival => _ = self.call(radio, answer(&id, Answer::Unable))?,
            UnableOutOfRange => {
                let id = self.shown().pop().ok_or("the radio shows no route")?;
                self.call(radio, answer(&id, Answer::Unable))?;
            }
            Account | DeputyAccounts => self.account(post, id, false)?,
            CrewAccounts | CrewRemoves => self.account(crew, id, step == CrewRemoves)?,
            Mayday => self.mayday = self.cluster.at(radio).emit(critical("mayday", "trapped")),
            Clearing => _ = self.call("ic", clearing(&self.mayday))?,
            FixInside => _ = self.call(radio, emit(fix(INSIDE)))?,
            RadioMoves => self.walk(CREWS[usize::from(!self.oracle.is_in_second_crew)])?,
            UnitMoves => {
                let (unit, parent) = if self.start == Start::ChangedRoute { (STRIKE, "d2") } else { (CREW, "d2-s1") };
                self.call("ic", transfer(unit, parent))?;
                self.cluster.relink(unit, parent);
            }
            NewRadio => {
                let key = key_from(&mut self.cluster, "ic", enrolment(replacement(radio)));
                self.cluster.start_new(radio, &key);
                self.call(radio, emit(fix(OUTSIDE)))?;
            }
            Revocation => {
                self.cluster.kill(radio);
                self.call("ic", revocation(radio))?;
            }
            Theft => {
                let unit = NewUnit { unit: crew.to_owned(), replace: true, stolen: true, ..NewUnit::default() };
                let key = key_from(&mut self.cluster, "ic", Request::AddUnit { unit, key: None });
                self.cluster.start_new(crew, &key);
            }
            OldDisk => self.cluster.restart(radio, self.old_disks.pop().unwrap()),
            EmptyDisk => self.cluster.restart(radio, StartDisk::Empty),
            Restarts => {
                ["ic", "ic2", "d2"].iter().for_each(|unit| self.cluster.restart(unit, StartDisk::Kept));
                self.cluster.restart("d1", StartDisk::Empty);
            }
            Compaction => self.compact_after(COMPACTIONS),
            Sweep => self.compact_after(HOUR),
        }
        Ok(())
    }

    fn call(&mut self, node: &str, request: Request) -> Result<Reply, Fault> {
        self.cluster.call(node, request).map_err(|error| format!("{node} refused: {}", error.message))
    }

    fn give(&mut self, issuer: &'static str, order: NewCommand) -> Result<(), Fault> {
        let expiry = LIFE * (self.routes.len() as Micros + 1);
        let expires_s = Some(((expiry - self.cluster.now()) / SECOND) as u32);
        let Reply::Issued(issued) = self.call(issuer, issue(NewCommand { expires_s, ..order }))? else { panic!() };
        self.routes.push(Order { id: issued.id, issuer, expiry });
        Ok(())
    }

    fn change(&mut self, issuer: &'static str, routes: &[Route]) -> Result<(), Fault> {
        let replaces = routes.iter().map(|&route| self.routes[route].id.clone()).collect();
        self.give(issuer, NewCommand { replaces, ..evacuation("") })
    }

    fn account(&mut self, unit: &str, id: String, remove: bool) -> Result<(), Fault> {
        let text = if remove { "" } else { "by voice" }.to_owned();
        let account = NewAccount { names: vec![self.radio.to_owned()], text, remove, ..NewAccount::default() };
        let request = Request::Account { id, account, key: None };
        // A mover's crew may still be fetching the order.
        let patience = if self.oracle.has_moved { MINUTE } else { 0 };
        if !self.cluster.run_until(patience, |cluster| cluster.call(unit, request.clone()).is_ok()) {
            self.call(unit, request)?;
        }
        Ok(())
    }

    fn walk(&mut self, crew: &str) -> Result<(), Fault> {
        self.cluster.walk(self.radio, crew);
        self.call(self.radio, place(crew))?;
        Ok(())
    }

    /// Every machine is suspended, which costs nothing to play.
    fn sleep(&mut self, span: Micros) {
        let nodes = [self.cluster.names(), vec!["ic2".to_owned()]].concat();
        nodes.iter().for_each(|node| self.cluster.pause(node));
        self.cluster.run_for(span);
        nodes.iter().for_each(|node| self.cluster.resume(node));
    }

    /// A node that wakes compacts at once, but drops less while its links are down. So they are up again by the next time.
    fn compact_after(&mut self, span: Micros) {
        self.sleep(span);
        self.cluster.run_for(20 * MILLISECOND);
        self.sleep(COMPACTIONS - 8 * SECOND);
        self.cluster.run_for(9 * SECOND);
    }

    /// The routes that a client which follows the manual shows to the person.
    fn shown(&mut self) -> Vec<String> {
        let mut shown = Vec::new();
        for entry in self.cluster.at(self.radio).inbox().into_iter().filter(|it| it.kind == CommandKind::Evacuate) {
            shown.retain(|id| *id != entry.id && !entry.replaces.contains(id));
            shown.extend((entry.entry_type != EntryType::Cancelled).then_some(entry.id));
        }
        shown
    }

    /// Runs until everything has been as the oracle says for a while. That may take a minute, but for a false all-clear.
    fn settle(&mut self, before: &Oracle) -> Result<(), Fault> {
        let (deadline, mut right_since) = (self.cluster.now() + MINUTE, None);
        loop {
            self.cluster.run_for(POLL);
            let now = self.cluster.now();
            match self.flaw(before)? {
                Some(flaw) if now > deadline => return Err(format!("after a minute, {flaw}")),
                Some(_) => right_since = None,
                None if now >= *right_since.get_or_insert(now) + CALM => return Ok(()),
                None => {}
            }
        }
    }

    fn flaw(&mut self, before: &Oracle) -> Result<Option<String>, Fault> {
        let mut flaws = Vec::from_iter((!self.cluster.at("ic").is_ready()).then(|| "ic is catching up".to_owned()));
        let is_deputy_away = self.deputys_cut.is_some();
        let issuers = if self.start == Start::ChangedRoute { &["d1", STRIKE][..] } else { &["d1"] };
        let readers = POSTS[..2 - usize::from(is_deputy_away)].iter().chain(issuers);
        for route in self.oracle.in_force() {
            let mut seen = Vec::new();
            for reader in readers.clone() {
                let roll = self.roll_call(reader, route);
                // Only the posts and a route's issuer are sure to see all of it.
                let is_owed = POSTS.contains(reader) || *reader == self.routes[route].issuer;
                if !is_owed && !roll.as_ref().is_ok_and(|roll| roll.partial.is_none()) {
                    continue;
                }
                match roll.map_or_else(|refusal| Ok(Err(refusal)), |roll| self.judge(reader, route, &roll, before))? {
                    Ok(is_out) => seen.push((reader, is_out)),
                    Err(flaw) => flaws.push(format!("{reader} {flaw} on route {route}")),
                }
            }
            if seen.iter().any(|it| it.1 != seen[0].1) {
                flaws.push(format!("nodes differ on whether the person is out on route {route}: {seen:?}"));
            }
        }
        Ok(flaws.into_iter().next().or_else(|| self.flaw_of_radio()))
    }

    fn roll_call(&mut self, reader: &str, route: Route) -> Result<RollCall, Fault> {
        let query = RollCallQuery { names: Some(true), stale: Some(Stale::Ok), ..RollCallQuery::default() };
        self.call(reader, Request::RollCall { id: self.routes[route].id.clone(), query }).map(body_of!(RollCall))
    }

    /// Whether the node rightly shows the person as out, or else what is amiss for now.
    fn judge(
        &self,
        reader: &str,
        route: Route,
        roll: &RollCall,
        before: &Oracle,
    ) -> Result<Result<bool, String>, Fault> {
        if roll.command.state != CommandState::Standing {
            return Ok(Err(format!("has the state {:?}", roll.command.state)));
        }
        let is_not_safe = roll.not_safe.iter().flatten().any(|row| row.device == self.radio);
        let is_safe = roll.safe_answers.iter().flatten().any(|row| row.device == self.radio);
        let is_accounted = roll.accounted.iter().flatten().any(|row| row.device == self.radio);
        let shown = match (is_not_safe, is_safe, is_accounted) {
            (true, false, false) => "has the person as not safe",
            (false, true, false) => "has the person as safe",
            (false, false, true) => "has the person as accounted for",
            (false, false, false) => "does not name the person",
            _ => return Err(format!("{reader} names the person twice on route {route}")),
        };
        // A post has every mayday, while another unit may get a leaver's only once that person seems to be out.
        let verdict = |it: &Oracle| if reader == "ic" { it.verdict(route) } else { it.verdict_but_for_mayday(route) };
        let is_returning = reader == "ic2" && self.oracle.was_deputys();
        let has_no_good_news = [before, &self.oracle].map(verdict) == [Verdict::NotSafe; 2] && !is_returning;
        if has_no_good_news && !is_not_safe && !roll.stale && roll.partial.is_none() {
            return Err(format!("with no good news, {reader} {shown} in a whole roll call of route {route}"));
        }
        let is_right = match self.oracle.verdict(route) {
            Verdict::NotSafe => is_not_safe,
            Verdict::Out => is_safe || is_accounted,
            Verdict::Either => is_not_safe || is_safe,
        };
        Ok(match is_right {
            false => Err(shown.to_owned()),
            true if roll.stale && self.deputys_cut.is_none() && self.radios_cut.is_none() => Err("is stale".to_owned()),
            true => Ok(!is_not_safe),
        })
    }

    fn flaw_of_radio(&mut self) -> Option<String> {
        if self.radios_cut.is_some() || self.oracle.is_revoked {
            return None;
        }
        let status = self.cluster.at(self.radio).status();
        if !status.posts.iter().any(|post| post.in_reach) || status.state != echelon_api::NodeState::Ready {
            return Some("the radio is cut off".to_owned());
        }
        let shown = self.shown();
        let has = |route: &Route| shown.contains(&self.routes[*route].id);
        let (in_force, all) = (self.oracle.in_force(), Vec::from_iter((0..self.routes.len()).filter(has)));
        let is_right = match () {
            _ if self.oracle.is_called_off() => shown.is_empty(),
            _ if !self.oracle.is_bound() => true,
            _ if self.oracle.are_all_withdrawn() => in_force.iter().any(has),
            _ => in_force.iter().all(has),
        };
        (!is_right).then(|| format!("the radio shows the routes {all:?}, while {in_force:?} are in force"))
    }
}
