//! The issuer, the relay and the device, each using the real types as `echelon-node` does.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_crdt::{
    Action, Body, Cancel, CommandId, CommandLog, Delivery, Entry, Header, IdSet, Inbox, Incarnation, IssuedAt, Join,
    Receipts, Register, StreamId, Time,
};
use echelon_incident::NodeId;
use ed25519_dalek::Signature;
use serde::{Serialize, Serializer};

use crate::places::{AWAY, DEVICE, HOME, ISSUER, OUTSIDE, Order, binds};

/// A mistake in the use of the types, planted to show that the search finds it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bug {
    NamesStreamsFromDisk,
    OpensStreamsAfterNothing,
    NeverReleases,
    AppliesBeforeCatchingUp,
    IgnoresItsOwnReceipts,
    ConfirmsOnArrival,
    RepeatsAlwaysMove,
    CancellationsStayInTheUnit,
    AppliesAtOnceAfterAMove,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Header,
    Body,
    Cancel,
    Release,
}

/// Signatures are checked before any join, so here they are blanks.
fn signature() -> Signature {
    Signature::from_bytes(&[0; 64])
}

impl Part {
    pub const ALL: [Self; 4] = [Self::Header, Self::Body, Self::Cancel, Self::Release];

    /// The delta that carries this part, if the entry has it.
    pub fn of(self, entry: &Entry) -> Option<Entry> {
        let bare = || Entry { expired: entry.expired, ..Entry::new(entry.header.clone(), entry.issued) };
        Some(match self {
            Self::Header => bare(),
            Self::Body => Entry { body: Some(entry.body.clone()?), ..bare() },
            Self::Cancel => Entry { cancel: Some(entry.cancel.clone()?), ..bare() },
            Self::Release => Entry { release: Some(entry.release.clone()?), ..bare() },
        })
    }
}

/// Under one header both ages count, whichever copy is the signed one.
fn join_entry(known: &mut Entry, delta: &Entry) -> bool {
    if known.header != delta.header {
        return known.join(delta);
    }
    let aged = known.issued.join(&delta.issued) | (delta.expired && !known.expired);
    known.expired |= delta.expired;
    aged | known.join(&Entry { issued: known.issued, expired: known.expired, ..delta.clone() })
}

pub fn merge(log: &mut CommandLog, id: CommandId, delta: &Entry) {
    join_entry(log.entry(id).or_insert_with(|| delta.clone()), delta);
}

pub fn is_news(log: &CommandLog, id: CommandId, delta: &Entry) -> bool {
    log.get(&id).is_none_or(|known| join_entry(&mut known.clone(), delta))
}

fn forget_times(log: &mut CommandLog) {
    log.values_mut().for_each(|entry| entry.issued = IssuedAt::Before(entry.issued.time()));
}

#[derive(Clone, Default, Serialize)]
pub struct Issuer {
    pub log: CommandLog,
    incarnation: Incarnation,
    last_issued: Option<CommandId>,
}

impl Issuer {
    pub fn start(&mut self, name: u8, bug: Option<Bug>) {
        forget_times(&mut self.log);
        self.incarnation = if bug == Some(Bug::NamesStreamsFromDisk) { [0; 4] } else { [name; 4] };
        self.last_issued = None;
    }

    pub fn issue(&mut self, order: Order, moves: u32, now: Time, bug: Option<Bug>) -> CommandId {
        let heads = CommandId::heads(&self.log, ISSUER);
        let (id, after) = match self.last_issued.filter(|&last| heads == [last]) {
            Some(last) => (last.stream.command(last.number + 1), Vec::new()),
            None => {
                let epoch = heads.iter().map(|head| head.stream.epoch).max().unwrap_or(0) + 1;
                let after = if bug == Some(Bug::OpensStreamsAfterNothing) { Vec::new() } else { heads };
                (StreamId { issuer: ISSUER, epoch, incarnation: self.incarnation }.command(1), after)
            }
        };
        let header = Header { target: order.target(), expires_s: None, after: after.into() };
        let action = if order == Order::Reassign { Action::Reassign { to: AWAY, moves } } else { Action::Evacuate };
        let body = Some(Arc::new(Body { action, text: String::new(), signature: signature() }));
        merge(&mut self.log, id, &Entry { body, ..Entry::new(header, IssuedAt::Known(now)) });
        self.last_issued = Some(id);
        id
    }

    pub fn cancel(&mut self, id: CommandId) {
        self.log.get_mut(&id).unwrap().cancel = Some(Arc::new(Cancel { by: ISSUER, signature: signature() }));
    }

    /// The commands that it knows it issued, and does not hold.
    pub fn lost(&self) -> impl Iterator<Item = CommandId> {
        let named = self.log.iter().flat_map(|(id, entry)| entry.header.after.iter().chain([id]));
        named.flat_map(|end| (1..=end.number).map(|number| end.stream.command(number))).filter(|id| {
            self.log.get(id).is_none_or(|entry| entry.body.is_none() && entry.release.is_none() && !entry.is_dead())
        })
    }

    pub fn release(&mut self, id: CommandId, now: Time) {
        let release = Some(Arc::new(signature()));
        merge(&mut self.log, id, &Entry { release, ..Entry::new(Header::lost(ISSUER), IssuedAt::Before(now)) });
    }
}

/// The crew, and when the device joined it. The time is there only for the checks.
pub type Place = Register<(NodeId, Time)>;

/// What the device writes, and others keep for it.
#[derive(Clone, PartialEq, Serialize)]
pub struct Reports {
    pub place: Place,
    pub receipts: BTreeMap<CommandId, Receipts>,
}

impl Default for Reports {
    fn default() -> Self {
        Self { place: Register { version: 0, value: (HOME, 0) }, receipts: BTreeMap::new() }
    }
}

impl Reports {
    pub fn crew(&self) -> NodeId {
        self.place.value.0
    }

    pub fn rung(&self, id: CommandId) -> Option<u8> {
        self.receipts.get(&id)?.highest(DEVICE)
    }

    pub fn confirm(&mut self, id: CommandId, rung: u8) {
        self.receipts.entry(id).or_default().add(rung, &IdSet::of(DEVICE.0));
    }

    pub fn join_receipts(&mut self, id: CommandId, other: &Self) -> bool {
        self.receipts.entry(id).or_default().join(&other.receipts[&id])
    }
}

/// All the nodes between the issuer and the device, as one that never loses its disk.
#[derive(Clone, Default, Serialize)]
pub struct Relay {
    pub log: CommandLog,
    pub reports: Reports,
}

impl Relay {
    /// The parts that it sends to the device in `crew`.
    pub fn offers(&self, crew: NodeId, bug: Option<Bug>) -> impl Iterator<Item = (CommandId, Part, Entry)> {
        self.log.iter().flat_map(move |(&id, entry)| {
            let follows = self.reports.rung(id).is_some() && bug != Some(Bug::CancellationsStayInTheUnit);
            let is_wanted = move |part: &Part| match part {
                Part::Header | Part::Release => crew != OUTSIDE,
                Part::Body => binds(&entry.header, crew),
                Part::Cancel => binds(&entry.header, crew) || follows,
            };
            Part::ALL.into_iter().filter(is_wanted).filter_map(move |part| Some((id, part, part.of(entry)?)))
        })
    }
}

#[derive(Clone, Default, Serialize)]
pub struct Device {
    pub log: CommandLog,
    #[serde(serialize_with = "inbox_fields")]
    pub inbox: Inbox,
    pub reports: Reports,
    pub started_at: Time,
    pub is_caught_up: bool,
}

fn inbox_fields<S: Serializer>(Inbox { entered, doubt_before }: &Inbox, serializer: S) -> Result<S::Ok, S::Error> {
    (entered, doubt_before).serialize(serializer)
}

impl Device {
    pub fn start(&mut self, now: Time) {
        forget_times(&mut self.log);
        (self.started_at, self.is_caught_up) = (now, false);
    }

    /// Learns its own card and receipts, and then the cancellations for where it is.
    pub fn catch_up(&mut self, relay: &Relay, bug: Option<Bug>) {
        let mut in_doubt = self.reports.place.join(&relay.reports.place);
        for &id in relay.reports.receipts.keys() {
            let is_forgotten = self.reports.join_receipts(id, &relay.reports) && !self.inbox.entered.contains_key(&id);
            in_doubt |= is_forgotten && bug != Some(Bug::IgnoresItsOwnReceipts);
        }
        if in_doubt {
            self.inbox.doubt_before = Some(self.started_at);
        }
        for (id, _, cancel) in relay.offers(self.reports.crew(), bug).filter(|(_, part, _)| *part == Part::Cancel) {
            merge(&mut self.log, id, &cancel);
        }
        self.is_caught_up = true;
    }

    pub fn receive(&mut self, id: CommandId, delta: &Entry, bug: Option<Bug>) {
        merge(&mut self.log, id, delta);
        if bug == Some(Bug::ConfirmsOnArrival) && delta.body.is_some() {
            self.reports.confirm(id, Receipts::APPLIED);
        }
    }

    pub fn due(&self, bug: Option<Bug>) -> Option<(CommandId, Delivery)> {
        let may_apply = self.is_caught_up || bug == Some(Bug::AppliesBeforeCatchingUp);
        let binds = |header: &Header| binds(header, self.reports.crew());
        self.inbox.next(&self.log, &Default::default(), ISSUER, binds).filter(|_| may_apply)
    }

    pub fn enter(&mut self, id: CommandId, delivery: Delivery, now: Time, bug: Option<Bug>) {
        self.inbox.entered.insert(id, now);
        self.reports.confirm(id, Receipts::APPLIED);
        if let Some(Action::Reassign { to, moves }) = self.log[&id].body.as_ref().map(|body| body.action)
            && (delivery == Delivery::Applied
                || self.reports.place.version <= moves
                || bug == Some(Bug::RepeatsAlwaysMove))
        {
            self.move_to(to, now, bug);
        }
    }

    pub fn move_to(&mut self, crew: NodeId, now: Time, bug: Option<Bug>) {
        if crew != self.reports.crew() {
            self.reports.place.overwrite((crew, now));
            self.is_caught_up &= bug == Some(Bug::AppliesAtOnceAfterAMove);
        }
    }

    pub fn answer(&mut self, id: CommandId, accepts: bool) {
        let highest = self.reports.rung(id).unwrap().max(1);
        self.reports.confirm(id, highest + u8::from(answer_of(highest) != Some(accepts)));
    }
}

/// Whether a rung means "accepted" or "unable", if either.
pub fn answer_of(rung: u8) -> Option<bool> {
    (rung != Receipts::APPLIED).then_some(rung % 2 == 1)
}
