//! A hosted unit is not a machine: it is no second disk and no witness, and its devices belong to its host.

use echelon_api::*;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

/// Gives a device a new radio, which works directly for a unit and has a link to that unit's relay alone.
fn employ(cluster: &mut Cluster, post: &str, device: &str, unit: &str) {
    let key = key_from(cluster, post, enrolment(NewDevice { replace: true, ..newcomer(device, unit) }));
    cluster.sever(|lower, upper| lower == device && upper != unit);
    cluster.bring_in_range(device, unit);
    cluster.start_new(device, &key);
}

fn with_a_dozer(shape: &str, unit: &str) -> Cluster {
    let mut cluster = Cluster::ready(shape, 1);
    employ(&mut cluster, "ic", DEVICE, unit);
    cluster.expect_service(DEVICE);
    cluster
}

/// Bug 2050.
fn assert_outlasts_its_radio_and_the_disk_of_ic(cluster: &mut Cluster) {
    let [open, over] = ["Rolled over", "Lost"].map(|text| cluster.at(DEVICE).emit(critical("mayday", text)));
    let injury = cluster.at(DEVICE).emit_critical("Broken arm");
    cluster.run_for(10 * SECOND);
    clear(cluster, DEVICE, &over);
    // Each node drops what it need not keep.
    cluster.run_for(25 * MINUTE);
    cluster.kill(DEVICE);
    for node in [CREW, "d1", "d2", "ic"] {
        cluster.restart(node, StartDisk::Empty);
        cluster.run_for(MINUTE);
    }
    expect_open(cluster, &["ic"], &[&open]);
    assert_eq!([open, over, injury].map(|id| cluster.at("ic").has_critical(&id)), [true; 3]);
}

#[test]
fn the_events_of_a_radio_that_works_for_ic_have_a_second_disk() {
    assert_outlasts_its_radio_and_the_disk_of_ic(&mut with_a_dozer("2x1x1x2", "ic"));
}

#[test]
fn so_have_those_of_a_radio_that_was_reassigned_to_ic() {
    let mut cluster = Cluster::ready("2x1x1x2", 1);
    let order = cluster.at("ic").issue(reassignment(DEVICE, "ic"));
    cluster.expect_delivery(DEVICE, &order);
    cluster.sever(|lower, _| lower == DEVICE);
    cluster.bring_in_range(DEVICE, "ic");
    cluster.run_for(MINUTE);
    assert_outlasts_its_radio_and_the_disk_of_ic(&mut cluster);
}

/// Bug 2051.
#[test]
fn a_revocation_that_only_the_posts_hosted_units_have_is_only_here() {
    let mut cluster = with_a_dozer("1x1x1x3", "ic");
    let is_only_here =
        |cluster: &mut Cluster, radio| cluster.call("ic", revocation(radio)).map(body_of!(Revoked)).unwrap().only_here;
    assert!(!is_only_here(&mut cluster, MATE));
    cluster.cut("d1");
    assert!(is_only_here(&mut cluster, "d1-s1-c1-u3"));
}

#[test]
fn a_host_does_not_check_its_bans_against_its_own_disk() {
    let mut cluster = with_a_dozer("1x1x1x2", "d1");
    cluster.partition([&["d1"], &["ic", STRIKE]]);
    cluster.restart("d1", StartDisk::Kept);
    cluster.run_for(MINUTE);
    let doubts = |cluster: &mut Cluster| cluster.call("d1", Request::Bans).map(body_of!(Bans)).unwrap().doubts;
    assert_eq!(doubts(&mut cluster)[0].code, "bans_unchecked");
    cluster.heal();
    cluster.expect("it has checked them", |cluster| doubts(cluster).is_empty());
}

/// Bug 2023.
#[test]
fn a_division_that_is_cut_off_serves_its_first_single_resource_and_does_so_again_on_an_empty_disk() {
    let mut cluster = Cluster::ready("2x1x1x2", 1);
    cluster.cut("d1");
    employ(&mut cluster, "ic", DEVICE, "d1");
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    for _ in 0..2 {
        let order = cluster.at("d1").evacuate("d1");
        cluster.expect_delivery(DEVICE, &order);
        cluster.expect("d1 has the mayday", |cluster| cluster.at("d1").has_critical(&mayday));
        cluster.restart("d1", StartDisk::Empty);
    }
}

/// Bug 2030.
#[test]
fn single_resources_that_two_posts_enrol_while_apart_see_each_others_maydays() {
    let mut cluster = Cluster::changing("1x1x1x3", true, &[], 1);
    cluster.kill("d1");
    cluster.partition([&["ic2"], &["ic"]]);
    employ(&mut cluster, "ic", DEVICE, "d1");
    employ(&mut cluster, "ic2", MATE, "d1");
    cluster.heal();
    cluster.start("d1", StartDisk::Kept);
    cluster.run_for(MINUTE);
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &["d1", MATE], &[&mayday]);
}

/// Bug 2033.
#[test]
fn a_dozer_whose_relay_has_died_is_served_by_ic_if_it_reaches_no_crew() {
    let mut cluster = with_a_dozer("2x1x1x2", "d1");
    cluster.bring_in_range(DEVICE, "ic");
    cluster.kill("d1");
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "Rolled over"));
    let order = cluster.at("ic").evacuate("d1");
    cluster.expect("ic has the mayday", |cluster| cluster.at("ic").has_critical(&mayday));
    cluster.expect_delivery(DEVICE, &order);
    cluster.start("d1", StartDisk::Kept);
    cluster.expect("the roll call is whole", |cluster| {
        let roll = cluster.at("ic").roll_call(&order);
        roll.pending.is_empty() && roll.partial.is_none() && !roll.stale
    });
}

/// Bug 2253.
#[test]
fn a_witness_does_not_give_a_wards_events_as_its_own() {
    let mut cluster = with_a_dozer("2x1x1x2", "ic");
    let id = cluster.at(DEVICE).emit(critical("mayday", "Rolled over"));
    cluster.run_for(10 * SECOND);
    clear(&mut cluster, DEVICE, &id);
    cluster.run_for(MINUTE);
    for (node, shows) in [("ic", true), ("d2", false)] {
        let record = cluster.call(node, Request::Record(RecordQuery::default())).map(body_of!(Record)).unwrap();
        let is_in_record = record.lines.iter().any(|line| line.id.as_ref() == Some(&id));
        assert_eq!([cluster.at(node).has_critical(&id), is_in_record], [shows; 2], "{node}");
    }
}

#[test]
fn a_silent_host_is_named_once() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    employ(&mut cluster, "ic", DEVICE, "ic");
    cluster.run_for(30 * SECOND);
    cluster.kill("ic");
    cluster.restart("ic2", StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic2").status().unheard, ["ic"]);
}

/// Bug 2033.
#[test]
fn a_dozer_whose_relay_has_died_is_served_by_any_unit_that_it_reaches() {
    for host in ["d2", "ic2", STRIKE, "d2-s1"] {
        let mut cluster = Cluster::changing("2x1x1x2", true, &[], 1);
        employ(&mut cluster, "ic", DEVICE, "d1");
        cluster.expect_service(DEVICE);
        cluster.bring_in_range(DEVICE, host);
        cluster.kill("d1");
        let mayday = cluster.at(DEVICE).emit(critical("mayday", "Rolled over"));
        let order = cluster.at("ic").evacuate("ic");
        cluster.expect(host, |cluster| {
            cluster.at("ic").has_critical(&mayday) && !cluster.at(DEVICE).entries_for(&order).is_empty()
        });
        cluster.start("d1", StartDisk::Kept);
        cluster.expect("the roll call is whole", |cluster| {
            let roll = cluster.at("ic").roll_call(&order);
            roll.pending.is_empty() && roll.partial.is_none() && !roll.stale
        });
    }
}

#[test]
fn a_unit_needs_no_other_to_serve_a_stranded_dozer_even_on_an_empty_disk() {
    for (host, dead) in [("ic2", "d1"), ("d1", "ic2")] {
        let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
        employ(&mut cluster, "ic", DEVICE, STRIKE);
        cluster.expect_service(DEVICE);
        cluster.bring_in_range(DEVICE, host);
        ["ic", dead, STRIKE].into_iter().for_each(|node| cluster.kill(node));
        for _ in 0..2 {
            let mayday = cluster.at(DEVICE).emit(critical("mayday", "Rolled over"));
            let order = cluster.at(host).evacuate("d1");
            cluster.expect(host, |cluster| {
                cluster.at(host).has_critical(&mayday) && !cluster.at(DEVICE).entries_for(&order).is_empty()
            });
            cluster.restart(host, StartDisk::Empty);
        }
    }
}

/// Bug 2349.
#[test]
fn a_dozer_leaves_a_berth_that_leads_to_no_post() {
    let mut cluster = with_a_dozer("1x1x1x2", "d1");
    cluster.bring_in_range(DEVICE, STRIKE);
    cluster.kill("d1");
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "Rolled over"));
    let order = cluster.at("ic").evacuate("ic");
    cluster.run_for(MINUTE);
    assert!(cluster.at(DEVICE).status().links.iter().any(|link| link.peer == STRIKE && link.up));
    cluster.bring_in_range(DEVICE, "ic");
    cluster.expect("ic serves it", |cluster| {
        cluster.at("ic").has_critical(&mayday) && !cluster.at(DEVICE).entries_for(&order).is_empty()
    });
}

/// Bug 2350.
#[test]
fn a_roll_call_is_whole_without_a_deputy_that_once_served_a_dozer() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    employ(&mut cluster, "ic", DEVICE, "d1");
    cluster.expect_service(DEVICE);
    cluster.bring_in_range(DEVICE, "ic2");
    cluster.kill("d1");
    let first = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &first);
    cluster.start("d1", StartDisk::Kept);
    cluster.run_for(MINUTE);
    cluster.kill("ic2");
    for _ in 0..2 {
        cluster.run_for(MINUTE);
        let order = cluster.at("ic").evacuate("ic");
        cluster.expect("the roll call is whole", |cluster| {
            let roll = cluster.at("ic").roll_call(&order);
            roll.pending.is_empty() && roll.partial.is_none() && !roll.stale
        });
        cluster.restart("ic", StartDisk::Kept);
    }
}

/// Bug 2286.
#[test]
fn the_reply_to_a_first_direct_move_names_the_host() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let change = UnitChange { parent: Some("d1".to_owned()), direct: true, ..UnitChange::default() };
    let reply = cluster.call("ic", Request::ChangeUnit { name: CREW.to_owned(), change, key: None });
    assert_eq!(reply.map(body_of!(Unit)).unwrap().parent.as_deref(), Some("d1"));
}

/// Bug 2365.
#[test]
fn the_orders_to_a_radio_that_works_for_ic_have_a_second_disk() {
    let mut cluster = with_a_dozer("2x1x1x2", "ic");
    let north = cluster.at("ic").evacuate(DEVICE);
    cluster.expect_delivery(DEVICE, &north);
    cluster.kill(DEVICE);
    cluster.call("ic", cancel(&north)).unwrap();
    let south = cluster.at("ic").evacuate(DEVICE);
    cluster.run_for(25 * MINUTE);
    assert!(!cluster.at("d2").standing().contains(&south));
    cluster.restart("ic", StartDisk::Empty);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    for node in ["ic", DEVICE] {
        let standing = cluster.at(node).standing();
        assert_eq!([&north, &south].map(|id| standing.contains(id)), [false, true], "{node}");
    }
}

/// Bug 2367.
#[test]
fn a_division_s_reader_and_record_get_the_mayday_of_a_ward_that_joins_it() {
    let mut cluster = with_a_dozer("2x1x1x2", "ic");
    let id = cluster.at(DEVICE).emit(critical("mayday", "Rolled over"));
    cluster.run_for(MINUTE);
    cluster.restart("d2", StartDisk::Kept);
    let cursor = cluster.at("d2").page(EventClass::Critical, None).next;
    cluster.at("ic").issue(reassignment(DEVICE, "d2-s1-c1"));
    for _ in 0..2 {
        cluster.run_for(MINUTE);
        for after in [Some(cursor.clone()), None] {
            let events = cluster.at("d2").page(EventClass::Critical, after).events;
            assert_eq!(events.iter().filter(|event| event.id == id).count(), 1);
        }
        let record = cluster.call("d2", Request::Record(RecordQuery::default())).map(body_of!(Record)).unwrap();
        assert_eq!(record.lines.iter().filter(|line| line.id.as_ref() == Some(&id)).count(), 1);
        cluster.restart("d2", StartDisk::Kept);
    }
}
