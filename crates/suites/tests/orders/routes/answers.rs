//! Answers and accounts start afresh with a changed route, but for "unable".

use echelon_api::{Answer, NewAccount, NewAnswer, WhyNotSafe};

use super::*;

pub fn say(cluster: &mut Cluster, device: &str, id: &str, reply: Answer, text: &str) {
    let answer = NewAnswer { reply, text: Some(text.to_owned()), people: None, given: None };
    cluster.call(device, Request::Answer { id: id.to_owned(), answer, key: None }).unwrap();
    cluster.run_for(10 * SECOND);
}

pub fn account_for(cluster: &mut Cluster, device: &str, id: &str) {
    let account = NewAccount { names: vec![device.to_owned()], text: "by voice".to_owned(), ..NewAccount::default() };
    cluster.call("ic", Request::Account { id: id.to_owned(), account, key: None }).unwrap();
}

pub fn not_safe(cluster: &mut Cluster, id: &str) -> Vec<(String, WhyNotSafe)> {
    cluster.at("ic").roll_call(id).not_safe.unwrap().into_iter().map(|it| (it.device, it.why)).collect()
}

#[test]
fn an_unable_stays_in_view_through_changes_of_route_until_that_person_answers_again() {
    let (mut cluster, first) = evacuated("1x1x1x3", "d1", evacuation("d1"));
    say(&mut cluster, DEVICE, &first, Answer::Unable, "Road is cut");
    say(&mut cluster, MATE, &first, Answer::Safe, "Zone 3");
    account_for(&mut cluster, "d1-s1-c1-u3", &first);
    let second = cluster.at("ic").issue(change(&[&first]));
    expect_all_confirm(&mut cluster, "ic", &second);
    let third = cluster.at("ic").issue(change(&[&second]));
    expect_all_confirm(&mut cluster, "ic", &third);
    let roll = cluster.at("ic").roll_call(&third);
    assert_eq!((roll.accepted, roll.safe, roll.accounted), (0, Some(0), Some(Vec::new())));
    assert_eq!(
        (roll.unable, Vec::from_iter(roll.reasons.into_values())),
        (vec![DEVICE.into()], vec!["Road is cut".into()])
    );
    assert_eq!(not_safe(&mut cluster, &third)[0], (DEVICE.to_owned(), WhyNotSafe::Unable));

    say(&mut cluster, DEVICE, &third, Answer::Accepted, "");
    let fourth = cluster.at("ic").issue(change(&[&third]));
    for id in [&third, &fourth] {
        assert_eq!(cluster.at("ic").roll_call(id).unable, [""; 0]);
    }
}

#[test]
fn a_late_unable_to_the_old_route_counts_for_the_new_one_and_a_late_safe_does_not() {
    let (mut cluster, old) = evacuated("1x1x1x2", "ic", evacuation("ic"));
    let new = cluster.at("ic").issue(change(&[&old]));
    expect_all_confirm(&mut cluster, "ic", &new);
    say(&mut cluster, DEVICE, &new, Answer::Safe, "");
    say(&mut cluster, DEVICE, &old, Answer::Unable, "");
    say(&mut cluster, MATE, &old, Answer::Safe, "");
    assert_eq!(
        not_safe(&mut cluster, &new),
        [(DEVICE.into(), WhyNotSafe::Unable), (MATE.into(), WhyNotSafe::NoAnswer)]
    );
}

#[test]
fn an_account_holds_only_if_its_writer_knew_of_an_unable_on_the_old_route() {
    let (mut cluster, old) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    cluster.cut(DEVICE);
    let new = cluster.at("ic").issue(change(&[&old]));
    account_for(&mut cluster, DEVICE, &new);
    say(&mut cluster, DEVICE, &old, Answer::Unable, "Road is cut");
    assert_eq!(not_safe(&mut cluster, &new), []);
    cluster.heal();
    cluster.expect("it is in view", |it| not_safe(it, &new) == [(DEVICE.to_owned(), WhyNotSafe::Unable)]);
    account_for(&mut cluster, DEVICE, &new);
    assert_eq!(not_safe(&mut cluster, &new), []);
}
