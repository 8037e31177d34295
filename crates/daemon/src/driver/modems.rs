//! The node's radios on nets, each behind a KISS modem. The node runs without one for as long as it is unplugged.
//!
//! The node times its turns, so a frame goes at once or never. All that it hands over together is one write, and so one key-up,
//! unless the modem holds only one frame. `echelon_kiss::Host` knows what to say to each kind.

mod address;
mod fitness;
mod line;
mod usage;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::thread;
use std::time::Duration;

pub use address::ModemAddress;
use address::Place;
use echelon_api::{Doubt, Status};
use echelon_incident::{NetSettings, Role, SettingError, Settings, Tier};
use echelon_kiss::{Decoder, Frame, Host, Kind, TIME_UNIT_US};
use echelon_node::Micros;
use line::{Line, PATIENCE};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use tracing::{info, warn};
use usage::Usage;

use crate::clock::now;
use crate::monitor::Hush;

const RETRY_EVERY: Duration = Duration::from_millis(500);
/// What `mtu` counts besides a frame's payload.
const HEADER_BYTES: usize = 28;

pub type ModemAddresses = BTreeMap<Role, ModemAddress>;

#[derive(Default)]
pub struct Modems(Vec<Modem>);

impl Modems {
    /// Fails only on what waiting won't mend.
    pub fn open(settings: &Settings, tier: Tier, addresses: ModemAddresses) -> Result<Self, SettingError> {
        check(settings, tier, &addresses).map_err(SettingError)?;
        Ok(Self::open_all(settings, addresses))
    }

    /// It needs no radio to serve units.
    pub fn open_on_repeater(settings: &Settings, addresses: ModemAddresses) -> Result<Self, SettingError> {
        let problem = match addresses.keys().find(|&&role| role != Role::Head) {
            Some(role) => format!("a repeater has no `{role}` net; give its one radio as own=ADDRESS"),
            None if addresses.is_empty() || settings.allows_radio(Tier::Crew, Role::Head) => {
                return Ok(Self::open_all(settings, addresses));
            }
            None => "a repeater's radio is for crews' nets, and this incident has none; leave it out".to_owned(),
        };
        Err(SettingError(problem))
    }

    fn open_all(settings: &Settings, addresses: ModemAddresses) -> Self {
        let open = |(role, address)| Some(Modem::open(role, address, settings.net.as_ref()?));
        Self(addresses.into_iter().filter_map(open).collect())
    }

    pub fn roles(&self) -> impl Iterator<Item = Role> {
        self.0.iter().map(|modem| modem.role)
    }

    /// Whether each modem keys up for every frame, as far as is known.
    pub fn key_ups(&self) -> impl Iterator<Item = (Role, bool)> {
        self.0.iter().filter_map(|modem| Some((modem.role, modem.kind? == Kind::MeshCore)))
    }

    /// It leaves with the next [`Self::flush`].
    pub fn queue(&mut self, role: Role, bytes: Vec<u8>) {
        if let Some(modem) = self.0.iter_mut().find(|modem| modem.role == role) {
            modem.queued.push(bytes);
        }
    }

    /// It has no timer of its own, as the node wakes every second anyway.
    pub fn flush(&mut self, now: Micros) {
        for modem in &mut self.0 {
            modem.flush(now).unwrap_or_else(|error| modem.reopen(&error));
        }
    }

    /// Gives `take` the frames that one read of each modem completes.
    pub fn poll_receive(&mut self, context: &mut Context, mut take: impl FnMut(Role, &[u8])) -> Poll<()> {
        let ready = self.0.iter_mut().map(|modem| modem.poll_receive(context, &mut take)).filter(Poll::is_ready);
        if ready.count() > 0 { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Adds what only the modems know.
    pub fn describe(&self, status: &mut Status) {
        for net in &mut status.nets {
            let Some(modem) = self.0.iter().find(|modem| modem.role.name() == net.role) else { continue };
            (net.address, net.connected, net.busy) =
                (Some(modem.address.to_string()), modem.is_open(), modem.usage.busy);
            if !net.connected {
                let text =
                    format!("The radio for the net of {} does not answer. Check its cable and its power.", net.head);
                status.doubts.push(Doubt::new("radio_unplugged", text));
            }
            let doubt = |fault| Doubt::new("radio_unfit", format!("The radio for the net of {} {fault}", net.head));
            status.doubts.extend(modem.fault().map(doubt));
        }
    }

    /// None without a radio.
    pub fn counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let sum = |count: fn(&Modem) -> u64| self.0.iter().map(count).sum();
        let all = [
            ("radio_outages", sum(|modem| modem.outages)),
            ("radio_frames_unsent", sum(|modem| modem.unsent)),
            ("radio_frames_garbled", sum(|modem| modem.garbled)),
        ];
        all.into_iter().filter(|_| !self.0.is_empty())
    }
}

fn check(settings: &Settings, tier: Tier, addresses: &ModemAddresses) -> Result<(), String> {
    for role in Role::ALL {
        let twin = |address: &ModemAddress| addresses.range(..role).find(|&(_, other)| other.place == address.place);
        match (addresses.get(&role), settings.allows_radio(tier, role)) {
            (Some(_), _) if settings.net.is_none() => {
                return Err(
                    "a radio is given, but this incident has no nets; `echelon init --nets` makes one that has".into(),
                );
            }
            (Some(_), false) => {
                return Err(format!("a {} has no `{role}` net in this incident; leave that radio out", tier.name()));
            }
            (Some(address), true) if let Some((other, _)) = twin(address) => {
                return Err(format!(
                    "the `{other}` and `{role}` radios are both {address}; each net needs a radio of its own"
                ));
            }
            (None, true) if role != Role::Standby => {
                return Err(format!(
                    "this node needs a radio for its `{role}` net; give --radio {role}=ADDRESS, or {role} = \"ADDRESS\" under [radio] in node.toml"
                ));
            }
            _ => {}
        }
    }
    Ok(())
}

struct Modem {
    role: Role,
    address: ModemAddress,
    net: NetSettings,
    /// What it was when it was last recognised.
    kind: Option<Kind>,
    state: State,
    queued: Vec<Vec<u8>>,
    usage: Usage,
    outages: u64,
    unsent: u64,
    garbled: u64,
    /// Of outages, and of garbled frames.
    logs: [Hush; 2],
}

enum State {
    Opening(oneshot::Receiver<Line>),
    Open(Box<Connection>),
    /// The system had no thread or descriptor to spare, so the next flush tries again.
    Closed,
}

struct Connection {
    line: AsyncFd<Line>,
    decoder: Decoder,
    /// The end of a write that the kernel had no room for. Frames that come meanwhile are dropped whole.
    tail: Vec<u8>,
    written_at: Micros,
    host: Host,
}

impl State {
    /// Closes the old line, and tries for a new one until the node stops. That needs a thread, as each step can take seconds.
    fn opening(role: Role, address: ModemAddress, old: Option<Line>, is_logged: bool) -> Self {
        let (found, receiver) = oneshot::channel();
        let spawned = thread::Builder::new().name("modem".to_owned()).spawn(move || {
            let mut is_retry = old.is_some();
            drop(old);
            let mut last_problem = None;
            while !found.is_closed() {
                if std::mem::replace(&mut is_retry, true) {
                    thread::sleep(RETRY_EVERY);
                }
                match Line::open(&address.place) {
                    Ok(line) => {
                        if is_logged || last_problem.is_some() {
                            info!(%role, %address, "the radio is connected");
                        }
                        return drop(found.send(line));
                    }
                    Err(error) if last_problem.replace(error.kind()).is_none() => {
                        warn!(%role, %address, %error, "can't reach the radio; writes are saved, and sent once it is back");
                    }
                    Err(_) => {}
                }
            }
        });
        spawned.map_or(Self::Closed, |_| Self::Opening(receiver))
    }
}

impl Modem {
    fn open(role: Role, address: ModemAddress, net: &NetSettings) -> Self {
        // A byte takes ten bits on the line.
        if matches!(address.place, Place::Serial { baud, .. } if f64::from(baud.get()) < net.kbps * 1250.0) {
            warn!(%role, %address, "the serial line is slower than the radio, so turns will overrun unless the modem ignores the baud");
        }
        Self {
            state: State::opening(role, address.clone(), None, true),
            role,
            address,
            net: net.clone(),
            kind: None,
            queued: Vec::new(),
            usage: Usage::new(net),
            outages: 0,
            unsent: 0,
            garbled: 0,
            logs: Default::default(),
        }
    }

    fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    fn fault(&self) -> Option<String> {
        let State::Open(connection) = &self.state else { return None };
        fitness::fault(&connection.host, &self.net)
    }

    fn flush(&mut self, now: Micros) -> io::Result<()> {
        self.usage.review(now);
        let queued = std::mem::take(&mut self.queued);
        let count = queued.len() as u64;
        self.unsent += count;
        if matches!(self.state, State::Closed) {
            self.state = State::opening(self.role, self.address.clone(), None, false);
        }
        let State::Open(connection) = &mut self.state else { return Ok(()) };
        if !connection.write_tail()? {
            let has_stalled = now - connection.written_at > PATIENCE.as_micros() as Micros;
            return if has_stalled { Err(io::Error::other("the modem takes no more bytes")) } else { Ok(()) };
        }
        let frames = connection.host.write(now, queued);
        self.usage
            .sent(frames.iter().filter_map(|it| if let Frame::Data(bytes) = it { Some(bytes.len()) } else { None }));
        (connection.tail, connection.written_at) = (frames.iter().flat_map(Frame::encode).collect(), now);
        connection.write_tail()?;
        self.unsent = self.unsent - count + connection.host.take_unsent();
        if let Some(kind) = connection.host.kind().filter(|&kind| self.kind.replace(kind) != Some(kind)) {
            info!(role = %self.role, address = %self.address, ?kind, "recognised the modem");
        }
        Ok(())
    }

    fn poll_receive(&mut self, context: &mut Context, take: &mut impl FnMut(Role, &[u8])) -> Poll<()> {
        let outcome = match &mut self.state {
            State::Closed => return Poll::Pending,
            State::Opening(found) => {
                let line = ready!(Pin::new(found).poll(context)).map_err(io::Error::other);
                self.state = line
                    .and_then(|line| Connection::new(line, &self.address, &self.net))
                    .map(Box::new)
                    .map_or(State::Closed, State::Open);
                Ok(0)
            }
            State::Open(connection) => ready!(connection.poll_receive(context, |bytes| {
                self.usage.heard(now(), bytes.len());
                take(self.role, bytes);
            })),
        };
        match outcome {
            Ok(garbled) => self.count_garbled(garbled),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => self.reopen(&error),
        }
        Poll::Ready(())
    }

    fn count_garbled(&mut self, count: u64) {
        self.garbled += count;
        if count > 0 && self.logs[1].admits(now()) {
            let Self { role, address, garbled, .. } = self;
            warn!(%role, %address, count = *garbled, "the radio sends what is no frame of this net; check its baud, and that it is in KISS mode");
        }
    }

    fn reopen(&mut self, error: &io::Error) {
        let State::Open(connection) = std::mem::replace(&mut self.state, State::Closed) else { return };
        let Connection { line, decoder, host, .. } = *connection;
        self.unsent += host.finish();
        self.count_garbled(decoder.finish().total());
        self.outages += 1;
        let is_logged = self.logs[0].admits(now());
        if is_logged {
            warn!(role = %self.role, address = %self.address, %error, count = self.outages, "lost the radio");
        }
        self.state = State::opening(self.role, self.address.clone(), Some(line.into_inner()), is_logged);
    }
}

impl Connection {
    fn new(line: Line, address: &ModemAddress, net: &NetSettings) -> io::Result<Self> {
        // SAFETY: the line owns its descriptor, and is never closed or replaced while it is registered.
        let line = unsafe { AsyncFd::register_with_interest(line, Interest::READABLE) }?;
        // With none, no receiver would find the start of a frame.
        let key_up_units = ((net.key_up_ms * 1e3 / TIME_UNIT_US as f64) as u8).max(1);
        let (decoder, host) =
            (Decoder::new(usize::from(net.mtu) - HEADER_BYTES), Host::new(net.kbps, key_up_units, address.tuning));
        Ok(Self { line, decoder, tail: Vec::new(), written_at: 0, host })
    }

    /// Returns whether all of it has gone.
    fn write_tail(&mut self) -> io::Result<bool> {
        if !self.tail.is_empty() {
            self.tail.drain(..self.line.get_ref().write(&self.tail)?);
        }
        Ok(self.tail.is_empty())
    }

    /// Returns how many frames were dropped.
    fn poll_receive(&mut self, context: &mut Context, mut take: impl FnMut(&[u8])) -> Poll<io::Result<u64>> {
        let (mut ready, mut buffer) = (ready!(self.line.poll_read_ready(context))?, [0; 2048]);
        let length = ready.try_io(|line| line.get_ref().read(&mut buffer)).unwrap_or(Ok(0))?;
        let frames = self.decoder.feed(&buffer[..length]);
        let (heard, garbled) = self.host.read(now(), frames, self.decoder.take_dropped());
        heard.iter().for_each(|bytes| take(bytes));
        Poll::Ready(Ok(garbled))
    }
}

#[cfg(test)]
mod tests;
