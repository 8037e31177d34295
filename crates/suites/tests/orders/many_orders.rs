//! However many commands, streams and movers there have been, the next order enters its inbox.

use echelon_api::RepeatReason;
use echelon_crdt::{Action, Gap, Header, IdSet, StreamId};
use echelon_incident::{NodeId, Settings, Tree};
use echelon_node::wire::{Advert, Attachment, Item, Remark};
use echelon_radio::LinkConditions;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

#[test]
fn a_team_that_many_scattered_devices_have_left_applies_the_next_order_after_a_restart() {
    let tree = Tree::from_shape("3x1x1x280".parse().unwrap());
    let mut cluster = Cluster::new(tree, Settings::default(), LinkConditions::default(), 1);
    let (stayers, to) = ([DEVICE, "d1-s1-c1-u279"], "d2-s1-c1");
    let movers: Vec<String> = (1..=135).map(|mover| format!("{CREW}-u{}", 2 * mover)).collect();
    let is_off = |name: &&String| name.contains("-u") && !stayers.contains(&name.as_str()) && !movers.contains(name);
    cluster.names().iter().filter(is_off).for_each(|device| cluster.kill(device));
    for mover in &movers {
        cluster.walk(mover, to);
        cluster.begin_call(mover, place(to));
    }
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roster(to).members.len(), 280 + movers.len());
    movers.iter().for_each(|mover| cluster.kill(mover));
    cluster.at("ic").issue(notice("ic"));
    movers.iter().for_each(|mover| _ = cluster.at("ic").issue(notice(mover)));
    cluster.run_for(30 * SECOND);
    [STRIKE, CREW].iter().chain(&stayers).for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.run_for(MINUTE);

    let id = cluster.at("ic").evacuate("ic");
    cluster.run_for(5 * SECOND);
    assert_eq!(stayers.map(|device| cluster.at(device).doubt_of(&id)), [None; 2]);
}

#[test]
fn an_order_is_applied_after_hundreds_of_its_issuer_s_starts() {
    let mut cluster = Cluster::ready("1x3x1x1", 2);
    for _ in 0..300 {
        cluster.restart("ic", StartDisk::Kept);
        (0..2).for_each(|_| _ = cluster.at("ic").issue(notice("d1-s2")));
    }
    cluster.run_for(2 * MINUTE);
    for restarted in [&[][..], &[STRIKE, CREW, DEVICE]] {
        restarted.iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        cluster.run_for(MINUTE);
        let id = cluster.at("ic").evacuate("ic");
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.at(DEVICE).doubt_of(&id), None, "after a restart of {restarted:?}");
    }
}

#[test]
fn a_side_that_keeps_asking_past_a_gap_is_sent_the_commands_themselves() {
    let mut cluster = Cluster::ready("3x1x1x1", 3);
    (0..40).for_each(|_| _ = cluster.at("ic").issue(notice("d2")));
    let mut device = Captured::take(&mut cluster, DEVICE);
    device.link(&mut cluster, CREW);
    let advert = Advert { crew: Some(cluster.id(CREW)), attachment: Some(Attachment::default()), ..Advert::default() };
    device.say(&mut cluster, CREW, &[Item::Advert { version: 1, advert }]);
    device.run_for(&mut cluster, 10 * SECOND);
    let stream_of = |(_, item): &(_, Item)| if let Item::Gap { stream, .. } = item { Some(*stream) } else { None };
    let stream = device.heard.iter().find_map(stream_of).expect("it has been sent a gap");

    let is_sent = |(_, item): &(_, Item)| matches!(item, Item::Command { id, signed, .. } if id.number == 7 && signed.body().is_some() && signed.cancel().is_none());
    for serial in 0..13 {
        assert!(serial > 1 || !device.heard.iter().any(is_sent), "a gap is tried first");
        device.say(&mut cluster, CREW, &[Item::Remark { serial, remark: Remark::Missing(stream, IdSet::of(7)) }]);
        device.run_for(&mut cluster, 3 * SECOND);
    }
    assert!(device.heard.iter().any(is_sent));
}

/// The crew's part is played here. It has sent the second order of a stream, and answers no question.
fn order_past_a_hole(seed: u64) -> (Cluster, Captured, StreamId) {
    let mut cluster = Cluster::ready("1x1x1x1", seed);
    let mut crew = Captured::take(&mut cluster, CREW);
    crew.link(&mut cluster, DEVICE);
    let path = vec![NodeId::IC];
    crew.say(&mut cluster, DEVICE, &[Item::Advert { version: 1, advert: Advert { path, ..Advert::default() } }]);
    crew.run_for(&mut cluster, 10 * SECOND);
    let stream = StreamId { issuer: crew.id(), epoch: 1, incarnation: [1; 4] };
    let (id, header) = (stream.command(2), Header { target: crew.id(), expires_s: None, after: [].into() });
    let signed = crew.body(id, &header, Action::Evacuate, "go");
    crew.say(&mut cluster, DEVICE, &[command_item(id, header, signed)]);
    crew.run_for(&mut cluster, 30 * SECOND);
    assert_eq!(cluster.at(DEVICE).inbox(), []);
    (cluster, crew, stream)
}

fn doubts(cluster: &mut Cluster) -> Vec<Option<RepeatReason>> {
    cluster.at(DEVICE).inbox().into_iter().map(|entry| entry.reason).collect()
}

#[test]
fn an_order_whose_earlier_ones_never_come_enters_as_a_repeat_in_time() {
    let (mut cluster, mut crew, _) = order_past_a_hole(4);
    crew.run_for(&mut cluster, 15 * SECOND);
    assert_eq!(doubts(&mut cluster), [Some(RepeatReason::OrderUnknown)]);
}

#[test]
fn a_pause_does_not_use_up_that_wait() {
    let (mut cluster, mut crew, stream) = order_past_a_hole(5);
    cluster.pause(DEVICE);
    crew.run_for(&mut cluster, 20 * SECOND);
    cluster.resume(DEVICE);
    crew.run_for(&mut cluster, SECOND);
    crew.say(&mut cluster, DEVICE, &[Item::Gap { stream, gap: Gap::of(1, NodeId(9_999)) }]);
    crew.run_for(&mut cluster, SECOND);
    assert_eq!(doubts(&mut cluster), [None]);
}
