//! Whom a replacement is for.

use echelon_api::Area;

use super::*;

const TEAM_MATE: &str = "d1-s1-c2-u1";

fn applied(cluster: &mut Cluster, node: &str, id: &str) -> Vec<String> {
    expect_all_confirm(cluster, node, id);
    cluster.run_for(20 * SECOND);
    let names = cluster.at(node).roll_call(id).applied_names.unwrap();
    let devices = cluster.names().into_iter().filter(|name| name.contains("-u"));
    assert_eq!(Vec::from_iter(devices.filter(|device| !cluster.at(device).entries_for(id).is_empty())), names);
    names
}

#[test]
fn it_keeps_the_list_or_the_name_and_binds_newcomers_as_the_old_order_would() {
    let list = NewCommand { targets: vec![CREW.into(), "d1-s2-c1-u1".into()], ..evacuation("") };
    for (order, names) in [(list, &[DEVICE, TEAM_MATE, "d1-s2-c1-u1"][..]), (evacuation(DEVICE), &[DEVICE])] {
        let (mut cluster, old) = evacuated("1x2x2x1", "d1", order);
        let new = cluster.at("ic").issue(change(&[&old]));
        expect_all_confirm(&mut cluster, "ic", &new);
        cluster.walk(TEAM_MATE, CREW);
        cluster.call(TEAM_MATE, place(CREW)).unwrap();
        cluster.run_for(20 * SECOND);
        assert_eq!(applied(&mut cluster, "ic", &new), names);
        assert_eq!(cluster.at(TEAM_MATE).entries_for(&old), []);
    }
}

#[test]
fn a_named_radio_that_left_the_first_issuers_unit_without_the_order_is_not_bound_by_a_posts_replacement() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    cluster.cut("d1");
    cluster.walk(DEVICE, "d2-s1-c1");
    cluster.call(DEVICE, place("d2-s1-c1")).unwrap();
    let old = cluster.at("d1").evacuate(DEVICE);
    cluster.run_for(MINUTE);
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.at("ic").issue(change(&[&old]));
    cluster.run_for(MINUTE);
    assert_eq!(inbox(&mut cluster, DEVICE), []);
}

#[test]
fn one_who_has_left_the_area_by_the_old_route_gets_the_new_one_and_one_who_was_never_in_it_does_not() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let report = |cluster: &mut Cluster, lats: [f64; 2]| {
        for _ in 0..5 {
            [DEVICE, MATE].into_iter().zip(lats).for_each(|(device, lat)| _ = cluster.at(device).emit(fix(lat)));
            cluster.run_for(SECOND);
        }
    };
    report(&mut cluster, [39.95, 40.1]);
    let ring = vec![[-112.1, 39.9], [-111.9, 39.9], [-111.9, 40.0], [-112.1, 40.0], [-112.1, 39.9]];
    let old = cluster.at("ic").issue(NewCommand { area: Some(Area { coordinates: vec![ring] }), ..evacuation("ic") });
    expect_all_confirm(&mut cluster, "ic", &old);
    report(&mut cluster, [40.1; 2]);
    let new = cluster.at("ic").issue(change(&[&old]));
    assert_eq!(applied(&mut cluster, "ic", &new), [DEVICE]);
    assert_eq!(cluster.at("ic").roll_call(&new).outside_names.unwrap(), [MATE]);
}

#[test]
fn it_follows_the_crew_that_the_old_order_follows_and_not_one_that_had_left_before() {
    for has_old_route in [false, true] {
        let mut cluster = Cluster::changing("2x1x3x1", false, &[], 1);
        let depart = |cluster: &mut Cluster, crew| {
            cluster.call("ic", transfer(crew, "d2-s1")).unwrap();
            cluster.relink(crew, "d2-s1");
            cluster.run_for(MINUTE);
        };
        depart(&mut cluster, "d1-s1-c2");
        (!has_old_route).then(|| cluster.cut(DEVICE));
        let old = cluster.at("d1").evacuate("d1");
        cluster.run_for(20 * SECOND);
        depart(&mut cluster, CREW);
        let issued = body_of!(Issued)(cluster.call("ic", issue(change(&[&old]))).unwrap());
        cluster.run_for(20 * SECOND);
        cluster.heal();
        assert_eq!(applied(&mut cluster, "ic", &issued.id), [DEVICE, "d1-s1-c3-u1"], "{has_old_route}");
        assert_eq!(issued.devices, Some(2));
        assert_eq!(cluster.at(DEVICE).entries_for(&old).len(), usize::from(has_old_route));
    }
}

#[test]
fn it_goes_after_a_radio_that_has_walked_away_with_the_old_route() {
    for (crew, is_known) in [("d1-s1-c2", true), ("d2-s1-c1", true), ("d2-s1-c1", false)] {
        let (mut cluster, old) = evacuated("2x1x2x1", STRIKE, evacuation(CREW));
        (!is_known).then(|| cluster.cut(DEVICE));
        cluster.walk(DEVICE, crew);
        cluster.call(DEVICE, place(crew)).unwrap();
        cluster.run_for(MINUTE);
        let new = cluster.at(STRIKE).issue(change(&[&old]));
        assert_one_card_for(&mut cluster, DEVICE, 3 * SECOND);
        cluster.heal();
        cluster.expect_delivery(DEVICE, &new);
        assert_eq!(applied(&mut cluster, STRIKE, &new), [DEVICE], "{crew}");
        cluster.call(STRIKE, cancel(&new)).unwrap();
        cluster.expect("it is off", |it| shown(it, DEVICE).is_empty());
    }
}

#[test]
fn it_reaches_the_old_routes_issuer_though_its_only_target_has_left() {
    let (mut cluster, old) = evacuated("2x1x1x1", CREW, evacuation(DEVICE));
    cluster.walk(DEVICE, "d2-s1-c1");
    cluster.call(DEVICE, place("d2-s1-c1")).unwrap();
    cluster.run_for(MINUTE);
    let new = cluster.at("ic").issue(change(&[&old]));
    cluster.expect_delivery(DEVICE, &new);
    for restarts in [false, true] {
        restarts.then(|| cluster.restart(CREW, StartDisk::Empty));
        cluster.run_for(MINUTE);
        for node in [CREW, STRIKE, "d1"] {
            assert_eq!(cluster.at(node).roll_call(&old).command.state, CommandState::Replaced, "on {node}");
        }
    }
    cluster.call("ic", cancel(&new)).unwrap();
    assert_forgotten(&mut cluster);
}
