//! A batch's own writes, worked out on copies so that nothing changes until they are saved.

mod recall;

use std::collections::{BTreeMap, BTreeSet};

use echelon_api::{ApiError, ErrorCode, EventClass, Reply, Request, is_mayday_kind};
use echelon_crdt::{Card, CommandId, Receipts, Track, fingerprint};

use super::Drafting;
use super::conditions::Condition;
use super::enrol::without_secret;
use super::own_card::retag;
use crate::Write;
use crate::client::Outcome;
use crate::client::Replies;
use crate::client::check_length;
use crate::disk::{Effect, Ledger, OwnWrites, Row, Table, put, put_track};
use crate::telemetry::{Peaks, Update};

pub(super) const BATCH_WRITES_MAX: usize = 256;
const KEY_BYTES_MAX: usize = 256;
/// How many idempotency keys of telemetry a node remembers. It keeps all others, which are few.
const KEYS_KEPT: u64 = 100_000;

type KeyHash = [u8; 32];

#[derive(Default)]
pub(super) struct Draft {
    pub(super) own: OwnWrites,
    /// Whether it changes the roster or the tree.
    pub(super) amends: bool,
    pub(super) track: Option<Track>,
    pub(super) card: Option<Card>,
    pub(super) last_issued: Option<CommandId>,
    pub(super) receipts: BTreeMap<CommandId, Receipts>,
    /// What the write that is being drafted is signed under. It is empty unless that has a key.
    pub(super) mark: Vec<u8>,
    /// What its token is made from: its key and its request. It is empty likewise.
    pub(super) write: Vec<u8>,
    /// The leader who has asked for it.
    pub(super) leader: Option<crate::leading::Asker>,
    pub(super) condition: Condition,
    /// For a cancellation, the other routes that its caller saw standing.
    pub(super) rivals_seen: BTreeSet<CommandId>,
    keys: BTreeSet<KeyHash>,
}

pub(super) fn hash_of(key: &str) -> KeyHash {
    blake3::hash(key.as_bytes()).into()
}

fn key_of(request: &Request) -> Option<&str> {
    match request {
        Request::Emit { key, .. }
        | Request::Issue { key, .. }
        | Request::Cancel { key, .. }
        | Request::Enrol { key, .. }
        | Request::Revoke { key, .. }
        | Request::AddUnit { key, .. }
        | Request::ChangeUnit { key, .. }
        | Request::RetireUnit { key, .. }
        | Request::ClearMayday { key, .. }
        | Request::Say { key, .. }
        | Request::Account { key, .. }
        | Request::Answer { key, .. } => key.as_deref(),
        _ => None,
    }
}

impl Draft {
    /// A retry waits for the batch that has its first try, and an answer for that of any which it follows. A change to the roster or the tree waits for one that has an order, as it
    /// keeps names only on the roll calls that the replica holds.
    fn can_take(&self, request: &Request, key: Option<KeyHash>) -> bool {
        use Request::{AddUnit, ChangeUnit, Enrol, RetireUnit, Revoke, Warrant};
        let amends = matches!(
            request,
            Enrol { .. } | Revoke { .. } | AddUnit { .. } | ChangeUnit { .. } | RetireUnit { .. } | Warrant(_)
        );
        let given = if let Request::Answer { answer, .. } = request { answer.given.as_ref() } else { None };
        let mut awaited = given.iter().flat_map(|it| &it.follows).map(|key| hash_of(key)).chain(key);
        !(self.amends || (amends && self.last_issued.is_some()) || awaited.any(|key| self.keys.contains(&key)))
    }
}

fn reused_key() -> ApiError {
    let message = "this Idempotency-Key was used for a different request; use a new key for each new request";
    ApiError::new(ErrorCode::Conflict, message)
}

impl Drafting<'_> {
    /// `is_first` is for the batch that records this start.
    /// The calls that end without a write are added to `replies`.
    pub fn draft(&mut self, ledger: Ledger, is_first: bool, replies: &mut Replies) -> OwnWrites {
        let mut draft = Draft { own: OwnWrites { ledger, ..OwnWrites::default() }, ..Draft::default() };
        if is_first && self.is_device {
            // Even a start that reports nothing leaves a track, by which its neighbours can tell it of a lost disk.
            let mut track = Track { rank: self.replica.rank_after_others(self.own_track), ..Track::default() };
            track.snapshot.at = Some(self.now);
            draft.own.effects.push(Effect::Track(Update {
                id: self.own_track,
                track: track.clone(),
                samples: Vec::new(),
            }));
            draft.track = Some(track);
            self.record_old_verdicts(&mut draft);
        }
        if let Some((events, done)) = self.saver.unplaced_values_due()
            && events.iter().all(|event| self.draft_event(&mut draft, event, Default::default()).is_ok())
        {
            draft.own.writes.push(done);
            draft.own.needs_meta = true;
        }
        match std::mem::take(&mut self.own.inbox_may_grow) {
            true if self.is_device => {
                self.draft_receipts(&mut draft);
                self.draft_inbox(&mut draft);
            }
            true => {
                self.cancel_twins_of_cancelled(&mut draft);
                self.end_replaced_orders(&mut draft);
            }
            false => {}
        }
        if std::mem::take(&mut self.own.reviews_revocations) {
            self.review_open_revocations(&mut draft);
        }
        let hash = |request: &Request| key_of(request).map(hash_of);
        // A write waits for the batch that changes the fate of an order which it names.
        let is_due = |draft: &Draft, request: &Request| {
            let is_changed = |id| draft.changes_fate_of(self.lookup.replica, id);
            draft.can_take(request, hash(request)) && !self.lookup.orders_named_by(request).into_iter().any(is_changed)
        };
        while draft.own.acknowledgments.len() < BATCH_WRITES_MAX
            && let Some((id, mut request)) = self.own.requests.pop_front_if(|(_, request)| is_due(&draft, request))
        {
            draft.rivals_seen = self.own.rivals_seen.remove(&id).unwrap_or_default();
            draft.leader = self.own.leaders.get(&id).copied();
            draft.condition = Condition::take_from(&mut request);
            match self.first_reply(&request, hash(&request)).transpose() {
                Some(outcome) => replies.push((id, outcome)),
                None => match self.draft_keyed(&mut draft, &request, hash(&request)) {
                    Ok(reply) => draft.own.acknowledgments.push((id, reply)),
                    refusal => replies.push((id, refusal)),
                },
            }
        }
        if self.own.requests.is_empty() {
            self.own.rivals_seen.clear();
        }
        if let Some(track) = &draft.track {
            draft.own.writes.push(put_track(self.own_track, track, &self.peaks_after(&draft.own.effects)));
        }
        self.finish_card(&mut draft);
        draft.own.unsettled = self.saver.meta.unsettled_after(draft.own.card_written, self.progress.may_apply);
        draft.own
    }

    /// Those of this start's track, once these are saved.
    fn peaks_after(&self, effects: &[Effect]) -> Peaks {
        let (id, held) = (self.own_track, &self.replicator.telemetry.recent().peaks);
        let mut peaks = self.replica.tracks().get(&id).map(|track| held.get(id, track)).unwrap_or_default();
        for effect in effects {
            if let Effect::Track(Update { track, .. }) = effect {
                peaks.add(track.snapshot.telemetry, &track.worst);
            }
        }
        peaks
    }

    pub(super) fn finish_card(&self, draft: &mut Draft) {
        let Some(mut card) = draft.card.take() else { return };
        self.note_departure(draft, &mut card);
        retag(&mut card, &self.replica.card(self.me), self.signing_key, self.me, self.credentials.certificate);
        draft.own.writes.push(put(Row::Card(self.me).key(), &(self.me, &card)));
        draft.own.effects.push(Effect::Card(card, draft.own.card_written));
    }

    /// What an earlier try of this request was told.
    fn first_reply(&self, request: &Request, key: Option<KeyHash>) -> Outcome<Option<Reply>> {
        let Some(key) = key else { return Ok(None) };
        check_length("the Idempotency-Key", key_of(request).unwrap_or_default(), KEY_BYTES_MAX)?;
        let reply = match self.saver.get::<(u64, String)>(&Table::Replies.key(&key))? {
            Some((first, reply)) if first == fingerprint(request) => {
                Some(serde_json::from_str(&reply).map_err(|_| reused_key())?)
            }
            // A lost disk may have had the key first.
            Some(_) => Some(self.recall(request, key)?.ok_or_else(reused_key)?),
            None => self.recall(request, key)?,
        };
        match reply {
            Some(Reply::Said(first)) => Ok(Some(Reply::Said(self.message_again(first)?))),
            reply => reply.map(|reply| self.with_secret(reply)).transpose(),
        }
    }

    fn draft_keyed(&self, draft: &mut Draft, request: &Request, key: Option<KeyHash>) -> Outcome<Reply> {
        draft.write = key.map(|key| recall::write_of(request, key)).unwrap_or_default();
        let Some(key) = key else { return self.draft_on_condition(draft, request) };
        let count = draft.own.ledger.counts.replies;
        let is_telemetry = matches!(request, Request::Emit { event, .. }
            if event.class == EventClass::Telemetry && !event.kind.as_deref().is_some_and(is_mayday_kind));
        let expired = count.checked_sub(KEYS_KEPT).filter(|_| is_telemetry).map(|index| Table::ReplyOrder.nth(index));
        let expired_key: Option<KeyHash> = expired.as_ref().map(|order| self.saver.get(order)).transpose()?.flatten();

        draft.mark = recall::mark_of(request, key);
        let reply = self.draft_on_condition(draft, request);
        draft.mark.clear();
        let reply = reply?;
        let json = serde_json::to_string(&without_secret(draft, &reply)).expect("a reply serialises");
        draft.own.writes.push(put(Table::Replies.key(&key), &(fingerprint(request), json)));
        if is_telemetry {
            draft.own.writes.push(put(Table::ReplyOrder.nth(count), &key));
            draft.own.ledger.counts.replies += 1;
        }
        let expired = expired.into_iter().chain(expired_key.map(|key| Table::Replies.key(&key)));
        draft.own.writes.extend(expired.map(|key| Write::Delete { key }));
        draft.keys.insert(key);
        Ok(reply)
    }
}
