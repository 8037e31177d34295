//! How busy a channel is, as far as one radio's frames show.

use echelon_incident::NetSettings;
use echelon_node::Micros;

use super::HEADER_BYTES;

const WINDOW: Micros = 10_000_000;

#[derive(Default)]
pub struct Usage {
    per_byte: f64,
    key_up: Micros,
    since: Micros,
    taken: Micros,
    /// When the last frame was heard.
    heard_at: Micros,
    /// Of the last whole window.
    pub busy: f64,
}

impl Usage {
    pub fn new(net: &NetSettings) -> Self {
        Self { per_byte: 8e3 / net.kbps, key_up: (net.key_up_ms * 1e3) as Micros, ..Self::default() }
    }

    fn air_time(&self, length: usize) -> Micros {
        ((length + HEADER_BYTES) as f64 * self.per_byte) as Micros
    }

    /// One that follows another at once has shared its key-up.
    pub fn heard(&mut self, now: Micros, length: usize) {
        self.taken += (self.key_up + self.air_time(length)).min(now - std::mem::replace(&mut self.heard_at, now));
    }

    pub fn sent(&mut self, lengths: impl Iterator<Item = usize>) {
        let frames = lengths.map(|length| self.air_time(length)).reduce(|sum, time| sum + time);
        self.taken += frames.map_or(0, |time| self.key_up + time);
    }

    pub fn review(&mut self, now: Micros) {
        if now >= self.since + WINDOW {
            let share = std::mem::take(&mut self.taken) as f64 / (now - std::mem::replace(&mut self.since, now)) as f64;
            self.busy = (share.min(1.0) * 1e3).round() / 1e3;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_pays_for_one_key_up() {
        let mut usage = Usage::new(&NetSettings { key_up_ms: 150.0, ..NetSettings::default() });
        [1_000_000, 1_100_000].into_iter().for_each(|at| usage.heard(at, 222));
        usage.sent([222; 3].into_iter());
        usage.sent([].into_iter());
        usage.review(WINDOW);
        assert_eq!(usage.busy, 0.08);
    }
}
