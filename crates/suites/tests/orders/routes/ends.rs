//! A cancellation does what its caller meant, a void order ends nothing, and the inbox follows the route that is in force.

use echelon_api::{Answer, WhyNotSafe};
use echelon_checker::history::Outcome;

use super::answers::{account_for, not_safe, say};
use super::*;

/// What a client shows that has read each entry once, as it came.
#[derive(Default)]
struct Follower {
    read: usize,
    shown: Vec<String>,
}

impl Follower {
    fn shown(&mut self, cluster: &mut Cluster, device: &str) -> Vec<String> {
        for entry in cluster.at(device).inbox().into_iter().skip(self.read) {
            self.read += 1;
            self.shown.retain(|id| *id != entry.id && !entry.replaces.contains(id));
            self.shown.extend((entry.entry_type != EntryType::Cancelled).then_some(entry.id));
        }
        self.shown.clone()
    }
}

/// Each post cancels one, unaware of the other. `ic` is heard first.
fn cancel_both(cluster: &mut Cluster, [one, other]: &[String; 2]) {
    let apart = cluster.cut("ic2");
    cluster.call("ic", cancel(one)).unwrap();
    cluster.call("ic2", cancel(other)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.mend(apart);
    cluster.run_for(MINUTE);
}

#[test]
fn a_route_whose_replacement_is_void_is_shown_again_once() {
    let (mut cluster, old) = evacuated("1x1x1x1", STRIKE, evacuation(STRIKE));
    let mut live = Follower::default();
    cluster.cut("d1");
    let false_route = cluster.at("d1").issue(change(&[&old]));
    cluster.expect_delivery(DEVICE, &false_route);
    assert_eq!(live.shown(&mut cluster, DEVICE), [false_route.as_str()]);
    replace_stolen(&mut cluster, "d1");
    cluster.call("ic", cancel(&false_route)).unwrap();
    for _ in 0..2 {
        cluster.run_for(MINUTE);
        assert_eq!(live.shown(&mut cluster, DEVICE), [old.as_str()]);
        assert_eq!(inbox(&mut cluster, DEVICE), [given(&old), given(&false_route), given(&old), ended(&false_route)]);
        assert!(cards(&mut cluster, DEVICE).iter().all(|card| card.replaces.is_empty()));
        cluster.restart(DEVICE, StartDisk::Kept);
    }
    cluster.call("ic", cancel(&old)).unwrap();
    assert_forgotten(&mut cluster);
    assert_eq!(live.shown(&mut cluster, DEVICE), [""; 0]);
}

#[test]
fn a_thiefs_route_that_expires_ends_no_evacuation() {
    let (mut cluster, old) = evacuated("1x1x1x1", STRIKE, evacuation(STRIKE));
    route_by_thief(&mut cluster, &old, Some(20));
    for node in ["ic", "ic2", "d1", STRIKE, DEVICE] {
        assert_eq!(cluster.at(node).standing(), [old.as_str()], "on {node}");
    }
    assert_eq!(inbox(&mut cluster, DEVICE).last(), Some(&given(&old)));
}

#[test]
fn a_newcomer_gets_one_of_the_routes_that_were_each_cancelled_in_favour_of_another() {
    const NEWCOMER: &str = "d1-s2-c1-u1";
    let (mut cluster, old) = evacuated("1x2x1x1", "ic", evacuation(STRIKE));
    let rivals = rivals_of(&mut cluster, &old);
    cancel_both(&mut cluster, &rivals);
    go_to(&mut cluster, NEWCOMER, CREW);
    for _ in 0..2 {
        assert_eq!(entered(&mut cluster, NEWCOMER, &rivals[0]), [with(EntryType::Repeat, &["route_withdrawn"])]);
        assert_eq!(shown(&mut cluster, NEWCOMER), [rivals[0].as_str()]);
        assert_eq!(cluster.at("ic").roll_call(&rivals[0]).pending, [""; 0]);
        cluster.restart(NEWCOMER, StartDisk::Kept);
        cluster.run_for(MINUTE);
    }
    cluster.call("ic", cancel(&rivals[1])).unwrap();
    expect_all_confirm(&mut cluster, "ic", &rivals[1]);
    assert_eq!(Follower::default().shown(&mut cluster, NEWCOMER), [""; 0]);
    assert_forgotten(&mut cluster);
}

#[test]
fn a_call_off_is_not_confirmed_by_an_earlier_withdrawal() {
    let (mut cluster, old) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    let rivals = rivals_of(&mut cluster, &old);
    cancel_both(&mut cluster, &rivals);
    cluster.cut(DEVICE);
    cluster.call("ic", cancel(&rivals[0])).unwrap();
    cluster.run_for(MINUTE);
    rivals.iter().for_each(|id| assert_eq!(cluster.at("ic").roll_call(id).pending, [DEVICE]));
    cluster.heal();
    expect_all_confirm(&mut cluster, "ic", &rivals[0]);
    assert_eq!(shown(&mut cluster, DEVICE), [""; 0]);
}

/// Both come while another write is being saved.
fn at_once(cluster: &mut Cluster, requests: [Request; 2]) -> [Option<ErrorCode>; 2] {
    cluster.begin_call("ic", issue(notice("ic")));
    let calls = requests.map(|request| cluster.begin_call("ic", request));
    cluster.run_for(10 * SECOND);
    calls.map(|call| match cluster.take_outcome(call).expect("it has ended").1 {
        Outcome::Reply(_) => None,
        Outcome::Refused(error) => Some(error.code),
        other => panic!("{other:?}"),
    })
}

#[test]
fn of_two_writes_at_once_that_exclude_each_other_the_second_is_refused() {
    let (mut cluster, _) = evacuated("1x1x1x1", "ic", notice("ic"));
    for [first, second] in [[false, false], [false, true], [true, false]] {
        let old = cluster.at("ic").evacuate("ic");
        let write = |is_cancel| if is_cancel { cancel(&old) } else { issue(change(&[&old])) };
        assert_eq!(at_once(&mut cluster, [write(first), write(second)]), [None, Some(ErrorCode::Conflict)]);
    }
    let old = cluster.at("ic").evacuate("ic");
    let [one, other] = rivals_of(&mut cluster, &old);
    assert_eq!(at_once(&mut cluster, [cancel(&one), cancel(&other)]), [None, Some(ErrorCode::Conflict)]);
    let command = cluster.at("ic").roll_call(&other).command;
    assert_eq!((command.state, codes(&command.doubts)), (CommandState::Standing, Vec::new()));
    cluster.call("ic", cancel(&other)).unwrap();
    cluster.expect("it is off", |it| !shown(it, DEVICE).contains(&other));
}

#[test]
fn a_radio_that_returns_after_the_sweep_of_an_expired_evacuation_is_told_of_no_cancellation() {
    let (mut cluster, old) = evacuated("1x1x2x1", "ic", evacuation("ic"));
    [DEVICE, CREW].into_iter().for_each(|node| _ = cluster.cut(node));
    cluster.call("ic", retirement(CREW, true)).unwrap();
    cluster.at("ic").issue(NewCommand { expires_s: Some(5), ..change(&[&old]) });
    cluster.run_for(2 * HOUR);
    assert_eq!(cluster.at("ic").counter("held_commands"), 0);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert_eq!((inbox(&mut cluster, DEVICE), shown(&mut cluster, DEVICE)), (vec![given(&old)], Vec::new()));
}

#[test]
fn the_sweep_of_a_route_that_was_called_off_unawares_takes_no_setback_from_the_one_that_stands() {
    let (mut cluster, old) = evacuated("1x1x1x1", "d1", evacuation("d1"));
    say(&mut cluster, DEVICE, &old, Answer::Unable, "Road is cut");
    cluster.cut("ic2");
    cluster.call("d1", cancel(&old)).unwrap();
    cluster.run_for(2 * HOUR);
    let new = cluster.at("ic2").issue(change(&[&old]));
    cluster.heal();
    cluster.run_for(HOUR);
    cluster.restart("ic2", StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(not_safe(&mut cluster, &new), [(DEVICE.to_owned(), WhyNotSafe::Unable)]);
    account_for(&mut cluster, DEVICE, &new);
    assert_eq!(not_safe(&mut cluster, &new), []);
}

#[test]
fn a_route_that_replaces_only_a_retry_takes_the_first_try_off_every_radio() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    cluster.run_for(20 * SECOND);
    let write = Request::Issue { command: evacuation("ic"), key: Some("a".into()) };
    let first = body_of!(Issued)(cluster.call("ic", write.clone()).unwrap()).id;
    cluster.expect_delivery(DEVICE, &first);
    ["d1", "ic2"].into_iter().for_each(|unit| _ = cluster.cut(unit));
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(MINUTE);
    let retry = body_of!(Issued)(cluster.call("ic", write).unwrap()).id;
    assert_ne!(retry, first);
    let new = cluster.at("ic").issue(change(&[&retry]));
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(shown(&mut cluster, DEVICE), [new.as_str()]);
    assert_eq!(Follower::default().shown(&mut cluster, DEVICE), [new.as_str()]);
}

#[test]
fn a_retry_that_outlasts_its_first_try_awaits_a_radio_that_has_only_that() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let write =
        Request::Issue { command: NewCommand { expires_s: Some(180), ..evacuation("d1") }, key: Some("a".into()) };
    let first = body_of!(Issued)(cluster.call("d1", write.clone()).unwrap()).id;
    cluster.run_for(2 * MINUTE);
    cluster.cut(DEVICE);
    cluster.restart("d1", StartDisk::Empty);
    let retry = body_of!(Issued)(cluster.call("d1", write).unwrap()).id;
    assert_ne!(retry, first);
    cluster.run_for(90 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&retry).pending, [DEVICE]);
    cluster.heal();
    expect_all_confirm(&mut cluster, "ic", &retry);
}
