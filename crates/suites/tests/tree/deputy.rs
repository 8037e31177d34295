//! The second command post, while the first lives, after it has died, and across a partition.

mod added;

use echelon_api::*;
use echelon_incident::Credentials;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const POSTS: [&str; 2] = ["ic", "ic2"];
const FAR: &str = "d2-s1-c1-u1";
const DEVICES: u64 = 8;

fn with_deputy() -> Cluster {
    let mut cluster = Cluster::changing("2x1x2x2", true, &[], 1);
    cluster.run_for(15 * SECOND);
    cluster
}

fn maydays(cluster: &mut Cluster, node: &str) -> Maydays {
    match cluster.call(node, Request::Maydays(MaydaysQuery::default())) {
        Ok(Reply::Maydays(list)) => list,
        other => panic!("expected maydays, got {other:?}"),
    }
}

fn call_mayday(cluster: &mut Cluster, device: &str) -> String {
    cluster.at(device).emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, Some("help")) })
}

fn enrol_at(cluster: &mut Cluster, post: &str, name: &str) -> Credentials {
    match cluster.call(post, enrolment(newcomer(name, CREW))) {
        Ok(Reply::Enrolled(Enrolled { key, .. })) => Credentials::from_text(&key).unwrap(),
        other => panic!("expected an enrolment, got {other:?}"),
    }
}

#[track_caller]
fn expect_whole_roll_call(cluster: &mut Cluster, post: &str, id: &str) {
    let is_whole = |cluster: &mut Cluster| {
        cluster.at(post).is_ready() && cluster.at(post).standing().iter().any(|held| held == id) && {
            let roll = cluster.at(post).roll_call(id);
            (roll.applied, roll.stale, roll.partial) == (DEVICES, false, None)
        }
    };
    assert!(cluster.run_until(MINUTE, is_whole), "{post}: {:?}", cluster.at(post).roll_call(id));
}

/// Until both are current, and have the same roster, orders and maydays.
#[track_caller]
fn expect_agreement(cluster: &mut Cluster) {
    let pictures = |cluster: &mut Cluster| {
        POSTS.map(|post| {
            let summary = cluster.at(post).is_ready().then(|| cluster.at(post).summary("ic")).filter(|it| !it.stale);
            let summary = summary.ok_or_else(|| cluster.at(post).status().unheard)?;
            let mut open = Vec::from_iter(maydays(cluster, post).maydays.into_iter().map(|mayday| mayday.id));
            open.sort();
            Ok::<_, Vec<_>>((summary.roster_digest, summary.commands_digest, open, cluster.at(post).critical_texts()))
        })
    };
    let agree = |cluster: &mut Cluster| matches!(pictures(cluster), [Ok(first), Ok(second)] if first == second);
    assert!(cluster.run_until(MINUTE, agree), "{:?}", pictures(cluster));
}

fn silent_posts(cluster: &mut Cluster, node: &str) -> Vec<String> {
    cluster.at(node).status().posts.into_iter().filter(|post| !post.in_reach).map(|post| post.unit).collect()
}

#[test]
fn a_device_shows_both_posts_orders_and_each_post_can_cancel_the_others() {
    let mut cluster = with_deputy();
    let ids = POSTS.map(|post| cluster.at(post).evacuate("ic"));
    for id in &ids {
        POSTS.into_iter().for_each(|post| expect_whole_roll_call(&mut cluster, post, id));
        assert_eq!(cluster.at(DEVICE).doubt_of(id), None);
    }
    assert_eq!(cluster.at("d1").refusal(cancel(&ids[1])), ErrorCode::Forbidden);
    for (post, id) in POSTS.into_iter().rev().zip(&ids) {
        cluster.at(post).call(cancel(id)).unwrap();
        cluster.expect("it is cancelled", |cluster| cluster.at(FAR).entries_for(id).contains(&EntryType::Cancelled));
    }
    expect_agreement(&mut cluster);
    assert!(cluster.at("ic").standing().is_empty());
}

#[test]
fn the_deputys_order_to_one_division_holds_up_none_in_another() {
    let mut cluster = with_deputy();
    let ids = ["ic", "d2", FAR, "ic"].map(|target| cluster.at("ic2").evacuate(target));
    cluster.run_for(10 * SECOND);
    assert_eq!((cluster.at(DEVICE).inbox().len(), cluster.at(DEVICE).doubt_of(&ids[3])), (2, None));
}

#[test]
fn either_post_carries_on_alone_and_the_dead_one_keeps_nothing_stale() {
    for [dead, alive] in [POSTS, ["ic2", "ic"]] {
        let mut cluster = with_deputy();
        cluster.kill(dead);
        let (order, mayday) = (cluster.at(alive).evacuate("ic"), call_mayday(&mut cluster, FAR));
        cluster.run_for(5 * SECOND);
        assert_eq!(
            (cluster.at(alive).roll_call(&order).applied, maydays(&mut cluster, alive).maydays.len()),
            (DEVICES, 1)
        );

        for node in [alive, "d1", DEVICE] {
            cluster.restart(node, StartDisk::Empty);
        }
        expect_whole_roll_call(&mut cluster, alive, &order);
        cluster.expect("the device is current", |cluster| {
            cluster.at(DEVICE).is_ready() && !cluster.at(DEVICE).summary("ic").stale
        });
        for node in [alive, DEVICE] {
            assert_eq!(silent_posts(&mut cluster, node), [dead]);
        }
        assert!(cluster.at(DEVICE).status().chain.iter().all(|above| above.in_reach));
        assert_eq!(cluster.at(alive).status().doubts[0].names, [dead]);
        let list = maydays(&mut cluster, alive);
        let partial = echelon_api::Partial { out_of_reach: vec![dead.to_owned()], ..Default::default() };
        assert_eq!((list.maydays.len(), list.stale, list.partial), (1, false, Some(partial)));

        let clearing = Clearing { text: "safe".to_owned() };
        cluster.call(alive, Request::ClearMayday { id: mayday, clearing, key: None }).unwrap();
        cluster.expect("it is cleared", |cluster| maydays(cluster, FAR).maydays.is_empty());
    }
}

#[test]
fn a_dead_post_sets_no_radio_searching() {
    let sent_in_a_minute = |dead: &[&str]| {
        let mut cluster = with_deputy();
        dead.iter().for_each(|post| cluster.kill(post));
        cluster.bring_in_range(DEVICE, "d2-s1-c1");
        let (device, stranger) = (cluster.id(DEVICE), cluster.id("d2-s1-c1"));
        let all = cluster.capture(|cluster| cluster.run_for(MINUTE));
        all.iter().filter(|datagram| (datagram.from, datagram.to) == (device, stranger)).count()
    };
    assert_eq!([sent_in_a_minute(&["ic"]), sent_in_a_minute(&["ic2"])], [0, 0]);
    assert_ne!(sent_in_a_minute(&POSTS), 0);
}

#[test]
fn the_posts_agree_when_either_returns_on_its_own_disk_an_old_one_or_none() {
    for [away, alive] in [POSTS, ["ic2", "ic"]] {
        let mut cluster = with_deputy();
        let backup = cluster.snapshot(away);
        for disk in [StartDisk::Kept, backup, StartDisk::Empty] {
            let [kept, ended] = ["ic", "d1"].map(|target| cluster.at(away).evacuate(target));
            cluster.run_for(10 * SECOND);
            cluster.kill(away);
            cluster.run_for(30 * SECOND);
            cluster.at(alive).call(cancel(&ended)).unwrap();
            let given = cluster.at(alive).evacuate("ic");
            call_mayday(&mut cluster, DEVICE);
            cluster.at(FAR).emit_critical("spot fire");
            cluster.run_for(10 * SECOND);

            cluster.start(away, disk);
            expect_agreement(&mut cluster);
            [kept, given].iter().for_each(|id| expect_whole_roll_call(&mut cluster, away, id));
            assert!(!cluster.at(away).standing().contains(&ended));
            // The pictures can agree by way of the divisions while the posts' own link repeats its first frame.
            assert!(cluster.run_until(2 * SECOND, |cluster| silent_posts(cluster, alive).is_empty()));
        }
        assert_eq!(maydays(&mut cluster, away).maydays.len(), 3);
    }
}

#[test]
fn each_post_commands_its_side_of_a_partition_and_they_agree_afterwards() {
    let mut cluster = with_deputy();
    cluster.partition([&["ic"], &["ic2", "d2"]]);
    cluster.run_for(30 * SECOND);
    let ids = POSTS.map(|post| cluster.at(post).evacuate("ic"));
    cluster.run_for(10 * SECOND);
    for ((post, id), lost) in POSTS.into_iter().zip(&ids).zip(["d2", "d1"]) {
        let roll = cluster.at(post).roll_call(id);
        assert_eq!((roll.applied, roll.partial.unwrap().out_of_reach), (DEVICES / 2, vec![lost.to_owned()]));
    }
    cluster.heal();
    expect_agreement(&mut cluster);
    for id in &ids {
        POSTS.into_iter().for_each(|post| expect_whole_roll_call(&mut cluster, post, id));
    }
}

#[test]
fn posts_that_can_not_hear_each_other_never_give_out_the_same_id() {
    let mut cluster = with_deputy();
    cluster.partition([&["ic"], &["ic2"]]);
    let mut last = None;
    for (post, number) in POSTS.into_iter().flat_map(|post| (0..128).map(move |number| (post, number))) {
        last = Some(enrol_at(&mut cluster, post, &format!("{post} {number}")));
    }
    assert_eq!(cluster.at("ic2").refusal(enrolment(newcomer("one more", CREW))), ErrorCode::Conflict);
    cluster.heal();
    expect_agreement(&mut cluster);
    assert_eq!(cluster.at("ic").summary("ic").devices, DEVICES + 256);

    let mut radio = switch_on(&cluster, last.unwrap());
    let order = cluster.at("ic").evacuate("ic2 127");
    radio.run_for(&mut cluster, 3 * MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&order).applied, 1);
}

#[test]
fn a_target_that_one_post_revokes_stays_on_the_others_roll_call() {
    for [issuer, revoker] in [POSTS, ["ic2", "ic"]] {
        let mut cluster = with_deputy();
        cluster.kill(MATE);
        let id = cluster.at(issuer).evacuate("ic");
        cluster.run_for(10 * SECOND);
        cluster.call(revoker, revocation(MATE)).unwrap();
        cluster.run_for(20 * SECOND);
        for post in POSTS {
            let roll = cluster.at(post).roll_call(&id);
            assert_eq!(Vec::from_iter(roll.released.iter().map(|it| (&*it.device, it.had_order))), [(MATE, false)]);
        }
    }
}

#[test]
fn without_their_own_link_the_posts_reach_each_other_through_a_division() {
    let mut cluster = with_deputy();
    cluster.sever(|one, other| POSTS.contains(&one) && POSTS.contains(&other));
    for disk in [None, Some(("ic", StartDisk::Empty)), Some(("ic2", StartDisk::Empty))] {
        disk.into_iter().for_each(|(post, disk)| cluster.restart(post, disk));
        let ids = POSTS.map(|post| cluster.at(post).evacuate("ic"));
        [DEVICE, FAR].into_iter().for_each(|device| _ = call_mayday(&mut cluster, device));
        for id in &ids {
            POSTS.into_iter().for_each(|post| expect_whole_roll_call(&mut cluster, post, id));
        }
        expect_agreement(&mut cluster);
    }
}

#[test]
fn a_team_that_its_division_has_heard_does_not_keep_a_restarted_post_stale() {
    let mut cluster = with_deputy();
    cluster.cut(STRIKE);
    cluster.run_for(MINUTE);
    for post in POSTS {
        cluster.restart(post, StartDisk::Kept);
        cluster.expect("it is current", |cluster| cluster.at(post).is_ready() && !cluster.at(post).summary("ic").stale);
    }
}

#[test]
fn a_restarted_post_is_stale_until_it_has_heard_every_division() {
    let mut cluster = with_deputy();
    let ridge = cluster.cut("d2");
    cluster.kill("ic");
    cluster.restart("ic2", StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic2").summary("ic").unheard, ["ic", "d2"]);
    cluster.mend(ridge);
    cluster.expect("it is current", |cluster| !cluster.at("ic2").summary("ic").stale);
}

#[test]
fn the_deputys_events_are_partial_while_they_are_held_up() {
    let mut cluster = with_deputy();
    let page = |cluster: &mut Cluster| cluster.at("ic2").page(EventClass::Critical, None);
    assert_eq!(page(&mut cluster).partial, None);
    cluster.partition([&["ic"], &["ic2"]]);
    (0..100).for_each(|number| _ = cluster.at(DEVICE).emit_critical(&format!("spot fire {number}")));
    cluster.run_for(MINUTE);
    assert_eq!(page(&mut cluster).partial.unwrap().out_of_reach, ["ic"]);
    cluster.heal();
    for _ in ["the outage", "an empty disk"] {
        cluster.expect("they are whole", |cluster| page(cluster).partial.is_none());
        assert_eq!(cluster.at("ic2").criticals().len(), 100);
        cluster.restart("ic2", StartDisk::Empty);
    }
}

#[test]
fn the_deputy_can_date_what_comes_through_ic() {
    let mut cluster = with_deputy();
    let id = cluster.at("ic2").evacuate("ic");
    cluster.at(DEVICE).emit(fix(34.5));
    cluster.run_for(2 * MINUTE);
    let ages = |cluster: &mut Cluster| {
        [cluster.at("ic2").summary(CREW).age_ms, cluster.at("ic2").roll_call(&id).targets_age_ms].map(Option::unwrap)
    };
    assert!(ages(&mut cluster).iter().all(|&age| age < 40_000), "{:?}", ages(&mut cluster));
    assert_eq!(cluster.at("ic2").latitude(DEVICE), Some(34.5));
    cluster.cut(STRIKE);
    cluster.run_for(2 * MINUTE);
    assert!(cluster.at("ic2").summary(CREW).age_ms >= Some(120_000));
}

#[test]
fn a_dead_posts_order_to_everyone_has_a_whole_roll_call_at_the_other() {
    for [dead, alive] in [POSTS, ["ic2", "ic"]] {
        let mut cluster = with_deputy();
        let id = cluster.at(dead).evacuate("ic");
        cluster.run_for(5 * SECOND);
        cluster.kill(dead);
        cluster.run_for(MINUTE);
        expect_whole_roll_call(&mut cluster, alive, &id);
    }
}
