//! Each end of a link keeps the readings that the next ones are coded against. They must stay alike, and not pile up.

use echelon_api::{Request, body_of};
use echelon_node::wire::{Item, Remark};
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

/// Bug 1835. The crew drops the leavers' bases meanwhile, and they need new ones when they come back.
#[test]
fn a_crew_that_many_radios_have_passed_through_keeps_lists_whole() {
    let mut cluster = Cluster::ready("1x1x2x20", 1);
    let movers = Vec::from_iter((2..=20).map(|number| format!("{CREW}-u{number}")));
    let move_to = |cluster: &mut Cluster, crew: &str| {
        for mover in &movers {
            cluster.walk(mover, crew);
            cluster.call(mover, place(crew)).unwrap();
        }
    };
    movers.iter().for_each(|mover| _ = cluster.at(mover).emit(fix(34.5)));
    cluster.run_for(20 * SECOND);
    move_to(&mut cluster, "d1-s1-c2");
    cluster.run_for(3 * MINUTE);
    let is_partial = |cluster: &mut Cluster| {
        let list = cluster.call("ic", Request::Maydays(Default::default())).map(body_of!(Maydays)).unwrap();
        list.partial.is_some()
    };
    assert!(!is_partial(&mut cluster));
    assert!(!cluster.run_until(20 * MINUTE, is_partial));

    move_to(&mut cluster, CREW);
    for latitude in [35.0, 35.5] {
        movers.iter().for_each(|mover| _ = cluster.at(mover).emit(fix(latitude)));
        cluster.expect("ic has each new position", |cluster| {
            movers.iter().all(|mover| cluster.at("ic").latitude(mover) == Some(latitude))
        });
    }
    assert_eq!(cluster.at(STRIKE).counter("items_malformed"), 0);
}

/// Bug 2341.
#[test]
fn readings_that_can_not_be_read_are_not_acknowledged_and_their_sender_is_told_to_start_again() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mut radio = Captured::take(&mut cluster, DEVICE);
    radio.link(&mut cluster, CREW);
    assert!(!radio.is_acknowledged(&mut cluster, CREW, &encode(&Item::Readings(vec![0x5a; 8]))));
    radio.expect(&mut cluster, "the crew's answer", |radio, _| {
        radio.heard.iter().any(|(_, item)| matches!(item, Item::Remark { remark: Remark::ForgetBases, .. }))
    });
}
