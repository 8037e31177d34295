//! The frames between two nodes under one handshake. Keys and counters are never stored, so that no restored disk
//! can repeat a nonce, and a session outlasts any outage. It has no air of its own: it is lent the channel that its frames take.
//!
//! An age is counted from a bound on when its frame was built: the departure of the last frame that it acknowledges,
//! plus the time that the peer held that. Queues and pauses can only make an age look older.

use crate::broadcast::{NetKey, STUB_BYTES, Sharing};
use crate::channel::{Channel, Departure};
use crate::cipher::{Keys, TAG_BYTES};
use crate::estimate::Estimate;
use crate::handshake::Greeting;
use crate::marks::Marks;
use crate::outgoing::{Fate, Outgoing, SHARP_WITHIN, TIMED_FOR, patience};
use crate::packet::{Ack, Ask, Packet, ShortNumber};
use crate::questions::{Contact, Question};
use crate::received::Received;
use crate::{MILLISECOND, Time, retry};

/// Frames that are read together may not have arrived together.
const READ_WITHIN: Time = 20 * MILLISECOND;
/// The most that a frame adds to its payload: its number, an acknowledgment and the tag.
const OVERHEAD_BYTES_MAX: usize = 4 + Ack::BYTES_MAX + TAG_BYTES;

/// A frame that was sealed by the peer and has not been seen before.
#[derive(Debug)]
pub struct Frame {
    pub number: u64,
    /// The earliest that the peer can have built it, on our clock. It follows from the frame of ours that it
    /// acknowledges, so no queue or pause on the way can make it too late.
    pub built_at: Time,
    /// Whether `built_at` is early by a few seconds at most.
    pub sharp: bool,
    pub payload: Vec<u8>,
}

impl Frame {
    /// For one that came in parts, of which the first came at this time.
    pub fn note_begun(&mut self, at: Time) {
        self.sharp |= (0..=SHARP_WITHIN).contains(&(at - self.built_at));
    }
}

/// What the radio allows the next frame to one peer.
#[derive(Debug, Clone, Copy)]
pub struct Grant {
    pub free_at: Time,
    /// Earlier than that while the channel is being careful, which is no reason to hold up an order.
    pub urgent_free_at: Time,
    /// For a frame that carries nothing but its acknowledgment.
    pub ack_free_at: Time,
    /// The least time from a frame to the next copy of what it carried.
    pub copy_gap: Time,
    /// When the peer last sent a long frame, if its frames and ours take the same air.
    pub others_busy_at: Time,
    /// The longest payload that is sure to fit one packet.
    pub room_bytes: usize,
}

pub(crate) enum Unreadable {
    /// Not under this session's key.
    Foreign,
    Replayed,
    Malformed,
}

pub struct Session<T> {
    keys: Keys,
    greeting: Greeting,
    began: Time,
    outgoing: Outgoing<T>,
    received: Received,
    estimate: Estimate,
    heard_at: Time,
    /// The peer seems to have restarted, and can read none of our frames. Until one comes from it, few go.
    is_reset: bool,
    pub(crate) marks: Marks,
    sent_bytes: u64,
    received_bytes: u64,
    /// Only on a net.
    sharing: Option<Box<Sharing>>,
}

impl<T> Session<T> {
    pub(crate) fn new(keys: Keys, greeting: Greeting, estimate: Estimate, began: Time, now: Time) -> Self {
        Self {
            sharing: estimate.is_on_net.then(Box::default),
            keys,
            greeting,
            began,
            outgoing: Outgoing::new(began),
            received: Received::new(now),
            estimate,
            heard_at: now,
            is_reset: false,
            marks: Marks::default(),
            sent_bytes: 0,
            received_bytes: 0,
        }
    }

    pub(crate) fn after(mut self, earlier: Option<&Self>) -> Self {
        earlier.into_iter().for_each(|earlier| self.estimate.continue_from(&earlier.estimate));
        self
    }

    /// What the peer said of itself in the handshake.
    pub fn greeting(&self) -> Greeting {
        self.greeting
    }

    pub(crate) fn doubt(&mut self) {
        self.is_reset = true;
    }

    /// Whether the peer seems to have lost these keys, and has sent no frame since.
    pub fn is_in_doubt(&self) -> bool {
        self.is_reset
    }

    /// Whether a frame has come. Until then, the peer may not hold these keys.
    pub fn has_heard(&self) -> bool {
        self.received.expected > 0
    }

    /// Whether its handshake is so recent that frames of the session before it may still be on their way.
    pub(crate) fn is_opening(&self, now: Time) -> bool {
        !self.has_heard() && now - self.heard_at < retry::LASTS
    }

    pub(crate) fn is_worn_out(&self) -> bool {
        self.keys.is_worn_out()
    }

    /// What was learned of the link's speed was a multiple of its former rate.
    pub(crate) fn set_radio(&mut self, radio: echelon_incident::Radio) {
        self.estimate.rate = Estimate::new(radio).rate;
    }

    pub(crate) fn set_period(&mut self, period: Time) {
        self.estimate.period = period;
    }

    pub(crate) fn grant(&self, channel: &Channel) -> Grant {
        let urgent_free_at = if self.is_reset { channel.sounding_at() } else { channel.urgent_free_at() };
        Grant {
            free_at: channel.free_at(&self.estimate, self.outgoing.unconfirmed()).max(urgent_free_at),
            urgent_free_at,
            ack_free_at: channel.ack_free_at(&self.estimate),
            copy_gap: channel.copy_gap(),
            others_busy_at: channel.others_busy_at(),
            room_bytes: channel.payload_bytes_max() - OVERHEAD_BYTES_MAX,
        }
    }

    pub(crate) fn seal(&mut self, now: Time, channel: &mut Channel, payload: &[u8], ask: Ask, token: T) -> Vec<u8> {
        let number = self.outgoing.next_number;
        let ack = self.received.acknowledge(now, number, ask);
        let mut plain = self.ack_bytes(ack);
        plain.extend_from_slice(payload);
        let sealed = self.keys.seal(number, &plain);
        self.marks.sent(&sealed);
        let bytes = Packet::Sealed(self.short_number(), &sealed).to_bytes();
        let is_bare_ack = ask == Ask::Never && now < self.grant(channel).free_at;
        let departure = channel.sent(now, &self.estimate, bytes.len(), is_bare_ack);
        self.outgoing.sent(&self.estimate, departure, ask, token);
        self.sent_bytes += (bytes.len() + channel.header_bytes()) as u64;
        bytes
    }

    pub(crate) fn open(
        &mut self,
        now: Time,
        channel: &mut Channel,
        number: ShortNumber,
        sealed: &[u8],
    ) -> Result<Frame, Unreadable> {
        let number = number.expand(self.received.expected);
        let plain = self.keys.open(number, sealed).ok_or(Unreadable::Foreign)?;
        let (ack, payload) = Ack::parse(&plain).ok_or(Unreadable::Malformed)?;
        let (skipped, gap) = (number.checked_sub(self.received.expected), now - self.received.highest_at);
        if !self.received.admit(now, number, ack.ask()) {
            return Err(Unreadable::Replayed);
        }
        (self.heard_at, self.is_reset) = (now, false);
        self.marks.heard();
        self.received_bytes += (sealed.len() + 1 + channel.header_bytes()) as u64;
        channel.heard(now, &self.estimate, sealed.len() + 1, skipped.unwrap_or(0));
        match skipped {
            Some(skipped) => self.count_skipped(gap, skipped),
            None => (self.outgoing.reorders, channel.reorders) = (true, true),
        }
        let answered = self.outgoing.acknowledged(now, ack, &mut self.estimate, channel);
        let (built_at, sharp) = answered.unwrap_or((self.began, false));
        if let Some(sharing) = &mut self.sharing {
            sharing.acknowledged(ack);
        } else if ack.highest().is_some() && ack.held() < TIMED_FOR {
            let air_time = channel.air_time(sealed.len());
            self.received.trip = now - built_at - air_time;
            if let Some(skipped) = skipped.filter(|_| self.estimate.is_lossy()) {
                // Those that were lost took the air too, and were no shorter than a probe.
                let air = air_time + skipped as Time * channel.air_time(2 * TAG_BYTES);
                let pace = ((gap + READ_WITHIN) as f64 / air as f64).min((now - built_at) as f64 / air_time as f64);
                self.estimate.rate.heard(now, pace, self.received.trip);
            }
        }
        self.received.told(self.outgoing.confirmed);
        if self.estimate.is_lossy() && skipped.is_some() && !payload.is_empty() && !self.is_on_net() {
            self.received.keep_telling(number, self.outgoing.next_number);
        }
        Ok(Frame { number, built_at, sharp, payload: payload.to_vec() })
    }

    /// A net has no queue to measure.
    fn ack_bytes(&self, mut ack: Ack) -> Vec<u8> {
        ack.arrived.take_if(|_| self.is_on_net());
        ack.to_bytes()
    }

    fn short_number(&self) -> ShortNumber {
        ShortNumber::new(self.outgoing.next_number, self.outgoing.unconfirmed().0)
    }

    /// What the next frame adds to its payload, if it is sealed now.
    pub(crate) fn overhead_bytes(&self, now: Time) -> usize {
        let ack = self.ack_bytes(self.received.ack(now, self.outgoing.next_number, Ask::Now));
        Packet::Sealed(self.short_number(), &ack).to_bytes().len() + TAG_BYTES
    }

    pub fn is_on_net(&self) -> bool {
        self.sharing.is_some()
    }

    pub(crate) fn sharing(&self) -> Option<&Sharing> {
        self.sharing.as_deref()
    }

    pub(crate) fn sharing_mut(&mut self) -> Option<&mut Sharing> {
        self.sharing.as_deref_mut()
    }

    /// A stub has room for only a short number, and draws no reset from a peer that has restarted.
    pub(crate) fn can_take_stub(&self, key: &NetKey) -> bool {
        let is_short = matches!(self.short_number(), ShortNumber::Bits7(_));
        is_short && !self.is_reset && self.sharing().is_some_and(|sharing| sharing.may_have(key))
    }

    /// Makes the broadcast with this digest our next frame.
    pub(crate) fn stub(&mut self, now: Time, digest: &[u8; 32], ask: Ask, token: T) -> [u8; STUB_BYTES] {
        let number = self.outgoing.next_number;
        self.outgoing.sent(&self.estimate, Departure { at: now, ..Departure::default() }, ask, token);
        self.sent_bytes += STUB_BYTES as u64;
        let [a, b, c, d] = self.keys.stub_tag(number, digest);
        [number as u8 & 0x7f, a, b, c, d]
    }

    /// `None` for a copy of one that has come before.
    pub(crate) fn open_stub(
        &mut self,
        now: Time,
        age_ms: u32,
        [low, tag @ ..]: [u8; STUB_BYTES],
        masked: &[u8],
    ) -> Result<Option<Frame>, Unreadable> {
        let number = ShortNumber::Bits7(low).expand(self.received.expected);
        let (tie, built_at) = self.sharing().and_then(|sharing| sharing.date(age_ms)).ok_or(Unreadable::Foreign)?;
        if low > 0x7f || !self.keys.is_stub_tag(number, &tie.digest(masked), tag) {
            return Err(Unreadable::Foreign);
        }
        let (skipped, gap) = (number.checked_sub(self.received.expected), now - self.received.highest_at);
        if !self.received.admit(now, number, Ask::Later) {
            return Ok(None);
        }
        self.heard_at = now;
        // Many letters may follow before our turn, and all of a long broadcast would go again if it went unacknowledged.
        self.received.keep_telling(number, self.outgoing.next_number);
        skipped.into_iter().for_each(|skipped| self.count_skipped(gap, skipped));
        let (built_at, payload) = (built_at.min(now), tie.mask(masked));
        Ok(Some(Frame { number, built_at, sharp: now - built_at <= SHARP_WITHIN, payload }))
    }

    /// Makes an answer in a roll call our next frame.
    pub(crate) fn seal_answer(&mut self, question: &Question, said: &[u8], ask: Ask, token: T) -> Vec<u8> {
        let (now, number) = (question.at, self.outgoing.next_number);
        let contact = Contact::new(number, self.received.ack(now, number, ask));
        self.outgoing.sent(&self.estimate, Departure { at: now, ..Departure::default() }, ask, token);
        let bytes = self.keys.seal_answer(question, contact, said);
        self.sent_bytes += bytes.len() as u64;
        bytes
    }

    /// `None` unless it is new, and an answer to this question.
    pub(crate) fn open_answer(&mut self, now: Time, question: &Question, bytes: &[u8]) -> Option<Frame> {
        let (sharing, numbers) = (self.sharing.as_deref_mut()?, (self.received.expected, self.outgoing.next_number));
        let (contact, payload) = self.keys.open_answer(question, numbers, bytes)?;
        self.received.admit(now, contact.number, Ask::Later).then_some(())?;
        sharing.acknowledged(contact.ack());
        (sharing.answered_at, self.heard_at) = (sharing.answered_at.max(Some(question.at)), now);
        self.outgoing.acknowledged_in_part(contact.ack());
        self.received_bytes += bytes.len() as u64;
        Some(Frame { number: contact.number, built_at: question.at, sharp: now - question.at <= SHARP_WITHIN, payload })
    }

    fn count_skipped(&mut self, gap: Time, skipped: u64) {
        self.estimate.inward.record(gap, skipped + 1, 1.0 / (skipped + 1) as f64);
    }

    /// How many frames have yet to learn their fate. Held ones don't count, as they may be waiting for a letter, such as the net key.
    pub fn awaited(&self) -> usize {
        self.outgoing.awaited()
    }

    /// Takes them all for lost, as the peer has had its turn to acknowledge them.
    pub fn give_up(&mut self) {
        self.outgoing.give_up(usize::MAX);
    }

    /// For a broadcast that goes on over many rounds. Its frame waits until it is acknowledged, or until [`Self::give_up_held`]. Returns
    /// its number, unless it asked for no acknowledgment.
    pub fn hold_last_frame(&mut self) -> Option<u64> {
        self.outgoing.hold_last()
    }

    pub fn is_holding(&self, number: u64) -> bool {
        self.outgoing.held(number).is_some()
    }

    pub fn give_up_held(&mut self, number: u64) {
        self.outgoing.give_up_held(number);
    }

    /// Treats the frame that has just come as lost after all.
    pub fn disown(&mut self, number: u64) {
        self.received.disown(number);
    }

    pub fn poll_fate(&mut self, now: Time) -> Option<Fate<T>> {
        self.outgoing.give_up_overdue(now, &self.estimate);
        self.outgoing.fates.pop_front()
    }

    /// When [`Self::poll_fate`] next gives up on a frame.
    pub fn fate_due(&self) -> Option<Time> {
        self.outgoing.timeout(&self.estimate)
    }

    /// When a frame must go out, even an empty one, to carry an acknowledgment.
    pub fn ack_due(&self) -> Option<Time> {
        self.received.ack_due
    }

    pub fn estimate(&self) -> &Estimate {
        &self.estimate
    }

    pub fn next_number(&self) -> u64 {
        self.outgoing.next_number
    }

    pub fn heard_at(&self) -> Time {
        self.heard_at
    }

    /// The link has worked both ways since this time.
    pub fn confirmed_at(&self) -> Time {
        let answered_at = self.sharing().and_then(|sharing| sharing.answered_at);
        self.outgoing.confirmed_at.max(answered_at.unwrap_or(Time::MIN))
    }

    /// How long it has gone unconfirmed, beyond the two round trips by which a working link's last confirmation can lag.
    pub fn unconfirmed_for(&self, now: Time) -> Time {
        now - self.confirmed_at() - 2 * self.estimate.round_trip().unwrap_or(0).max(self.estimate.period)
    }

    /// Whether the peer has shown that it heard our last frame.
    pub fn is_all_confirmed(&self) -> bool {
        self.outgoing.unconfirmed().0 == 0
    }

    /// How long past its usual wait the peer has left our frames unanswered.
    pub fn overdue(&self, now: Time) -> Time {
        self.outgoing.unanswered_since.map_or(0, |since| now - since - patience(&self.estimate))
    }

    /// Air bytes sent and received.
    pub fn traffic(&self) -> (u64, u64) {
        (self.sent_bytes, self.received_bytes)
    }
}
