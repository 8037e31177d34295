//! One radio's air, and when the next frame may take it. It knows nothing of keys, peers or what frames hold: it is told of
//! each frame that goes or is heard, and of the estimate of the link that the next would cross.
//!
//! It keeps the radio's own queue empty, so that an urgent frame waits for one frame at most. A link that has fallen silent
//! may have become slow, so only so much goes unconfirmed, and then a trickle.

use echelon_incident::{Duplex, Radio};

use crate::cipher::TAG_BYTES;
use crate::estimate::Estimate;
use crate::radios::{Address, RadioId};
use crate::{MILLISECOND, SECOND, Time};

/// How much we send at full pace with no answer, beyond twice what the link has lately shown that it carries.
const BLIND_FRAMES: u64 = 12;
const BLIND_BYTES: usize = 4_500;
/// It is less behind a queue, or if the frames are shorter than this, and so mostly copies of each other.
const SHORT_BYTES: usize = 128;
const BLIND_BYTES_IF_WARY: usize = 1_500;
const PROVEN_MAX: Time = 4 * SECOND;
/// The pace after that, unless it is over a quarter of the configured rate.
const TRICKLE_KBPS: f64 = 2.0;
const TRICKLE_WAIT_MAX: Time = SECOND;
/// A rest lasts this much longer than seems needed, so that no queue is taken for the link's length for long.
const OVERSHOOT: Time = 300 * MILLISECOND;
/// Above this slowdown, air time counts for more than a prompt acknowledgment.
const SLOW: f64 = 2.0;
/// On a half-duplex radio, how much of the others' air time counts against ours. With the share below, two busy ends
/// take just under half each.
const YIELD: f64 = 0.65;

/// An acknowledgment tells of nine frames, and one that is 64 behind counts as a replay. So a link that has a rate of its own, and has
/// put frames out of order, leaves a gap between them of half its jitter, up to the time that a short one takes on a radio.
const SPACING_MAX: Time = 25 * MILLISECOND;

/// Copies go back to back on a radio. On a link that is faster than this, they would gain nothing and fill it at any rate.
const SELF_PACED_KBPS_MAX: f64 = 256.0;
/// There they keep as far apart as an order's frames are at that rate.
const COPY_GAP: Time = 5 * MILLISECOND;

/// A frame that the radio has been given. Air times are at the configured rate.
#[derive(Clone, Copy, Default)]
pub struct Departure {
    pub at: Time,
    pub air_time: Time,
    /// Of this frame and all before it.
    pub air_so_far: Time,
}

pub struct Channel {
    pub radio: RadioId,
    settings: Radio,
    header_bytes: usize,
    is_shared: bool,
    /// The slowdown of a trickle.
    trickle: f64,
    /// The air time of all our frames, and of others' if they share the radio.
    our_air: Time,
    others_air: Time,
    /// The air time that has lately crossed without a queue, and the frame that last added to it.
    proven: (Time, Departure),
    /// When the radio has sent our last frame, unless that met a queue.
    radio_free_at: Time,
    /// When it is free if the others' share of a half-duplex radio is counted.
    shared_free_at: Time,
    /// When another's long frame last took a radio that we share.
    others_busy_at: Time,
    /// When our turn has come, however busy the others are.
    turn_at: Time,
    /// When it is free at a trickle.
    trickle_at: Time,
    /// When the last queue that was found is gone.
    drained_at: Time,
    /// When a frame goes even so, to find out whether it has gone sooner. It may only have been a pause of the peer's.
    sounding_at: Time,
    pub drains: u64,
    pub has_own_rate: bool,
    pub reorders: bool,
}

impl Channel {
    pub fn new(radio: Radio, peer: Address) -> Self {
        let is_shared = radio.duplex == Duplex::Half;
        Self {
            radio: peer.radio,
            settings: radio,
            header_bytes: peer.header_bytes(),
            is_shared,
            trickle: (radio.kbps / TRICKLE_KBPS).max(4.0),
            our_air: 0,
            others_air: 0,
            proven: Default::default(),
            radio_free_at: Time::MIN,
            shared_free_at: Time::MIN,
            others_busy_at: Time::MIN,
            turn_at: Time::MIN,
            trickle_at: Time::MIN,
            drained_at: Time::MIN,
            sounding_at: Time::MIN,
            drains: 0,
            has_own_rate: false,
            reorders: false,
        }
    }

    /// What is on the air stays booked.
    pub fn take_rate_of(&mut self, other: &Self) {
        (self.settings, self.trickle, self.has_own_rate) = (other.settings, other.trickle, other.has_own_rate);
    }

    /// What UDP and IP add to each frame.
    pub fn header_bytes(&self) -> usize {
        self.header_bytes
    }

    pub fn air_time(&self, payload_bytes: usize) -> Time {
        Self::air_time_on(self.settings, payload_bytes + self.header_bytes)
    }

    pub fn air_time_on(radio: Radio, packet_bytes: usize) -> Time {
        (packet_bytes as f64 * (8_000.0 / radio.kbps)) as Time
    }

    /// The longest packet, without its headers.
    pub fn payload_bytes_max(&self) -> usize {
        usize::from(self.settings.mtu) - self.header_bytes
    }

    /// The time that a frame is allowed. A half-duplex radio must also listen.
    fn span(&self, payload_bytes: usize, slowdown: f64) -> Time {
        (self.air_time(payload_bytes) as f64 * slowdown / if self.is_shared { 0.8 } else { 0.98 }) as Time
    }

    /// Takes how many frames may still be in the radio's queue, and their air time.
    pub fn free_at(&self, link: &Estimate, (frames, air): (u64, Time)) -> Time {
        let are_short = air < frames as Time * self.air_time(SHORT_BYTES);
        let allowed = if link.rate.is_clear() && !are_short { BLIND_BYTES } else { BLIND_BYTES_IF_WARY };
        let is_blind = frames > BLIND_FRAMES && air > 2 * self.proven.0 + self.air_time(allowed);
        let paced_at = if is_blind { self.trickle_at } else { Time::MIN };
        let careful_at = self.drained_at.min(self.sounding_at).max(paced_at);
        self.radio_free_at.max(self.shared_free_at.min(self.turn_at)).max(careful_at)
    }

    /// The least time from a frame to the next copy of what it carried.
    pub fn copy_gap(&self) -> Time {
        if self.settings.kbps > SELF_PACED_KBPS_MAX { COPY_GAP } else { 0 }
    }

    /// With no care for a queue or for the others.
    pub fn urgent_free_at(&self) -> Time {
        self.radio_free_at
    }

    /// For a frame that is only to find out whether anyone hears it.
    pub fn sounding_at(&self) -> Time {
        self.sounding_at
    }

    /// For a bare acknowledgment. These take a quarter of a slow link at most.
    pub fn ack_free_at(&self, link: &Estimate) -> Time {
        let slowdown = link.rate.slowdown;
        self.radio_free_at + if slowdown > SLOW { 3 * self.span(TAG_BYTES, slowdown) } else { 0 }
    }

    pub fn sent(&mut self, now: Time, link: &Estimate, payload_bytes: usize, is_bare_ack: bool) -> Departure {
        let (air_time, slowdown) = (self.air_time(payload_bytes), link.rate.slowdown);
        self.our_air += air_time;
        // Timers fire a little late. Making up for that keeps a saturated link full.
        let is_on_time = (0..=3 * MILLISECOND).contains(&now.saturating_sub(self.radio_free_at));
        let (start, span) = (if is_on_time { self.radio_free_at } else { now }, self.span(payload_bytes, slowdown));
        if self.is_shared {
            // On a lossy link the others are as busy as we are, though little of that is heard.
            let unheard = if link.is_lossy() { (span as f64 * YIELD) as Time } else { 0 };
            self.shared_free_at = self.shared_free_at.max(start) + span + unheard;
        }
        if !is_bare_ack {
            self.trickle_at = start + self.span(payload_bytes, self.blind_slowdown(now, link)).min(TRICKLE_WAIT_MAX);
            self.sounding_at = now + (5 * span).clamp(SECOND, 3 * SECOND);
            self.turn_at = now + 3 * span + self.span(SHORT_BYTES, slowdown);
        }
        let is_spaced = self.reorders && self.has_own_rate;
        self.radio_free_at = start + span.max(if is_spaced { SPACING_MAX.min(link.trips.variation() / 2) } else { 0 });
        Departure { at: now, air_time, air_so_far: self.our_air }
    }

    /// Another's frame has come, after `skipped` that did not.
    pub fn heard(&mut self, now: Time, link: &Estimate, payload_bytes: usize, skipped: u64) {
        if self.is_shared {
            self.others_air += self.air_time(payload_bytes) * (1 + skipped.min(64) as Time);
            if payload_bytes >= SHORT_BYTES {
                self.others_busy_at = now;
            }
            let busy = self.span(payload_bytes, link.rate.slowdown) * (1 + skipped.min(3) as Time);
            let free_at = self.shared_free_at.max(now - busy) + (busy as f64 * YIELD) as Time;
            // After a pause, many frames are read at once whose air time is long past.
            self.shared_free_at = free_at.min(now + 2 * self.span(256, link.rate.slowdown));
        }
    }

    /// For frames that go with no answer. The others on a shared radio are sending them too.
    fn blind_slowdown(&self, now: Time, link: &Estimate) -> f64 {
        let slowdown = if link.is_lossy() { self.trickle.min(link.rate.dared(now)) } else { self.trickle };
        slowdown * if self.is_shared { 1.0 + YIELD } else { 1.0 }
    }

    pub fn others_busy_at(&self) -> Time {
        self.others_busy_at
    }

    pub fn others_air(&self) -> Time {
        self.others_air
    }

    /// A frame has crossed, in a round trip of `trip`. With `queued`, it waited so long in a queue that must now drain.
    pub fn crossed(&mut self, now: Time, link: &Estimate, frame: Departure, trip: Time, queued: Option<Time>) {
        if let Some(queued) = queued {
            let behind = link.stretch(self.our_air - frame.air_so_far + frame.air_time);
            self.drains += u64::from(self.drained_at < frame.at);
            // A queue that overflows is no longer than it was then.
            self.drained_at = (frame.at + queued + behind).min(now + queued + trip / 2) + OVERSHOOT;
        } else if link.rate.is_clear() {
            self.drained_at = self.drained_at.min(now);
        }
        let (air, last) = self.proven;
        let memory = (trip + 100 * MILLISECOND) as f64;
        let kept = (air as f64 * (-(frame.at - last.at).max(0) as f64 / memory).exp()) as Time;
        let air = if link.rate.is_clear() { kept + frame.air_so_far - last.air_so_far } else { kept / 2 };
        self.proven = (air.min(PROVEN_MAX), frame);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_for_several_peers_take_one_air_each_at_its_own_link_s_rate() {
        let (radio, peer) = (Radio::default(), Address::udp(RadioId::FIRST, ([127, 0, 0, 1], 1).into()));
        let (mut channel, near, mut far) = (Channel::new(radio, peer), Estimate::new(radio), Estimate::new(radio));
        far.rate.slowdown = 4.0;
        let mut now = 0;
        for link in [&near, &far, &near] {
            // 245 bytes are allowed 100 ms at 20 kbps.
            channel.sent(now, link, 217, false);
            now = channel.free_at(link, (0, 0));
        }
        assert!((now - 600 * MILLISECOND).abs() < 10, "{now}");
    }
}
