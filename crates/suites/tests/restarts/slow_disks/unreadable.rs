//! Messages through, and to, a node whose disk fails every read.

use echelon_api::{CursorQuery, Message, Messages, NewMessage, Request, body_of};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

fn say(cluster: &mut Cluster, to: &str, text: &str) -> String {
    let request = Request::Say { message: NewMessage { to: to.into(), text: text.into() }, key: None };
    cluster.call(DEVICE, request).map(body_of!(Said)).unwrap().id
}

fn list(cluster: &mut Cluster, node: &str) -> Messages {
    cluster.call(node, Request::Messages(CursorQuery::default())).map(body_of!(Messages)).unwrap()
}

fn texts(cluster: &mut Cluster, node: &str) -> Vec<String> {
    list(cluster, node).messages.into_iter().map(|message| message.text).collect()
}

fn read(cluster: &mut Cluster, id: &str) -> Message {
    cluster.call(DEVICE, Request::Message { id: id.into() }).map(body_of!(Message)).unwrap()
}

/// Bug 2680.
#[test]
fn a_relay_whose_reads_fail_passes_messages_on_and_lists_them_when_it_can() {
    for (relay, fault_lasts) in [(CREW, MINUTE), (STRIKE, MINUTE), ("d1", MINUTE), ("d1", 2 * HOUR)] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        cluster.set_disk_unreadable(relay, 1.0);
        for text in ["wind shift", "spot fire"] {
            let id = say(&mut cluster, "ic", text);
            assert!(cluster.run_until(5 * SECOND, |cluster| read(cluster, &id).is_delivered()), "{relay}: {text}");
        }
        assert_eq!(texts(&mut cluster, "ic"), ["wind shift", "spot fire"]);
        cluster.run_for(fault_lasts);
        assert_eq!(list(&mut cluster, relay).doubts[0].code, "messages_unread");

        cluster.set_disk_unreadable(relay, 0.0);
        cluster.run_for(10 * SECOND);
        assert_eq!(list(&mut cluster, relay).doubts, []);
        cluster.restart(relay, StartDisk::Kept);
        assert_eq!(texts(&mut cluster, relay), ["wind shift", "spot fire"], "{relay}");
    }
}

#[test]
fn a_unit_gives_no_receipt_for_a_message_that_it_cannot_list_yet() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.set_disk_unreadable("d1", 1.0);
    let id = say(&mut cluster, "d1", "wind shift");
    cluster.run_for(MINUTE);
    assert_eq!(read(&mut cluster, &id).received, Some(false));
    assert_eq!(texts(&mut cluster, "ic"), ["wind shift"]);
    cluster.set_disk_unreadable("d1", 0.0);
    cluster.expect("it is received", |cluster| read(cluster, &id).is_delivered());
    assert_eq!(texts(&mut cluster, "d1"), ["wind shift"]);
}

#[test]
fn a_closed_message_that_comes_again_while_reads_fail_is_listed_once() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let id = say(&mut cluster, "ic", "wind shift");
    cluster.expect("it is received", |cluster| read(cluster, &id).is_delivered());
    cluster.cut(DEVICE);
    cluster.run_for(2 * HOUR);
    let units = [CREW, STRIKE, "d1", "ic"];
    units.iter().for_each(|unit| cluster.set_disk_unreadable(unit, 1.0));
    cluster.heal();
    cluster.run_for(10 * MINUTE);
    units.iter().for_each(|unit| cluster.set_disk_unreadable(unit, 0.0));
    cluster.run_for(10 * MINUTE);
    for unit in units {
        assert_eq!(texts(&mut cluster, unit), ["wind shift"], "{unit}");
    }
}
