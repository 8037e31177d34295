//! The deputy is stolen and revoked, while a division is off. Some of its deeds are kept, and the rest are void.

use echelon_api::{Deeds, NewUnit, Request, body_of};
use echelon_incident::{Credentials, Deed};
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

use crate::records::Records;
use crate::replay::{Replay, Subject};

const RELAY: &str = "d1-s2";

#[derive(Debug, PartialEq)]
struct Trust {
    /// Each device with its crew, and each unit with its parent.
    roster: Vec<(String, String)>,
    tree: Vec<(String, Option<String>)>,
    /// Whether the first relay of `RELAY` gets a session, and then each later one.
    lets_in: Vec<bool>,
}

struct History {
    cluster: Cluster,
    subject: Subject,
    records: Records,
    relays: Vec<Credentials>,
}

fn new_relay(stolen: bool) -> Request {
    Request::AddUnit {
        unit: NewUnit { unit: RELAY.to_owned(), replace: true, stolen, ..NewUnit::default() },
        key: None,
    }
}

/// Each deed is done by the post that is given. The revocation keeps the deputy's first `kept`.
fn play(deeds: Vec<(&str, Request)>, kept: usize) -> History {
    let (mut cluster, mut records) = (Cluster::changing("2x2x1x2", true, &[], 1), Records::default());
    cluster.run_for(20 * SECOND);
    let subject = Subject { name: "d1", source: "ic", disk: cluster.disk("d1") };
    let (mut relays, mut valid) = (vec![cluster.authority().credentials(cluster.id(RELAY))], Vec::new());
    let list = |cluster: &mut Cluster| {
        let read = |query| cluster.call("ic", Request::Deeds { name: "ic2".to_owned(), query }).map(body_of!(Deeds));
        Deeds::read_whole(0, read).unwrap()
    };
    // Its teams are off too. They would otherwise pass on nothing new, but would save moves and so add records.
    ["d1", STRIKE, RELAY].iter().for_each(|unit| cluster.kill(unit));
    for (number, (post, deed)) in deeds.into_iter().enumerate() {
        if let echelon_api::Reply::UnitAdded(added) = cluster.call(post, deed).unwrap() {
            relays.extend((added.unit == RELAY).then(|| Credentials::from_text(&added.key).unwrap()));
        }
        cluster.run_for(10 * SECOND);
        records.collect(&mut cluster, "ic", "d1");
        if number < kept {
            valid = list(&mut cluster).deeds.iter().flat_map(|deed| Deed::from_text(&deed.record)).collect();
        }
    }
    cluster.kill("ic2");
    let serial = list(&mut cluster).serial;
    for part in cluster.authority().revoke_post(cluster.id("ic2"), serial, &valid) {
        cluster.call("ic", warrant(&part)).unwrap();
    }
    cluster.run_for(30 * SECOND);
    records.collect(&mut cluster, "ic", "d1");
    History { cluster, subject, records, relays }
}

fn trust(replay: &mut Replay, relays: &[Credentials]) -> Trust {
    let roster = replay.node.roster("d1").members.into_iter().map(|member| (member.device, member.crew)).collect();
    let units = body_of!(Units)(replay.node.call(Request::Units).unwrap()).units;
    let tree = units.into_iter().map(|unit| (unit.name, unit.parent)).collect();
    Trust { roster, tree, lets_in: relays.iter().map(|keys| replay.lets_in(keys)).collect() }
}

impl Trust {
    fn has(&self, device: &str) -> bool {
        self.roster.iter().any(|(name, _)| name == device)
    }

    fn parent_of(&self, unit: &str) -> Option<&str> {
        self.tree.iter().find(|(name, _)| name == unit)?.1.as_deref()
    }
}

fn in_every_order(History { cluster, subject, records, relays }: History) -> Trust {
    subject.answers(&cluster, records.in_every_order(), |replay| trust(replay, &relays))
}

#[test]
fn the_roster_is_the_same_in_every_order_of_a_thiefs_deeds_and_their_revocation() {
    let deeds = [enrolment(newcomer("Kept", CREW)), enrolment(newcomer("Spy", CREW)), revocation(DEVICE)];
    let trust = in_every_order(play(deeds.map(|deed| ("ic2", deed)).into(), 1));
    assert!(trust.has("Kept") && trust.has(DEVICE) && !trust.has("Spy"), "{trust:?}");
}

#[test]
fn the_tree_is_the_same_in_every_order_of_a_thiefs_deeds_and_their_revocation() {
    let deeds = vec![("ic", transfer(CREW, RELAY)), ("ic2", transfer(CREW, STRIKE)), ("ic2", retirement(RELAY, true))];
    let trust = in_every_order(play(deeds, 0));
    assert_eq!([CREW, RELAY].map(|unit| trust.parent_of(unit)), [Some(RELAY), Some("d1")], "{trust:?}");
}

#[test]
#[ignore = "slow"]
fn the_same_relays_get_in_after_every_order_of_a_thiefs_deeds_and_their_revocation() {
    let trust = in_every_order(play(vec![("ic", new_relay(false)), ("ic2", new_relay(true))], 0));
    assert_eq!(trust.lets_in, [false, true, false], "{trust:?}");
}

#[test]
fn trust_is_the_same_in_shuffled_orders_of_many_deeds_of_both_posts() {
    let deeds = vec![
        ("ic2", enrolment(newcomer("Kept", CREW))),
        ("ic2", enrolment(replacement(MATE))),
        ("ic", enrolment(newcomer("Own", CREW))),
        ("ic2", enrolment(replacement("Own"))),
        ("ic2", revocation(DEVICE)),
        ("ic2", addition("Ghosts", "d1")),
        ("ic2", new_relay(true)),
        ("ic", transfer("d1-s2-c1", STRIKE)),
        ("ic2", transfer(STRIKE, "d2")),
        ("ic2", retirement(CREW, true)),
    ];
    let History { cluster, subject, records, relays } = play(deeds, 1);
    let orders = [records.in_order()].into_iter().chain((0..150).map(|seed| records.shuffled(seed)));
    let trust = subject.answers(&cluster, orders, |replay| trust(replay, &relays));
    assert!(["Kept", "Own", DEVICE, MATE].iter().all(|device| trust.has(device)), "{trust:?}");
    assert_eq!([STRIKE, "d1-s2-c1", "Ghosts"].map(|unit| trust.parent_of(unit)), [Some("d1"), Some(STRIKE), None]);
    assert_eq!(trust.lets_in, [true, false]);
}
