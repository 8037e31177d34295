//! A unit's account of those whose radios can't say that they are safe.

use echelon_api::{NewAccount, NewDevice};

use super::*;

pub fn asking(id: &str, account: NewAccount) -> Request {
    Request::Account { id: id.to_owned(), account, key: None }
}

pub fn by_voice(names: &[&str]) -> NewAccount {
    NewAccount {
        names: names.iter().map(|&name| name.to_owned()).collect(),
        text: "by voice".into(),
        ..Default::default()
    }
}

fn removal(id: &str, name: &str) -> Request {
    asking(id, NewAccount { remove: true, text: String::new(), ..by_voice(&[name]) })
}

#[test]
fn a_dead_radio_is_accounted_for_under_the_units_name_until_that_is_taken_back() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    cluster.kill(DEVICE);
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Silent)]);
    for (by, remover) in [(CREW, "ic2"), ("ic", STRIKE), ("ic2", "ic2")] {
        cluster.call(by, asking(&id, by_voice(&[DEVICE]))).unwrap();
        cluster.run_for(20 * SECOND);
        for node in ["ic", "ic2", CREW] {
            let call = read(&mut cluster, node, &id).unwrap();
            let [row] = call.accounted.as_deref().unwrap() else { panic!("{call:?}") };
            assert_eq!(
                (&*row.device, &*row.by, &*row.text, call.safe, call.accepted),
                (DEVICE, by, "by voice", Some(0), 0)
            );
            assert!((17_000..24_000).contains(&row.age_ms.unwrap()), "{row:?}");
        }
        cluster.call(remover, removal(&id, DEVICE)).unwrap();
        expect_not_safe(&mut cluster, &id, &[(DEVICE, Silent)]);
        cluster.run_for(10 * SECOND);
    }
    let lines = Vec::from_iter(record(&mut cluster, DEVICE, &id).into_iter().map(|(what, _)| what));
    assert_eq!(lines, [Recorded::Accounted, Recorded::AccountRemoved].repeat(3));
}

#[test]
fn an_account_outlasts_the_unable_that_its_writer_knew_and_no_other() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    cluster.call(DEVICE, answer(&id, Answer::Unable)).unwrap();
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Unable)]);
    cluster.cut(DEVICE);
    cluster.call(DEVICE, answer(&id, Answer::Unable)).unwrap();
    cluster.call("ic", asking(&id, by_voice(&[DEVICE]))).unwrap();
    expect_not_safe(&mut cluster, &id, &[]);
    cluster.heal();
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Unable)]);

    cluster.call("ic", asking(&id, by_voice(&[DEVICE]))).unwrap();
    cluster.call(DEVICE, answer(&id, Answer::Accepted)).unwrap();
    cluster.run_for(20 * SECOND);
    expect_not_safe(&mut cluster, &id, &[]);
}

#[test]
fn an_account_waits_for_an_open_mayday_to_be_cleared() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "burned"));
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Mayday)]);
    let saved = body_of!(Accounted)(cluster.call("ic", asking(&id, by_voice(&[DEVICE]))).unwrap());
    assert_eq!(saved.maydays, [DEVICE]);
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Mayday)]);
    clear(&mut cluster, "ic", &mayday);
    expect_not_safe(&mut cluster, &id, &[]);
}

#[test]
fn a_removal_ends_an_account_that_was_given_out_of_its_reach() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    cluster.call("ic", asking(&id, by_voice(&[DEVICE]))).unwrap();
    cluster.partition([&["ic", "ic2"], &["d1", STRIKE, CREW, DEVICE]]);
    cluster.call("ic", removal(&id, DEVICE)).unwrap();
    cluster.call("d1", asking(&id, by_voice(&[DEVICE]))).unwrap();
    cluster.run_for(30 * SECOND);
    cluster.heal();
    cluster.run_for(MINUTE);
    expect_not_safe(&mut cluster, &id, &[(DEVICE, NoAnswer)]);
    assert_eq!(tally(&mut cluster, "d1").not_safe, Some(1));
}

#[test]
fn accounts_and_removals_outlast_restarts_and_lost_disks() {
    let (mut cluster, id) = ordered("1x1x1x2", evacuation("ic"));
    cluster.cut("ic");
    cluster.call("ic", asking(&id, by_voice(&[DEVICE, MATE]))).unwrap();
    cluster.restart("ic", StartDisk::Kept);
    cluster.heal();
    expect_not_safe(&mut cluster, &id, &[]);
    assert_eq!(record(&mut cluster, MATE, &id), [(Recorded::Accounted, "by voice".to_owned())]);
    let old = cluster.snapshot("ic");
    cluster.call("ic", removal(&id, MATE)).unwrap();
    cluster.run_for(20 * SECOND);
    for disk in [old, StartDisk::Empty] {
        cluster.restart("ic2", StartDisk::Empty);
        cluster.restart("ic", disk);
        for _ in 0..300 {
            cluster.run_for(SECOND / 10);
            let call = read(&mut cluster, "ic", &id).filter(|call| !call.stale);
            assert!(call.as_ref().is_none_or(|call| !not_safe(call).is_empty()), "{call:?}");
        }
        expect_not_safe(&mut cluster, &id, &[(MATE, NoAnswer)]);
    }
}

#[test]
fn a_kind_names_all_its_targets_and_an_account_follows_a_person_to_a_new_radio() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    for name in ["Hawk 1", "Hawk 2"] {
        enrol(&mut cluster, NewDevice { kind: Some("drone".into()), ..newcomer(name, CREW) });
    }
    let drones = NewAccount { kind: Some("Drone".into()), ..by_voice(&[DEVICE]) };
    let saved = body_of!(Accounted)(cluster.call("ic", asking(&id, drones)).unwrap());
    assert_eq!(saved.devices.len(), 3);
    enrol(&mut cluster, replacement(DEVICE));
    cluster.run_for(20 * SECOND);
    expect_not_safe(&mut cluster, &id, &[]);
    cluster.call("ic", removal(&id, DEVICE)).unwrap();
    expect_not_safe(&mut cluster, &id, &[(DEVICE, LacksOrder)]);
}

#[test]
fn bad_accounts_are_refused_whole() {
    let (mut cluster, id) = ordered("1x2x2x1", evacuation(STRIKE));
    let (other, outsider) = (cluster.at("ic").issue(notice("ic")), "d1-s2-c1-u1");
    let of = |account| asking(&id, account);
    for (node, request, code, cause) in [
        ("ic", of(by_voice(&[DEVICE, outsider])), ErrorCode::BadRequest, "is no target"),
        ("ic", of(by_voice(&[DEVICE, "nobody"])), ErrorCode::NotFound, "knows no"),
        ("ic", of(by_voice(&[CREW])), ErrorCode::BadRequest, "is a unit"),
        ("ic", of(by_voice(&[])), ErrorCode::BadRequest, "of no one"),
        ("ic", of(by_voice(&[DEVICE; 501])), ErrorCode::TooLarge, "the most is 500"),
        ("ic", of(NewAccount { text: " ".into(), ..by_voice(&[DEVICE]) }), ErrorCode::BadRequest, "no text"),
        ("ic", of(NewAccount { kind: Some("drone".into()), ..by_voice(&[DEVICE]) }), ErrorCode::NotFound, "kind"),
        ("ic", removal(&id, DEVICE), ErrorCode::Conflict, "no account"),
        ("ic", asking(&other, by_voice(&[DEVICE])), ErrorCode::BadRequest, "no evacuation"),
        ("d1-s1-c2", of(by_voice(&[DEVICE])), ErrorCode::Forbidden, "not under"),
        (DEVICE, of(by_voice(&[DEVICE])), ErrorCode::WrongTier, "a device can't"),
    ] {
        let refusal = cluster.call(node, request).unwrap_err();
        assert!(refusal.code == code && refusal.message.contains(cause), "{refusal}, and not {cause}");
    }
    cluster.run_for(10 * SECOND);
    expect_not_safe(&mut cluster, &id, &[(DEVICE, NoAnswer), ("d1-s1-c2-u1", NoAnswer)]);
}
