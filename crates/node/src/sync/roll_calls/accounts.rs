//! Merges and spreads the accounts of who is safe. They lie with their order's receipts, and go wherever those do.

use std::sync::Arc;

use echelon_crdt::{Account, CommandId, IdSet, Receipts};
use echelon_incident::NodeId;

use crate::peer::{Class, Cue, Key, Outbox, Source};
use crate::replica::ACCOUNTS_MAX;
use crate::signing::Statement;
use crate::sync::Replicating;
use crate::sync::spread::Way;

impl Replicating<'_> {
    pub(in crate::sync) fn receive_account(&mut self, id: CommandId, account: &Arc<Account>, from: NodeId) {
        let held = self.replica.receipts.get(&id).map_or(&[][..], Receipts::accounts);
        if held.contains(account) {
            return self.answer_source(Some(from), Key::Account(id, account.id()), false);
        }
        let is_full = held.iter().filter(|other| other.unit == account.unit).count() >= 2 * ACCOUNTS_MAX;
        if self.refuses_receipts_as_swept(id, Some(from)) {
            return;
        }
        if is_full {
            self.counters.records_over_limit += 1;
        } else if !(Statement::Account(id, account).is_by(self.incident, account.unit, &account.signature)
            || (account.is_removal && self.replica.is_account_by_thief(id, account)))
        {
            self.counters.signatures_refused += 1;
            self.ask_for_unit(account.unit, Some(from));
            // The change that gives that unit its key may be on its way.
            self.peers.exchange_mut(from).into_iter().for_each(|with| with.resync.note(self.now, Cue::MayDiffer));
        } else {
            self.merge_account(id, account, Some(from));
        }
    }

    pub(crate) fn merge_account(&mut self, id: CommandId, account: &Arc<Account>, source: Source) {
        if !self.replica.receipts.entry(id).or_default().add_account(account) {
            return;
        }
        self.answers_changed(id);
        if let Some(recorder) = self.saver.units_recorder() {
            recorder.note_account(self.now, self.replica, id, account);
        }
        let key = Key::Account(id, account.id());
        self.guard(key, source);
        let queue = |outbox: &mut Outbox| outbox.mark(Class::Urgent, key);
        self.spread(source, |replica, side| side.wants_account(replica, id, account), queue);
        self.send_maydays_of_those_out(&account.devices);
    }

    /// At every tick, as the card that proves an account may come after it.
    pub(super) fn vouch_for_accounts(&mut self) {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        let of_units = tree
            .is_post(self.me)
            .then(|| replica.evacuations())
            .into_iter()
            .flatten()
            .filter(|(id, _)| !tree.is_post(id.issuer()));
        let findings = of_units.map(|(id, _)| (id, replica.findings_for_accounts(id)));
        for (id, marks) in Vec::from_iter(findings.filter(|(_, marks)| !marks.is_empty())) {
            self.merge_receipts(id, Receipts::FINDINGS, &marks, None);
        }
    }

    /// These have just come to count as safe or accounted for. A unit that one of them has left lacks its open maydays.
    pub(super) fn send_maydays_of_those_out(&mut self, devices: &IdSet) {
        let replica = &*self.replica;
        let is_named = |&caller: &NodeId| {
            replica.amendments.with_replaced(replica.amendments.current_radio(caller)).any(|it| devices.contains(it.0))
        };
        for caller in Vec::from_iter(replica.maydays.callers().filter(is_named)) {
            self.each_onward(None, |replica, _, way, exchange| {
                let side = &exchange.interest;
                let goes = way == Way::Down
                    && !side.holds_commands_of(replica.tree(), replica.crew_of(caller))
                    && side.counts_as_out(replica, caller);
                for id in replica.maydays.open_of(caller).filter(|_| goes) {
                    if !exchange.outbox.has_held_mayday(id) {
                        exchange.outbox.owe_mayday(id);
                    }
                }
                goes
            });
        }
    }
}
