//! What a captured radio or relay can make of who is safe.

use std::sync::Arc;

use echelon_api::{NewUnit, Request};
use echelon_crdt::{Account, CommandId, IdSet, Receipts};
use echelon_node::wire::{Item, Statement};

use super::accounts::{asking, by_voice};
use super::*;

const STRANGER: &str = "d1-s1-c2-u1";

/// The captured node hears an evacuation of everyone from its parent.
fn captured(name: &str, parent: &str) -> (Cluster, Captured, String, CommandId) {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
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
