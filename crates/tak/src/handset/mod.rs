//! One TAK app's connection. Reading never waits for writing, nor for the node, so a handset can always call for help.

mod chat;
mod clock;
mod doubts;
mod history;
mod listen;
mod notes;
mod post;
mod sequence;
mod tell;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

pub use chat::{FRESH_FOR, UID_PREFIX, unit_of_room};
use clock::Clock;
pub use history::{Histories, Receptions};
pub use notes::Notes;
pub use post::{Addressees, Post};
pub use sequence::Marks;

use crate::cot::Sender;
use crate::cot::write::Contact;
use crate::places::Place;
use crate::server::Gateway;

/// When one direction ends, the other has this long to finish what it holds.
const LINGER: Duration = Duration::from_secs(2);

/// What the two directions share.
struct Handset {
    /// Who it is. Unknown until it has sent something of its own.
    sender: watch::Sender<Option<Sender>>,
    /// As its last event showed it.
    clock: watch::Sender<Clock>,
    pinged: Notify,
    notes: Notes,
    place: Arc<Place>,
    /// The fingerprint of its certificate.
    certificate: Option<String>,
}

impl Handset {
    fn now(&self) -> Timestamp {
        self.clock.borrow().now()
    }

    fn contact(&self) -> Option<Contact> {
        let Sender { uid, callsign, .. } = self.sender.borrow().clone()?;
        Some(Contact { callsign: callsign.unwrap_or_else(|| uid.clone()), uid })
    }

    fn uid(&self) -> Option<String> {
        self.contact().map(|contact| contact.uid)
    }
}

pub async fn converse(
    gateway: &Gateway,
    place: Arc<Place>,
    certificate: Option<String>,
    stream: impl AsyncRead + AsyncWrite,
) -> io::Result<()> {
    let (input, mut output) = tokio::io::split(stream);
    let (sender, clock, pinged, notes) = Default::default();
    let handset = Handset { sender, clock, pinged, notes, place, certificate };
    let telling = async {
        let result = tokio::select! {
            result = tell::tell(gateway, &handset, &mut output) => result,
            () = handset.place.lost() => Err(io::Error::other("too many are connected, and a newcomer has its place")),
        };
        // The app should learn at once that it is no longer connected.
        let _ = timeout(LINGER, output.shutdown()).await;
        result
    };
    // The listener goes as soon as its input ends, and gives up what the connection held.
    let listening = async { listen::Listener::new(gateway, &handset).listen(input).await };
    let (mut listening, mut telling) = (pin!(listening), pin!(telling));
    tokio::select! {
        result = &mut listening => (result, timeout(LINGER, telling).await).0,
        result = &mut telling => (result, timeout(LINGER, listening).await).0,
    }
}

/// Tells a TAK Server what a handset would be told, with the chats addressed to everyone.
pub async fn broadcast(gateway: &Gateway, stream: impl AsyncRead + AsyncWrite) -> io::Result<()> {
    let (mut input, output) = tokio::io::split(stream);
    let Contact { uid, callsign } = Contact::everyone();
    let sender =
        watch::Sender::new(Some(Sender { uid, callsign: Some(callsign), evidence: crate::cot::Evidence::App }));
    let (clock, pinged, notes) = Default::default();
    let handset = Handset { sender, clock, pinged, notes, place: gateway.handsets.take(Vec::new()), certificate: None };
    let ignoring = async {
        let mut bytes = [0; 4096];
        while input.read(&mut bytes).await? > 0 {
            handset.place.heard(handset.uid());
        }
        Ok(())
    };
    tokio::select! {
        result = ignoring => result,
        result = tell::tell(gateway, &handset, output) => result,
    }
}
