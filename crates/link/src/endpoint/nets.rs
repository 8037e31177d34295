//! Sessions on shared nets. Their packets travel as letters, in turns that the net's scheduler gives, so nothing here is paced.

use echelon_incident::{IdSet, NodeId};

use super::{Endpoint, Incoming, Refusal};
use crate::Time;
use crate::broadcast::{Heading, NetKey, STUB_BYTES, Tie};
use crate::link::Dialling;
use crate::packet::{Ask, Packet};
use crate::radios::Address;
use crate::session::{Frame, Session};

/// Every letter's payload says whether the net key comes with it.
const KEY_FLAG_BYTES: usize = 1;
/// The most that a letter adds to its payload: a long number, an acknowledgment, the tag and that flag.
pub const LETTER_OVERHEAD_BYTES_MAX: usize = 23;

/// What a broadcast to these stations adds to its payload, at most.
pub fn broadcast_overhead_bytes(to: &IdSet) -> usize {
    let heading = Heading { age_ms: 1 << 27, to: to.clone() };
    postcard::to_stdvec(&heading).expect("numbers serialise").len() + STUB_BYTES * to.len() as usize
}

impl<T> Endpoint<T> {
    /// What tells this relay from its unit's others.
    pub fn initial(&self) -> Option<u8> {
        self.identity.directory.initial_of(self.identity.node, &self.identity.public_key)
    }

    /// Whether the relay with this initial is known to serve that unit no more.
    pub fn is_replaced(&self, unit: NodeId, initial: Option<u8>) -> bool {
        self.identity.directory.serves(unit, initial) == Some(false)
    }

    /// For another endpoint of this node's.
    pub fn draw_seed(&mut self) -> [u8; 32] {
        blake3::derive_key("echelon 1 another endpoint", &self.identity.draw_secret())
    }

    /// As [`Self::dial`], for a device. No directory has its key, so the caller must have checked that against its certificate.
    pub fn dial_key(&mut self, now: Time, device: NodeId, key: [u8; 32]) -> Option<Vec<u8>> {
        let link = self.links.entry(device).or_default();
        if link.dial.is_none() {
            let dials = Box::new([self.identity.dial(key, link.ticket)?]);
            link.dial = Some(Box::new(Dialling { dials, began: now, terms_at: Time::MAX }));
        }
        Some(Packet::Hello(0, &link.dial.as_mut()?.next()?.hello).to_bytes())
    }

    /// Whether a packet only says that we can't read its addressee's, so that one such is as good as many.
    pub fn is_reset(bytes: &[u8]) -> bool {
        matches!(Packet::parse(bytes), Some(Packet::Reset(..)))
    }

    /// What the next letter to this peer adds to its payload.
    pub fn letter_overhead_bytes(&self, now: Time, peer: NodeId) -> Option<usize> {
        Some(self.session(peer)?.overhead_bytes(now) + KEY_FLAG_BYTES)
    }

    pub(super) fn net_key(&mut self, now: Time) -> &mut NetKey {
        self.net_key.take_if(|key| key.has_lapsed(now));
        self.net_key.get_or_insert_with(|| Box::new(NetKey::new(now, self.identity.draw_secret())))
    }

    /// It has none from when it forgets a holder of the last until it next gives one out.
    pub fn has_net_key(&self) -> bool {
        self.net_key.is_some()
    }

    /// Whether a peer that is to have our broadcasts should be sent their key.
    pub fn owes_net_key(&mut self, now: Time, peer: NodeId) -> bool {
        let tie = self.net_key(now).tie(now);
        self.session(peer).and_then(Session::sharing).is_some_and(|sharing| sharing.needs(tie))
    }

    /// As [`Self::seal`]. The net key goes too, if it is owed and fits in `key_room_bytes`.
    pub fn seal_letter(
        &mut self,
        now: Time,
        peer: NodeId,
        (payload, ask, token): (&[u8], Ask, T),
        key_room_bytes: usize,
    ) -> Option<Vec<u8>> {
        let tie = (key_room_bytes >= Tie::BYTES_MAX && self.owes_net_key(now, peer)).then(|| {
            self.net_key(now).holders.insert(peer.0);
            self.net_key(now).tie(now)
        });
        let session = self.session_mut(peer)?;
        let number = session.next_number();
        tie.into_iter().zip(session.sharing_mut()).for_each(|(tie, sharing)| sharing.offer(number, tie));
        let payload = [&postcard::to_stdvec(&tie).ok()?, payload].concat();
        Some(self.seal(now, peer, &payload, ask, token)?.bytes)
    }

    /// Whether this peer has been sent all that it needs to read a broadcast of ours.
    pub fn can_broadcast_to(&self, now: Time, peer: NodeId) -> bool {
        let key = self.net_key.as_ref().filter(|key| !key.has_lapsed(now));
        key.zip(self.session(peer)).is_some_and(|(key, session)| session.can_take_stub(key))
    }

    /// One frame of each of these peers' sessions, in the order of their ids. [`Self::can_broadcast_to`] must hold for each. A
    /// burst has far fewer broadcasts than one moment allows.
    pub fn seal_broadcast(&mut self, now: Time, payload: &[u8], frames: Vec<(NodeId, Ask, T)>) -> Vec<u8> {
        let to = frames.iter().map(|(peer, ..)| peer.0).collect();
        let (tie, heading) = self.net_key(now).next(now, to).unzip();
        let masked = tie.map(|tie| tie.mask(payload)).unwrap_or_default();
        let digest = tie.map(|tie| tie.digest(&masked)).unwrap_or_default();
        let mut bytes = Vec::new();
        for (peer, ask, token) in frames {
            bytes.extend(
                self.session_mut(peer).map(|session| session.stub(now, &digest, ask, token)).unwrap_or_default(),
            );
        }
        // With no heading the frames count as lost.
        let heading = heading.map(|heading| postcard::to_stdvec(&heading).expect("numbers serialise"));
        heading.map(|heading| [heading, bytes, masked].concat()).unwrap_or_default()
    }

    /// As [`Self::receive`]. Letters come in several copies, and no answer is repeated unasked.
    pub fn receive_letter(&mut self, now: Time, from: Address, bytes: &[u8]) -> Incoming {
        let incoming = self.receive(now, from, bytes);
        self.retries.end(from);
        match incoming {
            Incoming::Frame { peer, opened, is_first, frame } => {
                let (tie, payload): (Option<Tie>, _) = postcard::take_from_bytes(&frame.payload).unwrap_or_default();
                let sharing = self.session_mut(peer).and_then(Session::sharing_mut);
                tie.into_iter().zip(sharing).for_each(|(tie, sharing)| sharing.take(frame.number, tie, frame.built_at));
                Incoming::Frame { peer, opened, is_first, frame: Frame { payload: payload.to_vec(), ..frame } }
            }
            Incoming::Refused(Refusal::Replayed, None) => Incoming::Ignored,
            other => other,
        }
    }

    pub fn receive_broadcast(&mut self, now: Time, peer: NodeId, bytes: &[u8]) -> Incoming {
        let parts = postcard::take_from_bytes::<Heading>(bytes).ok().and_then(|(heading, rest)| {
            let (stubs, masked) =
                rest.split_at_checked(usize::try_from(heading.to.len()).ok()?.checked_mul(STUB_BYTES)?)?;
            Some((heading, stubs.as_chunks::<STUB_BYTES>().0, masked))
        });
        let Some((heading, stubs, masked)) = parts else { return Incoming::Refused(Refusal::Malformed, None) };
        let Some((place, session)) = heading.to.position(self.identity.node.0).zip(self.session_mut(peer)) else {
            return Incoming::Ignored;
        };
        match session.open_stub(now, heading.age_ms, stubs[place], masked) {
            Ok(Some(frame)) => Incoming::Frame { peer, opened: false, is_first: false, frame },
            Ok(None) => Incoming::Ignored,
            Err(_) => Incoming::Refused(Refusal::Unreadable, None),
        }
    }
}
