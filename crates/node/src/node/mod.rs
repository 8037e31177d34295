//! Hands each input to the part that owns it, and passes each part's changes to the others.

mod check;
mod datagrams;
mod huddle;
mod leaders;
mod nets;
mod parts;
mod revocations;
mod start;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use echelon_api::{ApiError, ErrorCode, Request};
use echelon_crdt::{Incarnation, SECOND, Time};
use echelon_incident::{Credentials, Incident, NodeId};
use echelon_link::{Address, Endpoint};
use ed25519_dalek::SigningKey;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::change::Changes;
use crate::client::Replies;
use crate::counters::Counters;
use crate::disk::Saver;
use crate::leading::Leading;
use crate::peer::{Huddle, Key, Peers, Sessions};
use crate::presence::Presence;
use crate::recovery::Progress;
use crate::replica::Replica;
use crate::router::Route;
use crate::sync::Replicator;
use crate::views::Views;
use crate::writer::Own;
use crate::{Disk, DiskError, Micros, Output, RequestId, StartError};

/// How often the parts look at everything that is not worth a timer of its own.
const TICK: Time = SECOND;

/// After any `handle_*` call, and when the time from `poll_timeout` comes, call `poll_output` until it gives `None`.
pub struct Node {
    /// The replica's, for lending to the parts that also borrow the replica to change it.
    incident: Arc<Incident>,
    me: NodeId,
    incarnation: Incarnation,
    credentials: Credentials,
    signing_key: SigningKey,
    /// For spreading timers out. Nothing secret comes from it.
    random: ChaCha8Rng,
    /// The node's own clock counts its running time over all its starts. This turns the driver's time into it.
    clock_offset: Time,
    now: Time,
    started_at: Time,
    tick_at: Time,

    views: Views,
    leading: Leading,
    own: Own,
    replicator: Replicator,
    presence: Presence,
    progress: Progress,
    route: Route,
    peers: Peers,
    endpoint: Sessions,
    /// On a device, while it and some crew-mates hear no relay.
    huddle: Option<Box<Huddle>>,
    saver: Saver,
    replica: Replica,

    changes: Changes,
    counters: Counters,
    outputs: VecDeque<Output>,
    revocations: Vec<revocations::HeldRevocation>,
    /// The calls to replace a stolen relay that ask to wait likewise.
    confirming: Vec<RequestId>,
    /// The reads that a leader's radio answers itself, each with the unit whose relay it could not ask.
    read_in_place: BTreeMap<RequestId, NodeId>,
}

impl Node {
    /// `seed` must be fresh randomness at every start.
    pub fn new(
        incident: Arc<Incident>,
        credentials: Credentials,
        disk: Box<dyn Disk + Send>,
        seed: [u8; 32],
        now: Micros,
    ) -> Result<Self, StartError> {
        let me = credentials.node;
        if !incident.owns(&credentials) {
            return Err(StartError::Refused("this node's keys were not made for this incident".to_owned()));
        }
        let mut random = ChaCha8Rng::from_seed(blake3::derive_key("echelon 1 timers", &seed));
        let incarnation = random.random();
        let found = start::read_back(&incident, &credentials, disk, incarnation)?;
        let (started_at, incident) = (found.clock, found.replica.incident.clone());
        let mut node = Self {
            me,
            incarnation,
            signing_key: credentials.signing_key(),
            clock_offset: started_at - now as Time,
            now: started_at,
            started_at,
            tick_at: started_at + random.random_range(0..TICK),
            views: Views::new(started_at),
            leading: Leading::default(),
            own: found.own,
            replicator: Replicator::new(&found.replica, found.recent, &mut random, started_at),
            presence: Presence::default(),
            progress: Progress::new(&incident.tree, me),
            route: Route::default(),
            peers: Peers::default(),
            endpoint: Endpoint::new(incident.clone(), &credentials, blake3::derive_key("echelon 1 links", &seed)),
            huddle: None,
            saver: found.saver,
            replica: found.replica,
            changes: Changes::new(),
            counters: Counters::default(),
            outputs: VecDeque::new(),
            revocations: Vec::new(),
            confirming: Vec::new(),
            read_in_place: BTreeMap::new(),
            random,
            credentials,
            incident,
        };
        node.router().greet();
        node.saver.adopt_catalogue(&node.replica, me)?;
        node.replicator().review_warrants();
        node.share_tree();
        node.replicator().adopt_old_maydays();
        node.replicator().log_saved_messages();
        node.router().recall_old_ways();
        node.router().choose_neighbours();
        node.pass_on_changes();
        Ok(node)
    }

    pub fn handle_datagram(&mut self, now: Micros, from: Address, bytes: &[u8]) {
        self.advance(now);
        self.receive_datagram(from, bytes);
        self.pass_on_changes();
    }

    /// Every request gets exactly one reply, unless it is forgotten first.
    pub fn handle_request(&mut self, now: Micros, id: RequestId, request: Request) {
        self.advance(now);
        self.reroute();
        self.show_unsaved_lines();
        if let Some(request) = self.pass_to_relay(id, request) {
            self.take_request(id, request);
        }
    }

    fn take_request(&mut self, id: RequestId, request: Request) {
        self.confirming.extend(matches!(&request, Request::AddUnit { unit, .. } if unit.confirm).then_some(id));
        let replies = if Own::takes(&request) {
            self.lookup().place_in(&request).into_iter().for_each(|place| self.writer().fix_was_given(id, place));
            self.own.note_rivals_seen(id, self.lookup().rivals_seen_by(&request));
            self.own.queue(id, request).err().map(|busy| (id, Err(busy))).into_iter().collect()
        } else {
            if self.lookup().shows_mates(&request) {
                self.replicator().ask_for_mates();
            }
            let (views, sources) = self.views();
            views.read(sources, id, request)
        };
        self.reply(replies);
    }

    /// Tells the time in microseconds since 1970, after each input and before `poll_output`. It dates the record, and a post's changes to the roster.
    pub fn set_wall_clock(&mut self, now: Micros, unix_us: i64) {
        let now = now as Time + self.clock_offset;
        self.saver.recorder.iter_mut().for_each(|recorder| recorder.set_wall_clock(now, unix_us));
    }

    /// Before a stop. Unless a batch is out, it makes one due with all that is unsaved, and returns true.
    pub fn save_all(&mut self, now: Micros) -> bool {
        self.advance(now);
        self.saver.save_soon(self.now);
        self.saver.is_idle()
    }

    /// Drops a held read whose client has gone.
    pub fn forget_request(&mut self, id: RequestId) {
        self.views.forget(id);
        self.saver.forget(id);
        self.forget_revocation(id);
        self.leading.asking.forget(id);
        self.leading.parts.remove(&id);
        self.read_in_place.remove(&id);
    }

    /// For a start on a disk that is known to take no write. The node says `cannot_save` until a batch is saved.
    pub fn expect_refusals(&mut self) {
        (self.saver.is_failing, self.saver.cannot_save) = (true, true);
    }

    /// For a start on no rows, in place of a store that can't be read. Until [`Self::replace_disk`], no read passes for whole,
    /// and the neighbours are told that maydays may yet come from here.
    pub fn note_unread_store(&mut self, cause: String) {
        self.saver.unread = Some(cause);
    }

    /// All the faults of equipment that the machine sees now, given this node's id. They go up the tree, for `health`.
    pub fn set_faults(&mut self, find: impl FnOnce(NodeId) -> Vec<(echelon_api::FaultKind, NodeId)>) {
        self.peers.own_faults = find(self.me).into_iter().collect();
    }

    /// Until the store has passed a check of every row, each copy of the record ends in a gap, and none of it is archived.
    pub fn set_store_unchecked(&mut self, is_unchecked: bool) {
        self.saver.is_unchecked = is_unchecked;
    }

    /// `disk` must have the same rows as the one that this gives back.
    pub fn replace_disk(&mut self, disk: Box<dyn Disk + Send>) -> Box<dyn Disk + Send> {
        self.saver.replace_disk(disk)
    }

    /// For putting something in front of the disk that it has.
    pub fn disk_mut(&mut self) -> &mut Box<dyn Disk + Send> {
        self.saver.disk_mut()
    }

    /// An error means that nothing of the batch was written.
    pub fn handle_persisted(&mut self, now: Micros, result: Result<(), DiskError>) {
        let refusal = |error| {
            let message =
                format!("this node's disk refused the write ({error}); nothing was saved. Make room and try again");
            ApiError::new(ErrorCode::Storage, message)
        };
        self.finish_batch(now, result.map_err(refusal));
    }

    /// For a batch that failed and can't be read now, but that the disk may yet prove to hold after a power cut.
    pub fn handle_unsure(&mut self, now: Micros, error: DiskError) {
        let message = format!(
            "this node's disk failed ({error}). The write has no effect now, but may have after a power cut. Repeat it with the same Idempotency-Key"
        );
        self.finish_batch(now, Err(ApiError::new(ErrorCode::OutcomeUnknown, message)));
    }

    fn finish_batch(&mut self, now: Micros, result: Result<(), ApiError>) {
        self.advance(now);
        let effects = self.saver().finish_batch(result);
        self.saver.finish_moving(self.now, &mut self.replica, |id| self.peers.is_pending(Key::Track(id)));
        for effect in effects {
            self.writer().apply(effect);
            self.pass_on_changes();
        }
        self.show_unsaved_lines();
        self.saver.recorder.iter_mut().for_each(|recorder| recorder.after_batch());
        self.replicator().after_batch();
        self.pass_on_changes();
    }

    pub fn poll_output(&mut self, now: Micros) -> Option<Output> {
        self.advance(now);
        loop {
            match self.next_output()? {
                Output::Reply(id, outcome) => {
                    if let Some(outcome) = self.review_reply(id, outcome) {
                        return Some(Output::Reply(id, outcome));
                    }
                }
                output => return Some(output),
            }
        }
    }

    fn next_output(&mut self) -> Option<Output> {
        self.hold_revocations();
        if self.outputs.is_empty() {
            if self.replicator.custody().due().is_some_and(|due| due <= self.now) {
                self.replicator().review_custody();
            }
            self.reroute();
            self.take_hops();
            // Frames first: a relay passes an order on before its own fsync.
            self.poll_links();
            self.start_batch();
            self.show_unsaved_lines();
            let (views, sources) = self.views();
            let replies = views.poll(sources);
            self.reply(replies);
        }
        self.hold_revocations();
        let output = self.outputs.pop_front().or_else(|| self.release_revocation());
        if let Some(Output::Reply(id, outcome)) = &output {
            self.confirming.retain(|other| other != id);
            self.writer().call_has_ended(*id, outcome.as_ref().err());
        }
        output
    }

    /// When `poll_output` next has work, if nothing else happens first.
    pub fn poll_timeout(&self) -> Micros {
        let deadlines = [
            self.saver.due(),
            self.saver.lines_due(),
            self.views.due(),
            self.endpoint.retry_due(),
            self.peers.due(),
            self.huddle.as_ref().map(|huddle| huddle.due()),
            self.route.due(),
            self.replicator.custody().due(),
        ];
        (deadlines.into_iter().flatten().fold(self.tick_at, Time::min).max(self.now) - self.clock_offset) as Micros
    }

    fn advance(&mut self, now: Micros) {
        self.now = self.now.max(now as Time + self.clock_offset);
        if self.now >= self.tick_at {
            self.tick_at += (self.now - self.tick_at) / TICK * TICK + TICK;
            self.tick();
        }
    }

    /// The routes come first, as all else goes by them.
    fn tick(&mut self) {
        self.router().tick();
        self.replicator().review_upstreams();
        self.replicator().review_outage();
        self.reroute();
        self.framer().summon_silent_units();
        self.framer().introduce_silent_parent();
        self.framer().announce_new_repeater();
        self.saver().tick();
        self.writer().tick();
        self.presence().tick();
        self.saver().note_contacts();
        self.recovery().tick();
        self.pass_on_changes();
        self.replicator().tick();
        self.tick_leaders();
        self.views.tick(self.now, &self.peers, &self.endpoint);
        self.pass_on_changes();
    }

    /// Frames and presence follow no changes. What a part does about one change may give rise to others,
    /// which come after it.
    fn pass_on_changes(&mut self) {
        while let Some(change) = self.changes.pop_front() {
            self.share_tree();
            self.saver.recorder.iter_mut().for_each(|recorder| recorder.note_change(self.now, &self.replica, &change));
            self.router().note(&change);
            self.recovery().note(&change);
            self.replicator().note(&change);
            self.writer().note(&change);
            self.views.note(&change);
        }
    }

    /// The adverts say what recovery makes of the new routes.
    fn reroute(&mut self) {
        self.pass_on_changes();
        if self.router().reroute() {
            self.recovery().hear_neighbours();
            self.pass_on_changes();
            let (readiness, words) = (self.progress.readiness, self.recovery().words());
            self.router().advertise(readiness, words);
            self.recovery().review_progress();
            self.pass_on_changes();
        }
    }

    fn poll_links(&mut self) {
        for id in self.framer().poll_due() {
            self.framer().settle_frames(id);
            self.replicator().drive_answers(id);
            self.pass_on_changes();
            self.replicator().drive_round(id);
            self.pass_on_changes();
            self.replicator().offer_strays(id);
            self.framer().send(id);
        }
        self.framer().poll_nets();
        self.poll_huddle();
    }

    fn start_batch(&mut self) {
        let may_retry = self.saver.may_retry(self.now);
        if self.saver.is_idle() && (self.saver.is_due(self.now) || self.own.has_work(may_retry)) {
            let (ledger, is_first, mut replies) = (self.saver.next_ledger(), self.saver.is_first(), Replies::new());
            self.own.inbox_may_grow |= self.saver.shows_lines_unsaved();
            let draft = self.drafter().draft(ledger, is_first, &mut replies);
            self.reply(replies);
            self.saver().start_batch(draft);
        }
    }

    /// No disk keeps an order from a device's holder.
    fn show_unsaved_lines(&mut self) {
        if !self.replica.is_of_device() {
            return;
        }
        let mut effects = self.saver().show_due_lines();
        loop {
            effects.into_iter().for_each(|effect| self.writer().apply_unsaved(effect));
            self.pass_on_changes();
            let drafted = self.drafter().draft_unsaved();
            effects = self.saver().show_lines(drafted);
            if effects.is_empty() {
                return;
            }
        }
    }

    fn reply(&mut self, replies: Replies) {
        for (id, outcome) in replies {
            self.counters.requests_busy +=
                u64::from(outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Busy));
            let outcome = match outcome {
                Ok(reply) if let Some(shown) = self.lookup().shown_by(&reply) => {
                    self.saver.hold_until_saved(self.now, id, reply, shown).map(Ok)
                }
                other => Some(other),
            };
            self.outputs.extend(outcome.map(|outcome| Output::Reply(id, outcome)));
        }
    }
}
