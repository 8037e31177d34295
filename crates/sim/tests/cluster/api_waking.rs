//! Over random histories, a reply that differs has a new revision, and a held read of it has returned.

use crate::maydays::{clearing, critical, list};
use crate::support::*;
use echelon_api::*;
use echelon_crdt::fingerprint;
use echelon_sim::{Cluster, SECOND};
use serde_json::{Value, to_value};

const CREWS: [&str; 2] = [CREW, "d1-s1-c2"];
const DEVICES: [&str; 3] = [DEVICE, MATE, "d1-s1-c2-u1"];
const READERS: [&str; 3] = [DEVICE, "d1-s1-c2", "ic"];

/// Ages change with time alone, and `next` is judged by the held read.
fn timeless(mut value: Value) -> Value {
    match &mut value {
        Value::Object(fields) => {
            fields.retain(|name, _| !name.ends_with("_ms") && name != "next");
            fields.values_mut().for_each(|field| *field = timeless(field.take()));
        }
        Value::Array(items) => items.iter_mut().for_each(|item| *item = timeless(item.take())),
        _ => {}
    }
    value
}

/// The maydays, commands, roster and positions, between two readings of their revisions.
fn look(cluster: &mut Cluster, node: &str) -> ([u64; 4], [Value; 4], [u64; 4]) {
    let revisions = |cluster: &mut Cluster| match cluster.call(node, Request::Revisions(CursorQuery::default())) {
        Ok(Reply::Revisions(all)) => [all.maydays, all.commands, all.roster, all.readings],
        other => panic!("{other:?}"),
    };
    let reads = [
        Request::Maydays(MaydaysQuery::default()),
        Request::Commands(CommandsQuery::default()),
        Request::Roster(UnitQuery::default()),
        Request::Positions(UnitQuery::default()),
    ];
    let before = revisions(cluster);
    let replies = reads.map(|read| timeless(to_value(cluster.call(node, read).unwrap()).unwrap()));
    (before, replies, revisions(cluster))
}

fn act(cluster: &mut Cluster, draw: u64) {
    let (device, crew) = (DEVICES[(draw >> 8) as usize % 3], CREWS[(draw >> 16) as usize % 2]);
    // A revoked radio refuses its writes.
    match draw % 7 {
        0 => _ = cluster.call(device, emit(critical("mayday", ""))),
        1 | 2 => _ = cluster.call(device, emit(fix((draw >> 24) as u8 as f64 / 10.0 + 1.0))),
        3 => {
            cluster.walk(device, crew);
            _ = cluster.call(device, place(crew));
        }
        4 => _ = cluster.call("ic", issue(evacuation(device))),
        5 => list(cluster, "ic").maydays.iter().take(1).for_each(|open| _ = cluster.call("ic", clearing(&open.id))),
        _ => {}
    }
}

#[test]
fn whatever_changes_a_reply_wakes_those_who_wait_for_it() {
    for seed in 0..6_u64 {
        let (mut cluster, mut ridge) = (Cluster::ready("1x1x2x2", seed), None);
        cluster.at(MATE).emit(critical("mayday", ""));
        for step in 0..40_u64 {
            let before = READERS.map(|node| look(&mut cluster, node));
            let held = READERS.map(|node| {
                let mut first = list(&mut cluster, node);
                let after = Some(std::mem::take(&mut first.next));
                let read = MaydaysQuery { after, wait: Some(300.0), ..MaydaysQuery::default() };
                (timeless(to_value(Reply::Maydays(first)).unwrap()), cluster.begin_call(node, Request::Maydays(read)))
            });
            match step {
                10 => ridge = Some(cluster.cut(CREW)),
                25 => cluster.mend(ridge.take().unwrap()),
                35 => {
                    let revocation = serde_json::from_value(serde_json::json!({"device": MATE})).unwrap();
                    cluster.call("ic", Request::Revoke { revocation, key: None }).unwrap();
                }
                _ => act(&mut cluster, fingerprint(&(seed, step))),
            }
            cluster.run_for(6 * SECOND);
            let after = READERS.map(|node| look(&mut cluster, node));
            cluster.run_for(2 * SECOND);
            for (at, node) in READERS.iter().enumerate() {
                let ((old_revisions, old, _), (_, new, new_revisions)) = (&before[at], &after[at]);
                for part in (0..4).filter(|&part| old[part] != new[part]) {
                    let change = format!("seed {seed}, step {step}, {node}: {} became {}", old[part], new[part]);
                    assert!(new_revisions[part] > old_revisions[part], "{change}");
                }
                let (first, call) = &held[at];
                let has_returned = cluster.take_outcome(*call).is_some();
                assert!(
                    has_returned || *first == new[0],
                    "seed {seed}, step {step}, {node}: {first} became {}",
                    new[0]
                );
            }
        }
    }
}
