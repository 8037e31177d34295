//! A node that has missed one clearing is not sent all those that came before.

use echelon_api::{MaydaysQuery, Reply, Request};
use echelon_incident::Settings;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

fn is_current(cluster: &mut Cluster) -> bool {
    matches!(cluster.call(MATE, Request::Maydays(MaydaysQuery::default())), Ok(Reply::Maydays(list)) if !list.stale)
}

/// With 64, the one that it misses is the first for which the two ends lay their digests out differently.
#[test]
fn a_team_mate_that_misses_one_of_a_device_s_many_clearings_catches_up_in_time() {
    for count in [64, 65, 650, 2_500] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        for _ in 0..count {
            let id = cluster.at(DEVICE).emit(critical("mayday", "pocket"));
            clear(&mut cluster, DEVICE, &id);
            cluster.run_for(SECOND / 2);
        }
        let id = cluster.at(DEVICE).emit(critical("mayday", "pocket"));
        cluster.run_for(2 * MINUTE);
        assert_eq!(list(&mut cluster, MATE).total, 1);
        cluster.kill(MATE);
        clear(&mut cluster, DEVICE, &id);
        cluster.run_for(20 * SECOND);

        let before: u64 = cluster.air_bytes(MATE).iter().sum();
        cluster.start(MATE, StartDisk::Kept);
        cluster.expect(&format!("the mate is current after {count}"), is_current);
        assert_eq!(list(&mut cluster, MATE).total, 0);
        let bytes = cluster.air_bytes(MATE).iter().sum::<u64>() - before;
        assert!(count == 64 || bytes < 20_000, "{bytes} B after {count}");
    }
}

#[test]
fn with_no_strike_team_and_no_ring_another_crew_gets_all_of_a_caller_s_maydays_and_their_clearings() {
    const MAYDAYS: u64 = 100;
    let mut cluster = ready_with("1x1x2x1", Settings { neighbours: false, ..Settings::default() });
    cluster.kill(STRIKE);
    cluster.run_for(MINUTE);
    let ids: Vec<_> = (0..MAYDAYS).map(|_| cluster.at(DEVICE).emit(critical("mayday", "trapped"))).collect();
    cluster.run_for(MINUTE);
    assert_eq!([CREW, "d1-s1-c2-u1"].map(|node| list(&mut cluster, node).total), [MAYDAYS; 2]);
    ids.iter().for_each(|id| _ = clear(&mut cluster, DEVICE, id));
    cluster.run_for(MINUTE);
    assert_eq!([CREW, "d1-s1-c2-u1"].map(|node| list(&mut cluster, node).total), [0; 2]);
}

#[test]
fn with_no_strike_team_and_no_ring_another_crew_gets_the_clearings_that_it_missed_in_a_restart() {
    const MAYDAYS: u64 = 40;
    let (other_crew, its_radio) = ("d1-s1-c2", "d1-s1-c2-u1");
    for (off_for, caller_restarts) in [(5 * SECOND, false), (5 * MINUTE, false), (5 * SECOND, true)] {
        let mut cluster = ready_with("1x1x2x1", Settings { neighbours: false, ..Settings::default() });
        cluster.sever(|lower, upper| lower == its_radio && upper != other_crew);
        cluster.kill(STRIKE);
        cluster.run_for(MINUTE);
        let ids: Vec<_> = (0..MAYDAYS).map(|_| cluster.at(DEVICE).emit(critical("mayday", "trapped"))).collect();
        cluster.expect("all are listed", |cluster| list(cluster, its_radio).total == MAYDAYS);
        cluster.run_for(10 * SECOND);
        cluster.kill(other_crew);
        ids.iter().for_each(|id| _ = clear(&mut cluster, DEVICE, id));
        cluster.run_for(off_for);
        if caller_restarts {
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        cluster.start(other_crew, StartDisk::Kept);
        cluster.run_for(MINUTE);
        let totals = [CREW, other_crew, its_radio].map(|node| list(&mut cluster, node).total);
        assert_eq!(totals, [0; 3], "off for {off_for} µs");
    }
}
