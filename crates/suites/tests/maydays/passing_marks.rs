//! Bug 2530: a list is partial only while maydays are held back, and not until the next frame happens to go.

use echelon_api::{EventClass, NewEvent};
use echelon_radio::LinkOverride;
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

#[test]
fn a_crew_mates_list_is_whole_as_soon_as_the_held_back_maydays_are_in() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        for node in [DEVICE, MATE, CREW] {
            cluster.change_uplink(node, LinkOverride { loss: Some(0.0), ..LinkOverride::default() });
        }
        let cut = cluster.cut(DEVICE);
        let mayday = NewEvent { kind: Some("mayday".into()), ..event(EventClass::Critical, Some("trapped")) };
        (0..3).for_each(|_| _ = cluster.at(DEVICE).emit(mayday.clone()));
        cluster.run_for(20 * SECOND + seed * SECOND / 3);
        cluster.mend(cut);
        cluster.expect("all are listed", |cluster| list(cluster, MATE).maydays.len() == 3);
        assert!(cluster.run_until(SECOND, |cluster| list(cluster, MATE).partial.is_none()), "seed {seed}");
    }
}
