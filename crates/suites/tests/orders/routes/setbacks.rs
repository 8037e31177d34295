//! Bad news counts on every route of an evacuation, and outlasts its giver's authority.

use echelon_api::Answer::{Accepted, Safe, Unable};
use echelon_api::{NewAccount, WhyNotSafe};

use super::answers::{account_for, not_safe, say};
use super::*;

#[track_caller]
fn expect_why(cluster: &mut Cluster, node: &str, id: &str, why: Option<WhyNotSafe>) {
    let read = |cluster: &mut Cluster| {
        cluster.at(node).roll_call(id).not_safe.unwrap().into_iter().find(|it| it.device == DEVICE).map(|it| it.why)
    };
    cluster.run_for(MINUTE);
    assert_eq!(read(cluster), why, "on {node}");
}

fn remove(cluster: &mut Cluster, unit: &str, id: &str) {
    let account = NewAccount { names: vec![DEVICE.to_owned()], remove: true, ..NewAccount::default() };
    cluster.call(unit, Request::Account { id: id.to_owned(), account, key: None }).unwrap();
    cluster.run_for(10 * SECOND);
}

#[test]
fn of_any_three_answers_to_two_rivals_only_a_safe_that_nothing_else_follows_counts() {
    let (mut cluster, _) = evacuated("1x1x1x1", "ic", notice("ic"));
    let steps = [Accepted, Unable, Safe].map(|reply| [(0, reply), (1, reply)]).concat();
    for number in 0..steps.len().pow(3) {
        let history = [1, 6, 36].map(|place| steps[number / place % 6]);
        // The two routes are alike.
        if history[0].0 == 1 {
            continue;
        }
        let old = cluster.at("ic").evacuate("ic");
        let rivals = rivals_of(&mut cluster, &old);
        for (route, reply) in history {
            cluster.call(DEVICE, answer(&rivals[route], reply)).unwrap();
        }
        cluster.run_for(5 * SECOND);
        for (route, id) in rivals.iter().enumerate() {
            let mut since_setback = history.iter().rev().take_while(|(_, reply)| *reply == Safe);
            let is_safe = since_setback.any(|&(on, _)| on == route);
            let last_here = history.iter().rfind(|&&(on, _)| on == route).map(|&(_, reply)| reply);
            let is_unable = history[2].1 == Unable || last_here == Some(Unable);
            let roll = cluster.at("ic").roll_call(id);
            assert_eq!((roll.safe == Some(1), roll.unable.len() == 1), (is_safe, is_unable), "{route} of {history:?}");
        }
        rivals.iter().for_each(|id| _ = cluster.call("ic", cancel(id)).unwrap());
    }
}

#[test]
fn an_answer_to_an_old_disks_route_ends_safe_on_the_new_one() {
    for (reply, why) in [(Unable, WhyNotSafe::Unable), (Accepted, WhyNotSafe::OnTheWay)] {
        let (mut cluster, old) = evacuated("1x1x1x1", "ic", evacuation("ic"));
        let disk = cluster.snapshot(DEVICE);
        let new = changed(&mut cluster, "ic", &old);
        say(&mut cluster, DEVICE, &new, Safe, "");
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, disk);
        say(&mut cluster, DEVICE, &old, reply, "");
        cluster.heal();
        expect_why(&mut cluster, "ic", &new, Some(why));
        say(&mut cluster, DEVICE, &new, Safe, "");
        expect_why(&mut cluster, "ic", &new, None);
    }
}

#[test]
fn a_new_starts_answer_follows_the_unable_that_its_disk_had_lost_on_the_old_route() {
    for (reply, why) in [(Safe, None), (Accepted, Some(WhyNotSafe::OnTheWay))] {
        let (mut cluster, old) = evacuated("1x1x1x1", "ic", evacuation("ic"));
        let new = changed(&mut cluster, "ic", &old);
        let disk = cluster.snapshot(DEVICE);
        say(&mut cluster, DEVICE, &old, Unable, "");
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, disk);
        say(&mut cluster, DEVICE, &new, reply, "");
        cluster.heal();
        expect_why(&mut cluster, "ic", &new, why);
    }
}

#[test]
fn an_unable_to_the_old_route_is_no_answer_to_the_new_one() {
    let (mut cluster, old) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    let new = changed(&mut cluster, "ic", &old);
    say(&mut cluster, DEVICE, &old, Unable, "");
    let tallies = body_of!(Tallies)(cluster.call(DEVICE, Request::Tallies(CommandsQuery::default())).unwrap()).tallies;
    assert_eq!((&tallies[0].command.id, tallies[0].unable, tallies[0].answer_version), (&new, 1, None));
}

#[test]
fn an_account_that_an_unable_has_ended_does_not_return_with_the_next_answer() {
    let (mut cluster, old) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    cluster.cut(DEVICE);
    let new = cluster.at("ic").issue(change(&[&old]));
    account_for(&mut cluster, DEVICE, &new);
    say(&mut cluster, DEVICE, &old, Unable, "");
    cluster.heal();
    cluster.expect_delivery(DEVICE, &new);
    say(&mut cluster, DEVICE, &new, Accepted, "");
    expect_why(&mut cluster, "ic", &new, Some(WhyNotSafe::OnTheWay));
}

#[test]
fn an_unable_that_was_answered_on_a_rival_does_not_return_on_the_next_route() {
    let (mut cluster, old) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    let [one, other] = rivals_of(&mut cluster, &old);
    say(&mut cluster, DEVICE, &one, Unable, "");
    say(&mut cluster, DEVICE, &other, Safe, "");
    cluster.call("ic", cancel(&one)).unwrap();
    let last = changed(&mut cluster, "ic", &other);
    expect_why(&mut cluster, "ic", &last, Some(WhyNotSafe::NoAnswer));
}

#[test]
fn a_removal_on_one_rival_ends_an_account_on_the_other() {
    let (mut cluster, old) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    let rivals = rivals_of(&mut cluster, &old);
    rivals.iter().for_each(|id| account_for(&mut cluster, DEVICE, id));
    remove(&mut cluster, "ic", &rivals[0]);
    assert_eq!(not_safe(&mut cluster, &rivals[1]).len(), 1);
    account_for(&mut cluster, DEVICE, &rivals[1]);
    assert_eq!(not_safe(&mut cluster, &rivals[1]), []);
}

#[test]
fn a_removal_outlasts_the_visit_that_allowed_it() {
    let (mut cluster, _) = evacuated("2x1x1x1", "ic", notice("ic"));
    go_to(&mut cluster, DEVICE, "d2-s1-c1");
    let id = cluster.at("d2").evacuate("d2");
    expect_all_confirm(&mut cluster, "d2", &id);
    account_for(&mut cluster, DEVICE, &id);
    cluster.run_for(10 * SECOND);
    remove(&mut cluster, "d2-s1-c1", &id);
    go_to(&mut cluster, DEVICE, CREW);
    cluster.run_for(20 * MINUTE);
    expect_why(&mut cluster, "d2", &id, Some(WhyNotSafe::NoAnswer));
}

#[test]
fn a_removal_outlasts_the_theft_of_its_relay_and_a_lost_disk() {
    let (mut cluster, id) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    account_for(&mut cluster, DEVICE, &id);
    cluster.run_for(10 * SECOND);
    remove(&mut cluster, STRIKE, &id);
    replace_stolen(&mut cluster, STRIKE);
    cluster.restart("ic2", StartDisk::Empty);
    cluster.run_for(MINUTE);
    for node in ["ic", "ic2", STRIKE] {
        expect_why(&mut cluster, node, &id, Some(WhyNotSafe::NoAnswer));
    }
}

#[test]
fn an_unable_on_a_thiefs_route_counts_on_the_one_that_stands_again() {
    let (mut cluster, old) = evacuated("1x1x1x1", STRIKE, evacuation(STRIKE));
    say(&mut cluster, DEVICE, &old, Safe, "");
    let false_route = route_by_thief(&mut cluster, &old, None);
    say(&mut cluster, DEVICE, &false_route, Unable, "Trapped");
    for is_cancelled in [false, true] {
        if is_cancelled {
            cluster.call("ic", cancel(&false_route)).unwrap();
            cluster.run_for(2 * HOUR);
            cluster.restart("ic", StartDisk::Empty);
        }
        for node in ["ic", "ic2", "d1", STRIKE] {
            expect_why(&mut cluster, node, &old, Some(WhyNotSafe::Unable));
        }
    }
}

#[test]
fn an_unable_to_another_evacuation_ends_safe_for_good() {
    let (mut cluster, first) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    say(&mut cluster, DEVICE, &first, Safe, "Zone 3");
    let later = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery(DEVICE, &later);
    say(&mut cluster, DEVICE, &later, Unable, "The zone is burning");
    cluster.call("d1", cancel(&later)).unwrap();
    expect_why(&mut cluster, "ic", &first, Some(WhyNotSafe::Unable));
    assert_eq!(cluster.at("ic").roll_call(&first).reasons[DEVICE], "The zone is burning");
}

#[test]
fn an_earlier_radios_mayday_reaches_an_issuer_that_its_holder_has_left() {
    let (mut cluster, old) = evacuated("2x1x1x1", "d1", evacuation("d1"));
    go_to(&mut cluster, DEVICE, "d2-s1-c1");
    cluster.at(DEVICE).emit(critical("mayday", "Injured"));
    cluster.run_for(10 * SECOND);
    new_radio(&mut cluster, DEVICE);
    let new = cluster.at("d1").issue(change(&[&old]));
    cluster.expect_delivery(DEVICE, &new);
    say(&mut cluster, DEVICE, &new, Safe, "");
    expect_why(&mut cluster, "d1", &new, Some(WhyNotSafe::Mayday));
}

#[test]
fn any_number_of_starts_that_each_accept_leaves_a_person_able_to_be_safe() {
    let (mut cluster, id) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    for _ in 0..300 {
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.call(DEVICE, answer(&id, Accepted)).unwrap();
    }
    expect_why(&mut cluster, "ic", &id, Some(WhyNotSafe::OnTheWay));
    for (reply, why) in [(Safe, None), (Accepted, Some(WhyNotSafe::OnTheWay)), (Safe, None)] {
        say(&mut cluster, DEVICE, &id, reply, "");
        expect_why(&mut cluster, "ic", &id, why);
    }
}

#[test]
#[should_panic(expected = "bug 6010")]
fn open_an_unable_ends_an_account_on_an_earlier_evacuation_and_leaves_a_later_one_unanswered() {
    let (mut cluster, first) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    account_for(&mut cluster, DEVICE, &first);
    let [second, third] = [(); 2].map(|()| {
        let id = cluster.at("d1").evacuate("d1");
        cluster.run_for(10 * SECOND);
        id
    });
    say(&mut cluster, DEVICE, &second, Unable, "The zone is burning");
    cluster.run_for(MINUTE);
    assert_eq!(not_safe(&mut cluster, &first), [(DEVICE.to_owned(), WhyNotSafe::Unable)], "bug 6010");
    expect_why(&mut cluster, "ic", &third, Some(WhyNotSafe::NoAnswer));
}

#[test]
#[should_panic(expected = "bug 6010")]
fn open_an_old_disks_unable_to_a_later_evacuation_ends_safe_on_the_earlier() {
    let (mut cluster, first) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    let later = cluster.at("d1").evacuate("d1");
    cluster.run_for(MINUTE);
    let disk = cluster.snapshot(DEVICE);
    say(&mut cluster, DEVICE, &first, Safe, "");
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, disk);
    say(&mut cluster, DEVICE, &later, Unable, "");
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(not_safe(&mut cluster, &first), [(DEVICE.to_owned(), WhyNotSafe::Unable)], "bug 6010");
}

#[test]
fn one_lost_disk_drops_no_unable_of_a_division_that_has_gone_home() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[], 1);
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &id);
    say(&mut cluster, DEVICE, &id, Unable, "Trapped");
    [DEVICE, CREW, STRIKE, "d1"].into_iter().for_each(|node| cluster.kill(node));
    cluster.call("ic", retirement("d1", true)).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(not_safe(&mut cluster, &id).len(), 2);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    assert_eq!(not_safe(&mut cluster, &id).len(), 2);
}
