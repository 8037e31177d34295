//! An open socket or serial port to a modem. Opening or closing one can take seconds, and nothing else here waits.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::path::Path;
use std::time::Duration;

use nix::libc::{CLOCAL, CREAD};
use serial2::{KeepSettings, SerialPort};
use socket2::SockRef;

use super::address::Place;

/// A modem that takes nothing for this long is opened afresh.
pub const PATIENCE: Duration = Duration::from_secs(2);

pub struct Line {
    file: File,
    is_socket: bool,
}

impl Line {
    pub fn open(place: &Place) -> io::Result<Self> {
        Ok(match place {
            Place::Tcp(place) => Self { file: dial(place.as_str())?, is_socket: true },
            Place::Serial { path, baud } => Self { file: open_port(path, baud.get())?, is_socket: false },
        })
    }

    pub fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (&self.file).read(buffer)?;
        if length == 0 {
            return Err(io::Error::other("the modem has hung up"));
        }
        if self.is_socket {
            // A modem that leaves Nagle's algorithm on would hold its next frame for our delayed acknowledgment.
            SockRef::from(&self.file).set_tcp_quickack(true)?;
        }
        Ok(length)
    }

    /// Returns how much the kernel had room for.
    pub fn write(&self, bytes: &[u8]) -> io::Result<usize> {
        match (&self.file).write(bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            written => written,
        }
    }
}

impl AsRawFd for Line {
    fn as_raw_fd(&self) -> RawFd {
        self.file.as_raw_fd()
    }
}

fn dial(place: &str) -> io::Result<File> {
    let connect = |last: io::Result<_>, address| last.or_else(|_| TcpStream::connect_timeout(&address, PATIENCE));
    let stream = place.to_socket_addrs()?.fold(Err(ErrorKind::NotFound.into()), connect)?;
    stream.set_nonblocking(true)?;
    stream.set_nodelay(true)?;
    // A pulled cable gives no sign, and all that was written meanwhile would go on the air once it was back.
    let socket = SockRef::from(&stream);
    socket.set_tcp_user_timeout(Some(PATIENCE))?;
    socket.set_linger(Some(Duration::ZERO))?;
    Ok(OwnedFd::from(stream).into())
}

fn open_port(path: &Path, baud: u32) -> io::Result<File> {
    // The settings are the port's own, so the lock comes first.
    let file = File::from(OwnedFd::from(SerialPort::open(path, KeepSettings)?));
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => return Err(io::Error::other("another program has the port")),
        locked => locked?,
    }
    let port = SerialPort::from(OwnedFd::from(file));
    let mut settings = port.get_configuration()?;
    settings.set_raw();
    settings.set_baud_rate(baud)?;
    // A modem may show the channel's carrier on DCD, whose end would otherwise hang the port up.
    settings.as_termios_mut().c_cflag |= CLOCAL | CREAD;
    port.set_configuration(&settings)?;
    Ok(OwnedFd::from(port).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_that_another_program_has_keeps_its_baud() {
        let (_modem, port) = SerialPort::pair().unwrap();
        let path = std::fs::read_link(format!("/proc/self/fd/{}", port.as_raw_fd())).unwrap();
        let _first = open_port(&path, 115_200).unwrap();
        assert_eq!(open_port(&path, 9_600).unwrap_err().to_string(), "another program has the port");
        assert_eq!(port.get_configuration().unwrap().get_baud_rate().unwrap(), 115_200);
    }
}
