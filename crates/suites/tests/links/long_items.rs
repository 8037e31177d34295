//! No length or number of items stops a node or its comparisons.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_api::{CommandState, NewCommand};
use echelon_crdt::{IdSet, StreamId, Sweep};
use echelon_incident::NodeId;
use echelon_node::wire::{Advert, Age, Item, Remark, Section, Statement};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

#[test]
#[ignore = "slow"]
fn comparisons_go_on_after_long_orders_have_waited_out_an_outage() {
    for count in [220, 2_200] {
        let mut cluster = Cluster::ready("1x3x1x1", 1);
        cluster.cut(STRIKE);
        cluster.run_for(8 * SECOND);
        let long = |seed| NewCommand { text: long_text(seed, 1_000), ..notice(STRIKE) };
        let ids: Vec<String> = (0..count).map(|seed| cluster.at("d1").issue(long(seed))).collect();
        cluster.run_for(62 * SECOND);
        cluster.heal();
        cluster.run_for(2 * count * SECOND + MINUTE);
        assert_eq!(cluster.at("d1").roll_call(ids.last().unwrap()).pending, [""; 0]);

        let rounds = cluster.at(STRIKE).counter("resync_rounds");
        cluster.expect("another comparison", |cluster| cluster.at(STRIKE).counter("resync_rounds") > rounds);
        assert_eq!(cluster.at("d1").counter("items_unauthorised"), 0);
    }
}

#[test]
fn a_question_that_gets_no_verdict_is_asked_again() {
    let mut cluster = Cluster::ready("1x1x1x1", 2);
    let mut team = Captured::take(&mut cluster, STRIKE);
    team.expect(&mut cluster, "a session", |team, cluster| team.peers.contains(&cluster.id(CREW)));
    let path = vec![NodeId::IC, cluster.id("d1"), team.id()];
    team.say(&mut cluster, CREW, &[Item::Advert { version: 1, advert: Advert { path, ..Advert::default() } }]);
    let questions = |team: &Captured| {
        let serials = team.heard.iter().filter_map(|(_, item)| match *item {
            Item::Remark { serial, remark: Remark::Probe { section: Section::Orders, .. } } => Some(serial),
            _ => None,
        });
        serials.collect::<IdSet>().len()
    };
    team.run_for(&mut cluster, 10 * SECOND);
    assert_eq!(questions(&team), 1);
    team.run_for(&mut cluster, 30 * SECOND);
    assert_eq!(questions(&team), 2);
}

/// Every other number of the stream is of a command that stands, so a sweep of the rest is as long as one can be.
#[test]
#[ignore = "slow"]
fn an_issuer_sweeps_all_that_has_ended_however_many_commands_stand_in_between() {
    let mut cluster = Cluster::ready("1x3x1x1", 4);
    cluster.names().iter().filter(|&name| name != "d1").for_each(|node| cluster.kill(node));
    let ending = NewCommand { expires_s: Some(1), ..notice("d1-s3") };
    for _ in 0..170 {
        for command in [notice("d1-s3"), ending.clone()].into_iter().cycle().take(200) {
            cluster.begin_call("d1", issue(command));
        }
        cluster.run_for(SECOND / 10);
    }
    cluster.run_for(HOUR + 11 * MINUTE);
    assert!((17_000..17_010).contains(&cluster.at("d1").counter("held_commands")));

    [STRIKE, CREW, DEVICE].iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    let id = cluster.at("d1").evacuate(STRIKE);
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at("d1").counter("items_too_long"), 0);
}

/// The second crew's part is played here, as that of an earlier release, whose streams had no limit.
#[test]
fn a_node_says_what_it_holds_of_a_stream_whose_numbers_are_too_scattered_for_one_item() {
    let mut cluster = Cluster::ready("1x1x2x1", 5);
    let mut crew = Captured::take(&mut cluster, "d1-s1-c2");
    crew.link(&mut cluster, STRIKE);
    let stream = StreamId { issuer: crew.id(), epoch: 1, incarnation: [1; 4] };
    let numbers: IdSet = (1..16_000).map(|run| 2 * run).collect();
    let signature = Statement::Sweep(stream, &numbers).sign(&crew.credentials.signing_key());
    let bytes = encode(&Item::Sweep { stream, sweep: Arc::new(Sweep { numbers, signature }) });
    let count = bytes.chunks(1_000).len() as u8;
    for (index, piece) in (0..).zip(bytes.chunks(1_000)) {
        let remark = Remark::Piece { index, count, held: Age::at_most(0), bytes: piece.to_vec() };
        crew.say(&mut cluster, STRIKE, &[Item::Remark { serial: index.into(), remark }]);
    }
    crew.say(&mut cluster, STRIKE, &[Item::Remark { serial: count.into(), remark: Remark::AskStock(stream) }]);
    crew.run_for(&mut cluster, MINUTE);

    let mut items: BTreeMap<u32, BTreeMap<u8, &[u8]>> = BTreeMap::new();
    for (_, item) in &crew.heard {
        if let Item::Remark { serial, remark: Remark::Piece { index, bytes, .. } } = item {
            items.entry(serial - u32::from(*index)).or_default().insert(*index, bytes);
        }
    }
    let is_answer =
        |bytes: Vec<u8>| matches!(postcard::from_bytes(&bytes), Ok(Item::Remark { remark: Remark::Stock(..), .. }));
    assert!(items.into_values().any(|pieces| is_answer(pieces.into_values().collect::<Vec<_>>().concat())));
}

#[test]
#[ignore = "slow"]
fn a_restarted_issuer_learns_the_age_of_an_order_that_follows_thousands_that_stand() {
    for count in [2_010, 4_050] {
        let mut cluster = Cluster::ready("1x1x1x1", 6);
        cluster.kill(DEVICE);
        (0..count).for_each(|_| _ = cluster.at(CREW).issue(notice(CREW)));
        cluster.run_for(count * SECOND / 5);
        let id = cluster.at(CREW).issue(NewCommand { expires_s: Some(200), ..evacuation(CREW) });
        cluster.run_for(10 * SECOND);
        cluster.kill(CREW);
        cluster.run_for(100 * SECOND);
        cluster.start(CREW, StartDisk::Kept);
        cluster.run_for(MINUTE);
        cluster.cut(CREW);
        cluster.run_for(35 * SECOND);
        assert_eq!(cluster.at(CREW).roll_call(&id).command.state, CommandState::Expired, "after {count}");
    }
}
