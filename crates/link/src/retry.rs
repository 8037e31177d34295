//! An answer to a packet outside any session is sent again unasked for a while. On a link that passes one packet in
//! twenty, waiting to be asked again would take four hundred tries. On a slow link, that many would fill the queue. The
//! gaps in the numbers of the packets that ask tell which it is.
//!
//! Anyone can send such a packet in another's name. So an address at which no neighbour has been heard gets only a few
//! times the bytes that have come from it.

use std::collections::BTreeMap;

use echelon_incident::NodeId;

use crate::packet::Packet;
use crate::radios::Address;
use crate::{MILLISECOND, SECOND, Time, Transmit};

/// Anyone can draw an answer, so few addresses get more than one.
const ADDRESSES_MAX: usize = 64;
pub const LASTS: Time = 20 * SECOND;
const FIRST_AFTER: Time = 200 * MILLISECOND;
/// A third of a very slow radio.
const GENTLE_BYTES_PER_S: Time = 100;
/// If the numbers of two packets that ask are this close, most are getting through, and the peer will soon ask again.
const CLEAR_GAP: u8 = 3;
/// For a link that has just lost this many in a row.
const LOSSY_GAP: u8 = 7;
const LOSSY_PERIOD: Time = 80 * MILLISECOND;
/// A lossy link may be slow too, and its queue then keeps the peer asking. So only this much of one answer goes so fast.
const HURRIED_BYTES: usize = 8_000;

/// As in QUIC (RFC 9000, section 8.1).
const AMPLIFICATION_MAX: usize = 3;

/// A packet that has been answered.
pub struct Asking {
    pub from: Address,
    /// Whether a neighbour's frame last came from there.
    pub is_proved: bool,
    pub bytes: usize,
    pub number: u8,
    /// How many are taken to have been lost, if it is the first to come.
    pub first_gap: u8,
}

struct Retry {
    answer: Transmit,
    /// When it was last asked for, and the low seven bits of that packet's number.
    asked: (Time, u8),
    period: Time,
    next_at: Time,
    sent_bytes: usize,
    /// What an unproved address may still be sent.
    credit_bytes: Option<usize>,
}

impl Retry {
    fn is_covered(&self) -> bool {
        self.credit_bytes.is_none_or(|credit| credit >= self.answer.bytes.len())
    }
}

fn air_bytes(answer: &Transmit, to: Address) -> usize {
    answer.bytes.len() + to.header_bytes()
}

fn gentle_period(air_bytes: usize) -> Time {
    air_bytes as Time * SECOND / GENTLE_BYTES_PER_S
}

#[derive(Default)]
pub struct HandshakeRetries(BTreeMap<Address, Retry>);

impl HandshakeRetries {
    /// The caller has just sent `answer`.
    pub fn begin(&mut self, now: Time, asking: Asking, answer: &Transmit) {
        let Asking { from: to, is_proved, bytes, number, first_gap } = asking;
        let gentle = gentle_period(air_bytes(answer, to));
        let running = self.0.get(&to).filter(|retry| Packet::are_alike(&retry.answer.bytes, &answer.bytes));
        let gap = running.map_or(first_gap, |retry| number.wrapping_sub(retry.asked.1) & 0x7f);
        let period = match gap {
            ..=CLEAR_GAP if running.is_some() => 5 * gentle,
            ..=LOSSY_GAP => gentle,
            _ => LOSSY_PERIOD,
        };
        let next_at = now + if running.is_some() { period } else { period.min(FIRST_AFTER) };
        let sent_bytes = running.map_or(0, |retry| retry.sent_bytes);
        let earned = running.and_then(|retry| retry.credit_bytes).unwrap_or(0) + AMPLIFICATION_MAX * bytes;
        let credit_bytes = (!is_proved).then(|| earned.saturating_sub(answer.bytes.len()));
        let retry = Retry { answer: answer.clone(), asked: (now, number), period, next_at, sent_bytes, credit_bytes };
        if self.0.len() < ADDRESSES_MAX || self.0.contains_key(&to) {
            self.0.insert(to, retry);
        }
    }

    /// The peer there has shown that it heard.
    pub fn end(&mut self, to: Address) {
        // An emptied map would keep a kilobyte.
        if self.0.remove(&to).is_some() && self.0.is_empty() {
            self.0.clear();
        }
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.0.retain(|_, retry| retry.answer.peer != peer);
    }

    pub fn due(&self) -> Option<Time> {
        self.0.values().filter(|retry| retry.is_covered()).map(|retry| retry.next_at).min()
    }

    pub fn poll(&mut self, now: Time) -> Option<Transmit> {
        self.0.retain(|_, retry| now - retry.asked.0 < LASTS);
        let (&to, retry) = self.0.iter_mut().find(|(_, retry)| retry.is_covered() && retry.next_at <= now)?;
        retry.credit_bytes.iter_mut().for_each(|credit| *credit -= retry.answer.bytes.len());
        let air_bytes = air_bytes(&retry.answer, to);
        retry.sent_bytes += air_bytes;
        let least = if retry.sent_bytes < HURRIED_BYTES { 0 } else { gentle_period(air_bytes) };
        retry.next_at = now + retry.period.max(least);
        Some(retry.answer.clone())
    }
}
