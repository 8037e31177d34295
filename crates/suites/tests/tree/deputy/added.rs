//! A deputy that is added to a running incident.

use std::sync::Arc;

use echelon_incident::TreeChange;

use super::*;

fn deputy(cluster: &Cluster, address: Option<&str>) -> (Request, String) {
    let deputy = cluster.authority().add_deputy(&cluster.incident().tree, address.map(str::to_owned));
    (warrant(&deputy.tree_changes[0]), deputy.to_text())
}

fn add_deputy(cluster: &mut Cluster) {
    let (request, key) = deputy(cluster, None);
    cluster.call("ic", request).unwrap();
    cluster.start_new("ic2", &key);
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
    add_deputy(&mut cluster);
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
        cluster.call("ic", deputy(&cluster, None).0).unwrap();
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
fn there_is_one_deputy_at_most_and_ic_can_make_none() {
    let mut cluster = Cluster::awaiting_deputy("1x1x1x1", 1);
    let (incident, authority) = (cluster.incident().clone(), cluster.authority().clone());
    let (tree, ic) = (&incident.tree, authority.credentials(incident.tree.top()));
    let (act, usurper) = ic.for_new_unit(tree.deputy_id(), tree.top(), "ic2", None);
    let change = Arc::new(TreeChange::sign(tree, tree.deputy_id(), act, &ic, &[]));
    assert_eq!(cluster.at("ic").refusal(warrant(&change)), ErrorCode::Forbidden);

    let [first, second] = [None, Some("127.0.0.1:1")].map(|address| deputy(&cluster, address).0);
    assert_eq!(cluster.at("d1").refusal(first), ErrorCode::WrongTier);
    add_deputy(&mut cluster);
    assert_eq!(cluster.at("ic").refusal(second), ErrorCode::Conflict);

    let added = incident.as_known_to(&authority.add_deputy(tree, None)).unwrap();
    for incident in [&*incident, &added, &incident.founded_with_deputy(&authority)] {
        assert!(!change.is_genuine(incident) && !incident.owns(&usurper));
    }
}
