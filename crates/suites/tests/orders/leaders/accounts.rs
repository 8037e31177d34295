//! A leader's account overrides only what that leader had read when giving it.

use super::*;

pub fn account(id: &str, name: &str, remove: bool) -> Request {
    let account = NewAccount { names: vec![name.into()], text: "by voice".into(), remove, ..NewAccount::default() };
    Request::Account { id: id.to_owned(), account, key: None }
}

fn evacuated() -> (Cluster, String) {
    let mut cluster = led("d1");
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(20 * SECOND);
    (cluster, id)
}

pub fn accounted(cluster: &mut Cluster, id: &str) -> Vec<String> {
    cluster.at("d1").roll_call(id).accounted.into_iter().flatten().map(|it| it.device).collect()
}

/// The leader accounts for `FAR` while cut off, and it arrives some two minutes later.
fn account_late(cluster: &mut Cluster, id: &str, meanwhile: impl FnOnce(&mut Cluster)) {
    cluster.cut(DEVICE);
    assert_eq!(ask(cluster, account(id, FAR, false)).unwrap_err().code, ErrorCode::OutcomeUnknown);
    meanwhile(cluster);
    cluster.run_for(2 * MINUTE);
    cluster.heal();
    cluster.expect("the relay has replied", |it| !last_request(it).1);
}

#[test]
fn a_late_account_overrides_no_unable_or_removal_until_its_leader_has_read_that() {
    for (is_removal, has_read_an_earlier_one) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut cluster, id) = evacuated();
        let set_back = |cluster: &mut Cluster| {
            if is_removal {
                cluster.call("d1", account(&id, FAR, false)).unwrap();
                cluster.call("d1", account(&id, FAR, true)).unwrap();
            } else {
                cluster.call(FAR, answer(&id, Answer::Accepted)).unwrap();
                cluster.call(FAR, answer(&id, Answer::Unable)).unwrap();
            }
            cluster.run_for(20 * SECOND);
        };
        if has_read_an_earlier_one {
            set_back(&mut cluster);
        }
        cluster.at(DEVICE).roll_call(&id);
        account_late(&mut cluster, &id, set_back);
        assert_eq!(accounted(&mut cluster, &id), [""; 0], "{is_removal} {has_read_an_earlier_one}");
        assert_eq!(last_request(&mut cluster), (RequestState::NotSent, false));
        let refusal = ask(&mut cluster, account(&id, FAR, false)).unwrap_err();
        assert!(refusal.code == ErrorCode::Conflict && refusal.message.contains(FAR), "{refusal:?}");

        ask(&mut cluster, account(&id, MATE, false)).unwrap();
        cluster.at(DEVICE).roll_call(&id);
        ask(&mut cluster, account(&id, FAR, false)).unwrap();
        assert_eq!(accounted(&mut cluster, &id), [MATE, FAR]);
    }
}

#[test]
fn a_late_account_is_as_old_as_its_request() {
    let (mut cluster, id) = evacuated();
    let asked_at = cluster.now();
    account_late(&mut cluster, &id, |_| {});
    let shown_ms = cluster.at("d1").roll_call(&id).accounted.unwrap()[0].age_ms.unwrap();
    let true_ms = (cluster.now() - asked_at) / MILLISECOND;
    assert!((true_ms - 1..true_ms + 10_000).contains(&shown_ms), "{shown_ms} ms for {true_ms} ms");
}
