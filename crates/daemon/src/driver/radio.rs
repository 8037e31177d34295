//! The node's UDP sockets. The node runs without them for as long as the radio's address is not up.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::task::{Context, Poll};

use echelon_incident::address::Addresses;
use echelon_node::Micros;
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tracing::{info, warn};

use super::socket::Socket;

const RETRY_EVERY: Micros = 1_000_000;
/// How many datagrams are taken from a socket before the node may send again.
const RECEIVES_MAX: usize = 16;

/// Not tokio's own socket type, which would also wake the process after each send.
type Watched = AsyncFd<Socket>;

pub struct Radio {
    address: SocketAddr,
    listening: Option<Watched>,
    /// Dials the units whose addresses are of the other family. They answer to wherever a dial came from.
    dialling: Option<Watched>,
    retry_at: Micros,
    /// Whether it listens at its address only because the roster has the unit dialled there.
    pub follows_unit: bool,
    followed: Option<Addresses>,
}

/// Whether binding failed for want of the address or its interface, which may yet come up.
pub fn is_not_up(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::ADDRNOTAVAIL | Errno::NODEV | Errno::AFNOSUPPORT))
}

/// An IPv4 address is one, however it is written.
fn canonical(address: SocketAddr) -> SocketAddr {
    if let ip @ IpAddr::V4(_) = address.ip().to_canonical() { (ip, address.port()).into() } else { address }
}

fn bind(address: SocketAddr) -> io::Result<Watched> {
    let socket = Socket::bind(address)?;
    // SAFETY: the socket owns its descriptor, and is never closed or replaced while it is registered.
    Ok(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?)
}

impl Radio {
    /// Fails only on what waiting won't mend, such as a port that another program has.
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        let address = canonical(address);
        let listening = match bind(address) {
            Err(error) if is_not_up(&error) => {
                warn!(%address, %error, "the radio's address is not up; writes are saved, and sent once it is");
                None
            }
            socket => Some(socket?),
        };
        let mut radio =
            Self { address, listening: None, dialling: None, retry_at: 0, follows_unit: false, followed: None };
        listening.into_iter().for_each(|socket| radio.listen_on(socket));
        Ok(radio)
    }

    fn listen_on(&mut self, socket: Watched) {
        self.address = socket.get_ref().address().unwrap_or(self.address);
        self.listening = Some(socket);
    }

    /// Where it listens, or will.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Returns whether it has just begun to listen. It has no timer of its own, as the node wakes every second anyway.
    pub fn retry(&mut self, now: Micros) -> bool {
        if self.listening.is_some() || now < self.retry_at {
            return false;
        }
        self.retry_at = now + RETRY_EVERY;
        let Ok(socket) = bind(self.address) else { return false };
        self.listen_on(socket);
        info!(listen = %self.address, "the radio's address is up");
        true
    }

    /// A post has said where the unit is dialled. From the next [`Self::retry`], it listens as a new relay there would, on its own port.
    /// `others` are where the other units are, some of which may share this machine and that port.
    pub fn follow(&mut self, dialled_at: &Addresses, others: impl Iterator<Item = SocketAddr>) {
        let (present, port) = (self.address.ip(), self.address.port());
        if !self.follows_unit || self.followed.replace(dialled_at.clone()).as_ref() == Some(dialled_at) {
            return;
        }
        let (only, wide) = (dialled_at.as_ip().map(|at| at.ip()), dialled_at.listening().ip());
        let is_ours = |ip: &IpAddr| bind((*ip, 0).into()).is_ok();
        let rivals = others.filter(|other| other.port() == port && other.ip() != present);
        let shares_port = rivals.map(|other| other.ip()).any(|ip| is_ours(&ip));
        let ip = match () {
            () if only == Some(present) => present,
            () if shares_port => only.filter(is_ours).unwrap_or(present),
            // This takes both families, so it loses no one who dials it now.
            () if wide.is_unspecified() && present.is_ipv6() => Ipv6Addr::UNSPECIFIED.into(),
            () => wide,
        };
        if ip != present {
            let address = (ip, port).into();
            (self.listening, self.dialling, self.retry_at) = (None, None, 0);
            match bind(address) {
                Ok(_) => self.address = address,
                Err(error) => {
                    warn!(%address, %error, "this unit has a new address, and can't listen there; give another with --listen")
                }
            }
        }
    }

    /// Sends to a configured address.
    pub fn dial(&mut self, to: SocketAddr, bytes: &[u8]) -> io::Result<()> {
        self.socket_for(to)?.dial(to, bytes)
    }

    /// Sends to where a datagram came from, and from where it arrived.
    pub fn answer(&mut self, to: SocketAddr, bytes: &[u8]) -> io::Result<()> {
        self.socket_for(to)?.answer(to, bytes)
    }

    fn socket_for(&mut self, to: SocketAddr) -> io::Result<&mut Socket> {
        let socket = if to.is_ipv4() == self.address.is_ipv4() {
            self.listening.as_mut().ok_or_else(|| io::Error::other("the radio's address is not up"))?
        } else {
            let socket = self.dialling.take().map_or_else(|| bind((self.other_family(), 0).into()), Ok)?;
            self.dialling.insert(socket)
        };
        Ok(socket.get_mut())
    }

    /// A node that listens on loopback stays there.
    fn other_family(&self) -> IpAddr {
        match (self.address.is_ipv4(), self.address.ip().is_loopback()) {
            (true, true) => Ipv6Addr::LOCALHOST.into(),
            (true, false) => Ipv6Addr::UNSPECIFIED.into(),
            (false, true) => Ipv4Addr::LOCALHOST.into(),
            (false, false) => Ipv4Addr::UNSPECIFIED.into(),
        }
    }

    /// Gives `take` the datagrams that are waiting. A socket that fails is closed, and later opened again.
    pub fn poll_receive(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
        mut take: impl FnMut(SocketAddr, &[u8]),
    ) -> Poll<()> {
        let mut outcome = Poll::Pending;
        for place in [&mut self.listening, &mut self.dialling] {
            let Some(Poll::Ready(ready)) = place.as_mut().map(|socket| socket.poll_read_ready_mut(context)) else {
                continue;
            };
            outcome = Poll::Ready(());
            let drained = ready.and_then(|mut ready| {
                for _ in 0..RECEIVES_MAX {
                    let Ok(received) = ready.try_io(|socket| socket.get_mut().receive(buffer)) else { break };
                    let (length, from) = received?;
                    take(from, &buffer[..length]);
                }
                Ok(())
            });
            if let Some(error) = drained.err().filter(|error| error.kind() != ErrorKind::Interrupted) {
                warn!(%error, "the radio's socket has failed, and will be opened again");
                *place = None;
            }
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    async fn receive(radio: &mut Radio) -> (SocketAddr, Vec<u8>) {
        let mut received = None;
        while received.is_none() {
            let mut keep = |from, bytes: &[u8]| received = Some((from, bytes.to_vec()));
            poll_fn(|context| radio.poll_receive(context, &mut [0; 16], &mut keep)).await;
        }
        received.unwrap()
    }

    #[tokio::test]
    async fn it_listens_once_its_address_can_be_had() {
        let mut holder = Radio::open("127.0.0.1:0".parse().unwrap()).unwrap();
        let mut radio = Radio {
            address: holder.address(),
            listening: None,
            dialling: None,
            retry_at: 0,
            follows_unit: false,
            followed: None,
        };
        assert!(!radio.retry(0) && radio.dial(holder.address(), b"lost").is_err());
        holder = Radio::open("127.0.0.1:0".parse().unwrap()).unwrap();
        assert!(radio.retry(RETRY_EVERY));
        holder.dial(radio.address(), b"hello").unwrap();
        assert_eq!(receive(&mut radio).await, (holder.address(), b"hello".to_vec()));
    }

    fn follow(radio: &mut Radio, dialled_at: &str, others: &[SocketAddr]) {
        radio.follows_unit = true;
        radio.follow(&dialled_at.parse().unwrap(), others.iter().copied());
        radio.retry(0);
    }

    #[tokio::test]
    async fn a_new_address_does_not_take_the_port_of_another_unit_on_this_machine() {
        let mut radio = Radio::open("127.0.0.2:0".parse().unwrap()).unwrap();
        let neighbour = SocketAddr::from(([127, 0, 0, 3], radio.address().port()));
        follow(&mut radio, "t1.example:17000", &[neighbour]);
        Radio::open(neighbour).unwrap();
    }

    #[tokio::test]
    async fn it_dials_both_families_after_a_new_address_of_the_other() {
        let Ok(v6) = std::net::UdpSocket::bind("[::1]:0") else { return };
        let v4 = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut radio = Radio::open("[::1]:0".parse().unwrap()).unwrap();
        radio.dial(v4.local_addr().unwrap(), b"hello").unwrap();
        follow(&mut radio, "127.0.0.2:17000", &[]);
        [v4, v6].iter().for_each(|unit| radio.dial(unit.local_addr().unwrap(), b"hello").unwrap());
    }
}
