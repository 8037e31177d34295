//! All that an endpoint keeps for one peer: its session, the handshakes that may replace it, and its air.

use crate::channel::Channel;
use crate::handshake::{Dial, Greeting, Ticket};
use crate::offers::Offers;
use crate::packet::{Digest, ShortNumber};
use crate::radios::{Address, Radios};
use crate::session::{Frame, Session, Unreadable};
use crate::{SECOND, Time};

/// A session heard this recently is sound, whatever a damaged packet or a forged hint suggests.
const SOUND_FOR: Time = SECOND;
/// This many unreadable packets in a row may just be damaged.
const DAMAGED_MAX: u8 = 3;

pub struct Dialling {
    /// One for each key that the unit may have. They take turns.
    pub dials: Box<[Dial]>,
    /// When its hello first left.
    pub began: Time,
    /// When the unit is next asked for its terms.
    pub terms_at: Time,
}

impl Dialling {
    pub fn next(&mut self) -> Option<&mut Dial> {
        self.dials.rotate_left(self.dials.len().min(1));
        self.dials.last_mut()
    }

    /// If this answers one of them, its place, and the greeting and ticket that came.
    pub fn accept(&mut self, welcome: &[u8]) -> Option<(usize, (Greeting, Option<Ticket>))> {
        self.dials.iter_mut().enumerate().find_map(|(place, dial)| Some((place, dial.accept(welcome)?)))
    }
}

pub struct Link<T> {
    pub address: Option<Address>,
    /// That of its last hello.
    pub key: Option<[u8; 32]>,
    pub session: Option<Box<Session<T>>>,
    /// A private link has a channel to itself, which begins afresh with each session.
    channel: Option<Box<Channel>>,
    pub offers: Offers<T>,
    pub dial: Option<Box<Dialling>>,
    /// The last welcome that we accepted, and its ticket.
    pub welcome: Option<Digest>,
    pub ticket: Option<Ticket>,
    /// Of the key that made that welcome.
    pub answered_by: Digest,
    /// How many packets in a row from its address could not be read.
    unreadable: u8,
    /// The low bits of the second in which it was last asked for its key.
    key_asked_in: u8,
}

impl<T> Default for Link<T> {
    fn default() -> Self {
        let offers = Offers::default();
        Self {
            address: None,
            key: None,
            session: None,
            channel: None,
            offers,
            dial: None,
            welcome: None,
            ticket: None,
            answered_by: Digest::default(),
            unreadable: 0,
            key_asked_in: 0,
        }
    }
}

impl<T> Link<T> {
    pub fn begin(&mut self, session: Session<T>, channel: Channel) {
        (self.session, self.channel) = (Some(Box::new(session)), Some(Box::new(channel)));
    }

    pub fn on_air(&self) -> Option<(&Session<T>, &Channel)> {
        self.session.as_deref().zip(self.channel.as_deref())
    }

    pub fn on_air_mut(&mut self) -> Option<(&mut Session<T>, &mut Channel)> {
        self.session.as_deref_mut().zip(self.channel.as_deref_mut())
    }

    fn is_sound(&self, now: Time) -> bool {
        self.session.as_ref().is_some_and(|session| now - session.heard_at() < SOUND_FOR)
    }

    /// Returns whether it has a session that is in doubt.
    pub fn doubt(&mut self, now: Time) -> bool {
        let is_sound = self.is_sound(now);
        self.session.as_mut().filter(|_| !is_sound).map(|session| session.doubt()).is_some()
    }

    /// Counts an unreadable packet if it came from where the session's frames do, and says whether the session may be
    /// good even so. Where a hello came from proves nothing.
    pub fn excuses_unreadable(&mut self, now: Time, from: Address) -> bool {
        let Some(session) = self.session.as_ref().filter(|_| self.address == Some(from)) else { return false };
        session.is_opening(now) || {
            self.unreadable = self.unreadable.saturating_add(1);
            self.unreadable <= DAMAGED_MAX || self.is_sound(now)
        }
    }

    /// At most once in each second.
    pub fn may_ask_for_key(&mut self, now: Time) -> bool {
        let second = (now / SECOND) as u8;
        std::mem::replace(&mut self.key_asked_in, second) != second
    }

    pub fn is_at(&self, from: Address) -> bool {
        self.address == Some(from) || self.offers.iter().any(|offer| offer.from == from)
    }

    /// Also says whether the frame opened a new session. A session stays on the radio that it began on.
    pub fn open(
        &mut self,
        now: Time,
        radios: &Radios,
        from: Address,
        number: ShortNumber,
        sealed: &[u8],
    ) -> Result<(Frame, bool), Unreadable> {
        let present = self.on_air_mut().filter(|(_, channel)| channel.radio == from.radio);
        let opened = match present.map(|(session, channel)| session.open(now, channel, number, sealed)) {
            None | Some(Err(Unreadable::Foreign)) => {
                let (frame, session, channel) = self.offers.open(now, radios, from, number, sealed)?;
                self.begin(session, channel);
                (frame, true)
            }
            Some(result) => (result?, false),
        };
        (self.address, self.unreadable) = (Some(from), 0);
        Ok(opened)
    }
}
