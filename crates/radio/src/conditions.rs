//! What a link is like: the `[link]` table of a scenario, and the changes that a `link` step makes to it.

use echelon_incident::{Duplex, Radio, SettingError, Settings, within};
use serde::{Deserialize, Serialize};

/// An hour, which keeps every sum of times far from overflow.
pub(crate) const WAIT_MS_MAX: f64 = 3_600_000.0;

/// The default is the reference link.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkConditions {
    /// Counts each packet's payload and headers.
    pub kbps: f64,
    /// The share of packets lost, in each direction.
    pub loss: f64,
    /// The mean length of a fade, which loses everything both ways. With 0, losses are independent.
    pub fade_ms: f64,
    /// One way, after the packet's air time.
    pub delay_ms: f64,
    /// The most of a uniform extra delay.
    pub jitter_ms: f64,
    /// The share of packets that arrive twice.
    pub duplicate: f64,
    /// The share of packets that arrive with flipped bits.
    pub corrupt: f64,
    /// The largest packet, headers included.
    pub mtu: u16,
    /// Room for the packets that wait at each end, headers included. The one on the air takes none.
    pub queue_bytes: u32,
    pub duplex: Duplex,
}

impl Default for LinkConditions {
    fn default() -> Self {
        let Radio { kbps, mtu, duplex } = Radio::default();
        Self {
            kbps,
            loss: 0.3,
            fade_ms: 0.0,
            delay_ms: 20.0,
            jitter_ms: 0.0,
            duplicate: 0.0,
            corrupt: 0.0,
            mtu,
            queue_bytes: 3000,
            duplex,
        }
    }
}

impl LinkConditions {
    /// [`Link`](crate::Link) must only be given conditions that pass.
    pub fn validate(&self) -> Result<(), SettingError> {
        within("kbps", self.kbps, 0.001..=1e6)?;
        within("mtu", self.mtu.into(), Settings::MTU_MIN.into()..=u16::MAX.into())?;
        for (key, share) in [("loss", self.loss), ("duplicate", self.duplicate), ("corrupt", self.corrupt)] {
            within(key, share, 0.0..=1.0)?;
        }
        for (key, ms) in [("fade_ms", self.fade_ms), ("delay_ms", self.delay_ms), ("jitter_ms", self.jitter_ms)] {
            within(key, ms, 0.0..=WAIT_MS_MAX)?;
        }
        Ok(())
    }

    /// All that nodes are told of the link.
    pub fn radio(&self) -> Radio {
        Radio { kbps: self.kbps, mtu: self.mtu, duplex: self.duplex }
    }

    /// These conditions, with whatever `changes` sets.
    #[must_use]
    pub fn with(&self, changes: &LinkOverride) -> Self {
        Self {
            kbps: changes.kbps.unwrap_or(self.kbps),
            loss: changes.loss.unwrap_or(self.loss),
            fade_ms: changes.fade_ms.unwrap_or(self.fade_ms),
            delay_ms: changes.delay_ms.unwrap_or(self.delay_ms),
            jitter_ms: changes.jitter_ms.unwrap_or(self.jitter_ms),
            duplicate: changes.duplicate.unwrap_or(self.duplicate),
            corrupt: changes.corrupt.unwrap_or(self.corrupt),
            queue_bytes: changes.queue_bytes.unwrap_or(self.queue_bytes),
            ..*self
        }
    }
}

/// The conditions that can change during a run. `mtu` and `duplex` belong to the hardware.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkOverride {
    pub kbps: Option<f64>,
    pub loss: Option<f64>,
    pub fade_ms: Option<f64>,
    pub delay_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub duplicate: Option<f64>,
    pub corrupt: Option<f64>,
    pub queue_bytes: Option<u32>,
}

impl LinkOverride {
    pub fn validate(&self) -> Result<(), SettingError> {
        LinkConditions::default().with(self).validate()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn an_override_changes_only_what_it_sets() {
        let base: LinkConditions = from_value(json!({"kbps": 9.6, "duplex": "half"})).unwrap();
        let changed = base.with(&from_value(json!({"loss": 0.9, "delay_ms": 500})).unwrap());
        let expected =
            LinkConditions { kbps: 9.6, duplex: Duplex::Half, loss: 0.9, delay_ms: 500.0, ..Default::default() };
        assert_eq!(changed, expected);
    }

    #[test]
    fn bad_keys_and_values_are_named() {
        let bad = [("kbps", json!(0)), ("loss", json!(30)), ("jitter_ms", json!(-1)), ("mtu", json!(100))];
        for (key, value) in bad {
            let conditions: LinkConditions = from_value(json!({key: value})).unwrap();
            assert!(conditions.validate().unwrap_err().0.starts_with(key));
        }
        assert!(LinkOverride { corrupt: Some(f64::NAN), ..Default::default() }.validate().is_err());
        assert!(from_value::<LinkConditions>(json!({"lose": 0.1})).unwrap_err().to_string().contains("lose"));
        assert!(from_value::<LinkOverride>(json!({"mtu": 300})).unwrap_err().to_string().contains("mtu"));
    }
}
