//! A connection's socket, which a stream can look at while hyper uses it.

use std::io;
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use tokio::io::{AsyncRead, Interest, Join, ReadBuf, join};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::{Instant, sleep};

use super::server::IDLE_MAX;
use super::unread::unread_bytes;

/// Nothing wakes the node when a client reads, so it looks again after a quarter of the time that it has waited, within these.
const LOOK_AFTER_MIN: Duration = Duration::from_millis(1);
const LOOK_AFTER_MAX: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Socket(Arc<OwnedReadHalf>);

impl Socket {
    /// Also returns what to read and write.
    pub fn share(stream: TcpStream) -> (Self, Join<Self, OwnedWriteHalf>) {
        let (read, write) = stream.into_split();
        let socket = Self(Arc::new(read));
        (socket.clone(), join(socket, write))
    }

    fn stream(&self) -> &TcpStream {
        (*self.0).as_ref()
    }

    /// Waits until the kernel has sent all that was written. It would otherwise hold megabytes for a reader that takes nothing.
    pub async fn drained(&self) -> io::Result<()> {
        let stream = self.stream();
        // With this, it is writable only when nothing is unsent.
        SockRef::from(stream).set_tcp_notsent_lowat(1)?;
        let check = || match poll(&mut [PollFd::new(stream, PollFlags::OUT)], Some(&Timespec::default()))? {
            0 => Err(io::ErrorKind::WouldBlock.into()),
            _ => Ok(()),
        };
        loop {
            // Hyper may have more to write.
            tokio::task::yield_now().await;
            match stream.try_io(Interest::WRITABLE, check) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => stream.writable().await?,
                result => return result,
            }
        }
    }

    /// What a client on this machine has been sent and has yet to read.
    pub fn unread(&self) -> Option<usize> {
        let ends = self.stream().peer_addr().ok().zip(self.stream().local_addr().ok());
        ends.and_then(|(client, server)| unread_bytes(client, server))
    }

    /// Waits until no more than `bytes` are unread. A client that takes too long is cut off, as it would be if its buffer were full.
    pub async fn read_down_to(&self, bytes: usize) -> io::Result<()> {
        let start = Instant::now();
        while self.unread() > Some(bytes) {
            if start.elapsed() >= IDLE_MAX {
                SockRef::from(self.stream()).shutdown(Shutdown::Both)?;
                return Err(io::ErrorKind::TimedOut.into());
            }
            sleep((start.elapsed() / 4).clamp(LOOK_AFTER_MIN, LOOK_AFTER_MAX)).await;
        }
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.stream().poll_read_ready(context))?;
            match self.stream().try_read_buf(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(drop)),
            }
        }
    }
}
