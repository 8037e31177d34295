//! A connection's socket, which a stream can look at while hyper uses it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use tokio::io::{AsyncRead, Interest, Join, ReadBuf, join};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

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
