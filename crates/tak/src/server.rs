//! Starts the gateway, and admits handsets.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use echelon_api::{Request, Stale, Status, UnitQuery};
use echelon_daemon::CallError;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tracing::{Instrument, info, info_span, warn};

use crate::cot::write::Contact;
use crate::feeds::Feeds;
use crate::node::{Finder, Node, RETRY, ask};
use crate::uplink::Uplink;
use crate::{Certificates, fingerprint, handset};

const HANDSETS_MAX: usize = 128;
/// Strangers wait in places of their own, so they can't take those of handsets.
const HANDSHAKES_MAX: usize = 256;
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// The kernel would otherwise queue megabytes of markers ahead of an order.
const SEND_BUFFER_BYTES: u32 = 32 * 1024;

pub struct Options {
    pub listen: SocketAddr,
    /// With these it speaks TLS. Without, it listens only on loopback.
    pub certificates: Option<Certificates>,
    /// The unit whose markers are sent, if not all that the node holds.
    pub unit: Option<String>,
    pub find_node: Finder,
}

pub(crate) struct Gateway {
    pub node: Node,
    pub node_name: String,
    pub is_device: bool,
    /// Who chats come from.
    pub contact: Contact,
    pub feeds: Feeds,
    pub uplink: Uplink,
    certificates: Option<Certificates>,
    handsets: Semaphore,
    handshakes: Semaphore,
}

/// Whether only this machine can reach it.
pub fn is_local(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

/// Runs until the process is stopped.
pub fn run(options: Options) -> Result<()> {
    match &options.certificates {
        Some(certificates) => _ = certificates.acceptor()?,
        None => ensure!(is_local(options.listen), "beyond loopback the gateway needs TLS"),
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(options))
}

async fn serve(Options { listen, certificates, unit, find_node }: Options) -> Result<()> {
    let node = Node::new(find_node)?;
    // Not listening until then, so that no handset shows a connection that leads nowhere.
    let status = first_status(&node).await?;
    if unit.is_some() {
        node.call(Request::Positions(UnitQuery { unit: unit.clone(), stale: Some(Stale::Ok) })).await?;
    }
    let listener =
        bind(listen).with_context(|| format!("can't listen on {listen}; give another address with --listen"))?;
    info!(node = %status.node, listen = %listener.local_addr()?, tls = certificates.is_some(), "running");

    let gateway = Arc::new(Gateway {
        node,
        node_name: status.node.clone(),
        is_device: status.tier == "device",
        contact: Contact {
            uid: format!("Echelon-{}", fingerprint(&status.node)),
            callsign: format!("Echelon {}", status.node),
        },
        feeds: Feeds::default(),
        uplink: Uplink::default(),
        certificates,
        handsets: Semaphore::new(HANDSETS_MAX),
        handshakes: Semaphore::new(HANDSHAKES_MAX),
    });
    let (feeds, uplink) = (gateway.feeds.follow(&gateway.node, &status, unit), gateway.uplink.carry(&gateway.node));
    tokio::join!(feeds, uplink, accept(&gateway, listener));
    Ok(())
}

async fn first_status(node: &Node) -> Result<Status> {
    let mut has_warned = false;
    loop {
        match ask!(node, Request::Status => Status) {
            Ok(status) => return Ok(status),
            Err(CallError::Refused(refusal)) => bail!(refusal),
            Err(error) if !std::mem::replace(&mut has_warned, true) => warn!(%error, "waiting for the node"),
            Err(_) => {}
        }
        sleep(RETRY).await;
    }
}

fn bind(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // Connections inherit these.
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.set_nodelay(true)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(HANDSHAKES_MAX as u32)
}

async fn accept(gateway: &Arc<Gateway>, listener: TcpListener) {
    loop {
        match listener.accept().await {
            Ok((socket, from)) => {
                let gateway = gateway.clone();
                let connection = async move {
                    match gateway.admit(socket).await {
                        Ok(()) => info!("it left"),
                        Err(error) => warn!(error = format!("{error:#}"), "dropped it"),
                    }
                };
                tokio::spawn(connection.instrument(info_span!("handset", %from)));
            }
            Err(error) => {
                warn!(%error, "can't accept a connection");
                sleep(RETRY).await;
            }
        }
    }
}

impl Gateway {
    async fn admit(&self, socket: TcpStream) -> Result<()> {
        let take_place =
            || self.handsets.try_acquire().ok().with_context(|| format!("{HANDSETS_MAX} handsets are connected"));
        let Some(certificates) = &self.certificates else {
            let _place = take_place()?;
            return Ok(handset::converse(self, socket).await?);
        };
        let stream = {
            let _place = self.handshakes.try_acquire().ok().context("too many handshakes are under way")?;
            timeout(HANDSHAKE_TIME_MAX, certificates.acceptor()?.accept(socket)).await??
        };
        let certificate =
            stream.get_ref().1.peer_certificates().and_then(<[_]>::first).context("it has no certificate")?;
        let certificate = certificate.clone();
        let _place = take_place()?;
        tokio::select! {
            biased;
            () = certificates.revoked(&certificate) => bail!("its certificate is revoked"),
            result = handset::converse(self, stream) => Ok(result?),
        }
    }
}
