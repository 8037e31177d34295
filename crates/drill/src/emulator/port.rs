//! Reads that know when their bytes reached the socket, and a UDP socket that also knows how many packets it had no room for.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use echelon_radio::Micros;
use nix::errno::Errno;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;

use crate::Stopwatch;

/// The kernel grants at most `net.core.rmem_max`, and uses memory only for what waits.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

pub(crate) struct Port {
    pub socket: UdpSocket,
    overflowed: AtomicU32,
}

pub(super) struct Packet<'a> {
    pub source: SocketAddr,
    /// When the kernel took it from the sender, so the time that it waited to be read adds nothing to its delay.
    pub at: Micros,
    pub bytes: &'a [u8],
    /// How many packets the socket had no room for between the last one and this.
    pub overflowed: u32,
}

/// Room to receive into.
pub(super) struct Buffers {
    payload: Vec<u8>,
    control: Vec<u8>,
}

impl Default for Buffers {
    fn default() -> Self {
        Self { payload: vec![0; 1 << 16], control: nix::cmsg_space!(nix::libc::timespec, u32) }
    }
}

impl Buffers {
    /// One read of a stream, and when the last of it came.
    pub fn read(&mut self, stream: &TcpStream, clock: &Stopwatch) -> io::Result<(Micros, &[u8])> {
        let mut parts = [IoSliceMut::new(&mut self.payload)];
        let message = recvmsg::<()>(stream.as_raw_fd(), &mut parts, Some(&mut self.control), MsgFlags::empty())?;
        let stamp = message.cmsgs()?.find_map(|note| match note {
            ControlMessageOwned::ScmTimestampns(stamp) => Some(stamp),
            _ => None,
        });
        let length = message.bytes;
        Ok((time_of(stamp, clock), &self.payload[..length]))
    }
}

/// A stamp of the kernel's, on the run's clock. What has none came just now.
fn time_of(stamp: Option<TimeSpec>, clock: &Stopwatch) -> Micros {
    let waited = stamp.and_then(|stamp| (UNIX_EPOCH + Duration::from(stamp)).elapsed().ok()).unwrap_or_default();
    clock.now().saturating_sub(waited.as_micros() as Micros)
}

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::RxqOvfl, &1)?;
        Ok(Self { socket, overflowed: AtomicU32::new(0) })
    }

    pub(super) fn receive<'a>(&self, clock: &Stopwatch, buffers: &'a mut Buffers) -> io::Result<Option<Packet<'a>>> {
        let (mut parts, control) = ([IoSliceMut::new(&mut buffers.payload)], Some(&mut buffers.control[..]));
        let message = match recvmsg::<SockaddrIn>(self.socket.as_raw_fd(), &mut parts, control, MsgFlags::empty()) {
            Err(Errno::EAGAIN) => return Ok(None),
            message => message?,
        };
        let (mut stamp, mut overflowed) = (None, 0);
        for note in message.cmsgs()? {
            match note {
                ControlMessageOwned::ScmTimestampns(time) => stamp = Some(time),
                ControlMessageOwned::RxqOvfl(total) => {
                    overflowed = total.wrapping_sub(self.overflowed.swap(total, Ordering::Relaxed));
                }
                _ => {}
            }
        }
        let at = time_of(stamp, clock);
        let (source, length) = (message.address.expect("a UDP packet has a source").into(), message.bytes);
        Ok(Some(Packet { source, at, bytes: &buffers.payload[..length], overflowed }))
    }
}
