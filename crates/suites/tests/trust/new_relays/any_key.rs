//! Any relay that a unit has had can be called stolen, however late, and whatever it has signed.

use echelon_incident::Credentials;

use super::*;

fn clear(id: &str) -> Request {
    Request::ClearMayday { id: id.to_owned(), clearing: Clearing::default(), key: None }
}

#[test]
fn a_retired_units_stolen_relay_neither_cancels_nor_reads() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let order = cluster.at(STRIKE).evacuate(CREW);
    cluster.run_for(20 * SECOND);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.relink(STRIKE, "d2");
    let backup = cluster.snapshot("d1");
    cluster.run_for(MINUTE);
    cluster.call("ic", retirement("d1", false)).unwrap();
    assert_eq!(cluster.at("ic").refusal(new_relay("d1", false, None)), ErrorCode::NotFound);
    key_from(&mut cluster, "ic", new_relay("d1", true, None));
    cluster.run_for(20 * SECOND);

    cluster.cut("d1");
    cluster.restart("d1", backup);
    cluster.call("d1", cancel(&order)).unwrap();
    cluster.heal();
    let later = cluster.at("ic").issue(notice("ic"));
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&order), [EntryType::Applied]);
    assert!(!cluster.at("d1").standing().contains(&later));
}

/// Teams keep no history of other divisions' units, and a post's certificate is all that an added unit needs to link.
#[test]
fn a_team_that_has_forgotten_a_retired_unit_learns_of_its_theft_and_keeps_that() {
    let mut cluster = Cluster::ready("2x2x1x1", 1);
    let stolen = Credentials::from_text(&key_from(&mut cluster, "ic", addition("Visitors", STRIKE))).unwrap();
    cluster.call("ic", retirement("Visitors", true)).unwrap();
    cluster.run_for(12 * MINUTE);
    assert_eq!(cluster.at("d2-s1").counter("held_tree_changes"), 0);
    let spare = Credentials::from_text(&key_from(&mut cluster, "ic", new_relay("Visitors", true, None))).unwrap();
    let of_visitors = spare.tree_changes.iter().filter(|change| change.unit == stolen.node).count() as u64;
    for disk in [StartDisk::Kept, StartDisk::Empty] {
        for span in [MINUTE, 12 * MINUTE] {
            cluster.run_for(span);
            assert_eq!(cluster.at("d2-s1").counter("held_tree_changes"), of_visitors);
            assert_eq!(units_at(&mut cluster, "d2-s1").units, units_at(&mut cluster, "ic").units);
        }
        cluster.restart("d2-s1", disk);
    }
}

#[test]
fn a_theft_that_is_learned_after_a_replacement_voids_what_the_thief_signs_and_no_more() {
    let mut cluster = Cluster::ready("1x2x1x1", 1);
    let genuine = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(20 * SECOND);
    cluster.cut(STRIKE);
    let [.., key] = [false, false, true].map(|stolen| key_from(&mut cluster, "ic", new_relay(STRIKE, stolen, None)));
    let mayday = cluster.at(DEVICE).emit(NewEvent::mayday("trapped".to_owned(), None));
    cluster.run_for(10 * SECOND);
    cluster.call(STRIKE, clear(&mayday)).unwrap();
    let forged = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(30 * SECOND);

    cluster.start_new(STRIKE, &key);
    cluster.heal();
    cluster.expect("the alarm", |cluster| alarms(cluster, "ic", "stolen_order").contains(&forged));
    cluster.expect("the mayday is open", |cluster| open_maydays(cluster, "ic") == 1);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").standing(), [genuine]);
}

#[test]
#[ignore = "slow"]
fn a_relay_that_has_cleared_a_seasons_maydays_is_called_stolen_and_they_stay_cleared() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for _ in 0..28 {
        let calls = [(); 50].map(|()| cluster.at(DEVICE).emit(NewEvent::mayday("help".to_owned(), None)));
        cluster.expect("they arrive", |cluster| open_maydays(cluster, "d1") == 50);
        calls.iter().for_each(|id| _ = cluster.call("d1", clear(id)).unwrap());
        cluster.run_for(30 * SECOND);
    }
    cluster.run_for(MINUTE);
    let key = key_from(&mut cluster, "ic", new_relay("d1", true, None));
    cluster.start_new("d1", &key);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect("it is confirmed", |cluster| cluster.at("ic").roll_call(&order).applied == 1);
    cluster.run_for(3 * MINUTE);
    assert_eq!(["ic", CREW, DEVICE].map(|node| open_maydays(&mut cluster, node)), [0; 3]);
}
