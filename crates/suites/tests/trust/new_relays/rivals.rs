//! Both posts give one unit a new relay, each unknown to the other.

use super::*;

#[test]
fn whichever_relay_is_started_works_when_both_posts_have_made_one() {
    for (unit, stolen) in [(CREW, [false; 2]), (STRIKE, [true, false]), ("d1", [true; 2])] {
        for started in 0..2 {
            let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
            cluster.partition([&["ic"], &["ic2"]]);
            let keys = [0, 1].map(|at| key_from(&mut cluster, ["ic", "ic2"][at], new_relay(unit, stolen[at], None)));
            cluster.heal();
            cluster.start_new(unit, &keys[started]);
            let order = cluster.at(unit).evacuate(unit);
            cluster.run_for(MINUTE);
            assert!(reaches_command(&mut cluster, DEVICE), "{unit}");
            for post in ["ic", "ic2"] {
                assert_eq!(cluster.at(post).roll_call(&order).applied, 1, "{unit} at {post}");
            }
        }
    }
}

/// The seeds give both orders of the two changes.
#[test]
fn a_relay_that_is_stolen_before_the_post_has_heard_of_it_gives_way_and_is_distrusted() {
    for (seed, unit) in (1..).zip([CREW, STRIKE, CREW, STRIKE]) {
        let mut cluster = Cluster::changing("1x2x2x1", true, &[], seed);
        cluster.partition([&["ic"], &["ic2", "d1"]]);
        let first = key_from(&mut cluster, "ic2", new_relay(unit, true, None));
        cluster.start_new(unit, &first);
        cluster.run_for(10 * SECOND);
        cluster.steal(unit);
        let second = key_from(&mut cluster, "ic", new_relay(unit, true, None));
        cluster.start_new(unit, &second);
        cluster.call_thief(unit, issue(evacuation(unit)));
        cluster.heal();
        cluster.run_for(90 * SECOND);
        assert_eq!(cluster.at("ic").standing(), [""; 0], "{unit}");
        assert_eq!(alarms(&mut cluster, "ic", "stolen_order").len(), 1, "{unit}");
        let order = cluster.at(unit).evacuate(unit);
        cluster.expect_delivery(DEVICE, &order);
        cluster.expect_service(DEVICE);
    }
}

#[test]
fn the_stolen_rival_does_not_take_the_links_back_during_a_pause() {
    for (seed, restarts_parent, pause_s) in [(1, true, 4), (2, false, 60)] {
        let mut cluster = Cluster::changing("1x1x1x1", true, &[], seed);
        cluster.partition([&["ic"], &["ic2", "d1"]]);
        for post in ["ic2", "ic"] {
            cluster.steal(STRIKE);
            let key = key_from(&mut cluster, post, new_relay(STRIKE, true, None));
            cluster.start_new(STRIKE, &key);
            cluster.run_for(10 * SECOND);
        }
        cluster.pause(STRIKE);
        if restarts_parent {
            cluster.restart("d1", StartDisk::Kept);
        }
        cluster.run_for(pause_s * SECOND);
        cluster.resume(STRIKE);
        cluster.run_for(MINUTE);
        assert!(reaches_command(&mut cluster, STRIKE), "seed {seed}");
    }
}

#[test]
fn a_second_theft_makes_nothing_valid_that_a_stolen_rival_has_signed() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    cluster.partition([&["ic"], &["ic2", "d1"]]);
    let keys = ["ic2", "ic"].map(|post| key_from(&mut cluster, post, new_relay(STRIKE, true, None)));
    cluster.start_new(STRIKE, &keys[0]);
    let forged = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(30 * SECOND);
    cluster.start_new(STRIKE, &keys[1]);
    cluster.heal();
    cluster.run_for(MINUTE);
    key_from(&mut cluster, "ic2", new_relay(STRIKE, true, None));
    assert!(cluster.at("ic2").roll_call(&forged).command.doubts.iter().any(|doubt| doubt.code == "stolen_order"));
}

#[test]
fn a_post_takes_no_order_from_a_rival_that_the_other_post_has_replaced_meanwhile() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    cluster.partition([&["ic"], &["ic2", "d1"]]);
    let [first, _] = ["ic2", "ic"].map(|post| key_from(&mut cluster, post, new_relay(STRIKE, true, None)));
    cluster.start_new(STRIKE, &first);
    let forged = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(20 * SECOND);
    cluster.kill(STRIKE);
    key_from(&mut cluster, "ic2", new_relay(STRIKE, false, None));
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(["ic", "ic2"].map(|post| cluster.at(post).standing().contains(&forged)), [false, true]);
}

#[test]
fn a_post_s_list_is_stale_until_it_has_the_orders_of_a_relay_that_it_doubted() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    cluster.partition([&["ic"], &["ic2", "d1"]]);
    let [key, _] = ["ic2", "ic"].map(|post| key_from(&mut cluster, post, new_relay(STRIKE, post == "ic", None)));
    cluster.heal();
    cluster.start_new(STRIKE, &key);
    cluster.run_for(15 * SECOND);
    let order = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.expect("its division has it", |cluster| cluster.at("d1").standing().contains(&order));
    cluster.restart("ic", StartDisk::Kept);
    cluster.expect("the post has it", |cluster| {
        let Ok(Reply::Commands(list)) = cluster.call("ic", Request::Commands(CommandsQuery::default())) else {
            return false;
        };
        let has_it = list.commands.iter().any(|command| command.id == order);
        assert!(has_it || list.stale);
        has_it
    });
}

/// Bug 1582. No claim ever comes, as the post's second replacement ends the rivalry.
#[test]
fn a_post_that_replaces_a_doubted_relay_never_lists_its_orders_away_in_silence() {
    for is_stolen in [true, false] {
        let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
        cluster.partition([&["ic"], &["ic2", "d1"]]);
        let [key, _] = ["ic2", "ic"].map(|post| key_from(&mut cluster, post, new_relay(STRIKE, post == "ic", None)));
        cluster.start_new(STRIKE, &key);
        let order = cluster.at(STRIKE).evacuate(STRIKE);
        cluster.expect_delivery(DEVICE, &order);
        cluster.run_for(10 * SECOND);
        cluster.kill(STRIKE);
        cluster.heal();
        cluster.run_for(MINUTE);
        key_from(&mut cluster, "ic", new_relay(STRIKE, is_stolen, None));
        for second in 0..90 {
            let list = body_of!(Commands)(cluster.call("ic", Request::Commands(CommandsQuery::default())).unwrap());
            let has_it = list.commands.iter().any(|command| command.id == order);
            let doubts_it = list.doubts.iter().any(|it| it.code == "stolen_order" && it.names.contains(&order));
            assert!(has_it || doubts_it || list.stale, "{is_stolen} at {second} s");
            assert!(second < 60 || (has_it, doubts_it, list.stale) == (!is_stolen, is_stolen, false), "{list:?}");
            cluster.run_for(SECOND);
        }
    }
}
