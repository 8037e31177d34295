//! A person is sought where their old radio was, until the spare is known to have reached them.

use echelon_api::UnitQuery;

use super::*;

/// On the roll call and on the map, which agree.
#[track_caller]
fn latitude(cluster: &mut Cluster, id: &str) -> Option<f64> {
    cluster.run_for(30 * SECOND);
    let on_roll = read(cluster, "ic", id).unwrap().not_safe.unwrap()[0].position.map(|at| at.lat);
    let map = body_of!(Whereabouts)(cluster.call("ic", Request::Whereabouts(UnitQuery::default())).unwrap());
    assert_eq!(map.devices.lat, [on_roll]);
    on_roll
}

#[test]
fn a_spares_position_is_not_its_holders_until_it_answers_and_the_old_mayday_is_cleared() {
    for has_called in [false, true] {
        let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
        cluster.at(DEVICE).emit(fix(39.75));
        let mayday = has_called.then(|| cluster.at(DEVICE).emit(critical("mayday", "tree strike")));
        cluster.run_for(20 * SECOND);
        cluster.kill(DEVICE);
        let spare = body_of!(Enrolled)(cluster.call("ic", enrolment(replacement(DEVICE))).unwrap());
        assert_eq!(latitude(&mut cluster, &id), Some(39.75));

        cluster.start_new(DEVICE, &spare.key);
        cluster.run_for(30 * SECOND);
        cluster.at(DEVICE).emit(fix(39.65));
        cluster.restart("ic", StartDisk::Kept);
        cluster.run_for(2 * MINUTE);
        assert_eq!(latitude(&mut cluster, &id), Some(39.75));
        let doubts = read(&mut cluster, "ic", &id).unwrap().command.doubts;
        assert!(doubts.iter().any(|it| it.code == "maybe_without_spare" && it.names == [DEVICE]), "{doubts:?}");

        cluster.call(DEVICE, answer(&id, Answer::Accepted)).unwrap();
        if let Some(mayday) = mayday {
            assert_eq!(latitude(&mut cluster, &id), Some(39.75));
            clear(&mut cluster, "ic", &mayday);
        }
        assert_eq!(latitude(&mut cluster, &id), Some(39.65));
    }
}

#[test]
fn a_spare_in_a_crew_that_the_order_is_not_for_is_followed_there_and_everywhere_after_an_account() {
    let (mut cluster, id) = ordered("1x1x2x1", evacuation(CREW));
    cluster.at(DEVICE).emit(fix(39.75));
    cluster.run_for(20 * SECOND);
    cluster.kill(DEVICE);
    let elsewhere = echelon_api::NewDevice { replace: true, ..newcomer(DEVICE, "d1-s1-c2") };
    let spare = body_of!(Enrolled)(cluster.call("ic", enrolment(elsewhere)).unwrap());
    cluster.start_new(DEVICE, &spare.key);
    cluster.run_for(MINUTE);
    cluster.at(DEVICE).emit(fix(39.65));
    let on_map = |cluster: &mut Cluster, node| {
        cluster.run_for(30 * SECOND);
        let map = body_of!(Whereabouts)(cluster.call(node, Request::Whereabouts(UnitQuery::default())).unwrap());
        map.devices.lat.into_iter().flatten().next()
    };
    assert_eq!(["ic", "d1-s1-c2"].map(|node| on_map(&mut cluster, node)), [Some(39.75), Some(39.65)]);
    cluster.call("ic", accounts::asking(&id, accounts::by_voice(&[DEVICE]))).unwrap();
    assert_eq!(["ic", "d1"].map(|node| on_map(&mut cluster, node)), [Some(39.65); 2]);
}
