//! A scenario's `[net]`: which units run nets, and on what radios.

use echelon_checker::history;
use echelon_incident::{Duplex, NetSettings, Tier};
use echelon_radio::{LinkConditions, LinkOverride, NetConditions, Voice};
use toml::Table;

use crate::file::goodput_terms;
use crate::step::{parse, take};
use crate::{Fault, Step};

/// A net with longer fades or bursts of voice than this is judged as a bad link is.
const SPELL_MS_MAX: f64 = 5000.0;

#[derive(Debug, Clone, PartialEq)]
pub struct Nets {
    /// Each unit of these runs a net.
    pub tiers: Vec<Tier>,
    pub conditions: NetConditions,
}

impl Nets {
    /// A key that is left out has the value that it has in `link`, but for `mtu`.
    pub(crate) fn from_keys(mut keys: Table, link: LinkConditions) -> Result<Self, String> {
        let tiers =
            take(&mut keys, "tiers")?.ok_or("it has no `tiers`; give \"crew\", \"strike\" or both in a list")?;
        let usual = NetConditions::beside(link);
        let mtu = take(&mut keys, "mtu")?.unwrap_or(usual.pair.mtu);
        let conditions = NetConditions {
            modem: take(&mut keys, "modem")?.unwrap_or_default(),
            key_up_ms: take(&mut keys, "key_up_ms")?.unwrap_or(usual.key_up_ms),
            hidden: take(&mut keys, "hidden")?.unwrap_or(usual.hidden),
            standby_hidden: take(&mut keys, "standby_hidden")?.unwrap_or(usual.standby_hidden),
            framing_bytes: take(&mut keys, "framing_bytes")?.unwrap_or(usual.framing_bytes),
            told_kbps: take(&mut keys, "told_kbps")?,
            told_delay_ms: take(&mut keys, "told_delay_ms")?,
            pair: LinkConditions { mtu, ..link.with(&parse(keys)?) },
        };
        Ok(Self { tiers, conditions })
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        self.conditions.validate().and_then(|()| self.told().validate()).map_err(|error| error.0)
    }

    pub fn told(&self) -> NetSettings {
        self.conditions.told(self.tiers.clone())
    }

    pub fn runs(&self, tier: Tier) -> bool {
        self.tiers.contains(&tier)
    }

    /// Whether the nodes of this tier reach their parents over a net, and so have no links of their own.
    pub fn carries(&self, tier: Tier) -> bool {
        self.tiers.iter().any(|&head| head as usize + 1 == tier as usize)
    }

    /// A net as the link that deadlines take it for.
    pub(crate) fn as_link(&self, voice: Option<Voice>) -> LinkConditions {
        LinkConditions { kbps: self.conditions.useful_kbps(voice), duplex: Duplex::Half, ..self.conditions.pair }
    }

    pub(crate) fn terms(&self) -> history::Nets {
        history::Nets { tiers: self.tiers.clone(), link: goodput_terms(&self.as_link(None)) }
    }

    /// Whether a deadline on a net is partly chance at some time, as it is on a bad link.
    pub(crate) fn is_ever_bad(&self, steps: &[Step]) -> bool {
        let is_bad = |pair: LinkConditions| pair.loss > 0.75 || pair.fade_ms > SPELL_MS_MAX;
        is_bad(self.conditions.pair)
            || steps.iter().filter_map(Step::fault).any(|fault| match fault {
                Fault::Link(changes) => is_bad(self.conditions.pair.with(&changes)),
                Fault::Busy(voice) => voice.share > 0.5 || voice.burst_ms > SPELL_MS_MAX,
                _ => false,
            })
    }
}

/// Whether a fault makes sense on nodes of this tier, given which tiers run nets.
pub(crate) fn validate_fault(nets: Option<&Nets>, fault: &Fault, tier: Tier) -> Result<(), String> {
    match *fault {
        Fault::ShareChannel {} | Fault::Busy(_) if !nets.is_some_and(|nets| nets.runs(tier)) => {
            Err(format!("nodes has one of tier {}, which runs no net; name units of the tiers in [net]", tier.name()))
        }
        Fault::Stray {} if !nets.is_some_and(|nets| nets.runs(Tier::Crew)) => {
            Err("only a device on a net can stray; give \"crew\" among the tiers in [net]".to_owned())
        }
        Fault::Link(changes @ LinkOverride { loss, fade_ms, .. })
            if nets.is_some_and(|nets| nets.carries(tier))
                && changes != (LinkOverride { loss, fade_ms, ..LinkOverride::default() }) =>
        {
            Err(format!("a {}'s uplink is a net, so a link step can set only its `loss` and `fade_ms`", tier.name()))
        }
        _ => Ok(()),
    }
}
