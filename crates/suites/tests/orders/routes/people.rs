//! Whom an evacuation binds, where it is sent and who is on its roll are the same for every route.

use echelon_api::{Answer, Area, NewAccount, WhyNotSafe};

use super::answers::{account_for, not_safe, say};
use super::*;

const INSIDE: f64 = 39.95;
const OUTSIDE: f64 = 40.1;

fn drainage() -> NewCommand {
    let ring = vec![[-112.1, 39.9], [-111.9, 39.9], [-111.9, 40.0], [-112.1, 40.0], [-112.1, 39.9]];
    NewCommand { area: Some(Area { coordinates: vec![ring] }), ..evacuation("ic") }
}

fn stay_at(cluster: &mut Cluster, lat: f64, seconds: u32) {
    for _ in 0..seconds {
        cluster.at(DEVICE).emit(fix(lat));
        cluster.run_for(SECOND);
    }
}

#[test]
fn a_changed_route_goes_with_its_unit_to_another_division() {
    const NEWCOMER: &str = "d2-s1-c1-u1";
    let (mut cluster, old) = evacuated("2x1x1x2", STRIKE, evacuation(STRIKE));
    cluster.kill(MATE);
    let new = cluster.at("d1").issue(change(&[&old]));
    cluster.expect_delivery(DEVICE, &new);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.relink(STRIKE, "d2");
    cluster.run_for(30 * MINUTE);
    cluster.start(MATE, StartDisk::Empty);
    go_to(&mut cluster, NEWCOMER, CREW);
    for device in [MATE, NEWCOMER] {
        cluster.expect_delivery(device, &new);
    }
    for node in ["ic", "d2", STRIKE] {
        expect_all_confirm(&mut cluster, node, &new);
        assert_eq!(cluster.at(node).roll_call(&new).applied, 3, "on {node}");
    }
    for node in ["ic", "d1", "d2", STRIKE, CREW, DEVICE] {
        assert_eq!(cluster.at(node).standing(), [new.as_str()], "on {node}");
    }
    cluster.call("d1", cancel(&new)).unwrap();
    cluster.run_for(10 * SECOND);
    expect_all_confirm(&mut cluster, "ic", &new);
    [DEVICE, MATE, NEWCOMER].into_iter().for_each(|device| assert_eq!(shown(&mut cluster, device), [""; 0]));
    assert_forgotten(&mut cluster);
}

#[test]
fn a_changed_route_does_not_grow_with_the_seasons_departures() {
    let signed_after = |moves: usize| {
        let mut cluster = Cluster::changing("2x1x2x1", false, &[], 1);
        for parent in ["d2-s1", STRIKE].into_iter().cycle().take(moves) {
            cluster.call("ic", transfer("d1-s1-c2", parent)).unwrap();
            cluster.relink("d1-s1-c2", parent);
            cluster.run_for(20 * SECOND);
        }
        let old = cluster.at("ic").evacuate("d1");
        cluster.run_for(20 * SECOND);
        let mut radio = Captured::take(&mut cluster, DEVICE);
        radio.link(&mut cluster, CREW);
        cluster.at("ic").issue(change(&[&old]));
        radio.run_for(&mut cluster, MINUTE);
        assert_eq!(inbox(&mut cluster, "d1-s1-c2-u1"), []);
        let departures = |(_, item): &(_, Item)| match item {
            Item::Command { signed, .. } => {
                signed.body().filter(|it| it.text == "Go north").map(|it| it.departures.len())
            }
            _ => None,
        };
        radio.heard.iter().find_map(departures).unwrap()
    };
    assert!(signed_after(61) <= 16);
}

#[test]
fn no_one_drops_off_the_roll_when_the_route_is_changed() {
    let (mut cluster, _) = evacuated("2x1x2x2", "ic", notice("ic"));
    let (retired, leaver) = ("d1-s1-c2-u1", MATE);
    cluster.cut(leaver);
    let old = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery(DEVICE, &old);
    say(&mut cluster, DEVICE, &old, Answer::Unable, "");
    revoke(&mut cluster, DEVICE);
    [retired, "d1-s1-c2-u2", "d1-s1-c2"].into_iter().for_each(|node| cluster.kill(node));
    cluster.call("ic", retirement("d1-s1-c2", true)).unwrap();
    cluster.walk(leaver, "d2-s1-c1");
    cluster.call(leaver, place("d2-s1-c1")).unwrap();
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    let new = cluster.at("ic").issue(change(&[&old]));
    cluster.run_for(MINUTE);
    let listed = not_safe(&mut cluster, &new);
    assert_eq!(listed[0], (DEVICE.to_owned(), WhyNotSafe::Unable));
    assert_eq!((listed.len(), cluster.at("d1").roll_call(&new).not_safe.unwrap().len()), (4, 4), "{listed:?}");
    assert_eq!(cluster.at("ic").roll_call(&new).pending, [""; 0]);
}

#[test]
fn someone_on_a_list_who_leaves_without_a_posts_route_stays_on_its_roll() {
    let (mut cluster, _) = evacuated("2x1x1x2", "ic", notice("ic"));
    cluster.cut(DEVICE);
    let old = cluster.at("d1").issue(NewCommand { targets: vec![DEVICE.into(), MATE.into()], ..evacuation("") });
    cluster.run_for(10 * SECOND);
    let new = cluster.at("ic").issue(change(&[&old]));
    go_to(&mut cluster, DEVICE, "d2-s1-c1");
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&new).left, [DEVICE]);
}

#[test]
fn no_fix_spares_the_new_radio_of_someone_who_has_been_told_to_leave() {
    let (mut cluster, id) = evacuated("1x1x1x1", "ic", drainage());
    say(&mut cluster, DEVICE, &id, Answer::Unable, "");
    let ridge = cluster.cut(DEVICE);
    new_radio(&mut cluster, DEVICE);
    stay_at(&mut cluster, OUTSIDE, 5);
    cluster.mend(ridge);
    for _ in 0..90 {
        stay_at(&mut cluster, OUTSIDE, 1);
        assert_eq!(not_safe(&mut cluster, &id).len(), 1);
    }
    assert_eq!(shown(&mut cluster, DEVICE), [id]);
}

#[test]
fn a_radio_whose_revocation_is_void_is_outside_only_while_it_is_heard() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    stay_at(&mut cluster, OUTSIDE, 20);
    let id = cluster.at("ic2").issue(drainage());
    stay_at(&mut cluster, OUTSIDE, 10);
    assert_eq!(cluster.at("ic").roll_call(&id).outside, Some(1));
    cluster.cut(DEVICE);
    revoke(&mut cluster, DEVICE);
    cluster.run_for(MINUTE);
    let ic = cluster.id("ic");
    cluster.start_new("ic", &cluster.authority().replace_post(ic, 7, None).to_text());
    cluster.run_for(2 * MINUTE);
    let read = |query| cluster.call("ic2", Request::Deeds { name: "ic".to_owned(), query }).map(body_of!(Deeds));
    let serial = echelon_api::Deeds::read_whole(1, read).unwrap().serial;
    for part in cluster.authority().revoke_post(ic, serial, &[]) {
        cluster.call("ic2", warrant(&part)).unwrap();
    }
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at("ic2").roll_call(&id).pending, [DEVICE]);
}

#[test]
fn a_return_into_the_area_while_a_thiefs_route_stands_ends_safe_on_the_true_one() {
    let (mut cluster, old) = evacuated("1x1x1x1", STRIKE, NewCommand { target: STRIKE.into(), ..drainage() });
    stay_at(&mut cluster, OUTSIDE, 3);
    say(&mut cluster, DEVICE, &old, Answer::Safe, "");
    cluster.cut("d1");
    let false_route = cluster.at("d1").issue(change(&[&old]));
    cluster.expect_delivery(DEVICE, &false_route);
    stay_at(&mut cluster, INSIDE, 3);
    replace_stolen(&mut cluster, "d1");
    assert_eq!(not_safe(&mut cluster, &old).len(), 1);
}

#[test]
fn a_fix_in_the_area_does_not_pass_for_an_answer_that_follows_an_unable() {
    let (mut cluster, old) = evacuated("1x1x1x1", "ic", drainage());
    let [one, other] = rivals_of(&mut cluster, &old);
    stay_at(&mut cluster, OUTSIDE, 3);
    say(&mut cluster, DEVICE, &one, Answer::Safe, "");
    say(&mut cluster, DEVICE, &other, Answer::Unable, "");
    stay_at(&mut cluster, INSIDE, 10);
    assert_eq!(not_safe(&mut cluster, &one), [(DEVICE.to_owned(), WhyNotSafe::Unable)]);
}

#[test]
fn someone_who_has_left_the_area_by_one_rival_gets_the_other() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    stay_at(&mut cluster, OUTSIDE, 20);
    let old = cluster.at("ic").issue(drainage());
    stay_at(&mut cluster, OUTSIDE, 10);
    cluster.cut("ic2");
    let [one, other] = ["ic", "ic2"].map(|post| cluster.at(post).issue(change(&[&old])));
    stay_at(&mut cluster, INSIDE, 10);
    cluster.call(DEVICE, answer(&one, Answer::Unable)).unwrap();
    stay_at(&mut cluster, OUTSIDE, 70);
    cluster.heal();
    stay_at(&mut cluster, OUTSIDE, 40);
    cluster.call("ic", cancel(&one)).unwrap();
    stay_at(&mut cluster, OUTSIDE, 10);
    assert_eq!(shown(&mut cluster, DEVICE), [other.as_str()]);
    assert_eq!(not_safe(&mut cluster, &other), [(DEVICE.to_owned(), WhyNotSafe::Unable)]);
}

#[test]
fn someone_who_has_left_the_target_with_one_rival_gets_the_other() {
    const VISITOR: &str = "d1-s2-c1-u1";
    let (mut cluster, old) = evacuated("1x2x1x1", "ic", evacuation(CREW));
    cluster.cut("ic2");
    let [one, other] = ["ic", "ic2"].map(|post| cluster.at(post).issue(change(&[&old])));
    cluster.run_for(10 * SECOND);
    [CREW, "d1-s2-c1"].into_iter().for_each(|crew| go_to(&mut cluster, VISITOR, crew));
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.call("ic", cancel(&one)).unwrap();
    expect_all_confirm(&mut cluster, "ic", &one);
    assert_eq!(inbox(&mut cluster, VISITOR), [given(&one), given(&other), ended(&one)]);
}

#[test]
fn no_unit_calls_a_roll_call_whole_without_the_receipts_of_a_replaced_radio() {
    let (mut cluster, id) = evacuated("2x1x1x1", CREW, evacuation(DEVICE));
    cluster.cut(DEVICE);
    new_radio(&mut cluster, DEVICE);
    go_to(&mut cluster, DEVICE, "d2-s1-c1");
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    for node in ["ic", CREW, "d2", "d2-s1-c1"] {
        let roll = cluster.call(node, Request::RollCall { id: id.clone(), query: Default::default() });
        assert!(roll.map(body_of!(RollCall)).iter().all(|it| it.partial.is_some() || it.applied == 1), "on {node}");
    }
}

#[test]
fn no_account_passes_from_someone_who_has_gone_home_to_a_newcomer_with_that_call_sign() {
    let (mut cluster, id) = evacuated("1x1x2x1", "ic", evacuation("ic"));
    [DEVICE, CREW].into_iter().for_each(|node| cluster.kill(node));
    cluster.call("ic", retirement(CREW, true)).unwrap();
    account_for(&mut cluster, DEVICE, &id);
    assert_eq!(not_safe(&mut cluster, &id).len(), 1);
    enrol(&mut cluster, newcomer(DEVICE, "d1-s1-c2"));
    assert_eq!(not_safe(&mut cluster, &id).len(), 2);
    account_for(&mut cluster, DEVICE, &id);
    assert_eq!(not_safe(&mut cluster, &id).len(), 1);
}

#[test]
fn someone_who_has_left_gets_the_new_route_again_on_a_disk_that_has_only_the_old() {
    let (mut cluster, old) = evacuated("2x1x1x1", "d1", evacuation("d1"));
    let disk = cluster.snapshot(DEVICE);
    let new = changed(&mut cluster, "d1", &old);
    go_to(&mut cluster, DEVICE, "d2-s1-c1");
    cluster.restart(DEVICE, disk);
    cluster.run_for(2 * MINUTE);
    assert_eq!(shown(&mut cluster, DEVICE), [new]);
}

#[test]
fn the_issuer_counts_an_account_from_a_crew_that_it_never_hears_of() {
    let (mut cluster, id) = evacuated("2x1x1x1", "d1", evacuation("d1"));
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    cluster.run_for(MINUTE);
    cluster.restart(DEVICE, StartDisk::Kept);
    go_to(&mut cluster, DEVICE, "d2-s1-c1");
    let account = NewAccount { names: vec![DEVICE.to_owned()], text: "by voice".to_owned(), ..NewAccount::default() };
    cluster.call("d2-s1-c1", Request::Account { id: id.clone(), account, key: None }).unwrap();
    cluster.expect("it counts", |it| it.at("d1").roll_call(&id).not_safe.unwrap().is_empty());
}

#[test]
fn the_issuer_awaits_a_released_radio_whenever_the_posts_do() {
    let mut cluster = Cluster::changing("2x1x3x1", false, &[], 1);
    cluster.run_for(20 * SECOND);
    ["d1", STRIKE].into_iter().for_each(|unit| _ = cluster.cut(unit));
    let id = cluster.at("d1").evacuate("d1");
    cluster.kill("d1");
    cluster.heal();
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    cluster.run_for(MINUTE);
    go_to(&mut cluster, DEVICE, "d2-s1-c1");
    cluster.kill(DEVICE);
    cluster.call("ic", retirement("d2-s1-c1", true)).unwrap();
    cluster.start("d1", StartDisk::Kept);
    let expect_awaited = |cluster: &mut Cluster, is_awaited: bool| {
        cluster.run_for(2 * MINUTE);
        for node in ["ic", "d1"] {
            let roll = cluster.at(node).roll_call(&id);
            assert_eq!(roll.pending.contains(&DEVICE.to_owned()), is_awaited, "on {node}: {roll:?}");
        }
    };
    expect_awaited(&mut cluster, false);
    let ridge = cluster.cut(DEVICE);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.walk(DEVICE, "d2-s1-c2");
    cluster.call(DEVICE, place("d2-s1-c2")).unwrap();
    cluster.set_disk_full(DEVICE, true);
    cluster.mend(ridge);
    expect_awaited(&mut cluster, true);
    cluster.kill(DEVICE);
    cluster.call("ic", retirement("d2-s1-c2", true)).unwrap();
    expect_awaited(&mut cluster, false);
}
