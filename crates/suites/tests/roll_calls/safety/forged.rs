//! What a captured radio or relay can make of who is safe.

use std::sync::Arc;

use echelon_api::{NewDevice, NewUnit, Request};
use echelon_crdt::{Account, CommandId, IdSet, Receipts};
use echelon_node::wire::{Item, Statement};

use super::accounts::{asking, by_voice};
use super::*;

const STRANGER: &str = "d1-s1-c2-u1";
const OTHER_STRANGER: &str = "d1-s1-c2-u2";

/// The captured node hears an evacuation of everyone from its parent.
fn captured(name: &str, parent: &str) -> (Cluster, Captured, String, CommandId) {
    captured_in(Cluster::ready("1x1x2x2", 1), name, parent)
}

fn captured_in(mut cluster: Cluster, name: &str, parent: &str) -> (Cluster, Captured, String, CommandId) {
    let mut captured = Captured::take(&mut cluster, name);
    captured.link(&mut cluster, parent);
    let order = cluster.at("ic").evacuate("ic");
    let find = |captured: &Captured| {
        captured.heard.iter().find_map(|(_, item)| if let Item::Command { id, .. } = item { Some(*id) } else { None })
    };
    captured.expect(&mut cluster, "it hears the order", |captured, _| find(captured).is_some());
    let id = find(&captured).unwrap();
    (cluster, captured, order, id)
}

/// Signed with the captured key.
fn account(cluster: &Cluster, captured: &Captured, id: CommandId, unit: &str, device: &str) -> Item {
    let mut account = Account {
        unit: cluster.id(unit),
        leader: None,
        is_removal: false,
        devices: IdSet::of(cluster.id(device).0),
        text: "forged".into(),
        after_s: None,
        knew: Vec::new(),
        follows: Vec::new(),
        signature: [0; 64].into(),
    };
    account.signature = Statement::Account(id, &account).sign(&captured.credentials.signing_key());
    Item::Account { id, account: Arc::new(account) }
}

#[test]
fn a_captured_radio_makes_no_one_else_safe_and_accounts_for_no_one() {
    let (mut cluster, mut radio, order, id) = captured(DEVICE, CREW);
    let safe = Item::Receipts { id, rung: Receipts::SAFE, devices: IdSet::of(cluster.id(MATE).0) };
    for lie in [safe, account(&cluster, &radio, id, CREW, MATE)] {
        assert_refused(&mut cluster, &mut radio, CREW, "items_unauthorised", lie);
    }
    radio.run_for(&mut cluster, 10 * SECOND);
    assert_eq!(not_safe(&read(&mut cluster, "ic", &order).unwrap()).len(), 4);
}

#[test]
fn a_captured_relay_accounts_only_in_its_own_name_and_for_its_own_devices() {
    let (mut cluster, mut relay, order, id) = captured(CREW, STRIKE);
    let as_ic = account(&cluster, &relay, id, "ic", DEVICE);
    assert_refused(&mut cluster, &mut relay, STRIKE, "signatures_refused", as_ic);
    let own = [STRANGER, MATE].map(|device| account(&cluster, &relay, id, CREW, device));
    relay.say(&mut cluster, STRIKE, &own);
    relay.run_for(&mut cluster, 10 * SECOND);
    let accounted = read(&mut cluster, "ic", &order).unwrap().accounted.unwrap();
    assert_eq!(Vec::from_iter(accounted.iter().map(|row| (&*row.device, &*row.by))), [(MATE, CREW)]);
}

/// A post that has lost its disk gets an honest relay's records in any order. A captured one lets the test choose it.
#[test]
fn an_account_that_comes_before_the_move_which_makes_it_count_gets_its_line_then() {
    for is_restarted in [false, true] {
        let (mut cluster, mut relay, order, id) = captured(CREW, STRIKE);
        let early = [STRANGER, OTHER_STRANGER].map(|device| account(&cluster, &relay, id, CREW, device));
        let own = account(&cluster, &relay, id, CREW, MATE);
        relay.say(&mut cluster, STRIKE, &early);
        relay.say(&mut cluster, STRIKE, &[own]);
        relay.run_for(&mut cluster, 20 * SECOND);
        if is_restarted {
            cluster.restart("ic", StartDisk::Kept);
            relay.run_for(&mut cluster, 30 * SECOND);
        }
        assert_eq!(record(&mut cluster, STRANGER, &order), []);

        cluster.call(STRANGER, place(CREW)).unwrap();
        expect_accounted_on_record(&mut cluster, &order, &[MATE, STRANGER]);
        let new = NewDevice { crew: Some(CREW.to_owned()), ..replacement(OTHER_STRANGER) };
        enrol(&mut cluster, new);
        expect_accounted_on_record(&mut cluster, &order, &[MATE, STRANGER, OTHER_STRANGER]);
    }
}

#[test]
fn an_account_that_comes_before_its_crews_move_gets_its_line_then() {
    let (mut cluster, mut relay, order, id) = captured_in(Cluster::ready("1x2x1x1", 1), STRIKE, "d1");
    let early = account(&cluster, &relay, id, STRIKE, "d1-s2-c1-u1");
    relay.say(&mut cluster, "d1", &[early]);
    relay.run_for(&mut cluster, 10 * SECOND);
    assert_eq!(record(&mut cluster, "d1-s2-c1-u1", &order), []);
    cluster.call("ic", transfer("d1-s2-c1", STRIKE)).unwrap();
    expect_accounted_on_record(&mut cluster, &order, &["d1-s2-c1-u1"]);
}

/// As soon as `ic` shows just these as accounted for, each has one line.
#[track_caller]
fn expect_accounted_on_record(cluster: &mut Cluster, order: &str, devices: &[&str]) {
    cluster.expect("the accounts count", |cluster| {
        let rows = read(cluster, "ic", order).and_then(|call| call.accounted).unwrap_or_default();
        rows.iter().map(|row| &*row.device).eq(devices.iter().copied())
    });
    for device in devices {
        assert_eq!(record(cluster, device, order), [(Recorded::Accounted, "forged".to_owned())], "{device}");
    }
}

#[test]
fn a_relays_accounts_end_once_it_is_called_stolen_and_outlast_a_plain_replacement() {
    for (stolen, expected) in [(true, &[(DEVICE, NoAnswer)][..]), (false, &[])] {
        let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
        cluster.call(STRIKE, asking(&id, by_voice(&[DEVICE]))).unwrap();
        expect_not_safe(&mut cluster, &id, &[]);
        cluster.kill(STRIKE);
        let unit = NewUnit { unit: STRIKE.to_owned(), replace: true, stolen, ..NewUnit::default() };
        let key = key_from(&mut cluster, "ic", Request::AddUnit { unit, key: None });
        cluster.start_new(STRIKE, &key);
        cluster.run_for(2 * MINUTE);
        expect_not_safe(&mut cluster, &id, expected);
        assert_eq!(not_safe(&read(&mut cluster, STRIKE, &id).unwrap()), expected);
    }
}
