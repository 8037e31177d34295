//! Raising, listing and clearing maydays.

use echelon_api::*;
use echelon_sim::Cluster;

use super::*;

pub fn critical(kind: &str, text: &str) -> NewEvent {
    NewEvent { kind: Some(kind.to_owned()), ..event(EventClass::Critical, Some(text)) }
}

pub fn list(cluster: &mut Cluster, node: &str) -> Maydays {
    match cluster.call(node, Request::Maydays(MaydaysQuery::default())) {
        Ok(Reply::Maydays(list)) => list,
        other => panic!("{other:?}"),
    }
}

pub fn clearing(id: &str) -> Request {
    Request::ClearMayday { id: id.to_owned(), clearing: Clearing { text: "Found safe".to_owned() }, key: None }
}

pub fn clear(cluster: &mut Cluster, node: &str, id: &str) -> Option<String> {
    match cluster.call(node, clearing(id)) {
        Ok(Reply::Cleared(cleared)) => cleared.notice,
        other => panic!("{other:?}"),
    }
}

#[track_caller]
pub fn expect_open(cluster: &mut Cluster, nodes: &[&str], ids: &[&String]) {
    for node in nodes {
        cluster.expect(&format!("{node} lists {ids:?}"), |cluster| {
            let list = list(cluster, node);
            !list.stale && list.maydays.iter().map(|mayday| &mayday.id).eq(ids.iter().copied())
        });
    }
}
