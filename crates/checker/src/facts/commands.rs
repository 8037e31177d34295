//! Commands as clients issued them, and as nodes listed them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use echelon_api::{self as api, Answer, Command, CommandKind, CommandState, NewCommand, Partial};
use echelon_incident::NodeId;

use super::{Call, Fate, Read, Setup, Write};
use crate::findings::Findings;
use crate::history::{Micros, RollCallChange, RollList};
use crate::report::Promise;
use crate::time::Secs;

/// A command's id, as its place in [`Commands::names`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u32);

pub struct Issue {
    pub command: NewCommand,
    /// For a list, it is the issuer's own unit.
    pub target: NodeId,
    pub list: Vec<NodeId>,
    pub due: Micros,
    pub label: Option<String>,
    /// The leader who asked for it.
    pub by: Option<String>,
    /// From the reply.
    pub id: Option<Id>,
    /// From a stolen relay's reply, which does not prove that the order counts anywhere else.
    pub thiefs_id: Option<Id>,
    /// It is the notice that tells a device of its mayday's clearing, so the node writes its text.
    pub is_clearing: bool,
    /// The earlier orders of its evacuation. The first began it.
    pub replaces: Vec<Id>,
}

impl Issue {
    /// `None` if it names a node that there is not.
    pub fn new(setup: &Setup, issuer: NodeId, mut command: NewCommand, due: Micros) -> Option<Self> {
        if command.target.is_empty() {
            command.target = setup.tree.name(setup.tree.scope(issuer));
        }
        let target = setup.tree.find(&command.target)?;
        let list = command.targets.iter().map(|name| setup.tree.find(name)).collect::<Option<_>>()?;
        Some(Self {
            command,
            target,
            list,
            due,
            label: None,
            id: None,
            thiefs_id: None,
            is_clearing: false,
            by: None,
            replaces: Vec::new(),
        })
    }
}

/// What a node says that a command is. An inbox doesn't name the target.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Wording<Text = String> {
    pub issuer: Text,
    pub by: Option<Text>,
    pub kind: CommandKind,
    pub text: Text,
    pub to: Option<Text>,
    pub target: Option<Text>,
}

pub struct Name {
    pub text: String,
    issued: bool,
    /// As it was first shown.
    pub wording: Option<(Read, Wording)>,
    /// Each radio's code that has stood for its target's name, and where first.
    pub codes: BTreeMap<String, Read>,
}

pub struct List {
    pub read: Read,
    /// `None` for a device's own crew.
    pub unit: Option<NodeId>,
    pub stale: bool,
    /// The units that its `partial` names.
    pub unseen: Vec<NodeId>,
    pub commands: Vec<(Id, CommandState)>,
}

pub struct Roll {
    pub read: Read,
    pub state: CommandState,
    pub targets: u64,
    pub applied: u64,
    pub accepted: u64,
    pub outside: u64,
    pub named: bool,
    pub stale: bool,
    pub partial: Option<Partial>,
    pub targets_age_ms: Option<u64>,
    /// Since this node's last roll call of the command: each device added to a list (1) or taken from it (-1).
    pub changes: Vec<(NodeId, RollList, i8)>,
    /// `None` unless it says who is safe.
    pub safety: Option<Box<Safety>>,
}

pub struct Safety {
    pub safe: u64,
    /// As in [`Roll::changes`], which leaves these lists out.
    pub changes: Vec<(NodeId, RollList, i8)>,
    pub details: Vec<api::SafeAnswer>,
}

/// A call that accounts for devices, or takes that back.
pub struct Account {
    pub id: Id,
    pub devices: Vec<NodeId>,
    pub is_removal: bool,
    /// On whose radio it was made.
    pub leader: Option<NodeId>,
}

#[derive(Default)]
pub struct Commands {
    ids: HashMap<String, Id>,
    pub names: Vec<Name>,
    pub issues: Vec<Write<Issue>>,
    /// The places in `issues` of the orders to devices that were refused as their issuers were catching up.
    pub put_off: Vec<usize>,
    pub cancels: Vec<Write<Id>>,
    pub answers: Vec<Write<(Id, api::NewAnswer)>>,
    pub accounts: Vec<Write<Account>>,
    pub lists: Vec<List>,
    pub rolls: BTreeMap<(Id, NodeId), Vec<Roll>>,
}

impl Commands {
    pub fn id(&mut self, text: &str) -> Id {
        self.ids.get(text).copied().unwrap_or_else(|| {
            let id = Id(self.names.len() as u32);
            self.ids.insert(text.to_owned(), id);
            self.names.push(Name { text: text.to_owned(), issued: false, wording: None, codes: BTreeMap::new() });
            id
        })
    }

    pub fn name(&self, id: Id) -> &str {
        &self.names[id.0 as usize].text
    }

    /// A replacement is for those whom the orders that it names are for. `None` if no call was answered with their ids.
    pub fn replacement(&self, command: &NewCommand, due: Micros) -> Option<Issue> {
        let id_of = |issue: &Issue| issue.id.or(issue.thiefs_id);
        let find =
            |name: &String| self.issues.iter().find(|old| id_of(&old.value).is_some_and(|id| self.name(id) == name));
        let olds = command.replaces.iter().map(|name| Some(&find(name)?.value)).collect::<Option<Vec<_>>>()?;
        let replaces = olds.iter().flat_map(|old| old.replaces.iter().copied().chain(id_of(old))).collect();
        let Issue { command: old, target, list, .. } = olds.first()?;
        let (targets, area) = (old.targets.clone(), old.area.clone());
        let command = NewCommand { target: old.target.clone(), targets, area, ..command.clone() };
        Some(Issue {
            command,
            target: *target,
            list: list.clone(),
            due,
            label: None,
            id: None,
            thiefs_id: None,
            is_clearing: false,
            by: None,
            replaces,
        })
    }

    /// A radio whose holder says `unable` takes back their `safe` on every other evacuation that it holds. A history doesn't say which
    /// those are, so each such answer may or may not have been given.
    pub fn spread_unables(&mut self) {
        let mut said_safe = BTreeMap::<NodeId, BTreeSet<Id>>::new();
        for write in std::mem::take(&mut self.answers) {
            let (call, (id, answer)) = (write.call, write.value.clone());
            let orders = said_safe.entry(call.node).or_default();
            self.answers.push(write);
            match answer.reply {
                _ if call.fate == Fate::Refused => {}
                Answer::Safe => _ = orders.insert(id),
                Answer::Accepted => {}
                Answer::Unable => {
                    let (call, others) = (Call { fate: Fate::Unknown, ..call }, orders.iter().filter(|&&it| it != id));
                    self.answers.extend(others.map(|&other| Write { call, value: (other, answer.clone()) }));
                }
            }
        }
    }

    /// Each time that a list or a roll call showed a command.
    pub fn states(&self) -> impl Iterator<Item = (Id, Read, CommandState)> {
        let listed = self.lists.iter().flat_map(|list| list.commands.iter().map(|&(id, state)| (id, list.read, state)));
        listed.chain(self.rolls.iter().flat_map(|(key, rolls)| rolls.iter().map(|roll| (key.0, roll.read, roll.state))))
    }

    pub fn issued(&mut self, setup: &Setup, call: Call, slot: usize, text: &str, findings: &mut Findings) {
        let id = self.id(text);
        let taken = std::mem::replace(&mut self.names[id.0 as usize].issued, true);
        findings.check(Promise::CaughtUp, !taken, || {
            format!("{} at {} gave a new command the used id {text}", setup.tree.name(call.node), Secs(call.done))
        });
        self.issues[slot].call = call;
        self.issues[slot].value.id = (!taken).then_some(id);
    }

    /// Notes that a node showed a command, which must read the same everywhere.
    pub fn sight(
        &mut self,
        setup: &Setup,
        read: Read,
        text: &str,
        shown: Wording<&str>,
        findings: &mut Findings,
    ) -> Id {
        let name = |given: &str| setup.tree.added_by_code(given).map(|unit| setup.tree.name(unit));
        let [issuer, to, target] = [Some(shown.issuer), shown.to, shown.target].map(|given| given.and_then(name));
        let (issuer, to) = (issuer.as_deref().unwrap_or(shown.issuer), to.as_deref().or(shown.to));
        let shown = Wording { issuer, to, target: target.as_deref().or(shown.target), ..shown };
        let id = self.id(text);
        let Name { wording, codes, .. } = &mut self.names[id.0 as usize];
        let (first, known) = wording.get_or_insert_with(|| {
            let (issuer, text, to) = (shown.issuer.to_owned(), shown.text.to_owned(), shown.to.map(str::to_owned));
            (read, Wording { issuer, by: shown.by.map(str::to_owned), kind: shown.kind, text, to, target: None })
        });
        // A node that has waited long for an enrolled radio's name gives its code.
        let code = shown.target.filter(|code| setup.tree.crew_of_code(code).is_some());
        let same_target = if let Some(code) = code {
            findings.check_settled(Promise::Converged, !read.is_final, || {
                format!("{} still had only the code of the target of command {text}", setup.shown(read))
            });
            codes.entry(code.to_owned()).or_insert(read);
            true
        } else {
            shown.target.is_none_or(|target| known.target.get_or_insert_with(|| target.to_owned()) == target)
        };
        let words = (known.issuer.as_str(), known.kind, known.text.as_str(), known.to.as_deref());
        if !same_target || known.by.as_deref() != shown.by || words != (shown.issuer, shown.kind, shown.text, shown.to)
        {
            findings.fail(Promise::Delivered, || {
                format!(
                    "{} showed command {text} as {shown:?}, but {} as {known:?}",
                    setup.shown(read),
                    setup.shown(*first)
                )
            });
        }
        id
    }

    fn sight_in_full(&mut self, setup: &Setup, read: Read, command: &Command, findings: &mut Findings) -> Id {
        let Command { id, issuer, by, kind, target, text, to, .. } = command;
        let wording = Wording {
            issuer: issuer.as_str(),
            by: by.as_deref(),
            kind: *kind,
            text,
            to: to.as_deref(),
            target: Some(target),
        };
        self.sight(setup, read, id, wording, findings)
    }

    pub fn list(
        &mut self,
        setup: &Setup,
        read: Read,
        unit: Option<NodeId>,
        list: &api::Commands,
        findings: &mut Findings,
    ) {
        let sight = |command: &Command| (self.sight_in_full(setup, read, command, findings), command.state);
        let commands = list.commands.iter().map(sight).collect();
        self.lists.push(List { read, unit, stale: list.stale, unseen: setup.unseen(list.partial.as_ref()), commands });
    }

    pub fn roll_call(&mut self, setup: &Setup, read: Read, roll: &RollCallChange, findings: &mut Findings) {
        let id = self.sight_in_full(setup, read, &roll.command, findings);
        let mut changes = Vec::new();
        for change in &roll.changes {
            let signed = change.added.iter().map(|name| (name, 1)).chain(change.removed.iter().map(|name| (name, -1)));
            for (name, sign) in signed {
                match setup.device(name) {
                    Some(device) => changes.push((device, change.list, sign)),
                    None => findings.fail(Promise::TrueAcknowledgments, || {
                        format!("{} named {name:?}, which is no device, in a roll call", setup.shown(read))
                    }),
                }
            }
        }
        let of_safety = changes.extract_if(.., |change| change.1.is_of_safety()).collect();
        let safety = roll.safe.map(|safe| Box::new(Safety { safe, changes: of_safety, details: roll.details.clone() }));
        let RollCallChange { targets, applied, accepted, named, stale, targets_age_ms, .. } = *roll;
        let (state, outside, partial) = (roll.command.state, roll.outside.unwrap_or(0), roll.partial.clone());
        let roll = Roll {
            read,
            state,
            targets,
            applied,
            accepted,
            outside,
            named,
            stale,
            partial,
            targets_age_ms,
            changes,
            safety,
        };
        self.rolls.entry((id, read.node)).or_default().push(roll);
    }
}
