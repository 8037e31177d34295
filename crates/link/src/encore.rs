//! An answer to a packet outside any session is sent again unasked for a while. On a link that passes one packet in
//! twenty, waiting to be asked again would take four hundred tries.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use echelon_incident::NodeId;

use crate::{MILLISECOND, SECOND, Time, Transmit};

/// Anyone can draw an answer, so few addresses get more than one.
const ADDRESSES_MAX: usize = 64;
const LASTS: Time = 20 * SECOND;
/// Until then the reply to the first answer may be on its way, behind a slow radio.
const GENTLE_FOR: Time = 4 * SECOND;

struct Encore {
    answer: Transmit,
    since: Time,
    next_at: Time,
}

#[derive(Default)]
pub struct Encores(BTreeMap<SocketAddr, Encore>);

impl Encores {
    pub fn begin(&mut self, now: Time, to: SocketAddr, answer: &Transmit) {
        let is_running = self.0.get(&to).is_some_and(|encore| encore.answer.bytes == answer.bytes);
        if !is_running && (self.0.len() < ADDRESSES_MAX || self.0.contains_key(&to)) {
            self.0.insert(to, Encore { answer: answer.clone(), since: now, next_at: now + 200 * MILLISECOND });
        }
    }

    /// The peer there has shown that it heard.
    pub fn end(&mut self, to: SocketAddr) {
        // An emptied map would keep a kilobyte.
        if self.0.remove(&to).is_some() && self.0.is_empty() {
            self.0.clear();
        }
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.0.retain(|_, encore| encore.answer.peer != peer);
    }

    pub fn due(&self) -> Option<Time> {
        self.0.values().map(|encore| encore.next_at).min()
    }

    pub fn poll(&mut self, now: Time) -> Option<Transmit> {
        self.0.retain(|_, encore| now - encore.since < LASTS);
        let encore = self.0.values_mut().find(|encore| encore.next_at <= now)?;
        encore.next_at = now + if now - encore.since < GENTLE_FOR { 300 } else { 80 } * MILLISECOND;
        Some(encore.answer.clone())
    }
}
