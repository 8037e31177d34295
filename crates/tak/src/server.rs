//! Starts the gateway, and admits handsets.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use echelon_api::{ErrorCode, Request, Stale, Status, UnitQuery};
use echelon_daemon::CallError;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{Instrument, info, info_span, warn};

use crate::cot::write::Contact;
use crate::feeds::{Feeds, Reach, publish};
use crate::handset::{Histories, Marks, Post};
use crate::memory::{self, Kept, Memory};
use crate::node::{Finder, Node, RETRY, ask};
use crate::places::Places;
use crate::revocations::{Revocations, Standing};
use crate::uplink::Uplink;
use crate::{Agency, Certificates, fingerprint, handover, handset, tls};

const HANDSETS_MAX: usize = 128;
/// Strangers wait in places of their own, so they can't take those of handsets.
const HANDSHAKES_MAX: usize = 256;
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// How long a node that hangs keeps the port closed.
const FIRST_ANSWER_WAIT: Duration = Duration::from_secs(1);
/// The kernel would otherwise queue megabytes of markers ahead of an order.
pub(crate) const SEND_BUFFER_BYTES: u32 = 32 * 1024;

pub struct Options {
    pub listen: SocketAddr,
    /// With these it speaks TLS. Without, it listens only on loopback.
    pub certificates: Option<Certificates>,
    /// Where it keeps what it must remember across a restart.
    pub folder: Option<PathBuf>,
    /// Where an earlier release kept that, if elsewhere.
    pub former_folder: Option<PathBuf>,
    /// The unit whose markers are sent, if not all that the node holds.
    pub unit: Option<String>,
    pub find_node: Finder,
    /// With this it feeds that server, and listens for no handsets.
    pub agency: Option<Agency>,
}

/// What the node is.
#[derive(Clone, PartialEq)]
pub(crate) struct Role {
    pub name: String,
    pub is_device: bool,
    /// The name by which orders and messages are addressed to it.
    pub addressed_as: String,
}

impl From<&Status> for Role {
    fn from(status: &Status) -> Self {
        // Either post stands for the whole incident, which has the name of their tier.
        let addressed_as = if status.tier == "ic" { &status.tier } else { &status.node }.clone();
        Self { name: status.node.clone(), is_device: status.tier == "device", addressed_as }
    }
}

pub(crate) struct Gateway {
    pub node: Node,
    /// Unknown until the node has answered once.
    pub role: watch::Sender<Option<Role>>,
    pub feeds: Feeds,
    /// Whether the orders to a unit's parts go out too, as those who get them are onlookers.
    pub has_onlookers: bool,
    pub uplink: Uplink,
    pub histories: Histories,
    pub marks: watch::Sender<Marks>,
    pub post: Post,
    pub memory: Memory,
    /// How many there have been.
    pub connections: AtomicU64,
    certificates: Option<Certificates>,
    pub revocations: Revocations,
    pub handsets: Places,
    handshakes: Places,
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

async fn serve(options: Options) -> Result<()> {
    let Options { listen, certificates, folder, former_folder, unit, find_node, agency } = options;
    let node = Node::new(find_node)?;
    let attempt = timeout(FIRST_ANSWER_WAIT, first_status(&node, &unit)).await;
    let attempt = attempt.unwrap_or_else(|_| Ok(Err(CallError::Unreachable("it has not answered yet".into()))))?;
    let revocations = Revocations::default();
    if let Some(certificates) = certificates.as_ref().filter(|_| attempt.is_ok()) {
        _ = timeout(FIRST_ANSWER_WAIT, revocations.exchange(&node, certificates)).await;
    }
    // Even if the node is down: ATAK sends an emergency only once, and only if it is connected.
    let listener = agency.is_none().then(|| bind(listen)).transpose();
    let listener = listener.with_context(|| format!("can't listen on {listen}; give another address with --listen"))?;
    let name = attempt.as_ref().ok().map(|status| status.node.as_str());
    let address = listener.as_ref().map(TcpListener::local_addr).transpose()?.map(|address| address.to_string());
    info!(node = name, listen = address, tls = certificates.is_some(), "running");

    let label = agency.as_ref().map_or(listen.port().to_string(), |agency| fingerprint(agency.name()));
    let _claim =
        folder.as_deref().filter(|_| agency.is_some()).map(|folder| memory::claim(folder, &label)).transpose()?;
    if let (Some(former), Some(folder)) = (&former_folder, &folder) {
        memory::inherit(former, folder, &label, &node);
    }
    let (memory, mut kept) = Memory::open(folder.as_deref(), label);
    let uplink = Uplink::new(&mut kept, listen.port());
    let Kept { orders, maydays, addressees, marks, receptions, .. } = kept;
    let gateway = Arc::new(Gateway {
        node,
        role: watch::Sender::new(None),
        feeds: Feeds { orders: watch::Sender::new(orders), maydays: watch::Sender::new(maydays), ..Feeds::default() },
        has_onlookers: agency.is_some(),
        uplink,
        histories: Histories::new(receptions),
        marks: watch::Sender::new(marks),
        post: Post(watch::Sender::new(addressees)),
        memory,
        connections: AtomicU64::new(0),
        certificates,
        revocations,
        handsets: Places::new(HANDSETS_MAX),
        handshakes: Places::new(HANDSHAKES_MAX),
    });
    let converse = async {
        if let Some(agency) = &agency {
            agency.feed(&gateway).await;
        } else if let Some(listener) = listener {
            accept(&gateway, listener).await;
        }
    };
    tokio::select! {
        biased;
        result = gateway.follow_nodes(attempt, unit) => result,
        _ = async { tokio::join!(gateway.memory.keep(&gateway), converse) } => Ok(()),
    }
}

/// The outer error is one that waiting will not mend, such as a wrong token or unit.
async fn first_status(node: &Node, unit: &Option<String>) -> Result<Result<Status, CallError>> {
    let status = async {
        if unit.is_some() {
            node.call(Request::Positions(UnitQuery { unit: unit.clone(), stale: Some(Stale::Ok) })).await?;
        }
        ask!(node, Request::Status => Status)
    };
    match status.await {
        Err(CallError::Refused(refusal)) if refusal.code != ErrorCode::Busy => bail!(refusal),
        result => Ok(result),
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
                    match gateway.admit(socket, from).await {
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
    /// Of a certificate, by its fingerprint. A gateway that has none of its own can check none, and waits for no check.
    pub fn standing(&self, certificate: Option<&String>) -> Standing {
        self.revocations.standing(certificate.filter(|_| self.certificates.is_some()))
    }

    /// A node that has yet to answer is taken for a device, so that an emergency waits for it.
    pub fn is_device(&self) -> bool {
        self.role.borrow().as_ref().is_none_or(|role| role.is_device)
    }

    /// Until the node has answered, it is the name in the gateway's memory, whose chats the handsets still have.
    pub fn node_name(&self) -> String {
        self.memory.owner.borrow().as_ref().map_or_else(|| "radio".into(), |owner| owner.name.clone())
    }

    /// Who chats come from.
    pub fn contact(&self) -> Contact {
        let name = self.node_name();
        Contact { uid: format!("{}{}", handset::UID_PREFIX, fingerprint(&name)), callsign: format!("Echelon {name}") }
    }

    async fn follow_nodes(&self, mut attempt: Result<Status, CallError>, unit: Option<String>) -> Result<()> {
        loop {
            // Whatever was under way with one node ends before the next is called.
            attempt = tokio::select! {
                biased;
                status = self.node.replaced() => Ok(status),
                result = self.follow_node(attempt, &unit)  => return result,
                () = self.uplink.carry(self) => return Ok(()),
            };
        }
    }

    async fn follow_node(&self, mut attempt: Result<Status, CallError>, unit: &Option<String>) -> Result<()> {
        if let Err(error) = &attempt {
            warn!(%error, "waiting for the node");
            self.feeds.reach.send_replace(Some(Reach::NoNode));
        }
        let status = loop {
            match attempt {
                Ok(status) => break status,
                Err(_) => sleep(RETRY).await,
            }
            attempt = first_status(&self.node, unit).await?;
        };
        handover::adopt(self);
        self.feeds.set_chain(&status);
        publish(&self.role, Some(Role::from(&status)));
        let exchange = async {
            if let Some(certificates) = &self.certificates {
                self.revocations.follow(&self.node, certificates).await;
            }
        };
        tokio::join!(self.feeds.follow(self, unit.clone()), exchange, self.uplink.answers.follow(self));
        Ok(())
    }

    async fn admit(&self, socket: TcpStream, from: SocketAddr) -> Result<()> {
        let host = from.ip().to_string().into_bytes();
        let Some(certificates) = &self.certificates else {
            return Ok(handset::converse(self, self.handsets.take(host), None, socket).await?);
        };
        let stream = {
            let place = self.handshakes.take(host);
            tokio::select! {
                stream = timeout(HANDSHAKE_TIME_MAX, certificates.acceptor()?.accept(socket)) => stream??,
                () = place.lost() => bail!("too many handshakes are under way"),
            }
        };
        let certificate =
            stream.get_ref().1.peer_certificates().and_then(<[_]>::first).context("it has no certificate")?;
        let certificate = certificate.clone();
        // A revoked one is turned away before it takes anyone's place.
        let conversation = async {
            let place = self.handsets.take(certificate.to_vec());
            handset::converse(self, place, Some(tls::fingerprint(&certificate)), stream).await
        };
        tokio::select! {
            biased;
            () = certificates.revoked(&certificate) => bail!("its certificate is revoked"),
            result = conversation => Ok(result?),
        }
    }
}
