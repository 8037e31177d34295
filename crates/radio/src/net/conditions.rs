//! What a net is like: the `[net]` table of a scenario, and the voice of a `busy` step.

use echelon_incident::{NetSettings, SettingError, Tier, within};
use serde::Deserialize;

use crate::conditions::WAIT_MS_MAX;
use crate::noise::air_time;
use crate::{HEADER_BYTES, LinkConditions, Micros};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Modem {
    /// It has a queue, and all that is in it shares a key-up.
    #[default]
    Plain,
    /// It holds one frame, and refuses others until that has gone.
    MeshCore,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct NetConditions {
    pub modem: Modem,
    /// Between each pair of stations. `duplex` means nothing here.
    pub pair: LinkConditions,
    /// The dead air before each transmission, during which no one senses it.
    pub key_up_ms: f64,
    /// The share of pairs of children that neither hear nor sense each other.
    pub hidden: f64,
    /// The share of children that are hidden from the standby too.
    pub standby_hidden: f64,
    /// What a modem adds to each frame on the air. Its `mtu` and its queue count 28 bytes whatever this is, and so do the nodes.
    pub framing_bytes: u8,
    /// What the nodes are told in place of the true rate and delay.
    pub told_kbps: Option<f64>,
    pub told_delay_ms: Option<f64>,
}

impl Default for NetConditions {
    fn default() -> Self {
        Self::beside(LinkConditions::default())
    }
}

impl NetConditions {
    /// The usual net of an incident that has these links.
    pub fn beside(link: LinkConditions) -> Self {
        Self::of(&NetSettings { kbps: link.kbps, delay_ms: link.delay_ms, ..NetSettings::default() }, link)
    }

    /// A net on the radios that nodes are told of, with the faults of these links.
    pub fn of(told: &NetSettings, link: LinkConditions) -> Self {
        let &NetSettings { kbps, mtu, key_up_ms, delay_ms, .. } = told;
        Self {
            pair: LinkConditions { kbps, mtu, delay_ms, ..link },
            modem: Modem::Plain,
            key_up_ms,
            hidden: 0.3,
            standby_hidden: 0.0,
            framing_bytes: HEADER_BYTES as u8,
            told_kbps: None,
            told_delay_ms: None,
        }
    }

    /// All that nodes are told of the nets of these tiers.
    pub fn told(&self, tiers: Vec<Tier>) -> NetSettings {
        let LinkConditions { kbps, mtu, delay_ms, .. } = self.pair;
        let (kbps, delay_ms) = (self.told_kbps.unwrap_or(kbps), self.told_delay_ms.unwrap_or(delay_ms));
        NetSettings { tiers, kbps, mtu, key_up_ms: self.key_up_ms, delay_ms, ..NetSettings::default() }
    }

    /// [`Medium`](crate::Medium) must only be given conditions that pass.
    pub fn validate(&self) -> Result<(), SettingError> {
        LinkConditions { mtu: u16::MAX, ..self.pair }.validate()?;
        within("mtu", self.pair.mtu.into(), NetSettings::MTU_MIN.into()..=u16::MAX.into())?;
        within("queue_bytes", self.pair.queue_bytes.into(), self.pair.mtu.into()..=u32::MAX.into())?;
        within("key_up_ms", self.key_up_ms, 0.0..=WAIT_MS_MAX)?;
        within("hidden", self.hidden, 0.0..=1.0)?;
        within("standby_hidden", self.standby_hidden, 0.0..=1.0)
    }

    /// The rate that is left for frames, if each is of the largest size and has its own key-up.
    pub fn useful_kbps(&self, voice: Option<Voice>) -> f64 {
        let frame_us = air_time(&self.pair, self.pair.mtu.into()) as f64;
        let quiet = 1.0 - voice.map_or(0.0, |voice| voice.share);
        self.pair.kbps * quiet * frame_us / (frame_us + self.key_up() as f64)
    }

    /// How long a frame of this length is on the air.
    pub(super) fn air_time(&self, bytes: usize) -> Micros {
        air_time(&self.pair, bytes as u32 + u32::from(self.framing_bytes))
    }

    pub(super) fn key_up(&self) -> Micros {
        (self.key_up_ms * 1e3) as Micros
    }
}

/// People talking on a channel. Radios sense them and wait. They wait for no one, and destroy what they overlap.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Voice {
    /// Of the time.
    pub share: f64,
    /// The mean length of a burst.
    #[serde(default = "usual_burst_ms")]
    pub burst_ms: f64,
}

fn usual_burst_ms() -> f64 {
    3000.0
}

impl Voice {
    pub fn validate(&self) -> Result<(), SettingError> {
        within("share", self.share, 0.0..=0.99)?;
        within("burst_ms", self.burst_ms, 1.0..=WAIT_MS_MAX)
    }
}
