//! A team's memo follows each crew that may have been in the team when it was sent. The sender holds no cards of another division,
//! so those who do name the radios that lack it.
//!
//! Each crew that has left is either followed or spared, and the receipt is partial until then. So that rests on no one disk.
//! The sender spares those that it knows to be gone. Any other is spared only by the time of its departure.

use echelon_crdt::{IdSet, Memo, Rulings};
use echelon_incident::{NodeId, Topology};

use crate::peer::{Class, Key, Source};
use crate::sync::Replicating;
use crate::sync::spread::Way;

impl Replicating<'_> {
    /// After a change to the tree, which may have taken these crews from where they were `before`.
    pub(in crate::sync) fn send_memos_after(&mut self, before: &Topology, crews: &IdSet) {
        let is_news = |&crew: &u32| {
            let crew = NodeId(crew);
            before.may_contain(self.me, crew)
                || !before.has_ever_held(self.me, crew)
                || self.replica.tree().skips_a_move_since(before, crew)
        };
        let crews = crews.iter().filter(is_news).collect();
        let memos = self.replica.memos.open.values().map(|filed| &filed.memo).filter(|memo| memo.to == self.me);
        for (id, gone) in Vec::from_iter(memos.map(|memo| (memo.id, self.gone_since(memo, &crews)))) {
            self.merge_memo_receipts(id, &IdSet::default(), &gone, &Rulings::default(), None);
        }
    }

    /// Whom a memo must follow and which crews it spares, by what this node knows as it gives its receipt.
    pub(super) fn gone_without(&self, memo: &Memo) -> (IdSet, IdSet) {
        match memo.followed.contains(self.me.0) && !self.is_device {
            true => (self.lacking_in(memo, self.me), IdSet::default()),
            false if memo.to == self.me => self.rule_on(memo, &self.replica.crews_gone_from(memo)),
            false => Default::default(),
        }
    }

    fn rule_on(&self, memo: &Memo, crews: &IdSet) -> (IdSet, IdSet) {
        let followed = self.gone_since(memo, crews);
        let spared = crews.minus(&followed);
        (followed, spared)
    }

    /// At every tick. A team's receipt may be from a disk that never heard of a move. A post stands in for a team that it can't reach.
    pub(super) fn rule_on_gone_crews(&mut self) {
        let is_ours = |memo: &&Memo| match memo.to == self.me {
            true => memo.received.contains(self.me.0),
            false => self.incident.tree.is_post(self.me) && !self.replica.reach().contains(memo.to.0),
        };
        let memos = self.replica.memos.open.values().map(|filed| &filed.memo).take_while(|_| self.progress.ready);
        for (id, (followed, spared)) in Vec::from_iter(
            memos.filter(is_ours).map(|memo| (memo.id, self.rule_on(memo, &self.replica.crews_to_rule_on(memo)))),
        ) {
            self.merge_memo_receipts(id, &IdSet::default(), &followed, &Rulings { spared, thefts: 0 }, None);
        }
    }

    /// Those of these crews that are not proved to have left a memo's team before it was sent, with their radios that lack it.
    fn gone_since(&self, memo: &Memo, crews: &IdSet) -> IdSet {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        let is_owed = |&crew: &NodeId| {
            let is_spared = memo.rulings.spared.contains(crew.0);
            let may_have_been_there = || match replica.departures.get(&(crew, memo.to)) {
                // It may have been back, unknown to the sender.
                Some(&left_by) => memo.at.map_or(!is_spared, |at| at <= left_by),
                None => !is_spared && (!tree.is_retired(crew) || replica.lingers(crew)),
            };
            replica.has_left(memo.to, crew) && (may_have_been_there() || memo.received.contains(crew.0))
        };
        let crews = crews.iter().map(NodeId).take_while(|_| memo.is_for_devices(tree));
        IdSet::union(crews.filter(is_owed).flat_map(|crew| [IdSet::of(crew.0), self.lacking_in(memo, crew)]))
    }

    fn lacking_in(&self, memo: &Memo, crew: NodeId) -> IdSet {
        IdSet::union([self.replica.members(crew), self.replica.leaving_in(crew)]).minus(&memo.received)
    }

    /// A memo follows more nodes than it did `before`.
    pub(super) fn send_memo_further(&mut self, before: &Memo, memo: &Memo, source: Source) {
        self.each_onward(source, |replica, _, way, exchange| {
            let side = &exchange.interest;
            let goes = way == Way::Down && side.wants_memo(replica, memo) && !side.wants_memo(replica, before);
            if goes {
                exchange.outbox.mark(Class::Roster, Key::Memo(memo.id));
            }
            goes
        });
    }

    /// At every tick. A post names the newcomers and heirs, and ends the wait for radios that have left the incident.
    /// Any other node asks for the names that it lacks.
    pub(super) fn review_followed(&mut self) {
        let memos = self.replica.memos.open.values().map(|filed| &filed.memo);
        for memo in Vec::from_iter(memos.filter(|memo| !memo.followed.is_empty()).cloned()) {
            let (replica, tree) = (&*self.replica, self.replica.tree());
            let awaited = memo.followed.minus(&memo.received).intersection(&tree.devices());
            if tree.is_post(self.me) {
                let lacking = replica.crews_gone_with(&memo).map(|crew| self.lacking_in(&memo, crew));
                let followed = IdSet::union(lacking.chain([replica.amendments.successors_of(&awaited)]));
                let excused = awaited.intersection(replica.amendments.retired()).minus(&replica.leaving());
                self.merge_memo_receipts(memo.id, &excused, &followed, &Rulings::default(), None);
            } else {
                let upstream = self.peers.iter().find(|(_, peer)| peer.is_upstream).map(|(&id, _)| id);
                awaited.iter().for_each(|radio| self.ask_name(NodeId(radio), upstream));
            }
        }
    }
}
