//! What a device waits for, and what it does not. The test plays its crew, to fix what arrives when.

use echelon_api::RepeatReason::{self, AgeUnknown, OrderUnknown};
use echelon_crdt::{Action, Header, IdSet, StreamId};
use echelon_incident::NodeId;
use echelon_node::wire::{Advert, Age, Dating, Item, Remark};
use echelon_sim::{Cluster, Micros, SECOND, StartDisk};
use echelon_suites::*;

const STREAM: StreamId = StreamId { issuer: NodeId::IC, epoch: 1, incarnation: [1; 4] };

struct Play {
    cluster: Cluster,
    crew: Captured,
    issuer: Captured,
    target: NodeId,
}

impl Play {
    fn new() -> Self {
        Self::after(|_| {})
    }

    /// `prepare` runs once the real crew has stopped.
    fn after(prepare: impl FnOnce(&mut Cluster)) -> Self {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        cluster.run_for(MINUTE);
        let issuer = Captured::take(&mut cluster, "ic");
        let mut crew = Captured::take(&mut cluster, CREW);
        prepare(&mut cluster);
        crew.link(&mut cluster, DEVICE);
        let advert = Advert { path: vec![NodeId::IC], ..Advert::default() };
        crew.say(&mut cluster, DEVICE, &[Item::Advert { version: 1, advert }]);
        Self { target: cluster.id(CREW), cluster, crew, issuer }
    }

    /// A command of `ic`'s to the crew. Each is said to be 20 s old, so their ages follow their arrivals, not their numbers.
    fn send(&mut self, number: u32, action: Action, dated: Dating) {
        let (id, header) =
            (STREAM.command(number), Header { target: self.target, expires_s: Some(600), after: [].into() });
        let (signed, age) = (self.issuer.body(id, &header, action, "text"), Age::at_most(20 * SECOND as i64));
        let command = Item::Command { id, header, dated, age, slack: Age::at_most(0), signed };
        self.crew.say(&mut self.cluster, DEVICE, &[command]);
    }

    fn wait(&mut self, span: Micros) {
        self.crew.run_for(&mut self.cluster, span);
    }

    /// Each entry's number, and why it is a repeat.
    fn doubts(&mut self) -> Vec<(u32, Option<RepeatReason>)> {
        let number = |id: &str| id.rsplit('.').next().unwrap().parse().unwrap();
        self.cluster.at(DEVICE).inbox().into_iter().map(|entry| (number(&entry.id), entry.reason)).collect()
    }
}

#[test]
fn what_was_out_of_reach_for_one_command_is_awaited_again_for_the_next() {
    let mut play = Play::new();
    play.send(2, Action::Notice, Dating::Close);
    let answer = Item::Remark { serial: 0, remark: Remark::OutOfReach(STREAM, IdSet::of(1), false) };
    play.crew.say(&mut play.cluster, DEVICE, &[answer]);
    assert_eq!(play.doubts(), [(2, Some(OrderUnknown))]);

    play.send(3, Action::Notice, Dating::Close);
    play.send(1, Action::Notice, Dating::Close);
    assert_eq!(play.doubts(), [(2, Some(OrderUnknown)), (1, Some(OrderUnknown)), (3, None)]);
}

#[test]
fn each_notice_without_an_age_has_its_own_wait_for_one() {
    let mut play = Play::new();
    play.send(1, Action::Notice, Dating::Unknown);
    play.wait(4 * SECOND);
    play.send(2, Action::Notice, Dating::Unknown);
    play.wait(3 * SECOND);
    play.send(2, Action::Notice, Dating::Close);
    assert_eq!(play.doubts(), [(1, Some(AgeUnknown)), (2, None)]);
}

#[test]
fn an_evacuation_that_has_long_been_without_an_age_does_not_wait_for_one() {
    let mut play = Play::new();
    play.send(1, Action::Evacuate, Dating::Unknown);
    assert_eq!(play.doubts(), [(1, Some(AgeUnknown))]);
}

/// A comparison can take a minute on a long link, and each move begins it again.
#[test]
fn a_restarted_device_that_has_been_told_its_crew_shows_its_orders_before_any_comparison() {
    let mut play = Play::after(|cluster| {
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(30 * SECOND);
    });
    play.send(1, Action::Evacuate, Dating::Close);
    assert_eq!(play.doubts(), []);
    play.cluster.at(DEVICE).call(place(CREW)).unwrap();
    play.wait(SECOND);
    assert_eq!(play.doubts(), [(1, None)]);
}
