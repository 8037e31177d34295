//! One incident on several machines.
//!
//! Every host is given the same command but for its index, and works out its own share. What passes between hosts is
//! radio packets and beacons, over one UDP port. Neither can make a host run anything.

mod mesh;
mod pulse;
mod timekeeper;

use std::fmt::Debug;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use echelon_daemon::folder::{AddressBook, Endpoints, IncidentDir};
use echelon_incident::{Authority, Settings, Tree};
use echelon_scenario::{Chart, HostId, Ids, Micros, START_UP_USUAL, Share};
pub(crate) use mesh::{Mesh, Radio};
pub(crate) use pulse::{Pulse, Run, Standing, UNNOTED_MAX};
pub(crate) use timekeeper::{Reading, Timekeeper};

const HOSTS_MAX: usize = 1000;
const SECRET_BYTES_MIN: usize = 32;

#[derive(Debug, Clone, Default, clap::Args)]
#[command(next_help_heading = "On several machines")]
pub struct HostsArgs {
    /// Every machine's HOST:PORT for UDP, with commas between, and in the same order on each
    #[arg(long, value_name = "LIST", value_delimiter = ',', requires_all = ["host_index", "secret_file"])]
    pub hosts: Vec<String>,
    /// This machine's place in the list, from 0. The first runs ic alone
    #[arg(long, value_name = "N", requires = "hosts")]
    pub host_index: Option<HostId>,
    /// At least 32 random bytes, the same on each machine. The incident's keys are made from them
    #[arg(long, value_name = "FILE", requires = "hosts")]
    pub secret_file: Option<PathBuf>,
    /// Where to listen for the other machines [default: this one's entry in the list]
    #[arg(long, value_name = "IP:PORT", requires = "hosts")]
    pub listen: Option<SocketAddr>,
}

/// This host's place among the others.
pub(crate) struct Hosts {
    pub share: Share,
    /// The most that the load waits for the nodes to be ready.
    pub start_up: Micros,
    addresses: Vec<SocketAddr>,
    listen: SocketAddr,
    secret: Vec<u8>,
    /// Stands for all that the hosts must have been told alike.
    plan: u64,
}

impl HostsArgs {
    /// `None` for a run on one machine. Hosts work together only if they have the same `plan`.
    pub(crate) fn resolve(&self, chart: &Chart, plan: &impl Debug) -> Result<Option<Hosts>> {
        let (Some(index), Some(secret_file)) = (self.host_index, &self.secret_file) else { return Ok(None) };
        let count = self.hosts.len();
        ensure!((2..=HOSTS_MAX).contains(&count), "--hosts needs from 2 to {HOSTS_MAX} machines, not {count}");
        ensure!(usize::from(index) < count, "--host-index is {index}; with {count} hosts give 0 to {}", count - 1);
        let addresses: Vec<_> = self.hosts.iter().map(|entry| look_up(entry)).collect::<Result<_>>()?;
        for (place, address) in addresses.iter().enumerate() {
            ensure!(!addresses[..place].contains(address), "--hosts has {address} twice; give each its own port");
        }
        let listen = self.listen.unwrap_or(addresses[usize::from(index)]);
        ensure!(listen.is_ipv4(), "--listen is {listen}; hosts speak IPv4 only");
        let secret = std::fs::read(secret_file).with_context(|| format!("can't read {}", secret_file.display()))?;
        ensure!(
            secret.len() >= SECRET_BYTES_MIN,
            "{0} is too short for a secret; make one with `head -c {SECRET_BYTES_MIN} /dev/urandom > {0}`, and copy it to \
             every machine",
            secret_file.display()
        );
        let plan = blake3::hash(format!("{} {count} {plan:?}", env!("CARGO_PKG_VERSION")).as_bytes());
        let plan = u64::from_le_bytes(*plan.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let share = Share::deal_chart(chart, count as HostId, index);
        Ok(Some(Hosts { share, start_up: START_UP_USUAL, addresses, listen, secret, plan }))
    }
}

fn look_up(entry: &str) -> Result<SocketAddr> {
    let mut found = entry.to_socket_addrs().with_context(|| format!("can't find {entry:?} of --hosts as HOST:PORT"))?;
    found
        .find(|address| address.is_ipv4() && address.port() != 0)
        .with_context(|| format!("{entry:?} of --hosts needs an IPv4 address and a port above 0"))
}

impl Hosts {
    /// Makes the incident's folder, with this host's nodes alone. A power cut leaves all of it or none.
    pub fn create_incident(&self, path: &Path, tree: &Tree, chart: &Chart, settings: Settings) -> Result<IncidentDir> {
        let parent = std::path::absolute(path)?.parent().context("an incident needs a folder of its own")?.to_owned();
        let draft = std::fs::create_dir_all(&parent).and_then(|()| tempfile::tempdir_in(&parent));
        let draft = draft.with_context(|| format!("can't make a folder in {}", parent.display()))?;
        let authority = Authority::from_seed(blake3::derive_key("echelon 1 hosts' authority", &self.secret));
        // Each start gives the nodes their true addresses on the command line.
        let nowhere = SocketAddr::from(([127, 0, 0, 1], 0));
        let book = AddressBook::from_fn(tree, |_| nowhere);
        let book = chart.deputy().into_iter().fold(book, |book, _| book.with_deputy(tree, nowhere));
        let dir = IncidentDir::create(draft.path(), tree.clone(), settings, authority, &book)?;
        let ids = Ids::new(chart);
        let id = |slot| ids.id(slot).or(dir.incident().tree.deputy()).expect("hosts share out only founders");
        dir.add_nodes(self.share.nodes().map(id), |_| Endpoints { listen: nowhere, api: nowhere })?;
        let publish = || {
            let disk = std::fs::File::open(&parent)?;
            nix::unistd::syncfs(&disk)?;
            std::fs::rename(draft.path(), path)?;
            disk.sync_all()
        };
        publish().with_context(|| format!("can't make an incident in {}; name a new folder", path.display()))?;
        Ok(IncidentDir::open(path)?)
    }
}
