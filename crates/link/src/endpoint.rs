//! One node's side of all its links: opening sessions, and finding the session of each packet.

pub mod nets;
mod questions;

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_incident::{Credentials, Incident, NodeId, Radio};

use crate::broadcast::NetKey;
use crate::directory::Directory;
use crate::dismissal::{Piece, Pieces};
use crate::enquiry::{Enquiry, Tip};
use crate::hails::{Hails, Reach};
use crate::handshake::{Greeting, Identity};
use crate::link::{Dialling, Link};
use crate::marks::{Mark, Marks, mark_of};
use crate::offers::Offer;
use crate::packet::{Ask, Digest, Envelope, Packet, ShortNumber, digest};
use crate::radios::{Address, RadioId, Radios};
use crate::retry::{Asking, HandshakeRetries};
use crate::rivals::FirstStarts;
use crate::session::{Frame, Grant, Session, Unreadable};
use crate::terms::{Cause, Mismatch, Terms};
use crate::{SECOND, Time};

/// How long a dial goes unanswered before the unit is first asked for its terms, and how long between askings.
const TERMS_AFTER: Time = 5 * SECOND;
const TERMS_PERIOD: Time = 20 * SECOND;
/// A peer of an older wire can't read our resets, and so never dials. After so many, every fourth gives way to our terms.
const RESETS_UNHEEDED: u32 = 32;
const UNHEEDING_MAX: usize = 64;
/// After this, a dialler asks an old relay that answers whether it is still replaced.
const SUCCESSOR_SILENT_FOR: Time = 20 * SECOND;
/// With this, a request for a key is as long as the smallest radio allows.
const KEY_WANTED_PADDING: [u8; 207] = [0; 207];

#[derive(Debug, Clone)]
pub struct Transmit {
    pub peer: NodeId,
    /// Where the peer was last heard from. If `None`, it must be dialled at its configured address.
    pub heard_at: Option<Address>,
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
    /// With `opened`, a new session has replaced any earlier one, whose tokens are gone. With `is_first`, this
    /// frame is the session's first proof that the peer holds its keys.
    Frame { peer: NodeId, opened: bool, is_first: bool, frame: Frame },
    /// Our dial was answered, and likewise. The peer learns so from our first frame.
    Opened(NodeId),
    /// Send this in reply.
    Answer(Transmit),
    /// This peer seems to have restarted.
    Reset(NodeId),
    /// This unit asks to be dialled.
    Beckoned(NodeId),
    /// Someone who reaches only so far is looking for a crew. With the invitation to send, if we are of use.
    Hailed(Reach, Transmit),
    /// This crew has answered a hail.
    Invited(NodeId),
    /// In answer to an enquiry. It may be from anyone.
    Tipped(Tip),
    /// So many packets have failed under this peer's key that its session has been ended. It takes a new handshake.
    WornOut(NodeId),
    /// Someone has sent this with [`Endpoint::dismiss`]. It may be anyone.
    Dismissed(Vec<u8>),
    /// What was given to [`Endpoint::summon`]. It may be from anyone.
    Summoned(Vec<u8>),
    /// What was given to [`Endpoint::protest`]. It may be from anyone.
    Protest(Vec<u8>),
    /// Nothing needs doing.
    Ignored,
    /// With a hint to send back, in case the sender is a neighbour from before our restart, or one that is set up wrong.
    Refused(Refusal, Option<Transmit>),
}

pub struct Endpoint<T> {
    identity: Identity,
    radios: Radios,
    links: BTreeMap<NodeId, Link<T>>,
    retries: HandshakeRetries,
    hails: Hails,
    enquiries: Hails,
    terms: Terms,
    mismatch: Option<Mismatch>,
    /// How many resets each address has earned since its last hello.
    unheeding: BTreeMap<Address, u32>,
    dismissals: Pieces,
    first_starts: FirstStarts,
    net_key: Option<Box<NetKey>>,
}

impl<T> Endpoint<T> {
    /// The terms and the first radio are read from the incident once. After that it serves only as the [`Directory`].
    pub fn new(incident: Arc<Incident>, credentials: &Credentials, seed: [u8; 32]) -> Self {
        Self {
            terms: Terms::of(&incident, credentials.node),
            radios: Radios::new(incident.settings.radio),
            identity: Identity::new(incident.fingerprint(), incident, credentials, seed),
            links: BTreeMap::new(),
            retries: HandshakeRetries::default(),
            hails: Hails::default(),
            enquiries: Hails::default(),
            mismatch: None,
            unheeding: BTreeMap::new(),
            dismissals: Pieces::default(),
            first_starts: FirstStarts::default(),
            net_key: None,
        }
    }

    /// For handshakes from now on. Sessions that are open stay, and take any new rate.
    pub fn set_directory(&mut self, directory: Arc<dyn Directory>) {
        for (&peer, link) in &mut self.links {
            let [old, new] =
                [&self.identity.directory, &directory].map(|it| it.kbps_between([self.identity.node, peer]));
            if old == new {
                continue;
            }
            link.offers.set_kbps(&self.radios, new);
            let address = link.address.filter(|address| address.station().is_none());
            if let Some((address, (session, channel))) = address.zip(link.on_air_mut()) {
                channel.take_rate_of(&self.radios.channel_to(address, new));
                session.set_radio(self.radios.towards(address, new).0);
            }
        }
        self.identity.directory = directory;
    }

    pub fn greeting(&self) -> Greeting {
        self.identity.greeting
    }

    /// What a peer has said in the hellos that have been answered, and have yet to open a session.
    pub fn hellos_of(&self, peer: NodeId) -> impl Iterator<Item = Greeting> + '_ {
        self.links.get(&peer).into_iter().flat_map(|link| link.offers.iter()).map(|offer| offer.session.greeting())
    }

    /// For handshakes from now on. A hello that says otherwise and is still unanswered is given up, and [`Self::dial`] makes another.
    pub fn set_greeting(&mut self, greeting: Greeting) {
        if std::mem::replace(&mut self.identity.greeting, greeting) != greeting {
            self.links.values_mut().for_each(|link| link.dial = None);
        }
    }

    /// Sessions with the peers that are heard on it go by these settings.
    pub fn add_radio(&mut self, settings: Radio) -> RadioId {
        self.radios.add(settings)
    }

    /// For whatever gives out turns on a radio. See [`Estimate::period`](crate::Estimate::period).
    pub fn set_period(&mut self, radio: RadioId, period: Time) {
        self.radios.set_period(radio, period);
        for link in self.links.values_mut() {
            let present = link.address.zip(link.session.as_deref_mut());
            let sessions = present.into_iter().chain(link.offers.sessions_mut());
            sessions.filter(|(at, _)| at.radio == radio).for_each(|(_, session)| session.set_period(period));
        }
    }

    /// `None` unless there is a session with it.
    pub fn grant(&self, peer: NodeId) -> Option<Grant> {
        let grant = self.links.get(&peer)?.on_air().map(|(session, channel)| session.grant(channel))?;
        let envelope = if self.identity.directory.is_hosted(peer) { Envelope::BYTES } else { 0 };
        Some(Grant { room_bytes: grant.room_bytes - envelope, ..grant })
    }

    /// The caller keeps to the [`Grant`]. Unless `ask` is `Never`, the token comes back in a [`Fate`](crate::Fate).
    pub fn seal(&mut self, now: Time, peer: NodeId, payload: &[u8], ask: Ask, token: T) -> Option<Transmit> {
        let (session, channel) = self.links.get_mut(&peer)?.on_air_mut()?;
        let bytes = session.seal(now, channel, payload, ask, token);
        Some(self.transmit(peer, bytes))
    }

    /// How often the present sessions' channels have rested to let a queue drain.
    pub fn drains(&self) -> u64 {
        self.links.values().filter_map(Link::on_air).map(|(_, channel)| channel.drains).sum()
    }

    pub fn session(&self, peer: NodeId) -> Option<&Session<T>> {
        self.links.get(&peer)?.session.as_deref()
    }

    pub fn session_mut(&mut self, peer: NodeId) -> Option<&mut Session<T>> {
        self.links.get_mut(&peer)?.session.as_deref_mut()
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.links.remove(&peer);
        self.net_key.take_if(|key| key.holders.contains(peer.0));
        self.retries.forget(peer);
    }

    pub fn address_of(&self, peer: NodeId) -> Option<Address> {
        self.links.get(&peer)?.address
    }

    pub fn transmit(&self, peer: NodeId, bytes: Vec<u8>) -> Transmit {
        Transmit { peer, heard_at: self.address_of(peer), bytes }
    }

    /// The hello for a unit, and its air time. Call again until the dial is answered. Any session stays until then.
    /// While the unit's key is unknown, it asks for that instead.
    pub fn dial(&mut self, now: Time, unit: NodeId) -> Option<(Transmit, Time)> {
        if self.identity.directory.lacks_key(unit) {
            let bytes = Packet::KeyWanted(&KEY_WANTED_PADDING).to_bytes();
            let air_time = self.radios.air_time(None, bytes.len());
            return Some((Transmit { peer: unit, heard_at: None, bytes }, air_time));
        }
        let link = self.links.entry(unit).or_default();
        let mut keys = self.identity.directory.keys_to_dial(unit);
        // A relay that has a working session and has not brought the ruling may be a thief's. Only another can say.
        let is_working =
            |session: &Session<T>| !session.is_in_doubt() && now - session.heard_at() < SUCCESSOR_SILENT_FOR;
        if link.session.as_deref().is_some_and(is_working) && self.identity.directory.awaits_ruling(unit) {
            keys.retain(|key| digest(key) != link.answered_by);
        }
        if link.dial.as_ref().is_none_or(|dial| dial.dials.len() != keys.len()) {
            let dials = keys.into_iter().map(|key| self.identity.dial(key, link.ticket)).collect::<Option<_>>()?;
            link.dial = Some(Box::new(Dialling { dials, began: now, terms_at: now + TERMS_AFTER }));
        }
        let dial = link.dial.as_mut()?.next()?;
        let bytes = Packet::Hello(dial.copies, &dial.hello).to_bytes();
        dial.copies = dial.copies.wrapping_add(1);
        let air_time = self.radios.air_time(link.address, bytes.len());
        Some((Transmit { peer: unit, heard_at: None, bytes }, air_time))
    }

    /// Now and then, for a unit that has long left a dial unanswered. It may be one that can't read the hellos.
    pub fn ask_terms(&mut self, now: Time, unit: NodeId) -> Option<Transmit> {
        let dial = self.links.get_mut(&unit)?.dial.as_mut().filter(|dial| dial.terms_at <= now)?;
        dial.terms_at = now + TERMS_PERIOD;
        Some(Transmit {
            peer: unit,
            heard_at: None,
            bytes: Packet::Terms(&self.terms.for_dial(unit).to_bytes()).to_bytes(),
        })
    }

    /// The last that [`Self::receive`] has found.
    pub fn take_mismatch(&mut self) -> Option<Mismatch> {
        self.mismatch.take()
    }

    /// Forgets a peer whose hello has just been answered, and gives what to send it in place of that answer.
    pub fn dismiss(&mut self, peer: NodeId, reason: &[u8]) -> Option<Transmit> {
        let offer = self.links.get(&peer).and_then(|link| link.offers.iter().next());
        let hello = offer.map(|offer| (offer.key, offer.copies, offer.from));
        self.forget(peer);
        let (key, copies, from) = hello?;
        let sealed = self.identity.seal_for(&key, &postcard::to_stdvec(&Piece::cut(reason, copies)?).ok()?)?;
        Some(Transmit { peer, heard_at: Some(from), bytes: Packet::Dismissal(&sealed).to_bytes() })
    }

    /// Tells a device that was last heard at this address what it needs to dial us. It is signed, and so needs no seal.
    pub fn summon_at(&self, device: NodeId, address: Address, news: &[u8]) -> Transmit {
        Transmit { peer: device, heard_at: Some(address), bytes: Packet::NewKey(news).to_bytes() }
    }

    /// Tells a unit, or a device that has dialled us before, what it needs to dial us. Only that node can read it.
    pub fn summon(&mut self, peer: NodeId, news: &[u8]) -> Vec<Transmit> {
        self.send_pieces(peer, news, |sealed| Packet::Summons(sealed))
    }

    /// On a unit's new relay, to go with a hello. A peer that has lost the news would go on taking the old relay for this one.
    /// It also says for how long this relay has run, so `now` must count from its first start.
    pub fn prove_new_key(&self, now: Time, unit: NodeId) -> Option<Transmit> {
        let proof = self.proof_of_new_key().filter(|_| !self.identity.directory.is_hosted(self.identity.node))?;
        let proof = postcard::to_extend(&now, proof).ok()?;
        Some(Transmit { peer: unit, heard_at: None, bytes: Packet::NewKey(&proof).to_bytes() })
    }

    fn proof_of_new_key(&self) -> Option<Vec<u8>> {
        self.identity.directory.proof_of_new_key(self.identity.node, &self.identity.public_key)
    }

    fn receive_new_key(&mut self, now: Time, proof: &[u8]) -> Incoming {
        if let Some((unit, key, rest)) = self.identity.directory.read_proof(proof)
            && let Ok(run_for) = postcard::from_bytes(rest)
        {
            self.first_starts.note(unit, key, now.saturating_sub(run_for));
        }
        Incoming::Summoned(proof.to_vec())
    }

    /// Tells a unit that has dismissed us what it must still know of us.
    pub fn protest(&mut self, unit: NodeId, news: &[u8]) -> Vec<Transmit> {
        self.send_pieces(unit, news, |sealed| Packet::Protest(sealed))
    }

    fn send_pieces(&mut self, peer: NodeId, news: &[u8], packet: fn(&[u8]) -> Packet<'_>) -> Vec<Transmit> {
        let (key, heard_at) = match (self.identity.directory.keys_to_dial(peer).first().copied(), self.links.get(&peer))
        {
            (None, Some(link)) => (link.key, link.address),
            (key, _) => (key, None),
        };
        let seal = |piece: Piece| {
            let sealed = self.identity.seal_for(&key?, &postcard::to_stdvec(&piece).ok()?)?;
            Some(Transmit { peer, heard_at, bytes: packet(&sealed).to_bytes() })
        };
        Piece::all_of(news).filter_map(seal).collect()
    }

    fn receive_piece(&mut self, sealed: &[u8], whole: fn(Vec<u8>) -> Incoming) -> Incoming {
        match self.identity.open(sealed).map(|plain| postcard::from_bytes(&plain)) {
            Some(Ok(piece)) => self.dismissals.add(piece).map_or(Incoming::Ignored, whole),
            _ => Incoming::Refused(Refusal::Unreadable, None),
        }
    }

    pub fn beckon(&self, device: NodeId) -> Transmit {
        self.transmit(device, Packet::Beckon(self.identity.node).to_bytes())
    }

    /// Asks these crews whether they reach what we don't, in place of any that have yet to be asked.
    pub fn hail(&mut self, now: Time, crews: &[NodeId], reach: Reach) {
        self.hails = Hails::new(now, crews, &Packet::Hail(reach));
    }

    /// Likewise asks these units whether they know of a later key or address for that one, or of another way. It is padded to the `bytes` of a [`Tip`].
    pub fn enquire(&mut self, now: Time, asked: &[NodeId], unit: NodeId, bytes: u16) {
        let padding = usize::from(bytes).saturating_sub(1 + Enquiry::BYTES);
        let enquiry = self.identity.directory.enquiry_after(unit, digest(&now.to_be_bytes())[0]);
        self.enquiries = Hails::new(now, asked, &Packet::Enquiry(enquiry, padding));
    }

    fn answer_enquiry(&self, now: Time, to: Address, enquiry: Enquiry, sent: &[u8]) -> Option<Transmit> {
        let answers = self.identity.directory.answers_to(enquiry);
        let longest = answers.iter().map(|news| Packet::NewKey(news).to_bytes().len()).max()?;
        let answer = match longest <= sent.len() {
            true => Packet::NewKey(in_turn(now, &answers)?),
            false => Packet::Tip(Tip { from: self.identity.node, bytes: longest.try_into().ok()? }),
        };
        self.hint(to, answer, sent)
    }

    /// When [`Self::poll_retry`] next has something.
    pub fn retry_due(&self) -> Option<Time> {
        self.retries.due().into_iter().chain(self.hails.due()).chain(self.enquiries.due()).min()
    }

    /// An earlier answer that may have been lost, a hail or an enquiry.
    pub fn poll_retry(&mut self, now: Time) -> Option<Transmit> {
        self.retries.poll(now).or_else(|| self.hails.poll(now)).or_else(|| self.enquiries.poll(now))
    }

    pub fn receive(&mut self, now: Time, from: Address, bytes: &[u8]) -> Incoming {
        let Some(packet) = Packet::parse(bytes) else { return Incoming::Refused(Refusal::Malformed, None) };
        let incoming = match packet {
            Packet::Sealed(number, sealed) => self.receive_sealed(now, from, number, sealed),
            Packet::Hello(copies, hello) => self.receive_hello(now, from, copies, hello),
            Packet::Welcome(welcome) => self.receive_welcome(now, from, welcome),
            Packet::Reset(mark, welcome, relay) => self.receive_reset(now, from, mark, welcome, relay),
            Packet::OldReset(peer) => {
                self.mismatch = Some(Mismatch { peer, from, cause: Cause::Wire(None) });
                Incoming::Refused(Refusal::Stranger, None)
            }
            Packet::Beckon(unit) => Incoming::Beckoned(unit),
            Packet::Hail(reach) => {
                let invitation = self.hint(from, Packet::Invitation(self.identity.node), bytes);
                invitation.map_or(Incoming::Ignored, |invitation| Incoming::Hailed(reach, invitation))
            }
            Packet::Invitation(crew) => Incoming::Invited(crew),
            Packet::Terms(terms) => self.receive_terms(from, terms),
            Packet::Dismissal(sealed) => self.receive_piece(sealed, Incoming::Dismissed),
            Packet::Summons(sealed) => self.receive_piece(sealed, Incoming::Summoned),
            Packet::NewKey(proof) => self.receive_new_key(now, proof),
            Packet::KeyWanted(_) => self.answer_with_key(now, from, bytes).map_or(Incoming::Ignored, Incoming::Answer),
            Packet::Tip(tip) => Incoming::Tipped(tip),
            Packet::Enquiry(enquiry, _) => {
                self.answer_enquiry(now, from, enquiry, bytes).map_or(Incoming::Ignored, Incoming::Answer)
            }
            Packet::Protest(sealed) => self.receive_piece(sealed, Incoming::Protest),
        };
        if matches!(incoming, Incoming::Frame { .. } | Incoming::Opened(_)) {
            self.retries.end(from);
        }
        incoming
    }

    /// An answer to someone unknown. `None` if it is longer than what they sent, except on a net, where no one else can be made to receive it.
    fn hint(&self, to: Address, packet: Packet, sent: &[u8]) -> Option<Transmit> {
        let bytes = packet.to_bytes();
        (bytes.len() <= sent.len() || to.station().is_some()).then_some(Transmit {
            peer: self.identity.node,
            heard_at: Some(to),
            bytes,
        })
    }

    fn answer_with_key(&self, now: Time, to: Address, sent: &[u8]) -> Option<Transmit> {
        let mut proofs = self.identity.directory.revocations_of_posts();
        proofs
            .extend(self.proof_of_new_key().or_else(|| self.identity.directory.proof_of_addition(self.identity.node)));
        self.hint(to, Packet::NewKey(in_turn(now, &proofs)?), sent)
    }

    /// Frames carry no session id. The address nearly always tells; if not, every key is tried.
    fn receive_sealed(&mut self, now: Time, from: Address, number: ShortNumber, sealed: &[u8]) -> Incoming {
        let mut is_excused = false;
        for at_address in [true, false] {
            for (&peer, link) in self.links.iter_mut().filter(|(_, link)| link.is_at(from) == at_address) {
                let had_heard = link.session.as_ref().is_some_and(|session| session.has_heard());
                match link.open(now, &self.radios, from, number, sealed) {
                    Ok((frame, opened)) => {
                        return Incoming::Frame { peer, opened, is_first: opened || !had_heard, frame };
                    }
                    Err(Unreadable::Replayed) => return Incoming::Refused(Refusal::Replayed, None),
                    Err(Unreadable::Malformed) => return Incoming::Refused(Refusal::Malformed, None),
                    Err(Unreadable::Foreign) => is_excused |= link.excuses_unreadable(now, from),
                }
            }
        }
        for (&peer, link) in &mut self.links {
            if link.session.take_if(|session| session.is_worn_out()).is_some() {
                return Incoming::WornOut(peer);
            }
        }
        let reset = if is_excused { None } else { self.reset(now, from, number, sealed) };
        Incoming::Refused(Refusal::Unreadable, reset)
    }

    /// Frames of the old session may still be on their way after a welcome. The reset names that welcome, so that the
    /// dialler can tell whether it holds the keys that we do. Keeping silent would let a recorded hello cut it off.
    fn reset(&mut self, now: Time, from: Address, number: ShortNumber, sealed: &[u8]) -> Option<Transmit> {
        let unheeded = self.count_unheeded(from);
        let offer = self.links.values().flat_map(|link| link.offers.iter()).find(|offer| offer.from == from);
        let welcome = offer.map_or(Digest::default(), |offer| digest(&offer.welcome));
        let reset = self.hint(from, Packet::Reset(mark_of(sealed), welcome, self.initial()), sealed)?;
        if unheeded.checked_sub(RESETS_UNHEEDED).is_some_and(|beyond| beyond % 4 == 0) {
            return Some(Transmit { bytes: Packet::Terms(&self.terms.to_bytes()).to_bytes(), ..reset });
        }
        // A welcome that is being repeated must go on.
        if !offer.is_some_and(|offer| offer.session.is_opening(now)) {
            let (is_proved, number) = (self.has_heard_at(from), number.expand(0) as u8);
            self.retries.begin(now, Asking { from, is_proved, bytes: sealed.len(), number, first_gap: 0 }, &reset);
        }
        Some(reset)
    }

    fn has_heard_at(&self, address: Address) -> bool {
        self.links.values().any(|link| link.address == Some(address))
    }

    fn count_unheeded(&mut self, from: Address) -> u32 {
        if self.unheeding.len() == UNHEEDING_MAX && !self.unheeding.contains_key(&from) {
            // A stray packet displaces no one who keeps sending.
            let least = self.unheeding.iter().min_by_key(|&(_, &count)| count).map(|(&address, _)| address);
            least.iter().for_each(|address| _ = self.unheeding.remove(address));
        }
        let count = self.unheeding.entry(from).or_default();
        *count = count.wrapping_add(1);
        *count
    }

    fn receive_reset(&mut self, now: Time, from: Address, mark: Mark, welcome: Digest, relay: Option<u8>) -> Incoming {
        if self.links.values().any(|link| link.welcome == Some(welcome)) {
            return Incoming::Ignored;
        }
        let is_meant = |link: &Link<T>| {
            let may_quote = |marks: &Marks| marks.has(mark) || (marks.have_overflowed() && link.address == Some(from));
            link.session.as_ref().is_some_and(|session| may_quote(&session.marks))
        };
        let is_from_peer = self.has_heard_at(from);
        match self.links.iter_mut().find(|(_, link)| is_meant(link)) {
            Some((&peer, link)) => {
                // An old relay that runs on hears the frames for its successor, and can read none of them.
                let serves = self.identity.directory.serves(peer, relay);
                // A session that seems sound may be with a thief. And a successor that is silent may be a stolen post's.
                let is_silent =
                    link.session.as_ref().is_some_and(|session| now - session.heard_at() > SUCCESSOR_SILENT_FOR);
                let may_lack_news = serves.is_none_or(|serves| !serves && is_silent);
                if serves != Some(false) && link.doubt(now) {
                    Incoming::Reset(peer)
                } else if may_lack_news && link.may_ask_for_key(now) {
                    Incoming::Answer(self.transmit(peer, Packet::KeyWanted(&KEY_WANTED_PADDING).to_bytes()))
                } else {
                    Incoming::Ignored
                }
            }
            // We may have forgotten that peer since it was sent.
            None if !is_from_peer => Incoming::Ignored,
            None => Incoming::Refused(Refusal::Replayed, None),
        }
    }

    fn receive_hello(&mut self, now: Time, from: Address, copies: u8, hello: &[u8]) -> Incoming {
        self.unheeding.remove(&from);
        let mut offers = self.links.iter().flat_map(|(&peer, link)| link.offers.iter().map(move |offer| (peer, offer)));
        let known = offers.find(|(_, offer)| offer.hello == hello).map(|(peer, offer)| (peer, offer.welcome.clone()));
        drop(offers);
        let Some((peer, welcome)) = known.or_else(|| self.offer(now, from, copies, hello)) else {
            // A dialler that is set up wrong asks for the terms by itself.
            let (mut proofs, terms) = (self.identity.directory.revocations_of_posts(), self.terms.to_bytes());
            proofs.extend(self.proof_of_new_key());
            let proof = proofs.iter().cycle().nth(copies.into());
            let hint = proof.map_or(Packet::Terms(&terms), |proof| Packet::NewKey(proof));
            return Incoming::Refused(Refusal::Stranger, self.hint(from, hint, hello));
        };
        let answer = Transmit { peer, heard_at: Some(from), bytes: Packet::Welcome(&welcome).to_bytes() };
        let asking =
            Asking { from, is_proved: self.has_heard_at(from), bytes: hello.len(), number: copies, first_gap: copies };
        self.retries.begin(now, asking, &answer);
        Incoming::Answer(answer)
    }

    /// Returns whose hello it is, and the welcome.
    fn offer(&mut self, now: Time, from: Address, copies: u8, bytes: &[u8]) -> Option<(NodeId, Vec<u8>)> {
        let hello = self.identity.read_hello(bytes)?;
        let (peer, key, theirs) = (hello.peer, hello.key, hello.greeting);
        let kbps = self.identity.directory.kbps_between([self.identity.node, peer]);
        let link = self.links.entry(peer).or_default();
        if self.first_starts.keeps_out(now, peer, key, link) {
            return None;
        }
        link.doubt(now);
        link.key = Some(key);
        let offer = link.offers.add(hello.ticket, self.identity.draw_ticket(), |ticket| {
            let (welcome, keys) = hello.answer(self.identity.greeting, ticket)?;
            let session = Session::new(keys, theirs, self.radios.estimate_of(from, kbps), now, now)
                .after(link.session.as_deref());
            Some(Offer { hello: bytes.to_vec(), welcome, from, kbps, made_at: now, key, copies, session })
        })?;
        Some((peer, offer.welcome.clone()))
    }

    fn receive_welcome(&mut self, now: Time, from: Address, welcome: &[u8]) -> Incoming {
        for (&peer, link) in &mut self.links {
            let Some((place, (theirs, ticket))) = link.dial.as_mut().and_then(|dial| dial.accept(welcome)) else {
                continue;
            };
            let Dialling { dials, began, .. } = *link.dial.take().expect("it has just accepted");
            let dial = dials.into_vec().swap_remove(place);
            link.answered_by = dial.key;
            let kbps = self.identity.directory.kbps_between([self.identity.node, peer]);
            let session = Session::new(dial.into_keys(), theirs, self.radios.estimate_of(from, kbps), began, now)
                .after(link.session.as_deref());
            link.begin(session, self.radios.channel_to(from, kbps));
            (link.address, link.ticket, link.welcome) = (Some(from), ticket, Some(digest(welcome)));
            return Incoming::Opened(peer);
        }
        Incoming::Ignored
    }

    fn receive_terms(&mut self, from: Address, bytes: &[u8]) -> Incoming {
        let Some(theirs) = Terms::parse(bytes) else { return Incoming::Refused(Refusal::Malformed, None) };
        let Some(cause) = self.terms.differ_from(&theirs) else { return Incoming::Ignored };
        self.mismatch = Some(Mismatch { peer: theirs.node, from, cause });
        let bytes = Packet::Terms(&self.terms.in_answer_to(&theirs).to_bytes()).to_bytes();
        let answer = Transmit { peer: self.identity.node, heard_at: Some(from), bytes };
        Incoming::Refused(Refusal::Stranger, (!theirs.is_answer).then_some(answer))
    }
}

/// Several answers take turns, in an order that no period of the asker's can match.
fn in_turn(now: Time, answers: &[Vec<u8>]) -> Option<&[u8]> {
    Some(&answers[usize::from(digest(&now.to_be_bytes())[0]).checked_rem(answers.len())?])
}
