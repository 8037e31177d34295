//! A deputy that is added to a running incident.

use std::sync::Arc;

use echelon_incident::TreeChange;

use super::*;

fn deputy(unit: &str, parent: Option<&str>, key: Option<&str>) -> Request {
    let unit = NewUnit { unit: unit.to_owned(), parent: parent.map(str::to_owned), deputy: true, ..NewUnit::default() };
    Request::AddUnit { unit, key: key.map(str::to_owned) }
}

fn add_deputy(cluster: &mut Cluster) -> String {
    let key = key_from(cluster, "ic", deputy("ic2", None, Some("once")));
    cluster.start_new("ic2", &key);
    key
}

#[test]
fn it_commands_those_who_were_behind_a_ridge_when_it_was_added_though_ic_has_died_since() {
    let mut cluster = Cluster::awaiting_deputy("2x1x2x2", 1);
    let before = cluster.at("ic").evacuate("ic");
    call_mayday(&mut cluster, DEVICE);
    cluster.run_for(15 * SECOND);
    cluster.cut(STRIKE);
    cluster.cut("d2");
    add_deputy(&mut cluster);
    cluster.run_for(MINUTE);
    assert_eq!((cluster.at("ic2").roll_call(&before).applied, maydays(&mut cluster, "ic2").total), (DEVICES, 1));

    cluster.kill("ic");
    let order = cluster.at("ic2").evacuate("ic");
    cluster.at("ic2").call(cancel(&before)).unwrap();
    cluster.run_for(30 * SECOND);
    cluster.heal();
    expect_whole_roll_call(&mut cluster, "ic2", &order);
    assert_eq!(cluster.at(DEVICE).doubt_of(&order), None);
    cluster.expect("all have the cancellation", |cluster| cluster.at("ic2").roll_call(&before).pending.is_empty());
}

/// With the last two seeds, a radio was told that the move was saved before it could check the move, and never became level.
#[test]
fn it_outlasts_the_loss_of_every_other_disk() {
    [1, 93, 104].into_iter().for_each(lose_every_other_disk);
}

fn lose_every_other_disk(seed: u64) {
    let mut cluster = Cluster::awaiting_deputy("2x1x2x2", seed);
    let key = add_deputy(&mut cluster);
    expect_agreement(&mut cluster);
    let order = cluster.at("ic2").evacuate("ic");
    cluster.call("ic2", transfer("d1-s1-c2", "d2-s1")).unwrap();
    cluster.relink("d1-s1-c2", "d2-s1");
    cluster.run_for(30 * SECOND);
    for lost in [vec!["ic".to_owned()], cluster.names()] {
        lost.iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
        expect_agreement(&mut cluster);
        expect_whole_roll_call(&mut cluster, "ic", &order);
        cluster.expect_delivery(FAR, &order);
        assert_eq!(parent_at(&mut cluster, "ic", "d1-s1-c2").as_deref(), Some("d2-s1"));
        assert_eq!(key_from(&mut cluster, "ic", deputy("ic2", None, Some("once"))), key);
    }
}

#[test]
fn a_radio_that_it_enrols_in_a_crew_that_it_has_moved_can_start() {
    let mut cluster = Cluster::awaiting_deputy("2x1x2x2", 1);
    add_deputy(&mut cluster);
    expect_agreement(&mut cluster);
    cluster.call("ic2", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    let credentials = enrol_at(&mut cluster, "ic2", "Dozer 3");
    let mut radio = switch_on(&cluster, credentials);
    let order = cluster.at("ic2").evacuate("Dozer 3");
    radio.expect(&mut cluster, "its receipt", |_, cluster| cluster.at("ic2").roll_call(&order).applied == 1);
}

#[test]
fn there_is_one_deputy_at_most_and_ic_can_not_give_a_founding_one_another_key() {
    let mut cluster = Cluster::awaiting_deputy("1x1x1x1", 1);
    assert_eq!(cluster.at("d1").refusal(deputy("ic2", None, None)), ErrorCode::WrongTier);
    assert_eq!(cluster.at("ic").refusal(deputy("ic3", None, None)), ErrorCode::BadRequest);
    assert_eq!(cluster.at("ic").refusal(deputy("ic2", Some("d1"), None)), ErrorCode::BadRequest);
    add_deputy(&mut cluster);
    assert_eq!(cluster.at("ic").refusal(deputy("ic2", None, None)), ErrorCode::Conflict);

    let (incident, authority) = (cluster.incident(), cluster.authority());
    let (tree, ic) = (&incident.tree, authority.credentials(incident.tree.top()));
    let (act, usurper) = ic.for_new_unit(tree.deputy_id(), tree.top(), "ic2", None);
    let change = Arc::new(TreeChange::sign(tree, tree.deputy_id(), act, &ic, &[]));
    let holds_in =
        |incident: &echelon_incident::Incident| [change.is_well_formed(&incident.tree), incident.owns(&usurper)];
    assert_eq!([holds_in(incident), holds_in(&incident.founded_with_deputy(authority))], [[true; 2], [false; 2]]);
}
