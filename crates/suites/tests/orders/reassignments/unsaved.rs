//! Roll calls and questions after a radio has moved while its disk took no write.

use echelon_api::{EntryType, NewCommand};
use echelon_crdt::{Card, Register, StreamId};
use echelon_node::wire::Item;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const CREWS: [&str; 2] = ["d1-s1-c2", "d1-s2-c1"];

fn with_a_full_disk() -> Cluster {
    let mut cluster = Cluster::ready("1x2x2x1", 1);
    cluster.run_for(40 * SECOND);
    cluster.set_disk_full(DEVICE, true);
    cluster
}

#[test]
fn the_first_of_two_unsaved_reassignments_is_settled_after_a_restart() {
    for (issuer, expires_s) in ["ic", STRIKE].into_iter().flat_map(|issuer| [(issuer, None), (issuer, Some(50))]) {
        let mut cluster = with_a_full_disk();
        let first = cluster.at(issuer).issue(reassignment(DEVICE, CREWS[0]));
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.at(DEVICE).status().parent.as_deref(), Some(CREWS[0]), "it has obeyed");
        let second = cluster.at("ic").issue(NewCommand { expires_s, ..reassignment(DEVICE, CREW) });
        cluster.run_for(MINUTE);
        if expires_s.is_none() {
            cluster.call("ic", cancel(&second)).unwrap();
            cluster.run_for(10 * SECOND);
        }
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(MINUTE);
        cluster.set_disk_full(DEVICE, false);
        cluster.run_for(MINUTE);
        let (status, roll) = (cluster.at(DEVICE).status(), cluster.at("ic").roll_call(&first));
        assert_eq!((status.parent.as_deref(), status.maybe_crew), (Some(CREW), None), "{issuer} {expires_s:?}");
        assert_eq!((roll.pending.len(), roll.left.len(), roll.applied), (0, 0, 1), "{issuer} {expires_s:?}");
    }
}

#[test]
fn the_replacement_of_a_radio_that_obeyed_unsaved_confirms_the_reassignment() {
    for to in CREWS {
        let mut cluster = with_a_full_disk();
        let id = cluster.at("ic").issue(reassignment(CREW, to));
        cluster.expect("it moves", |cluster| cluster.at("ic").member(DEVICE).crew == to);
        cluster.kill(DEVICE);
        let credentials = enrol(&mut cluster, replacement(DEVICE));
        cluster.run_for(MINUTE);
        let roll = cluster.at("ic").roll_call(&id);
        assert_eq!((roll.pending, roll.left.len()), (vec![DEVICE.to_owned()], 0));

        let mut radio = switch_on(&cluster, credentials);
        radio.run_for(&mut cluster, MINUTE);
        let roll = cluster.at("ic").roll_call(&id);
        assert_eq!((roll.applied, roll.pending.len(), roll.left.len()), (1, 0, 0));
        assert_eq!((radio.status().parent.as_deref(), radio.status().maybe_crew), (Some(to), None));
    }
}

/// The radio has shown its crew's evacuation unsaved, and has then been moved.
fn shown_and_moved(to: &str) -> (Cluster, String) {
    let mut cluster = with_a_full_disk();
    let order = cluster.at("ic").evacuate(CREW);
    cluster.expect_delivery(DEVICE, &order);
    cluster.at("ic").issue(reassignment(DEVICE, to));
    cluster.run_for(MINUTE);
    (cluster, order)
}

#[test]
fn a_radio_that_has_shown_an_order_unsaved_and_moved_on_is_named_so_until_it_confirms() {
    for to in CREWS {
        let (mut cluster, order) = shown_and_moved(to);
        for node in ["ic", STRIKE, CREW] {
            let roll = cluster.at(node).roll_call(&order);
            assert_eq!((roll.applied, roll.shown_unsaved), (0, vec![DEVICE.to_owned()]), "on {node}");
        }
        cluster.set_disk_full(DEVICE, false);
        cluster.expect("it confirms", |cluster| cluster.at("ic").roll_call(&order).applied == 1);
        assert_eq!(cluster.at("ic").roll_call(&order).shown_unsaved, [""; 0]);
    }
}

/// The issuer's division forgets a visitor's card, and `ic` does not.
#[test]
fn a_reassignment_out_of_its_issuer_s_unit_ends_alike_everywhere_if_a_restart_loses_its_entry() {
    const HOST: &str = "d2-s1-c1";
    let mut cluster = Cluster::ready("3x1x1x1", 1);
    let go_to = |cluster: &mut Cluster, crew| {
        cluster.walk(DEVICE, crew);
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.run_for(MINUTE);
    };
    go_to(&mut cluster, HOST);
    cluster.set_disk_full(DEVICE, true);
    let id = cluster.at("d2").issue(reassignment(DEVICE, "d3-s1-c1"));
    cluster.run_for(10 * SECOND);
    cluster.walk(DEVICE, "d3-s1-c1");
    cluster.run_for(MINUTE);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.set_disk_full(DEVICE, false);
    cluster.run_for(MINUTE);
    let mut seen = Vec::new();
    for crew in [None, Some(CREW)] {
        crew.into_iter().for_each(|crew| go_to(&mut cluster, crew));
        for roll in ["d2", "ic"].map(|node| cluster.at(node).roll_call(&id)) {
            seen.push([roll.pending, roll.left, roll.shown_unsaved].map(|names| names.len()));
        }
    }
    assert_eq!(seen, [[0, 1, 1]; 4], "pending, left and shown unsaved");
}

#[test]
fn a_radio_that_has_moved_on_confirms_an_unsaved_order_or_is_left_if_it_has_lost_that() {
    for (to, restarts) in CREWS.into_iter().flat_map(|to| [(to, false), (to, true)]) {
        let (mut cluster, order) = shown_and_moved(to);
        if restarts {
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        cluster.set_disk_full(DEVICE, false);
        cluster.run_for(MINUTE);
        let roll = cluster.at("ic").roll_call(&order);
        assert_eq!(
            (roll.applied, roll.left.len(), roll.pending.len()),
            if restarts { (0, 1, 0) } else { (1, 0, 0) },
            "{to}"
        );
    }
}

#[test]
fn any_number_of_cancellations_wait_for_a_radio_that_is_present_with_a_full_disk() {
    let mut cluster = with_a_full_disk();
    let ids: Vec<String> = (0..70).map(|_| cluster.at("ic").issue(notice(CREW))).collect();
    cluster.run_for(2 * MINUTE);
    ids.iter().for_each(|id| _ = cluster.call("ic", cancel(id)).unwrap());
    cluster.run_for(2 * HOUR);
    assert!(ids.iter().all(|id| cluster.at("ic").roll_call(id).pending == [DEVICE]));
    cluster.set_disk_full(DEVICE, false);
    cluster.run_for(MINUTE);
    assert!(ids.iter().all(|id| cluster.at("ic").roll_call(id).pending.is_empty()));
}

#[test]
fn a_radio_that_has_moved_unsaved_gets_the_cancellation_of_that_order_after_a_restart() {
    let is_told = |seed: u64| {
        let mut cluster = Cluster::ready("1x2x2x1", seed);
        cluster.run_for(4 * SECOND);
        cluster.set_disk_full(DEVICE, true);
        let [_, id] = ["d1-s2-c1", "d1-s1-c2"].map(|crew| {
            let id = cluster.at("ic").issue(reassignment(DEVICE, crew));
            cluster.expect("it moves", |cluster| cluster.at("ic").member(DEVICE).crew == crew);
            cluster.run_for(5 * SECOND);
            id
        });
        cluster.call("ic", cancel(&id)).unwrap();
        cluster.run_for(10 * SECOND);
        cluster.kill(DEVICE);
        cluster.set_disk_full(DEVICE, false);
        cluster.start(DEVICE, StartDisk::Kept);
        cluster.run_for(MINUTE);
        cluster.at(DEVICE).entries_for(&id) == [EntryType::Cancelled]
            && cluster.at("ic").roll_call(&id).pending.is_empty()
    };
    assert_eq!((0..60).filter(|&seed| !is_told(seed)).collect::<Vec<_>>(), [0; 0]);
}

/// The rest of bug 780. Of all that the radio sent before it lost the order, only its card arrived.
#[test]
fn a_mover_whose_card_alone_has_survived_does_not_stay_pending() {
    const HOST: &str = "d1-s2-c1";
    let mut cluster = Cluster::ready("1x3x1x1", 1);
    let ridge = cluster.cut(DEVICE);
    let id = cluster.at(STRIKE).issue(reassignment(DEVICE, HOST));
    cluster.mend(ridge);
    let mut radio = Captured::take(&mut cluster, DEVICE);
    let incarnation = u32::from_str_radix(id.split('.').nth(2).unwrap(), 16).unwrap().to_be_bytes();
    let order = StreamId { issuer: cluster.id(STRIKE), epoch: 1, incarnation }.command(1);
    let mut card = Card::at_home(cluster.id(CREW), Default::default());
    card.obey(order, &Register { version: 1, value: cluster.id(HOST) });
    radio.link(&mut cluster, HOST);
    radio.say(&mut cluster, HOST, &[Item::Card { device: radio.id(), card, stay: None }]);
    cluster.walk(DEVICE, HOST);
    cluster.sever(|lower, upper| lower == DEVICE && upper != HOST);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    for roll in [STRIKE, "ic"].map(|node| cluster.at(node).roll_call(&id)) {
        assert_eq!([roll.pending, roll.left, roll.shown_unsaved].map(|names| names.len()), [0, 1, 1]);
    }
}

/// The rest of bug 1061. The day's roster orders a move unless one of these says that it is made or under way.
#[test]
fn a_mover_is_always_pending_or_moving_until_the_roster_has_its_new_crew() {
    let mut overtaken = 0;
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("1x1x2x1", seed);
        let id = cluster.at("ic").issue(reassignment(DEVICE, "d1-s1-c2"));
        for _ in 0..500 {
            cluster.run_for(SECOND / 50);
            let roll = cluster.at("ic").roll_call(&id);
            let has_moved = cluster.at("ic").member(DEVICE).crew != CREW;
            assert_eq!(roll.pending.len() + roll.moving.len(), usize::from(!has_moved || roll.applied == 0), "{seed}");
            overtaken += roll.moving.len();
        }
    }
    assert!(overtaken > 0);
}
