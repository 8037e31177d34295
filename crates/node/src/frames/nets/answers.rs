//! A station's answer in a roll call.
//!
//! It is a short frame of the station's session. It gives only receipts that this node holds, and a device holds its own only once
//! the order is on its disk.

use std::sync::Arc;

use echelon_crdt::{CommandId, Entry, IdSet, Join};
use echelon_incident::NodeId;
use echelon_link::{ANSWER_OVERHEAD_BYTES, Ask};
use echelon_turns::{Letter, Slot};

use super::Sending;
use crate::frames::{Framing, Sent};
use crate::peer::schedule::behind_cards::crews_of_owed_cards;
use crate::peer::{Exchange, Key, Net, Outbox};
use crate::wire::{Answer, Item, Question};

/// The rest are asked for once these have come.
const LACKED_RUNS_MAX: usize = 4;

/// Notes that this frame has those of an answer's receipts that are owed.
fn carry(outbox: &mut Outbox, frame: u64, items: impl Iterator<Item = Item>) -> Vec<Sent> {
    let mut sent = Vec::new();
    for item in items {
        let Item::Receipts { id, rung, devices } = item else { continue };
        let (key, is_all) = (
            Key::Receipts(id, rung),
            outbox.owed_receipts(id, rung).is_some_and(|owed| owed.minus(&devices).is_empty()),
        );
        for &class in key.classes() {
            if is_all && outbox.is_queued(class, key) {
                outbox.carried(class, key, frame);
                sent.push(Sent::Receipts(class, id, rung, devices.clone()));
            }
        }
    }
    sent
}

impl Framing<'_> {
    /// If the call had a question. In a slot, an empty answer says that the station can give none, and needs a whole turn.
    pub(super) fn add_answer(&mut self, Sending { grant, others, .. }: &mut Sending) {
        let Some(question) = &grant.question else { return };
        let room = grant.load.room(None).saturating_sub(ANSWER_OVERHEAD_BYTES);
        let answer = self.seal_answer(grant.caller, question, room, others);
        if let Some(bytes) = answer.or((grant.slot == Slot::Answer).then(Vec::new)) {
            grant.load.add(Letter { to: None, bytes }, 1);
        }
    }

    fn seal_answer(&mut self, caller: NodeId, sealed: &[u8], room: usize, others: &[&[Net]]) -> Option<Vec<u8>> {
        // Every frame of a device that has just moved must say so, and an answer can't.
        let asked =
            self.endpoint.read_question(self.now, caller, sealed).filter(|_| self.untold_crew(caller).is_none())?;
        let question = Question::parse(asked.text())?;
        let with = self.peers.get(&caller)?.exchange.as_deref()?;
        let is_calling = others.iter().copied().flatten().any(|net| self.is_calling(net, &question));
        let (holds_back, lacks) = (self.holds_back_from(caller), self.lacked(&question));
        let mut answer = Answer { holds_back, is_calling, lacks, receipts: Vec::new() };
        for number in question.numbers.iter() {
            let receipts = self.receipts_to_tell(with, &question, question.stream.command(number));
            receipts.for_each(|(rung, nodes)| answer.add(number, rung, nodes));
        }
        while answer.to_bytes(&question, self.me).len() > room {
            answer.receipts.pop()?;
        }
        let frame = self.endpoint.session(caller)?.next_number();
        let sent = carry(&mut self.peers.exchange_mut(caller)?.outbox, frame, answer.items(&question));
        let ask = if sent.is_empty() { Ask::Never } else { Ask::Later };
        self.endpoint.seal_answer(caller, &asked, (&answer.to_bytes(&question, self.me), ask, Arc::new(sent)))
    }

    /// On a channel that several nets share, an order may wait a while for its first round.
    fn is_calling(&self, net: &Net, question: &Question) -> bool {
        let exchanges = net.access.present().filter_map(|id| self.peers.get(&id)?.exchange.as_deref());
        let mut fresh = exchanges.flat_map(|with| with.orders_to_call(self.replica, net, self.now));
        net.roll_call.is_calling(question)
            || fresh.any(|order| order.is_among(question) && net.roll_call.cuts_in(order))
    }

    fn lacked(&self, question: &Question) -> IdSet {
        let is_held = |entry: &Entry| match question.is_cancellation {
            true => entry.cancel.is_some(),
            false => entry.body.is_some() || entry.is_dead(),
        };
        let lacks = |&number: &u32| !self.replica.commands().get(&question.stream.command(number)).is_some_and(is_held);
        let mut all: IdSet = question.numbers.iter().filter(lacks).collect();
        self.replicator.orders.awaited().get(&question.stream).into_iter().for_each(|earlier| _ = all.join(earlier));
        all.runs().take(LACKED_RUNS_MAX).collect()
    }

    /// A crew gives those of radios that it can't yet place too. Its own receipt goes only where and when a frame could take it.
    fn receipts_to_tell(
        &self,
        with: &Exchange,
        question: &Question,
        id: CommandId,
    ) -> impl Iterator<Item = (u8, IdSet)> {
        let (me, receipts) = (IdSet::of(self.me.0), self.replica.receipts.get(&id));
        let own = with.outbox.owed_receipts(id, question.crews_rung()).filter(|_| !self.is_device);
        let own = own.map(|owed| owed.intersection(&me).minus(&crews_of_owed_cards(self.replica, &with.outbox)));
        let of_rung = move |&rung: &u8| {
            let devices = receipts?.rung(rung)?;
            Some((rung, if self.is_device { devices.intersection(&me) } else { devices.clone() }))
        };
        question.rungs().iter().filter_map(of_rung).chain(own.map(|crews| (question.crews_rung(), crews)))
    }
}
