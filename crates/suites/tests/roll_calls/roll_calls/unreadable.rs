//! A radio that has confirmed an order shows it, though its disk can't be read.

use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

fn confirmed_evacuation(cluster: &mut Cluster) -> String {
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect("it is confirmed", |cluster| cluster.at("ic").roll_call(&id).applied == 1);
    id
}

/// The ids of the entries, and the codes of the doubts.
fn read(cluster: &mut Cluster, after: Option<String>) -> (Vec<String>, Vec<String>) {
    let inbox = cluster.at(DEVICE).inbox_after(after);
    (inbox.entries.into_iter().map(|it| it.id).collect(), inbox.doubts.into_iter().map(|it| it.code).collect())
}

#[test]
fn a_confirmed_order_can_be_read_while_reads_of_the_disk_fail() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let first = confirmed_evacuation(&mut cluster);
    let cursor = cluster.at(DEVICE).inbox_after(None).next;
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(10 * SECOND);
    cluster.set_disk_unreadable(DEVICE, 1.0);
    let second = confirmed_evacuation(&mut cluster);
    assert_eq!(read(&mut cluster, Some(cursor)), (vec![second.clone()], vec![]));
    assert_eq!(read(&mut cluster, None), (vec![first, second], vec![]));
}

#[test]
fn old_entries_that_can_not_be_read_hide_no_later_order() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let [first, ended @ .., last] = [(); 12].map(|()| confirmed_evacuation(&mut cluster));
    ended.iter().for_each(|id| _ = cluster.call("ic", cancel(id)).unwrap());
    cluster.run_for(HOUR + 20 * MINUTE);
    cluster.set_disk_unreadable(DEVICE, 1.0);
    let (ids, doubts) = read(&mut cluster, None);
    assert!(ids.contains(&first) && ids.contains(&last), "{ids:?}");
    assert_eq!(doubts, ["entries_unread"]);
    cluster.set_disk_unreadable(DEVICE, 0.0);
    assert_eq!(cluster.at(DEVICE).inbox().len(), 22);
}
