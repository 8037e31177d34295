//! Critical events, maydays and their keys.

use std::collections::BTreeSet;

use echelon_api::{EventClass, NewEvent, Reply, Request};
use echelon_node::Write;
use echelon_sim::{Cluster, SECOND, StartDisk};

use crate::{lived_in, mended, salvaged};
use echelon_suites::*;

#[test]
fn a_unit_gets_back_every_critical_event_once_and_covers_all_telemetry() {
    for (seed, name) in (1..=12).zip([CREW, "ic"].into_iter().cycle()) {
        let (mut cluster, criticals, orders) = lived_in(seed);
        let image = salvaged(&mut cluster, name, seed);
        let mut node = Guest::start(&cluster, name, cluster.id(name), image, 0).unwrap();
        node.run_for(&mut cluster, 2 * MINUTE);

        let mut listed: Vec<_> = node.criticals().into_iter().map(|event| event.id).collect();
        listed.sort();
        assert_eq!(listed, Vec::from_iter(criticals), "{name}, seed {seed}");
        let telemetry = node.page(EventClass::Telemetry, None).events;
        let numbers = telemetry.iter().flat_map(|event| (event.first..=event.last).map(|number| (&event.log, number)));
        assert_eq!(numbers.collect::<BTreeSet<_>>().len(), 8, "{name}, seed {seed}");
        assert_eq!(node.standing(), orders, "{name}, seed {seed}");
    }
}

#[test]
fn a_salvage_without_room_keeps_the_keys_of_what_it_keeps() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let keyed = |event: NewEvent, key: &str| Request::Emit { event, key: Some(key.to_owned()) };
    let (mayday, telemetry) = (keyed(NewEvent::mayday("trapped".to_owned(), None), "m"), keyed(fix(34.0), "t"));
    let order = Request::Issue { command: evacuation("ic"), key: Some("o".to_owned()) };
    let (vital, last_resort): (fn(&Write) -> bool, _) = (Write::is_vital, |_: &Write| false);
    let cases = [
        ("ic", &order, vital, true),
        ("ic", &order, last_resort, false),
        (DEVICE, &mayday, vital, true),
        (DEVICE, &mayday, last_resort, true),
        (DEVICE, &telemetry, vital, false),
    ];
    for (name, request, is_wanted, is_kept) in cases {
        let (first, mut image) = (cluster.call(name, request.clone()).unwrap(), cluster.disk(name));
        image.retain(|key, value| {
            let row = Write::Put { key: key.clone(), value: value.clone() };
            row.is_last_resort() || is_wanted(&row)
        });
        let mut node = Guest::start(&cluster, name, cluster.id(name), mended(&cluster, name, image), 0).unwrap();
        assert_eq!(node.call(request.clone()).unwrap() == first, is_kept, "{request:?}");
    }
}

#[test]
fn a_salvage_makes_no_event_of_a_team_mate_s_mayday() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    cluster.at("d1-s1-c2-u1").emit(NewEvent::mayday("trapped".to_owned(), None));
    cluster.run_for(MINUTE);
    for name in [DEVICE, CREW] {
        let image = mended(&cluster, name, cluster.disk(name));
        assert!(image.keys().any(|key| key[0] == b'Y'));
        // A crew has the event itself if the caller has sent it that way too.
        let held = if name == DEVICE { 0 } else { cluster.at(name).criticals().len() };
        assert_eq!(Guest::start(&cluster, name, cluster.id(name), image, 0).unwrap().criticals().len(), held, "{name}");
    }
}

/// A salvage of the log keeps the pages that a damaged commit replaced, with the rows that it deleted.
#[test]
fn a_revived_row_does_not_open_the_cleared_mayday_of_a_caller_who_has_left() {
    let (mut cluster, caller) = (Cluster::ready("1x2x1x2", 1), "d1-s1-c1-u2");
    let mayday = cluster.at(caller).emit(NewEvent::mayday("trapped".to_owned(), None));
    cluster.run_for(MINUTE);
    let is_open = |key: &[u8]| key[0] == b'Y';
    let row = cluster.disk(DEVICE).into_iter().find(|(key, _)| is_open(key)).unwrap();
    cluster.walk(caller, "d1-s2-c1");
    cluster.call(caller, place("d1-s2-c1")).unwrap();
    assert!(cluster.run_until(25 * MINUTE, |cluster| !cluster.disk(DEVICE).keys().any(|key| is_open(key))));
    cluster.cut(DEVICE);
    cluster.call("ic", Request::ClearMayday { id: mayday, clearing: Default::default(), key: None }).unwrap();
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    cluster.heal();
    let mut image = cluster.disk(DEVICE);
    image.extend([row]);
    let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), mended(&cluster, DEVICE, image), 0).unwrap();
    for second in 0..180 {
        if second == 90 {
            cluster.walk(caller, CREW);
            cluster.call(caller, place(CREW)).unwrap();
        }
        let list = Request::Maydays(Default::default());
        for reply in [device.call(list.clone()), cluster.call(CREW, list.clone()), cluster.call("ic", list)] {
            assert!(matches!(&reply, Ok(Reply::Maydays(list)) if list.total == 0), "at {second} s: {reply:?}");
        }
        device.run_for(&mut cluster, SECOND);
    }
}

#[test]
fn a_record_that_the_node_cannot_read_costs_no_other() {
    let (mut cluster, _, orders) = lived_in(1);
    cluster.kill("ic");
    let mut image = cluster.disk("ic");
    image.extend(b"ACLRSTW".map(|table| (vec![table], vec![0xff])));
    let mut node = Guest::start(&cluster, "ic", cluster.id("ic"), mended(&cluster, "ic", image), 0).unwrap();
    let query = echelon_api::CommandsQuery { stale: Some(echelon_api::Stale::Ok), ..Default::default() };
    let Ok(echelon_api::Reply::Commands(list)) = node.call(echelon_api::Request::Commands(query)) else { panic!() };
    assert_eq!(list.commands.len(), orders.len());
}

#[test]
fn a_mayday_that_is_retried_is_listed_once_though_the_row_of_its_token_was_lost() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let call = || Request::Emit { event: NewEvent::mayday("trapped".to_owned(), None), key: Some("once".to_owned()) };
    cluster.call(DEVICE, call()).unwrap();
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.call(DEVICE, call()).unwrap();
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").criticals().len(), 1);
    cluster.kill("ic");
    let mut image = cluster.disk("ic");
    image.retain(|key, _| key[0] != b'j');
    let mut post = Guest::start(&cluster, "ic", cluster.id("ic"), mended(&cluster, "ic", image), 0).unwrap();
    post.run_for(&mut cluster, MINUTE);
    assert_eq!(post.criticals().len(), 1);
}
