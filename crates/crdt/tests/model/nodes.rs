//! The issuer, the relay and the device, each using the real types as `echelon-node` does.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_crdt::{
    Action, Body, Cancel, CommandId, CommandLog, Delivery, Entry, Header, IdSet, Inbox, Incarnation, IssuedAt, Issuing,
    Join, Receipts, Register, StreamId, Sweep, Sweeps, Time,
};
use echelon_incident::NodeId;
use ed25519_dalek::Signature;
use serde::Serialize;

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
    NeverSaysWhichStartCameFirst,
    SpeaksOnlyForThisStart,
    TakesACopyForTheLatestDisk,
    ClaimsForAllTime,
    SweepsWhatOrdersStreams,
    IgnoresSweeps,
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

/// What any node holds of commands.
#[derive(Clone, Default, PartialEq, Serialize)]
pub struct Store {
    pub log: CommandLog,
    pub sweeps: Sweeps,
}

impl Store {
    pub fn is_swept(&self, id: CommandId) -> bool {
        self.sweeps.get(&id.stream).is_some_and(|sweep| sweep.numbers.contains(id.number))
    }

    pub fn merge(&mut self, id: CommandId, delta: &Entry) {
        if !self.is_swept(id) {
            self.log.entry(id).or_insert_with(|| delta.clone()).absorb(delta);
        }
    }

    pub fn is_news(&self, id: CommandId, delta: &Entry) -> bool {
        !self.is_swept(id) && self.log.get(&id).is_none_or(|known| known.clone().absorb(delta))
    }

    pub fn merge_sweep(&mut self, stream: StreamId, sweep: &Arc<Sweep>) {
        self.sweeps.entry(stream).or_insert_with(|| sweep.clone()).join(sweep);
        self.log.retain(|id, _| id.stream != stream || !self.sweeps[&stream].numbers.contains(id.number));
    }

    /// The first stream whose sweep would be news to `other`.
    pub fn sweep_for(&self, other: &Self) -> Option<(StreamId, Arc<Sweep>)> {
        let is_news = |(stream, sweep): &(&StreamId, &Arc<Sweep>)| {
            other.sweeps.get(stream).is_none_or(|known| known.clone().join(sweep))
        };
        self.sweeps.iter().find(is_news).map(|(&stream, sweep)| (stream, sweep.clone()))
    }

    fn forget_times(&mut self) {
        self.log.values_mut().for_each(|entry| entry.issued = IssuedAt::Before(entry.issued.time()));
    }
}

#[derive(Clone, Default, Serialize)]
pub struct Issuer {
    pub store: Store,
    incarnation: Incarnation,
    last_issued: Option<CommandId>,
    heir: Option<Incarnation>,
}

impl Issuer {
    /// An old disk is seen to be a copy. A node can't always see that, and so has an heir on fewer disks than this.
    pub fn start(&mut self, name: u8, is_kept: bool, bug: Option<Bug>) {
        self.store.forget_times();
        let has_heir =
            (is_kept || bug == Some(Bug::TakesACopyForTheLatestDisk)) && bug != Some(Bug::SpeaksOnlyForThisStart);
        self.heir = self.heir.or(self.last_issued.map(|last| last.stream.incarnation)).filter(|_| has_heir);
        self.incarnation = if bug == Some(Bug::NamesStreamsFromDisk) { [0; 4] } else { [name; 4] };
        self.last_issued = None;
    }

    pub fn issuing(&self) -> Issuing<'_> {
        let Self { incarnation, last_issued: last, heir, .. } = *self;
        Issuing { log: &self.store.log, issuer: ISSUER, incarnation, last, heir }
    }

    /// With no order, it is the empty command by which a start says that it came after the others.
    pub fn issue(&mut self, order: Option<Order>, moves: u32, now: Time, bug: Option<Bug>) -> CommandId {
        let (id, after) =
            if order.is_some() { self.issuing().next() } else { self.issuing().owed_succession().unwrap() };
        let is_of_this_start = id.stream.incarnation == self.incarnation;
        let after = if bug == Some(Bug::OpensStreamsAfterNothing) && order.is_some() { Box::default() } else { after };
        let header = Header { target: order.map_or(ISSUER, Order::target), expires_s: None, after };
        let action =
            if order == Some(Order::Reassign) { Action::Reassign { to: AWAY, moves } } else { Action::Evacuate };
        let body = order.map(|_| Arc::new(Body { action, text: String::new(), signature: signature() }));
        let release = order.is_none().then(|| Arc::new(signature()));
        let issued = if is_of_this_start { IssuedAt::Known(now) } else { IssuedAt::Before(now) };
        self.store.merge(id, &Entry { body, release, expired: order.is_none(), ..Entry::new(header, issued) });
        self.last_issued = is_of_this_start.then_some(id).or(self.last_issued);
        id
    }

    pub fn claim(&mut self, now: Time, bug: Option<Bug>) -> Option<CommandId> {
        let (id, header) = self.issuing().claim()?;
        let issued = IssuedAt::Known(if bug == Some(Bug::ClaimsForAllTime) { Time::MAX / 2 } else { now });
        self.store
            .merge(id, &Entry { release: Some(Arc::new(signature())), expired: true, ..Entry::new(header, issued) });
        self.last_issued = Some(id);
        Some(id)
    }

    pub fn cancel(&mut self, id: CommandId) {
        self.store.log.get_mut(&id).unwrap().cancel = Some(Arc::new(Cancel { by: ISSUER, signature: signature() }));
    }

    pub fn release(&mut self, id: CommandId, now: Time) {
        let release = Some(Arc::new(signature()));
        self.store.merge(id, &Entry { release, ..Entry::new(Header::lost(ISSUER), IssuedAt::Before(now)) });
    }

    pub fn sweepable(&self, bug: Option<Bug>) -> BTreeMap<StreamId, IdSet> {
        if bug == Some(Bug::SweepsWhatOrdersStreams) {
            let dead = self.store.log.iter().filter(|(_, entry)| entry.is_dead());
            return dead.map(|(id, _)| (id.stream, IdSet::of(id.number))).collect();
        }
        self.issuing().sweepable(|_, entry| entry.is_dead())
    }

    pub fn sweep(&mut self, bug: Option<Bug>) {
        for (stream, mut numbers) in self.sweepable(bug) {
            self.store.sweeps.get(&stream).into_iter().for_each(|last| _ = numbers.join(&last.numbers));
            self.store.merge_sweep(stream, &Arc::new(Sweep { numbers, signature: signature() }));
        }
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

    pub fn forget_swept(&mut self, store: &Store) {
        self.receipts.retain(|&id, _| !store.is_swept(id));
    }

    pub fn join_receipts(&mut self, id: CommandId, other: &Self) -> bool {
        self.receipts.entry(id).or_default().join(&other.receipts[&id])
    }
}

/// All the nodes between the issuer and the device, as one that never loses its disk.
#[derive(Clone, Default, Serialize)]
pub struct Relay {
    pub store: Store,
    pub reports: Reports,
}

impl Relay {
    /// The parts that it sends to the device in `crew`.
    pub fn offers(&self, crew: NodeId, bug: Option<Bug>) -> impl Iterator<Item = (CommandId, Part, Entry)> {
        self.store.log.iter().flat_map(move |(&id, entry)| {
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
    pub store: Store,
    pub inbox: Inbox,
    pub reports: Reports,
    pub started_at: Time,
    pub is_caught_up: bool,
}

impl Device {
    pub fn start(&mut self, now: Time) {
        self.store.forget_times();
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
            self.inbox.doubt(self.started_at);
        }
        while self.take_sweep(relay) {}
        for (id, _, cancel) in relay.offers(self.reports.crew(), bug).filter(|(_, part, _)| *part == Part::Cancel) {
            self.store.merge(id, &cancel);
        }
        self.is_caught_up = true;
    }

    /// Returns whether the relay had one for it.
    pub fn take_sweep(&mut self, relay: &Relay) -> bool {
        let Some((stream, sweep)) = relay.store.sweep_for(&self.store) else { return false };
        self.store.merge_sweep(stream, &sweep);
        self.inbox.forget_swept(&self.store.log, ISSUER);
        self.reports.forget_swept(&self.store);
        true
    }

    pub fn receive(&mut self, id: CommandId, delta: &Entry, bug: Option<Bug>) {
        self.store.merge(id, delta);
        if bug == Some(Bug::ConfirmsOnArrival) && delta.body.is_some() {
            self.reports.confirm(id, Receipts::APPLIED);
        }
    }

    pub fn due(&self, bug: Option<Bug>) -> Option<(CommandId, Delivery)> {
        let may_apply = self.is_caught_up || bug == Some(Bug::AppliesBeforeCatchingUp);
        let binds = |header: &Header| binds(header, self.reports.crew());
        let sweeps = if bug == Some(Bug::IgnoresSweeps) { &Sweeps::new() } else { &self.store.sweeps };
        self.inbox.next(&self.store.log, sweeps, ISSUER, binds).filter(|_| may_apply)
    }

    pub fn enter(&mut self, id: CommandId, delivery: Delivery, now: Time, bug: Option<Bug>) {
        self.inbox.enter(id, now, delivery != Delivery::Applied);
        self.reports.confirm(id, Receipts::APPLIED);
        if let Some(Action::Reassign { to, moves }) = self.store.log[&id].body.as_ref().map(|body| body.action)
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
