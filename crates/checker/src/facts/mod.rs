//! The history in compact form. Only what needs no hindsight is judged as it comes.

pub mod codes;
pub mod commands;
pub mod events;
pub mod faults;
pub mod inbox;
pub mod maydays;
pub mod messages;
pub mod pictures;
pub mod record;
pub mod shown;
mod stays;
mod thefts;
pub mod tree;
pub mod units;
pub mod vias;
mod writes;

use std::collections::HashMap;

use echelon_api::{Command, CommandState, Commands, Maydays, Partial, Reply, Request};
use echelon_incident::{Catalogue, NodeId};

use crate::HistoryError;
use crate::chart::Chart;
use crate::findings::Findings;
use crate::history::{Entry, Header, Micros, Outcome, Phase, Record, RollCallChange, Usage};
use crate::report::Promise;
use crate::roll_log::RollLog;
use crate::spans::NEVER;
use crate::time::{GRACE, Secs};
pub use writes::{Call, Change, Fate, Write};

/// Who answered a read, and the interval in which it did.
#[derive(Debug, Clone, Copy)]
pub struct Read {
    pub node: NodeId,
    pub sent: Micros,
    pub at: Micros,
    /// Sent after the quiet period.
    pub is_final: bool,
}

/// What the header says, and the tree as of the last record.
pub struct Setup {
    pub header: Header,
    pub tree: Chart,
}

impl Setup {
    /// The start of an example: who showed something, and when.
    pub fn shown(&self, read: Read) -> String {
        format!("{} at {}", self.tree.name(read.node), Secs(read.at))
    }

    fn node(&self, name: &str) -> Result<NodeId, HistoryError> {
        let shape = self.header.shape;
        self.tree.find(name).ok_or_else(|| HistoryError(format!("the header's shape {shape} has no node {name:?}")))
    }

    /// What a reply or a command is about. The deputy's name stands for the top.
    fn scope(&self, name: &str) -> Result<NodeId, HistoryError> {
        Ok(self.tree.scope(self.node(name)?))
    }

    /// The units that a reply names as out of reach, or as behind.
    pub fn unseen(&self, partial: Option<&Partial>) -> Vec<NodeId> {
        let names = partial.into_iter().flat_map(|partial| partial.out_of_reach.iter().chain(&partial.behind));
        names.filter_map(|name| self.tree.find(name)).filter(|&unit| !self.tree.is_repeater(unit)).collect()
    }

    fn device(&self, name: &str) -> Option<NodeId> {
        self.tree.find(name).filter(|&node| self.tree.is_device(node))
    }
}

pub struct Facts {
    pub setup: Setup,
    /// When each phase began, or [`NEVER`].
    pub load: Micros,
    pub heal: Micros,
    pub check: Micros,
    /// The time of the last record.
    pub now: Micros,
    /// When the incident last had something new to spread. After a retirement, that is when its radios will go off.
    pub last_write: Micros,
    pub tree: tree::TreeLog,
    pub units: units::UnitLists,
    pub faults: faults::Faults,
    pub stays: stays::Stays,
    pub events: events::Events,
    pub shown: shown::Shown,
    pub codes: codes::Codes,
    pub commands: commands::Commands,
    pub maydays: maydays::Maydays,
    pub messages: messages::Messages,
    pub pictures: pictures::Pictures,
    pub records: record::Records,
    pub vias: vias::Vias,
    /// These three are by node.
    pub inboxes: Vec<inbox::Inbox>,
    pub moves: Vec<Vec<Write<NodeId>>>,
    pub capabilities: Vec<Vec<Write<pictures::CapabilitySet>>>,
    pub off_shift: Vec<Vec<Write<bool>>>,
    pub changes: Vec<Write<Change>>,
    pub usage: Vec<(NodeId, Usage)>,
    pending: HashMap<u64, writes::Pending>,
    rolls: RollLog,
}

impl Facts {
    pub fn new(header: Header) -> Result<Self, HistoryError> {
        if header.catalogue.readings.len() > Catalogue::ENTRIES_MAX {
            return Err(HistoryError(format!("the header has more than {} readings", Catalogue::ENTRIES_MAX)));
        }
        let tree = Chart::new(header.shape, header.deputy, &header.additions).map_err(HistoryError)?;
        let tree = tree.with_repeaters(header.repeaters);
        let nodes = tree.station_count() as usize;
        Ok(Self {
            load: NEVER,
            heal: NEVER,
            check: NEVER,
            now: 0,
            last_write: 0,
            tree: tree::TreeLog::new(tree.clone()),
            units: units::UnitLists::default(),
            faults: faults::Faults::new(&tree, &header),
            stays: stays::Stays::default(),
            events: events::Events::new(nodes),
            shown: shown::Shown::default(),
            codes: codes::Codes::default(),
            commands: commands::Commands::default(),
            maydays: maydays::Maydays::default(),
            messages: messages::Messages::default(),
            pictures: pictures::Pictures::default(),
            records: record::Records::default(),
            vias: vias::Vias::default(),
            inboxes: vec![inbox::Inbox::default(); nodes],
            moves: vec![Vec::new(); nodes],
            capabilities: vec![Vec::new(); nodes],
            off_shift: vec![Vec::new(); nodes],
            changes: Vec::new(),
            usage: Vec::new(),
            pending: HashMap::new(),
            rolls: RollLog::default(),
            setup: Setup { header, tree },
        })
    }

    pub fn feed(&mut self, record: &Record, findings: &mut Findings) -> Result<(), HistoryError> {
        let at = record.at_us;
        if at < self.now {
            return Err(HistoryError(format!("a record at {at} µs follows one at {} µs; sort them by time", self.now)));
        }
        self.now = at;
        let node = |name: &str| self.setup.node(name);
        match &record.entry {
            Entry::Header(_) => return Err(HistoryError("a history has only one header".into())),
            Entry::Phase(Phase::Load) => self.load = at,
            Entry::Phase(Phase::Heal) => self.heal = at,
            Entry::Phase(Phase::Check) if at < self.heal.saturating_add(GRACE) => {
                return Err(HistoryError("the check must come at least 60 s after the heal".into()));
            }
            Entry::Phase(Phase::Check) => self.check = at,
            Entry::Call { id, node: name, due_us, label, by, request } => {
                self.call(*id, self.call_to(name)?, *due_us, [label, by].map(Option::as_ref), request)?;
            }
            Entry::Return { id, outcome } => self.end_call(*id, outcome, findings)?,
            Entry::TreeCall { id, node, change } => self.tree_call(*id, node, change)?,
            Entry::TreeReturn { id, outcome } => self.end_tree_call(*id, outcome)?,
            Entry::Groundwork(work) => self.do_groundwork(work)?,
            Entry::Read { node, sent_us, request, outcome: Outcome::Reply(reply) } => {
                self.take_reply(self.read(node, *sent_us)?, request, reply, findings)?;
            }
            Entry::Read { .. } => {}
            Entry::Clock { node: name, offset_s } => {
                self.records.clocks.entry(node(name)?).or_default().push((at, *offset_s))
            }
            Entry::RollCall(change) => self.take_roll_call(self.read(&change.node, change.sent_us)?, change, findings),
            Entry::Killed { node: name } => self.faults.kill(node(name)?, at),
            Entry::Started { node: name, disk } => {
                let node = node(name)?;
                self.shown.restart(node);
                if let Some(loss) = self.faults.start(node, at, *disk) {
                    self.inboxes[node.0 as usize].lose_disk(self.faults.of(node), loss);
                } else {
                    self.inboxes[node.0 as usize].restart(self.faults.of(node), at);
                }
            }
            Entry::Paused { node: name } => self.faults.pause(node(name)?, at, true),
            Entry::Resumed { node: name } => self.faults.pause(node(name)?, at, false),
            Entry::DiskFull { node: name, full } => self.faults.fill_disk(node(name)?, at, *full),
            Entry::DiskUnreadable { node: name, failing } => self.faults.fail_reads(node(name)?, at, *failing),
            Entry::Link { from, to, up } => self.faults.set_link(node(from)?, node(to)?, at, *up),
            Entry::Stays { node: name, beside } => {
                let beside = beside.as_ref().map(|crew| node(crew)).transpose()?;
                if beside.is_some_and(|crew| !self.setup.tree.is_crew(crew)) {
                    return Err(HistoryError(format!("{name} can stay only beside a crew")));
                }
                self.stays.set(node(name)?, at, beside);
            }
            Entry::Overhears { node: name, units } => {
                let (tree, listener) = (&self.setup.tree, node(name)?);
                let units: Vec<_> = units.iter().map(|unit| node(unit)).collect::<Result<_, _>>()?;
                if !units.iter().all(|&unit| tree.tier(unit) as usize + 1 == tree.tier(listener) as usize) {
                    return Err(HistoryError(format!("{name} can overhear only units of its parent's tier")));
                }
                self.faults.overhear(listener, at, &units);
            }
            Entry::Bridge { between: [one, other], up } => {
                let ends = [node(one)?, node(other)?];
                if ends.iter().all(|&end| self.setup.tree.is_device(end)) {
                    return Err(HistoryError(format!("no bridge can join the devices {one} and {other}")));
                }
                self.faults.bridge(ends, at, *up);
            }
            Entry::Mates { node: name, mates } => {
                let device = |name: &String| {
                    self.setup.device(name).ok_or_else(|| HistoryError(format!("{name} is no device, so has no mates")))
                };
                let mates: Vec<_> = mates.iter().map(device).collect::<Result<_, _>>()?;
                self.faults.set_mates(device(name)?, at, &mates);
            }
            Entry::Strays { node: name, astray } => self.faults.stray(node(name)?, at, *astray),
            Entry::Conditions { from, to, link } => self.faults.set_conditions(node(from)?, node(to)?, at, *link),
            Entry::Usage(usage) => self.usage.push((node(&usage.node)?, usage.clone())),
        }
        Ok(())
    }

    fn read(&self, node: &str, sent: Micros) -> Result<Read, HistoryError> {
        if sent > self.now {
            return Err(HistoryError(format!("a read on {node} was answered before it was sent, at {sent} µs")));
        }
        Ok(Read { node: self.setup.node(node)?, sent, at: self.now, is_final: sent >= self.check })
    }

    /// The unit that a query is about. A device's default is its crew, which only hindsight can tell.
    fn unit(&self, read: Read, named: Option<&String>) -> Result<Option<NodeId>, HistoryError> {
        let default = self.setup.tree.is_unit(read.node).then(|| self.setup.tree.scope(read.node));
        Ok(named.map(|name| self.setup.scope(name)).transpose()?.or(default))
    }

    fn take_reply(
        &mut self,
        read: Read,
        request: &Request,
        reply: &Reply,
        findings: &mut Findings,
    ) -> Result<(), HistoryError> {
        let setup = &self.setup;
        self.codes.note(setup, read, reply);
        if let Some((stale, unheard)) = reservations(reply) {
            let is_unit = |name: &String| setup.tree.find(name).is_some_and(|node| setup.tree.is_unit(node));
            findings.check(Promise::CaughtUp, unheard.iter().all(|name| stale && is_unit(name)), || {
                format!("{} gave {unheard:?} as unheard units, with stale {stale}", setup.shown(read))
            });
        }
        match reply {
            Reply::Maydays(Maydays { partial, .. }) | Reply::Commands(Commands { partial, .. }) => {
                self.vias.note_partial(setup, read, partial.as_ref(), findings);
            }
            _ => {}
        }
        match (request, reply) {
            (Request::Status, Reply::Status(status)) => {
                self.pictures.status(setup, read, status);
                let name = setup.tree.name(read.node);
                self.vias.note(setup, (read, None), status.via.iter().map(|carrier| (carrier, &name)), findings);
            }
            (Request::Roster(_), Reply::Roster(roster)) => self.pictures.roster(setup, read, roster, findings)?,
            (Request::Summary(_), Reply::Summary(summary)) => self.pictures.summary(setup, read, summary)?,
            (Request::Positions(query), Reply::Positions(positions)) => {
                let unit = self.unit(read, query.unit.as_ref())?;
                self.pictures.positions(setup, read, unit, positions, findings);
            }
            (Request::Events(query), Reply::Events(page)) => {
                self.shown.page(setup, &mut self.events, read, query, page, findings);
            }
            (Request::Commands(query), Reply::Commands(list)) => {
                let unit = self.unit(read, query.unit.as_ref())?;
                self.commands.list(setup, read, unit, list, findings);
            }
            (Request::RollCall { .. }, Reply::RollCall(roll)) => {
                let change = self.rolls.change(&setup.tree.name(read.node), read.sent, roll);
                self.take_roll_call(read, &change, findings);
            }
            (Request::Inbox(query), Reply::Inbox(page)) => {
                let inbox = &mut self.inboxes[read.node.0 as usize];
                inbox.page(setup, &self.faults, &mut self.commands, (read, query), page, findings);
            }
            (Request::Maydays(query), Reply::Maydays(list)) => {
                let unit = self.unit(read, query.unit.as_ref())?;
                self.maydays.list(setup, &self.events, (read, unit), list, findings);
            }
            (Request::Messages(query), Reply::Messages(page)) => self.messages.page(read, query, page),
            (Request::Message { .. }, Reply::Message(message)) => self.messages.one(read, message),
            (Request::Units, Reply::Units(list)) => self.units.note(setup, read, list, findings),
            (Request::Record(query), Reply::Record(page)) => self.records.page(setup, read, query, page)?,
            (Request::Revisions(_), _) => {}
            _ => return Err(HistoryError(format!("the reply of {} is not one to {request:?}", setup.shown(read)))),
        }
        Ok(())
    }

    fn take_roll_call(&mut self, read: Read, roll: &RollCallChange, findings: &mut Findings) {
        let setup = &self.setup;
        self.commands.roll_call(setup, read, roll, findings);
        self.vias.note_partial(setup, read, roll.partial.as_ref(), findings);
        if let Some(via) = &roll.via {
            let named = via.iter().flat_map(|(carrier, names)| names.iter().map(move |name| (carrier, name)));
            let Command { target, state, area, .. } = &roll.command;
            let is_whole = !roll.stale && *state == CommandState::Standing && area.is_none();
            self.vias.note(
                setup,
                (read, setup.tree.find(target).filter(|&it| is_whole && setup.tree.is_unit(it))),
                named,
                findings,
            );
        }
    }

    /// Judges what had to wait for replies that were still to come.
    pub fn settle(&mut self, findings: &mut Findings) {
        self.distrust_stolen_relays();
        self.commands.spread_unables();
        self.shown.settle(&self.setup, &mut self.events, findings);
    }
}

/// A reply's `stale` and `unheard`.
fn reservations(reply: &Reply) -> Option<(bool, &[String])> {
    Some(match reply {
        Reply::Roster(body) => (body.stale, &body.unheard),
        Reply::Positions(body) => (body.stale, &body.unheard),
        Reply::Summary(body) => (body.stale, &body.unheard),
        Reply::Commands(body) => (body.stale, &body.unheard),
        Reply::Maydays(body) => (body.stale, &body.unheard),
        _ => return None,
    })
}
