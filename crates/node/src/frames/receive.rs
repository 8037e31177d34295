//! Takes frames apart into items that are whole, well formed, and theirs to send.

use echelon_incident::NodeId;

use super::Framing;
use crate::coding::Malformed;
use crate::peer::{Class, Outbox};
use crate::sync::Origin;
use crate::telemetry::Received;
use crate::wire::{Age, Item, LastItem, Remark};

/// Remarks arrive nearly in order, so an honest peer leaves few gaps.
const MESSAGE_RUNS_MAX: usize = 256;

/// What is left of a frame, or of an item that came in pieces.
pub struct Items<'a> {
    pub origin: Origin,
    /// The frame that brought them, or the last of their pieces.
    pub frame: u64,
    bytes: &'a [u8],
    last_item: Option<LastItem>,
}

impl<'a> Items<'a> {
    pub fn new(origin: Origin, frame: u64, bytes: &'a [u8]) -> Self {
        Self { origin, frame, bytes, last_item: None }
    }
}

impl Framing<'_> {
    pub fn next_item(&mut self, items: &mut Items) -> Option<Item> {
        let Items { origin, bytes, last_item, .. } = items;
        while !bytes.is_empty() {
            let taken = postcard::take_from_bytes::<Item>(bytes).ok();
            let Some((item, rest)) = taken.filter(|(_, rest)| bytes.len() - rest.len() <= Item::BYTES_MAX) else {
                self.counters.items_malformed += 1;
                // Where an item ends can't be told without reading it, so those after this one are lost too.
                self.disown(*origin);
                return None;
            };
            *bytes = rest;
            let item = match (&item, &last_item) {
                (Item::NextItem(next), Some(last_item)) => last_item.expand(next.clone()).unwrap_or(item),
                (Item::NextCard(next), Some(last_item)) => last_item.expand_card(next.clone()).unwrap_or(item),
                (&Item::DenseReceipts { id, rung, ref devices }, _) => {
                    devices.expand().map_or(item, |devices| Item::Receipts { id, rung, devices })
                }
                _ => item,
            };
            *last_item = LastItem::of(&item);
            if !item.is_well_formed(self.incident) {
                self.counters.items_malformed += 1;
            } else if !item.is_authorised(self.incident, origin.peer) {
                self.counters.items_unauthorised += 1;
            } else if !self.has_come_before(origin.peer, &item) {
                if let Some(with) = self.peers.exchange_mut(origin.peer) {
                    with.resync.note_item(&item);
                    with.on_net.iter_mut().for_each(|on_net| on_net.note_item(self.now, &item));
                }
                return Some(item);
            }
        }
        None
    }

    /// The sender must not take the frame for delivered.
    fn disown(&mut self, origin: Origin) {
        if let Some((number, session)) = origin.frame.zip(self.endpoint.session_mut(origin.peer)) {
            session.disown(number);
        }
    }

    /// A record can be merged twice, but a remark must be acted on once.
    fn has_come_before(&mut self, peer: NodeId, item: &Item) -> bool {
        let Item::Remark { serial, .. } = *item else { return false };
        let Some(exchange) = self.peers.exchange_mut(peer) else { return true };
        let is_new = exchange.messages_seen.insert(serial);
        exchange.messages_seen.fill_gaps_beyond(MESSAGE_RUNS_MAX);
        !is_new
    }

    /// Gives the bytes of a long item, and their origin, once its last piece has come.
    pub fn add_piece(&mut self, origin: Origin, serial: u32, piece: Remark) -> Option<(Origin, Vec<u8>)> {
        let Remark::Piece { index, count, held, bytes } = piece else { return None };
        let item = self.peers.exchange_mut(origin.peer)?.pieces.add(serial, index, count, bytes)?;
        let (built_at, built_by) = (origin.built_at - held.span(), origin.built_by - held.least(Age::ROUNDING));
        Some((Origin { built_at, built_by, frame: None, ..origin }, item))
    }

    /// `None` if the session has gone.
    pub fn decode_readings(&mut self, origin: Origin, frame: u64, bytes: &[u8]) -> Result<Option<Received>, Malformed> {
        let Some(exchange) = self.peers.exchange_mut(origin.peer) else { return Ok(None) };
        let only = Some(origin.peer).filter(|&peer| self.incident.tree.is_device(peer));
        let received = exchange.readings.decode(self.incident, origin.built_at, frame, bytes, only);
        if received.as_ref().map_or(true, |received| received.is_overtaken) {
            self.disown(origin);
        }
        if received.is_err() {
            let is_unsaid = |outbox: &Outbox| outbox.count_remarks(|it| *it == Remark::ForgetBases) == 0;
            self.peers.post(self.now, origin.peer, Class::Roster, Remark::ForgetBases, is_unsaid);
        }
        received.map(Some)
    }
}
