//! The authority's key replaces and revokes a command post.

use echelon_incident::{Credentials, NodeId, Settings, Tree};

use super::*;

pub(super) fn deeds(cluster: &mut Cluster, node: &str, post: &str, back: u32) -> Deeds {
    let read = |query| cluster.call(node, Request::Deeds { name: post.to_owned(), query }).map(body_of!(Deeds));
    Deeds::read_whole(back, read).unwrap()
}

/// The padding makes it take several parts.
pub(super) fn revoke_post(cluster: &mut Cluster, node: &str, list: &Deeds, is_valid: impl Fn(&Deed) -> bool) {
    let padding = (0..1_000_u32).map(|it| <[u8; 64]>::try_from(it.to_be_bytes().repeat(16)).unwrap().into());
    let valid = list
        .deeds
        .iter()
        .filter(|deed| is_valid(deed))
        .flat_map(|deed| echelon_incident::Deed::from_text(&deed.record));
    let valid = Vec::from_iter(valid.chain([echelon_incident::Deed::Other(padding.collect())]));
    for part in cluster.authority().revoke_post(cluster.id(&list.post), list.serial, &valid) {
        cluster.call(node, warrant(&part)).unwrap();
    }
}

fn gets_in(cluster: &mut Cluster, credentials: Credentials, unit: &str) -> bool {
    let mut stranger = Captured::with(cluster, credentials);
    stranger.dial(cluster.id(unit));
    stranger.run_for(cluster, 2 * SECOND);
    !stranger.peers.is_empty()
}

#[test]
fn what_a_stolen_post_retired_revoked_or_replaced_comes_back_while_it_runs_on() {
    for (has_deputy, witness) in [(true, "ic2"), (false, "ic")] {
        let mut cluster = Cluster::changing("2x1x2x2", has_deputy, &[], 1);
        let key = key_from(&mut cluster, "ic", enrolment(replacement(MATE)));
        cluster.start_new(MATE, &key);
        let key = key_from(&mut cluster, "ic", new_relay(CREW, false, None));
        cluster.start_new(CREW, &key);
        let order = cluster.at("ic").evacuate("ic");
        let id =
            cluster.at(MATE).emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, None) });
        cluster.run_for(MINUTE);
        let valid = Vec::from_iter(deeds(&mut cluster, witness, "ic", 0).deeds.into_iter().map(|deed| deed.id));

        let clear = Request::ClearMayday { id, clearing: Clearing::default(), key: None };
        let spy = enrolment(newcomer("Spy", CREW));
        for misdeed in [revocation(DEVICE), retirement("d2", true), new_relay("d1-s1-c2", true, None), spy, clear] {
            cluster.call("ic", misdeed).unwrap();
        }
        cluster.call("ic", addition("Ghosts", "d1")).unwrap();
        cluster.run_for(MINUTE);
        let old_disk = cluster.snapshot(STRIKE);
        cluster.steal("ic");
        cluster.start_new("ic", &cluster.authority().replace_post(NodeId::IC, 7, None).to_text());
        cluster.run_for(2 * MINUTE);
        assert_eq!(open_maydays(&mut cluster, witness), 0);
        let list = deeds(&mut cluster, witness, "ic", 1);
        assert_eq!((valid.len(), list.deeds.len()), (3, 10), "{list:#?}");
        assert!(!has_deputy || list.deeds[..3].iter().all(|deed| valid.contains(&deed.id)), "{list:#?}");
        revoke_post(&mut cluster, witness, &list, |deed| valid.contains(&deed.id));

        cluster.run_for(5 * MINUTE);
        for restarts in [
            vec![],
            vec![(STRIKE, old_disk), ("ic", StartDisk::Kept), (DEVICE, StartDisk::Kept), (CREW, StartDisk::Empty)],
        ] {
            restarts.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
            let later = cluster.at("ic").evacuate("ic");
            cluster.run_for(2 * MINUTE);
            for node in ["ic", witness] {
                let (summary, units) = (cluster.at(node).summary("ic"), units_at(&mut cluster, node).units.len());
                assert_eq!((summary.devices, summary.present, units), (8, 8, 9 + usize::from(has_deputy)), "{node}");
                assert_eq!([&order, &later].map(|id| cluster.at(node).roll_call(id).applied), [8; 2], "{node}");
                assert_eq!(open_maydays(&mut cluster, node), 1, "{node}");
            }
            [DEVICE, MATE, "d2-s1-c1-u1"].into_iter().for_each(|device| cluster.expect_service(device));
        }
    }
}

#[test]
fn a_deed_s_age_is_within_its_bounds_through_an_outage() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    for name in ["First", "Second", "Third", "Fourth"] {
        cluster.run_for(MINUTE);
        cluster.call("ic", enrolment(newcomer(name, CREW))).unwrap();
        cluster.run_for(MINUTE);
        match name {
            "First" => _ = cluster.cut("ic2"),
            "Third" => cluster.heal(),
            _ => {}
        }
    }
    let list = deeds(&mut cluster, "ic2", "ic", 0).deeds;
    let made = [("First", 7), ("Second", 5), ("Third", 3), ("Fourth", 1)].map(|(name, minutes)| {
        let deed = list.iter().find(|deed| deed.what.ends_with(name)).unwrap();
        assert!((deed.min_age_ms..=deed.age_ms.unwrap()).contains(&(minutes * 60_000 + 500)), "{list:#?}");
        deed
    });
    let is_sure = Vec::from_iter(made.windows(2).map(|pair| pair[0].is_surely_before(pair[1])));
    assert_eq!(is_sure, [true, false, true], "{list:#?}");
}

#[test]
fn a_revoked_post_is_shut_out_with_any_key_that_it_has_made_unseen() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    let stolen = cluster.authority().credentials(cluster.id("ic2"));
    let (_, impostor) = stolen.for_new_relay(cluster.id(STRIKE), [1; 8], false);
    cluster.kill(STRIKE);
    assert!(gets_in(&mut cluster, impostor.clone(), "d1"));

    let own = cluster.authority().revoke_post(stolen.node, 0, &[]);
    assert_eq!(cluster.at("ic2").refusal(warrant(&own[0])), ErrorCode::Conflict);
    let list = deeds(&mut cluster, "ic", "ic2", 0);
    revoke_post(&mut cluster, "ic", &list, |_| true);
    cluster.run_for(MINUTE);
    assert!(!gets_in(&mut cluster, impostor, "d1"));
    // A spare link shows as up for longer than that.
    let links = cluster.at("ic2").status().links;
    assert!(links.iter().all(|link| link.silent_ms.is_none_or(|ms| ms > 55_000)), "{links:?}");

    cluster.start(STRIKE, StartDisk::Kept);
    cluster.start_new("ic2", &cluster.authority().replace_post(stolen.node, 7, None).to_text());
    cluster.kill("ic");
    let order = cluster.at("ic2").evacuate("ic");
    cluster.expect_delivery(DEVICE, &order);
}

#[test]
fn neither_post_can_sign_a_change_to_the_other() {
    use echelon_incident::{Act, Part, TreeChange};
    let cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    let (incident, deputy) = (cluster.incident(), cluster.authority().credentials(cluster.id("ic2")));
    let address = Act::Address("127.0.0.1:1".to_owned());
    let holds = |post, act| TreeChange::sign(&incident.tree, post, act, &deputy, &[]).is_genuine(incident);
    let key = cluster.authority().credentials(NodeId::IC).public_key();
    let distrust = Act::Distrust { key, kept: Vec::new(), part: Part::WHOLE };
    for act in [address.clone(), distrust, deputy.for_new_relay(NodeId::IC, [1; 8], false).0] {
        assert_eq!([NodeId::IC, deputy.node].map(|post| holds(post, act.clone())), [false, act == address]);
    }
}

#[test]
fn enrolments_that_have_left_memory_are_kept_or_voided_like_any_others() {
    let mut cluster = Cluster::changing("1x1x3x1", true, &[], 1);
    let mut send_home = |crew: &str, prefix: &str| {
        for seat in 0..8 {
            cluster.call("ic", enrolment(newcomer(&format!("{prefix} {seat}"), crew))).unwrap();
        }
        cluster.call("ic", retirement(crew, true)).unwrap();
    };
    send_home("d1-s1-c2", "Engine");
    send_home("d1-s1-c3", "Spy");
    cluster.run_for(25 * MINUTE);
    assert_eq!(cluster.at("ic2").counter("held_amendments"), 0);
    cluster.kill("ic");

    let list = deeds(&mut cluster, "ic2", "ic", 0);
    assert_eq!(list.deeds.iter().filter(|deed| deed.what.starts_with("enrolled")).count(), 16);
    revoke_post(&mut cluster, "ic2", &list, |deed| deed.what.starts_with("enrolled Engine"));
    for _ in 0..2 {
        cluster.run_for(5 * MINUTE);
        for node in ["ic2", "d1", DEVICE] {
            let names = cluster.at(node).roster("d1").members.into_iter().map(|member| member.device);
            let enrolled = Vec::from_iter(names.filter(|name| !name.starts_with("d1")));
            assert!(
                enrolled.len() == 8 && enrolled.iter().all(|name| name.starts_with("Engine")),
                "{node}: {enrolled:?}"
            );
        }
        ["ic2", "d1", DEVICE].into_iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    }
}

#[test]
#[ignore = "slow"]
fn a_long_list_of_deeds_comes_in_pages_that_have_each_once_with_its_age_at_the_first() {
    let mut cluster = Cluster::changing("1x40x5x1", false, &[], 1);
    cluster.kill("d1");
    let began = cluster.now();
    for number in 0..400 {
        let crew = format!("d1-s{}-c{}", 1 + number % 40, 1 + number / 40 % 5);
        cluster.call("ic", enrolment(newcomer(&format!("Engine {number}"), &crew))).unwrap();
        cluster.call("ic", addition(&format!("Crew {number}"), STRIKE)).unwrap();
    }
    let (oldest_ms, mut last) = ((cluster.now() - began) / 1_000 + 1_000, None);
    let read = |query| {
        let request = last.insert(Request::Deeds { name: "ic".to_owned(), query });
        let page = cluster.call("ic", request.clone()).map(body_of!(Deeds));
        cluster.run_for(5 * SECOND);
        page.inspect(|page| assert!(page.deeds.len() < 700))
    };
    let list = Deeds::read_whole(0, read).unwrap().deeds;
    let ids = std::collections::BTreeSet::from_iter(list.iter().map(|deed| &deed.id));
    assert_eq!([list.len(), ids.len()], [800; 2]);
    let mut additions = list.iter().filter(|deed| deed.what.starts_with("added"));
    assert!(additions.all(|deed| deed.age_ms.is_some_and(|age| age <= oldest_ms)));
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.at("ic").refusal(last.unwrap()), ErrorCode::Conflict);
}

/// Bug 2213.
#[test]
fn a_list_of_deeds_is_stale_while_a_division_that_may_hold_more_is_out_of_reach() {
    let mut cluster = Cluster::changing("2x1x1x1", true, &[], 1);
    cluster.run_for(MINUTE);
    cluster.pause("ic2");
    revoke(&mut cluster, DEVICE);
    cluster.kill("ic");
    cluster.cut("d1");
    cluster.resume("ic2");
    cluster.run_for(2 * MINUTE);
    let list = deeds(&mut cluster, "ic2", "ic", 0);
    assert_eq!((list.stale, list.unheard), (true, vec!["d1".to_owned()]));
    cluster.heal();
    cluster.expect("it is whole", |cluster| !deeds(cluster, "ic2", "ic", 0).stale);
    assert_eq!(deeds(&mut cluster, "ic2", "ic", 0).deeds.len(), 1);
}

/// Bug 2214.
#[test]
fn the_id_of_a_voided_radio_is_not_given_out_again() {
    let mut cluster = Cluster::changing("1x1x1x1", false, &[], 1);
    let spy = enrol(&mut cluster, newcomer("Spy", CREW)).node;
    cluster.run_for(20 * SECOND);
    cluster.start_new("ic", &cluster.authority().replace_post(NodeId::IC, 7, None).to_text());
    cluster.run_for(MINUTE);
    let list = deeds(&mut cluster, "ic", "ic", 1);
    revoke_post(&mut cluster, "ic", &list, |_| false);
    let mut next = |number| cluster.call("ic", enrolment(newcomer(&format!("Hand {number}"), CREW))).ok();
    let keys = Vec::from_iter((0..300).map_while(&mut next).map(|reply| body_of!(Enrolled)(reply).key));
    assert!(keys.len() > 100 && keys.iter().all(|key| Credentials::from_text(key).unwrap().node != spy));
}

/// Bug 2217.
#[test]
fn a_post_that_missed_the_first_of_a_thiefs_two_moves_lists_both() {
    let mut cluster = Cluster::changing("3x1x1x1", true, &[], 1);
    cluster.kill("ic2");
    ["d2", "d3"].into_iter().for_each(|parent| _ = cluster.call("ic", transfer(STRIKE, parent)).unwrap());
    cluster.run_for(MINUTE);
    cluster.start("ic2", StartDisk::Kept);
    cluster.run_for(MINUTE);
    let list = deeds(&mut cluster, "ic2", "ic", 0).deeds;
    assert_eq!(list.len(), 2, "bug 2217");
    let first = list.iter().find(|deed| deed.moved == Some([STRIKE, "d1"].map(str::to_owned))).unwrap();
    assert!(list.iter().any(|deed| deed.earlier.as_ref() == Some(&first.id)));
}

#[test]
fn no_way_back_is_given_from_a_move_that_the_other_post_has_superseded() {
    let mut cluster = Cluster::changing("4x1x1x1", true, &[], 1);
    for (post, parent) in [("ic", "d2"), ("ic2", "d3"), ("ic", "d4")] {
        cluster.call(post, transfer(STRIKE, parent)).unwrap();
        cluster.run_for(MINUTE);
    }
    let ways = Vec::from_iter(deeds(&mut cluster, "ic2", "ic", 0).deeds.into_iter().map(|it| (it.moved, it.earlier)));
    assert_eq!(ways, [(None, None), (Some([STRIKE, "d3"].map(str::to_owned)), None)]);
}

/// Bug 2266.
#[test]
fn the_way_back_from_a_thiefs_move_is_to_where_the_other_post_put_the_unit_meanwhile() {
    let mut cluster = Cluster::changing("3x1x1x1", true, &[], 1);
    for (post, parent) in [("ic", "d3"), ("ic2", "d2")] {
        cluster.begin_call(post, transfer(STRIKE, parent));
    }
    cluster.run_for(MINUTE);
    assert_eq!(deeds(&mut cluster, "ic2", "ic", 0).deeds[0].moved, Some([STRIKE, "d2"].map(str::to_owned)));
}

/// Bug 2360.
#[test]
fn enrolments_that_are_slow_to_cross_do_not_seem_younger_than_they_are() {
    let (shape, settings) = ("1x8x5x1".parse().unwrap(), Settings { posts_kbps: 20.0, ..Settings::default() });
    let chart = echelon_scenario::Chart::new(shape, true, &[]).unwrap();
    let mut cluster = Cluster::charted(Tree::from_shape(shape), chart, settings, Default::default(), 1);
    cluster.run_until_ready();
    cluster.kill("d1");
    cluster.run_for(2 * MINUTE);
    for number in 0..1_200 {
        let crew = format!("d1-s{}-c{}", 1 + number % 8, 1 + number / 8 % 5);
        let call = cluster.begin_call("ic", enrolment(newcomer(&format!("Engine {number:040}"), &crew)));
        if number % 20 == 19 {
            cluster.expect("they are saved", |cluster| cluster.take_outcome(call).is_some());
        }
    }
    cluster.run_for(4 * MINUTE);
    let list = deeds(&mut cluster, "ic2", "ic", 0).deeds;
    let too_young = list.iter().filter(|deed| deed.age_ms.unwrap() < 240_000);
    assert_eq!((list.len(), too_young.count()), (1_200, 0));
}

fn passes_for_earlier(was_off: bool, reuses_id: bool) -> bool {
    use echelon_node::wire::{Age, Item};
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    cluster.run_for(MINUTE);
    let old = reuses_id.then(|| cluster.at("ic").evacuate(CREW));
    cluster.run_for(9 * MINUTE);
    if was_off {
        cluster.kill("ic2");
    }
    let honest = cluster.at("ic").evacuate("ic");
    cluster.run_for(MINUTE);
    let mut thief = Captured::take(&mut cluster, "ic");
    let told = if was_off { "d1" } else { "ic2" };
    thief.expect(&mut cluster, "a session", |thief, cluster| thief.peers.contains(&cluster.id(told)));
    let mut order = thief.evacuation(NodeId::IC, cluster.id(CREW));
    let Item::Command { id, header, age, signed, .. } = &mut order else { unreachable!() };
    if let Some(old) = old {
        id.stream.epoch = 1;
        id.stream.incarnation = u32::from_str_radix(old.split('.').nth(2).unwrap(), 16).unwrap().to_be_bytes();
        // Of two bodies with one id, every node keeps the higher signature.
        let tries = (0..500).map(|it| thief.body(*id, header, echelon_crdt::Action::Evacuate, &format!("forged {it}")));
        *signed = tries.max_by_key(|it| it.body().map(|body| body.signature.to_bytes())).unwrap();
    }
    *age = Age::at_most(8 * MINUTE as i64);
    thief.say(&mut cluster, told, &[order]);
    if was_off {
        cluster.start("ic2", StartDisk::Kept);
        cluster.run_for(MINUTE);
    }
    let list = deeds(&mut cluster, "ic2", "ic", 0).deeds;
    let [forged, honest] = ["forged", &honest].map(|word| list.iter().find(|deed| deed.what.contains(word)).unwrap());
    forged.is_surely_before(honest)
}

/// Bug 2360.
#[test]
fn a_thiefs_order_that_is_said_to_be_old_does_not_pass_for_earlier_than_the_last_honest_one() {
    assert!(!passes_for_earlier(false, false));
}

#[test]
fn a_thiefs_order_under_the_id_of_an_old_one_does_not_get_its_age() {
    assert!(!passes_for_earlier(false, true));
}

#[test]
fn a_post_that_was_off_does_not_trust_the_age_of_a_thiefs_order() {
    assert!(!passes_for_earlier(true, false), "bug 2360");
}

#[test]
fn a_new_posts_list_of_deeds_is_stale_until_the_history_of_those_who_have_gone_is_back() {
    let mut cluster = Cluster::changing("1x1x1x1", false, &[], 1);
    let crews = Vec::from_iter((0..130).map(|number| format!("Crew {number}")));
    crews.iter().for_each(|crew| _ = cluster.call("ic", addition(crew, STRIKE)).unwrap());
    enrol(&mut cluster, newcomer("Ortiz", &crews[0]));
    crews.iter().for_each(|crew| _ = cluster.call("ic", retirement(crew, true)).unwrap());
    cluster.run_for(3 * MINUTE);
    let all = deeds(&mut cluster, "ic", "ic", 0).deeds.len();
    cluster.start_new("ic", &cluster.authority().replace_post(NodeId::IC, 7, None).to_text());
    let is_current = |cluster: &mut Cluster| {
        cluster.run_for(SECOND);
        let read = |query| cluster.call("ic", Request::Deeds { name: "ic".to_owned(), query }).map(body_of!(Deeds));
        let list = Deeds::read_whole(1, read).ok().filter(|list| !list.stale);
        list.inspect(|list| assert_eq!(list.deeds.len(), all)).is_some()
    };
    assert!(cluster.run_until(5 * MINUTE, is_current));
}
