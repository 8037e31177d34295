//! The options of `init` and `up` that put units on shared channels.

use anyhow::{Result, anyhow};
use echelon_incident::{NetSettings, Tier};

use crate::parse;

#[derive(clap::Args)]
#[command(next_help_heading = "Shared channels")]
pub struct NetArgs {
    /// The tiers in which each unit shares one channel with its members, such as crew,strike
    #[arg(long, value_name = "TIERS", value_delimiter = ',', value_parser = parse::one_of::<Tier>(&["crew", "strike"]))]
    nets: Vec<Tier>,
    /// Their radios' rate, counting 28 bytes of headers on each frame [default: that of the links]
    #[arg(long, value_name = "KBPS", requires = "nets")]
    net_kbps: Option<f64>,
    /// Their radios' largest frame, with those 28 bytes
    #[arg(long, value_name = "BYTES", requires = "nets", default_value_t = NetSettings::default().mtu)]
    net_mtu: u16,
    /// The dead air before each transmission
    #[arg(long, value_name = "MS", requires = "nets", default_value_t = NetSettings::default().key_up_ms)]
    key_up_ms: f64,
    /// From the end of a frame until other nodes have it
    #[arg(long, value_name = "MS", requires = "nets", default_value_t = NetSettings::default().delay_ms)]
    delay_ms: f64,
}

impl NetArgs {
    pub fn settings(self, links_kbps: f64) -> Result<Option<NetSettings>> {
        let Self { nets, net_kbps, net_mtu: mtu, key_up_ms, delay_ms } = self;
        if nets.is_empty() {
            return Ok(None);
        }
        let tiers = NetSettings::TIERS.into_iter().filter(|tier| nets.contains(tier)).collect();
        let net = NetSettings {
            tiers,
            kbps: net_kbps.unwrap_or(links_kbps),
            mtu,
            key_up_ms,
            delay_ms,
            ..NetSettings::default()
        };
        net.validate().map_err(|problem| anyhow!("the nets' {problem}"))?;
        Ok(Some(net))
    }
}
