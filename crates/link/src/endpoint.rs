//! One node's side of all its links: opening sessions, and finding the session of each packet.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use echelon_incident::{Credentials, Incident, NodeId, Radio};

use crate::encore::{self, Encores};
use crate::handshake::{Dial, Identity};
use crate::pacer::Pacer;
use crate::packet::{Packet, ShortNumber};
use crate::session::{Frame, Session, Unreadable};
use crate::{MILLISECOND, Time};

/// A session heard this recently is sound, whatever a damaged packet or a forged hint suggests.
const SOUND_FOR: Time = 1_000 * MILLISECOND;

/// This many unreadable packets in a row may just be damaged.
const DAMAGED_MAX: u8 = 3;

#[derive(Debug, Clone)]
pub struct Transmit {
    pub peer: NodeId,
    /// Where the peer was last heard from. If `None`, it must be dialled at its configured address.
    pub heard_at: Option<SocketAddr>,
    pub bytes: Vec<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Refusal {
    Malformed,
    /// Damaged, forged, or from a session that is gone.
    Unreadable,
    Replayed,
    /// A handshake without this incident's certificate, catalogue or wire format.
    Stranger,
}

#[derive(Debug)]
pub enum Incoming {
    /// With `opened`, a new session has replaced any earlier one, whose tokens are gone.
    Frame { peer: NodeId, opened: bool, frame: Frame },
    /// Our dial was answered, and likewise. The peer learns so from our first frame.
    Opened(NodeId),
    /// Send this in reply.
    Answer(Transmit),
    /// This peer seems to have restarted.
    Reset(NodeId),
    /// This unit asks to be dialled.
    Beckoned(NodeId),
    /// Nothing needs doing.
    Ignored,
    /// With a hint to send back, in case the sender is a neighbour from before our restart.
    Refused(Refusal, Option<Transmit>),
}

/// An answered handshake. A hello can be replayed, so it replaces nothing until a frame under its keys arrives.
struct Offered<T> {
    hello: Vec<u8>,
    welcome: Vec<u8>,
    from: SocketAddr,
    session: Session<T>,
}

struct Link<T> {
    address: Option<SocketAddr>,
    session: Option<Box<Session<T>>>,
    offered: Option<Box<Offered<T>>>,
    /// With when its hello first left.
    dial: Option<(Box<Dial>, Time)>,
    /// How many packets in a row from its address could not be read.
    unreadable: u8,
}

impl<T> Default for Link<T> {
    fn default() -> Self {
        Self { address: None, session: None, offered: None, dial: None, unreadable: 0 }
    }
}

impl<T> Link<T> {
    fn is_sound(&self, now: Time) -> bool {
        self.session.as_ref().is_some_and(|session| now - session.heard_at() < SOUND_FOR)
    }

    /// Returns whether it has a session that is in doubt.
    fn doubt(&mut self, now: Time) -> bool {
        let is_sound = self.is_sound(now);
        self.session.as_mut().filter(|_| !is_sound).map(|session| session.doubt()).is_some()
    }

    /// Whether a handshake is so recent that frames of the session before it may still be on their way.
    fn is_opening(&self, now: Time) -> bool {
        let offered = self.offered.as_ref().map(|offered| &offered.session);
        let mut unheard = offered.into_iter().chain(self.session.as_deref()).filter(|session| !session.has_heard());
        unheard.any(|session| now - session.heard_at() < encore::LASTS)
    }

    fn is_at(&self, from: SocketAddr) -> bool {
        self.address == Some(from) || self.offered.as_ref().is_some_and(|offered| offered.from == from)
    }

    /// Also says whether the frame opened a new session.
    fn open(&mut self, now: Time, number: ShortNumber, sealed: &[u8]) -> Result<(Frame, bool), Unreadable> {
        match self.session.as_mut().map(|session| session.open(now, number, sealed)) {
            None | Some(Err(Unreadable::Foreign)) => {}
            Some(result) => return result.map(|frame| (frame, false)),
        }
        let frame = self.offered.as_mut().ok_or(Unreadable::Foreign)?.session.open(now, number, sealed)?;
        self.session = self.offered.take().map(|offered| Box::new(offered.session));
        Ok((frame, true))
    }
}

pub struct Endpoint<T> {
    identity: Identity,
    radio: Radio,
    links: BTreeMap<NodeId, Link<T>>,
    encores: Encores,
}

impl<T> Endpoint<T> {
    pub fn new(incident: Arc<Incident>, credentials: &Credentials, seed: [u8; 32]) -> Self {
        let radio = incident.settings.radio;
        Self {
            identity: Identity::new(incident, credentials, seed),
            radio,
            links: BTreeMap::new(),
            encores: Encores::default(),
        }
    }

    pub fn session(&self, peer: NodeId) -> Option<&Session<T>> {
        self.links.get(&peer)?.session.as_deref()
    }

    pub fn session_mut(&mut self, peer: NodeId) -> Option<&mut Session<T>> {
        self.links.get_mut(&peer)?.session.as_deref_mut()
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.links.remove(&peer);
        self.encores.forget(peer);
    }

    pub fn transmit(&self, peer: NodeId, bytes: Vec<u8>) -> Transmit {
        Transmit { peer, heard_at: self.links.get(&peer).and_then(|link| link.address), bytes }
    }

    /// The hello for a unit, and its air time. Call again until the dial is answered. Any session stays until then.
    pub fn dial(&mut self, now: Time, unit: NodeId) -> Option<(Transmit, Time)> {
        let link = self.links.entry(unit).or_default();
        if link.dial.is_none() {
            link.dial = Some((Box::new(self.identity.dial(unit)?), now));
        }
        let (dial, _) = link.dial.as_mut()?;
        let bytes = Packet::Hello(dial.copies, &dial.hello).to_bytes();
        dial.copies = dial.copies.wrapping_add(1);
        let air_time = Pacer::new(self.radio).air_time(bytes.len());
        Some((Transmit { peer: unit, heard_at: None, bytes }, air_time))
    }

    pub fn beckon(&self, device: NodeId) -> Transmit {
        self.transmit(device, Packet::Beckon(self.identity.node).to_bytes())
    }

    /// When [`Self::poll_encore`] next has something.
    pub fn encore_due(&self) -> Option<Time> {
        self.encores.due()
    }

    /// An earlier answer that may have been lost.
    pub fn poll_encore(&mut self, now: Time) -> Option<Transmit> {
        self.encores.poll(now)
    }

    pub fn receive(&mut self, now: Time, from: SocketAddr, bytes: &[u8]) -> Incoming {
        let Some(packet) = Packet::parse(bytes) else { return Incoming::Refused(Refusal::Malformed, None) };
        let numbering = match packet {
            Packet::Hello(copies, _) => (copies, copies),
            Packet::Sealed(number, _) => (number.expand(0) as u8, 0),
            _ => (0, 0),
        };
        let incoming = self.read(now, from, packet);
        match &incoming {
            Incoming::Answer(answer) | Incoming::Refused(_, Some(answer)) => {
                self.encores.begin(now, from, numbering, answer);
            }
            Incoming::Frame { .. } | Incoming::Opened(_) => self.encores.end(from),
            _ => {}
        }
        incoming
    }

    fn read(&mut self, now: Time, from: SocketAddr, packet: Packet) -> Incoming {
        match packet {
            Packet::Sealed(number, sealed) => self.receive_sealed(now, from, number, sealed),
            Packet::Hello(_, hello) => self.receive_hello(now, from, hello),
            Packet::Welcome(welcome) => self.receive_welcome(now, from, welcome),
            Packet::Reset(peer) => {
                let is_doubted = self.links.get_mut(&peer).is_some_and(|link| link.doubt(now));
                if is_doubted { Incoming::Reset(peer) } else { Incoming::Ignored }
            }
            Packet::Beckon(unit) => Incoming::Beckoned(unit),
        }
    }

    /// Frames carry no session id. The address nearly always tells; if not, every key is tried.
    fn receive_sealed(&mut self, now: Time, from: SocketAddr, number: ShortNumber, sealed: &[u8]) -> Incoming {
        let mut sound = false;
        for at_address in [true, false] {
            for (&peer, link) in self.links.iter_mut().filter(|(_, link)| link.is_at(from) == at_address) {
                match link.open(now, number, sealed) {
                    Ok((frame, opened)) => {
                        (link.address, link.unreadable) = (Some(from), 0);
                        return Incoming::Frame { peer, opened, frame };
                    }
                    Err(Unreadable::Replayed) => return Incoming::Refused(Refusal::Replayed, None),
                    Err(Unreadable::Malformed) => return Incoming::Refused(Refusal::Malformed, None),
                    Err(Unreadable::Foreign) if at_address && link.is_opening(now) => sound = true,
                    Err(Unreadable::Foreign) if at_address && link.session.is_some() => {
                        link.unreadable = link.unreadable.saturating_add(1);
                        sound |= link.unreadable <= DAMAGED_MAX || link.is_sound(now);
                    }
                    Err(Unreadable::Foreign) => {}
                }
            }
        }
        let me = self.identity.node;
        let reset = Transmit { peer: me, heard_at: Some(from), bytes: Packet::Reset(me).to_bytes() };
        Incoming::Refused(Refusal::Unreadable, (!sound && sealed.len() >= reset.bytes.len()).then_some(reset))
    }

    fn receive_hello(&mut self, now: Time, from: SocketAddr, hello: &[u8]) -> Incoming {
        let reply = |peer, welcome: &[u8]| {
            Incoming::Answer(Transmit { peer, heard_at: Some(from), bytes: Packet::Welcome(welcome).to_bytes() })
        };
        for (&peer, link) in &self.links {
            if let Some(offered) = link.offered.as_ref().filter(|offered| offered.hello == hello) {
                return reply(peer, &offered.welcome);
            }
        }
        let Some(answer) = self.identity.answer(hello) else { return Incoming::Refused(Refusal::Stranger, None) };
        let incoming = reply(answer.peer, &answer.welcome);
        let link = self.links.entry(answer.peer).or_default();
        link.doubt(now);
        let session = Session::new(answer.keys, self.radio, now, now).after(link.session.as_deref());
        link.offered = Some(Box::new(Offered { hello: hello.to_vec(), welcome: answer.welcome, from, session }));
        incoming
    }

    fn receive_welcome(&mut self, now: Time, from: SocketAddr, welcome: &[u8]) -> Incoming {
        for (&peer, link) in &mut self.links {
            if let Some((dial, began)) = link.dial.take_if(|(dial, _)| dial.accepts(welcome)) {
                let session = Session::new(dial.into_keys(), self.radio, began, now).after(link.session.as_deref());
                link.session = Some(Box::new(session));
                link.address = Some(from);
                return Incoming::Opened(peer);
            }
        }
        Incoming::Ignored
    }
}
