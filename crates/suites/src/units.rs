//! Changes to the tree.

use echelon_api::{NewUnit, Reply, Request, Retirement, UnitChange, Units};
use echelon_sim::Cluster;

use super::{enrolment, newcomer};

pub fn addition(unit: &str, parent: &str) -> Request {
    Request::AddUnit {
        unit: NewUnit { unit: unit.to_owned(), parent: Some(parent.to_owned()), ..NewUnit::default() },
        key: None,
    }
}

pub fn transfer(unit: &str, parent: &str) -> Request {
    let change = UnitChange { parent: Some(parent.to_owned()), ..UnitChange::default() };
    Request::ChangeUnit { name: unit.to_owned(), change, key: None }
}

pub fn rate(unit: &str, kbps: f64) -> Request {
    let change = UnitChange { kbps: Some(kbps), ..UnitChange::default() };
    Request::ChangeUnit { name: unit.to_owned(), change, key: None }
}

pub fn retirement(unit: &str, gone: bool) -> Request {
    Request::RetireUnit { name: unit.to_owned(), retirement: Retirement { gone }, key: None }
}

/// The key of the relay or radio that a request makes.
#[track_caller]
pub fn key_from(cluster: &mut Cluster, post: &str, request: Request) -> String {
    match cluster.call(post, request) {
        Ok(Reply::UnitAdded(added)) => added.key,
        Ok(Reply::Enrolled(enrolled)) => enrolled.key,
        other => panic!("expected a key, got {other:?}"),
    }
}

#[track_caller]
pub fn units_at(cluster: &mut Cluster, node: &str) -> Units {
    match cluster.call(node, Request::Units) {
        Ok(Reply::Units(units)) => units,
        other => panic!("expected the units, got {other:?}"),
    }
}

/// `None` if that node lists no such unit.
#[track_caller]
pub fn parent_at(cluster: &mut Cluster, node: &str, unit: &str) -> Option<String> {
    units_at(cluster, node).units.into_iter().find(|row| row.name == unit)?.parent
}

pub fn warrant(change: &std::sync::Arc<echelon_incident::TreeChange>) -> Request {
    Request::Warrant(echelon_api::Warrant { warrant: echelon_incident::Deed::Tree(change.clone()).to_text() })
}

/// Adds each node under the one that its name says, and then starts them all.
pub fn bring_in(cluster: &mut Cluster, nodes: &[&str]) {
    let request = |name: &str| match name.rsplit_once('-') {
        Some((crew, last)) if last.starts_with('u') => enrolment(newcomer(name, crew)),
        above => addition(name, above.map_or("ic", |(parent, _)| parent)),
    };
    let keys = Vec::from_iter(nodes.iter().map(|name| key_from(cluster, "ic", request(name))));
    cluster.arrive(nodes[0]);
    nodes.iter().zip(keys).for_each(|(name, key)| cluster.start_new(name, &key));
}
