//! One connection to a modem. Nothing here waits for the other end.

use std::io::{self, ErrorKind, Write};
use std::net::TcpStream;
use std::sync::Arc;

use echelon_kiss::{Decoder, Dropped, Frame};
use echelon_radio::Micros;
use nix::sys::epoll::{Epoll, EpollEvent, EpollFlags};
use nix::sys::socket::{setsockopt, sockopt};

use crate::Stopwatch;
use crate::emulator::port::Buffers;

/// Left alone, the kernel would keep megabytes for each client that has stalled.
const SEND_BUFFER_BYTES: usize = 64 << 10;

pub(super) struct Client {
    stream: TcpStream,
    epoll: Arc<Epoll>,
    token: u64,
    pub decoder: Decoder,
    /// The end of a frame that the kernel had no room for. Frames that come meanwhile are dropped whole.
    tail: Vec<u8>,
    is_watched_for_room: bool,
    is_broken: bool,
}

impl Client {
    pub fn new(stream: TcpStream, epoll: Arc<Epoll>, token: u64, payload_max: usize) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        stream.set_nodelay(true)?;
        setsockopt(&stream, sockopt::SndBuf, &SEND_BUFFER_BYTES)?;
        epoll.add(&stream, EpollEvent::new(EpollFlags::EPOLLIN, token))?;
        let (tail, is_watched_for_room, is_broken) = Default::default();
        Ok(Self { stream, epoll, token, decoder: Decoder::new(payload_max), tail, is_watched_for_room, is_broken })
    }

    /// The frames that one read completes, and when they came. `None` if the connection has ended.
    pub fn read(&mut self, clock: &Stopwatch, buffers: &mut Buffers) -> Option<(Micros, Vec<Frame>)> {
        match buffers.read(&self.stream, clock) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Some((clock.now(), Vec::new())),
            Ok((_, [])) | Err(_) => None,
            Ok((at, bytes)) => Some((at, self.decoder.feed(bytes))),
        }
    }

    /// Says whether the frame was taken.
    pub fn write(&mut self, frame: &Frame) -> bool {
        let has_room = self.tail.is_empty();
        if has_room {
            self.tail = frame.encode();
            self.flush();
        }
        has_room && !self.is_broken
    }

    pub fn flush(&mut self) {
        if self.tail.is_empty() {
            return;
        }
        match self.stream.write(&self.tail) {
            Ok(length) => drop(self.tail.drain(..length)),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            // It is closed once all that it wrote has been read.
            Err(_) => self.is_broken = true,
        }
        let needs_room = !self.tail.is_empty();
        if std::mem::replace(&mut self.is_watched_for_room, needs_room) != needs_room {
            let flags = EpollFlags::EPOLLIN | if needs_room { EpollFlags::EPOLLOUT } else { EpollFlags::empty() };
            self.epoll.modify(&self.stream, &mut EpollEvent::new(flags, self.token)).expect("the socket is watched");
        }
    }

    /// Gives what its decoder dropped last.
    pub fn close(self) -> io::Result<Dropped> {
        // Closing alone would leave it watched while a node that is being spawned has a copy of the descriptor.
        self.epoll.delete(&self.stream)?;
        Ok(self.decoder.finish())
    }
}
