//! An account gets its lines once its unit is known to have been above those whom it names, as only then does a roll call count it.
//! The card or the change to the tree that proves this can come later than the account.

use std::sync::Arc;

use echelon_crdt::{Account, CommandId, IdSet, Time};
use echelon_incident::NodeId;

use super::{Fact, Recorder};
use crate::replica::Replica;

/// An account, with those of its devices that have no line yet.
pub(super) struct Unproved {
    id: CommandId,
    account: Arc<Account>,
    devices: IdSet,
}

impl Unproved {
    fn new(id: CommandId, account: &Arc<Account>) -> Self {
        Self { id, account: account.clone(), devices: account.devices.clone() }
    }

    /// Takes out those that the unit may account for. With `among`, it tries only these.
    fn take_proved(&mut self, replica: &Replica, among: Option<&IdSet>) -> IdSet {
        let tried = among.map_or_else(|| self.devices.clone(), |among| among.intersection(&self.devices));
        let proved = tried.iter().filter(|&it| replica.counts_for(self.id, &self.account, NodeId(it))).collect();
        self.devices = self.devices.minus(&proved);
        proved
    }

    fn is_open(&self, replica: &Replica) -> bool {
        !self.devices.is_empty() && replica.receipts.contains_key(&self.id)
    }
}

impl Recorder {
    /// The account is new here.
    pub fn note_account(&mut self, now: Time, replica: &Replica, id: CommandId, account: &Arc<Account>) {
        let mut new = Unproved::new(id, account);
        self.note(now, Fact::of_account(id, account), &new.take_proved(replica, None));
        self.unproved.extend(new.is_open(replica).then_some(new));
    }

    /// At the start. What the disk proves has its lines, which were saved with the proof.
    pub(super) fn recall_accounts(&mut self, replica: &Replica) {
        for (&id, receipts) in replica.receipts.iter().filter(|_| !self.is_of_device) {
            for mut held in receipts.accounts().iter().map(|account| Unproved::new(id, account)) {
                held.take_proved(replica, None);
                self.unproved.extend(held.is_open(replica).then_some(held));
            }
        }
    }

    /// More is known of where the holder of this radio has been, or with `None` of where any unit has.
    pub fn review_accounts(&mut self, now: Time, replica: &Replica, radio: Option<NodeId>) {
        if self.unproved.is_empty() {
            return;
        }
        let radios_of = |radio| replica.amendments.with_replaced(replica.amendments.current_radio(radio));
        let among = radio.map(|radio| IdSet::from_iter(radios_of(radio).map(|it| it.0)));
        let mut all = std::mem::take(&mut self.unproved);
        for held in all.iter_mut().filter(|held| held.is_open(replica)) {
            let proved = held.take_proved(replica, among.as_ref());
            if !proved.is_empty() {
                self.note(now, Fact::of_account(held.id, &held.account), &proved);
            }
        }
        self.unproved = all;
        self.forget_accounts(replica);
    }

    /// Those that have all their lines, or whose order has been swept.
    pub(super) fn forget_accounts(&mut self, replica: &Replica) {
        self.unproved.retain(|held| held.is_open(replica));
    }
}
