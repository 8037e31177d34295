//! A row that is missing from a store which has yet to be checked, and so to be mended.

use echelon_api::{EventClass, NewEvent, Reply, Request};
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

/// How many rows of a post's disk change one of these reads, if that row alone is missing. A large store serves while it is checked,
/// so for a while nothing has mended it.
fn rows_that_mislead(reads: &[Request], right: &[usize]) -> usize {
    let lived_in = || {
        let mut cluster = Cluster::ready("1x1x2x1", 1);
        let [_, ended] = ["ic", DEVICE].map(|target| cluster.at("ic").evacuate(target));
        cluster.at(DEVICE).emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, None) });
        cluster.at(DEVICE).emit_critical("Spot fire");
        cluster.run_for(10 * SECOND);
        cluster.call("ic", cancel(&ended)).unwrap();
        revoke(&mut cluster, "d1-s1-c2-u1");
        cluster.run_for(MINUTE);
        cluster.kill("ic");
        cluster
    };
    let answers = |lost: &[u8]| {
        let mut cluster = lived_in();
        let mut image = cluster.disk("ic");
        image.remove(lost);
        let Ok(mut post) = Guest::start(&cluster, "ic", cluster.id("ic"), image, 0) else { return Vec::new() };
        post.set_store_unchecked(!lost.is_empty());
        post.run_for(&mut cluster, MINUTE);
        Vec::from_iter(reads.iter().map(|read| match post.call(read.clone()).ok()? {
            Reply::Maydays(list) => Some(list.maydays.len()),
            Reply::Commands(list) => Some(list.commands.len()),
            Reply::Summary(summary) => Some(summary.devices as usize),
            Reply::Record(record)
                if record.lines.iter().any(|line| line.kind.as_deref() == Some("store_unchecked")) =>
            {
                None
            }
            Reply::Record(record) => {
                Some(record.lines.iter().filter(|line| line.what == echelon_api::Recorded::Order).count())
            }
            _ => unreachable!(),
        }))
    };
    assert_eq!(answers(b""), Vec::from_iter(right.iter().copied().map(Some)));
    let misleads =
        |key: &Vec<u8>| answers(key).iter().zip(right).any(|(got, &right)| got.is_some_and(|it| it != right));
    lived_in().disk("ic").into_keys().filter(misleads).count()
}

/// Bug 2375.
#[test]
fn no_single_row_that_is_missing_unnoticed_gives_a_wrong_picture() {
    let reads = [
        Request::Maydays(Default::default()),
        Request::Commands(Default::default()),
        Request::Summary(Default::default()),
    ];
    assert_eq!(rows_that_mislead(&reads, &[1, 1, 1]), 0);
}

#[test]
fn no_single_row_that_is_missing_unnoticed_takes_an_order_from_the_record_with_no_gap() {
    assert_eq!(rows_that_mislead(&[Request::Record(Default::default())], &[2]), 0);
}
