//! A UDP socket that answers each sender from the address that the sender used.
//!
//! A socket on `0.0.0.0` or `[::]` has all of its machine's addresses, and the kernel would send from whichever its
//! routes prefer. A NAT or a firewall lets in only what comes from the address that was dialled.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};

use hashlink::LruCache;
use nix::libc::{in_pktinfo, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt, sockopt,
};

/// A sender that is pushed out is known again by its next datagram.
const SENDERS_MAX: usize = 4096;

/// One of this machine's addresses, as `sendmsg` takes it. It names no interface, so the routes still choose that.
#[derive(Clone, Copy)]
enum Source {
    V4(in_pktinfo),
    V6(in6_pktinfo),
}

impl Source {
    fn of(message: ControlMessageOwned) -> Option<Self> {
        match message {
            ControlMessageOwned::Ipv4PacketInfo(info) => Some(Self::V4(in_pktinfo { ipi_ifindex: 0, ..info })),
            ControlMessageOwned::Ipv6PacketInfo(info) => Some(Self::V6(in6_pktinfo { ipi6_ifindex: 0, ..info })),
            _ => None,
        }
    }

    fn message(&self) -> ControlMessage<'_> {
        match self {
            Self::V4(info) => ControlMessage::Ipv4PacketInfo(info),
            Self::V6(info) => ControlMessage::Ipv6PacketInfo(info),
        }
    }
}

pub struct Socket {
    socket: UdpSocket,
    /// Where each sender's last datagram arrived.
    reached_at: LruCache<SocketAddr, Source>,
    /// Room for what the kernel says of one datagram.
    control: Vec<u8>,
}

impl Socket {
    /// It never blocks.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        match address {
            SocketAddr::V4(_) => setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?,
            SocketAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?,
        }
        Ok(Self { socket, reached_at: LruCache::new(SENDERS_MAX), control: nix::cmsg_space!(in6_pktinfo) })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the datagram's length and its sender.
    pub fn receive(&mut self, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
        let (socket, mut parts) = (self.as_raw_fd(), [IoSliceMut::new(buffer)]);
        let datagram = recvmsg::<SockaddrStorage>(socket, &mut parts, Some(&mut self.control), MsgFlags::empty())?;
        let from = datagram.address.and_then(ip_address).ok_or_else(|| io::Error::other("a datagram has no sender"))?;
        if let Some(source) = datagram.cmsgs()?.find_map(Source::of) {
            self.reached_at.insert(from, source);
        }
        Ok((datagram.bytes, from))
    }

    /// Sends from whichever address the routes prefer now, so a radio that has changed networks finds its unit again.
    pub fn dial(&self, to: SocketAddr, bytes: &[u8]) -> io::Result<()> {
        self.socket.send_to(bytes, to).map(drop)
    }

    /// Sends from the address at which `to` last reached this socket, for as long as the machine has it.
    pub fn answer(&mut self, to: SocketAddr, bytes: &[u8]) -> io::Result<()> {
        let Some(source) = self.reached_at.peek(&to) else { return self.dial(to, bytes) };
        let (parts, receiver) = ([IoSlice::new(bytes)], SockaddrStorage::from(to));
        let sent = sendmsg(self.as_raw_fd(), &parts, &[source.message()], MsgFlags::empty(), Some(&receiver));
        sent.map(drop).or_else(|_| self.dial(to, bytes))
    }
}

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

fn ip_address(address: SockaddrStorage) -> Option<SocketAddr> {
    address.as_sockaddr_in().map(|&v4| v4.into()).or_else(|| address.as_sockaddr_in6().map(|&v6| v6.into()))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Dials the socket at `ip`. Returns the caller, and its address as the socket sees it.
    fn call(socket: &mut Socket, ip: &str) -> (UdpSocket, SocketAddr) {
        let caller = UdpSocket::bind("127.0.0.1:0").unwrap();
        caller.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        caller.send_to(b"hello", (ip, socket.address().unwrap().port())).unwrap();
        socket.socket.set_nonblocking(false).unwrap();
        (caller, socket.receive(&mut [0; 16]).unwrap().1)
    }

    fn source_seen_by(caller: &UdpSocket) -> String {
        caller.recv_from(&mut [0; 16]).unwrap().1.ip().to_string()
    }

    #[test]
    fn each_caller_is_answered_from_the_address_that_it_dialled() {
        let has_ipv6 = UdpSocket::bind("[::1]:0").is_ok();
        for wildcard in ["0.0.0.0:0"].into_iter().chain(has_ipv6.then_some("[::]:0")) {
            let mut socket = Socket::bind(wildcard.parse().unwrap()).unwrap();
            let callers = ["127.0.0.2", "127.0.0.3"].map(|ip| (ip, call(&mut socket, ip)));
            for (ip, (caller, address)) in callers {
                socket.answer(address, b"welcome").unwrap();
                assert_eq!(source_seen_by(&caller), ip, "on {wildcard}");
                socket.dial(address, b"hello").unwrap();
                assert_eq!(source_seen_by(&caller), "127.0.0.1", "on {wildcard}");
            }
        }
    }

    #[test]
    fn an_address_that_the_machine_has_lost_holds_up_no_answer() {
        let mut socket = Socket::bind("0.0.0.0:0".parse().unwrap()).unwrap();
        let (caller, address) = call(&mut socket, "127.0.0.2");
        let Some(Source::V4(info)) = socket.reached_at.get_mut(&address) else { panic!("the caller is unknown") };
        // No machine has this address.
        info.ipi_spec_dst.s_addr = u32::from_ne_bytes([192, 0, 2, 1]);
        socket.answer(address, b"welcome").unwrap();
        assert_eq!(source_seen_by(&caller), "127.0.0.1");
    }
}
