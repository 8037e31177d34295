//! Starts a node from its folder, and stops it on a signal.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use echelon_incident::{Role, SettingError, Tier};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};

use crate::alarm::{self, AlarmCommand, Runner};
use crate::boot::Boot;
use crate::driver::{Driver, Hosting, ModemAddress, Modems, Radio, Room, Switch, is_not_up};
use crate::folder::{AddressBook, Bound, FolderError, NodeFolder};
use crate::gps::{self, GpsAddress};
use crate::handle::Handle;
use crate::http;
use crate::map::{MapError, MapFiles};

/// What takes the place of the folder's own settings for one run.
#[derive(Debug, Clone, Default)]
pub struct Overrides {
    pub listen: Option<SocketAddr>,
    pub api: Option<SocketAddr>,
    /// Another address book.
    pub addresses: Option<PathBuf>,
    /// Units by name, and where to dial them.
    pub peers: Vec<(String, SocketAddr)>,
    pub radios: Vec<(Role, ModemAddress)>,
    pub map: MapFiles,
    pub gps: Option<GpsAddress>,
    pub alarm: Option<AlarmCommand>,
}

#[derive(Debug, thiserror::Error)]
pub enum RunError {
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Setting(#[from] SettingError),
    #[error(transparent)]
    Map(#[from] MapError),
    #[error("only a device has a position, and this node is a unit; give the GPS to one of its devices")]
    GpsOnUnit,
    #[error("an alarm sounds until its holder answers, and this node is a unit; give the alarm to one of its devices")]
    AlarmOnUnit,
    #[error("can't listen on {address}: {cause}; give another address with --{name}, or as `{name}` in node.toml")]
    Bind { name: &'static str, address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    System(#[from] io::Error),
}

/// Runs the node in `path` until SIGTERM or SIGINT.
pub fn run(path: &Path, overrides: &Overrides) -> Result<(), RunError> {
    overrides.map.check()?;
    let folder = NodeFolder::open(path)?;
    let _claim = folder.claim()?;
    folder.withdraw();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(1)
        .thread_keep_alive(Duration::from_secs(5))
        // Packets and timers are looked at after every few HTTP tasks, however many of those are ready.
        .event_interval(4)
        .build()?;
    let result = runtime.block_on(serve(&folder, overrides));
    folder.withdraw();
    result
}

async fn serve(folder: &NodeFolder, overrides: &Overrides) -> Result<(), RunError> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    // With a handler, a write past the file size limit fails as on a full disk. Without, it kills the process.
    let _ = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;

    let (incident, credentials) = folder.identity()?;
    let (mut config, token) = (folder.config()?, folder.token()?);
    let book = overrides.addresses.clone().unwrap_or_else(|| folder.addresses_path());
    let mut addresses = AddressBook::read(&book, &incident.founding)?;
    for (name, address) in &overrides.peers {
        addresses.pin(&incident, name, *address)?;
    }

    // No file of node.toml's keeps a node from starting. The console says what is wrong with it.
    let or_own = |given: &Option<PathBuf>, own: &Option<PathBuf>| {
        given.clone().or(own.as_ref().map(|own| folder.path().join(own)))
    };
    let map = Arc::new(MapFiles {
        tiles: or_own(&overrides.map.tiles, &config.tiles),
        overlay: or_own(&overrides.map.overlay, &config.overlay),
    });
    config.radio.extend(overrides.radios.iter().cloned());
    let tier = incident.tree.tier(credentials.node);
    let gps = overrides.gps.clone().or(config.gps);
    if gps.is_some() && tier != Tier::Device {
        return Err(RunError::GpsOnUnit);
    }
    let alarm = overrides.alarm.clone().or(config.alarm.map(|own| own.from_folder(folder.path())));
    if alarm.is_some() && tier != Tier::Device {
        return Err(RunError::AlarmOnUnit);
    }
    // One that works directly for a higher unit has a private link to it, and so needs no radio for a parent's net.
    let (mut settings, tree) =
        (incident.settings.clone(), incident.tree.with_changes(credentials.tree_changes.clone()));
    let is_direct = tree.parent(credentials.node).is_some_and(|parent| tree.is_hosted(parent));
    if let Some(net) = settings.net.as_mut().filter(|_| is_direct && !config.radio.contains_key(&Role::Child)) {
        net.tiers.retain(|head| head.below() != Some(tier));
    }
    let modems = match tree.is_repeater(credentials.node) {
        true => Modems::open_on_repeater(&settings, config.radio)?,
        false => Modems::open(&settings, tier, config.radio)?,
    };
    drop((settings, tree));
    let address = overrides.listen.unwrap_or(config.listen);
    let mut radio = Radio::open(address).map_err(|cause| RunError::Bind { name: "listen", address, cause })?;
    radio.follows_unit = overrides.listen.is_none() && addresses.get(credentials.node) == Some(address);
    let address = overrides.api.unwrap_or(config.api);
    let (listener, awaited) =
        bind_api(address).await.map_err(|cause| RunError::Bind { name: "api", address, cause })?;
    let bound = Bound { pid: std::process::id(), listen: radio.address(), api: listener.local_addr()? };

    let name = credentials.name(&incident.founding);
    let boot = Boot { incident: Arc::new(incident), credentials, data: folder.data() };
    let (mut node, mut storage) = boot.start()?;
    let (handle, messages) = Handle::new();
    let announced_in = folder.clone();
    let announce = move |listen| {
        if let Err(error) = announced_in.announce(&Bound { listen, ..bound }) {
            warn!(%error, "commands on this machine will need --api to find this node");
        }
    };
    let switch = Switch::new(&boot.incident, boot.credentials.node, radio, &boot.data);
    let mut driver =
        Driver::new(switch, modems, Box::new(announce.clone()), boot.incident.clone(), addresses, messages)?;
    driver.room = Room::on(folder.data());
    driver.hosting = (tier < Tier::Crew).then(|| Hosting::new(boot.clone(), handle.clone()));
    if let Some(address) = awaited {
        tokio::spawn(serve_once_up(address, handle.clone(), token.clone(), tier, map.clone()));
    }
    if let Some(address) = gps {
        tokio::spawn(gps::follow(address, handle.clone(), folder.data()));
    }
    let start_alarm = |command| Runner::start(command, std::path::absolute(folder.path())?, driver.alarm_fault.clone());
    let alarm = alarm.map(start_alarm).transpose()?;
    if let Some(runner) = &alarm {
        tokio::spawn(alarm::follow(handle.clone(), runner.remote.clone()));
    }
    tokio::spawn(http::server::serve(listener, handle.clone(), token, tier, map));
    announce(bound.listen);
    info!(node = %name, listen = %bound.listen, api = %bound.api, "running");

    // On a task of their own, the signals are not looked at each time that the driver wakes.
    tokio::spawn(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        handle.stop();
    });
    while let Some(damage) = driver.drive(node, storage).await? {
        (node, storage) = boot.start_again(&damage)?;
    }
    info!(node = %name, "stopped");
    Ok(())
}

/// If the address is not up, the API is on loopback meanwhile, and the address is returned too.
async fn bind_api(address: SocketAddr) -> io::Result<(TcpListener, Option<SocketAddr>)> {
    match TcpListener::bind(address).await {
        Err(error) if is_not_up(&error) => {
            warn!(%address, %error, "the API's address is not up; until it is, the API is on loopback alone");
            let on_loopback = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
            let listener = match on_loopback(address.port()).await {
                Err(_) => on_loopback(0).await?,
                Ok(listener) => listener,
            };
            Ok((listener, Some(address)))
        }
        listener => Ok((listener?, None)),
    }
}

async fn serve_once_up(address: SocketAddr, node: Handle, token: String, tier: Tier, map: Arc<MapFiles>) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if let Ok(listener) = TcpListener::bind(address).await {
            info!(api = %listener.local_addr().unwrap_or(address), "the API's address is up");
            return http::server::serve(listener, node, token, tier, map).await;
        }
    }
}
