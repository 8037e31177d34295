//! The hellos of one peer that have been answered, and wait for a first frame.
//!
//! A hello can be replayed, so a later one that takes its place may be a recording. Once that may have happened,
//! each welcome carries a ticket, which the dialler shows in its next hello. A ticket is good once. So the hello that
//! shows it is newer than every recording, and gets a place that no recording can take.

use crate::Time;
use crate::channel::Channel;
use crate::handshake::Ticket;
use crate::packet::ShortNumber;
use crate::radios::{Address, Radios};
use crate::session::{Frame, Session, Unreadable};

pub struct Offer<T> {
    pub hello: Vec<u8>,
    pub welcome: Vec<u8>,
    pub from: Address,
    /// The link's own rate, if it has one.
    pub kbps: Option<f64>,
    pub made_at: Time,
    /// The dialler's own key, and how many copies of the hello it had sent before.
    pub key: [u8; 32],
    pub copies: u8,
    pub session: Session<T>,
}

const WITH_TICKET: usize = 0;
const WITHOUT: usize = 1;

pub struct Offers<T> {
    places: [Option<Box<Offer<T>>>; 2],
    ticket: Option<Ticket>,
}

impl<T> Default for Offers<T> {
    fn default() -> Self {
        Self { places: [None, None], ticket: None }
    }
}

impl<T> Offers<T> {
    /// The one that is known to be recent comes first.
    pub fn iter(&self) -> impl Iterator<Item = &Offer<T>> {
        self.places.iter().flatten().map(|offer| &**offer)
    }

    /// Takes the ticket that a hello has shown, and a random one. `answer` is given the ticket for its welcome.
    pub fn add(
        &mut self,
        shown: Option<Ticket>,
        unused: Ticket,
        answer: impl FnOnce(Option<Ticket>) -> Option<Offer<T>>,
    ) -> Option<&Offer<T>> {
        let place = if shown.is_some() && shown == self.ticket { WITH_TICKET } else { WITHOUT };
        if place == WITH_TICKET || (self.ticket.is_none() && self.places[place].is_some()) {
            self.ticket = Some(unused);
        }
        self.places[place] = answer(self.ticket).map(Box::new);
        self.places[place].as_deref()
    }

    pub fn set_kbps(&mut self, radios: &Radios, kbps: Option<f64>) {
        for offer in self.places.iter_mut().flatten() {
            offer.kbps = kbps;
            offer.session.set_radio(radios.towards(offer.from, kbps).0);
        }
    }

    pub fn sessions_mut(&mut self) -> impl Iterator<Item = (Address, &mut Session<T>)> {
        self.places.iter_mut().flatten().map(|offer| (offer.from, &mut offer.session))
    }

    /// Gives up the session that a frame has proved, with a channel for it.
    pub fn open(
        &mut self,
        now: Time,
        radios: &Radios,
        from: Address,
        number: ShortNumber,
        sealed: &[u8],
    ) -> Result<(Frame, Session<T>, Channel), Unreadable> {
        for place in &mut self.places {
            let Some(offer) = place.as_mut().filter(|offer| offer.from.radio == from.radio) else { continue };
            let mut channel = radios.channel_to(offer.from, offer.kbps);
            match offer.session.open(now, &mut channel, number, sealed) {
                Ok(frame) => {
                    let Offer { made_at, session, .. } = *place.take().expect("it has just opened a frame");
                    // The dialler has given up any older one, but a frame of it may have been recorded.
                    self.places.iter_mut().for_each(|other| _ = other.take_if(|other| other.made_at < made_at));
                    return Ok((frame, session, channel));
                }
                Err(Unreadable::Foreign) => _ = place.take_if(|offer| offer.session.is_worn_out()),
                Err(other) => return Err(other),
            }
        }
        Err(Unreadable::Foreign)
    }
}
