//! The orders that a unit keeps from radios which are said to be revoked, until it holds those revocations itself.

use echelon_crdt::{CommandId, IdSet, Numbers, StreamId, Time};
use echelon_incident::{NodeId, Topology};

/// Orders that came with the same list.
pub struct Bar {
    pub radios: IdSet,
    orders: Numbers,
    /// Its time counts from here, and runs only while the revocations could have come.
    since: Time,
}

impl Bar {
    pub fn has(&self, id: CommandId) -> bool {
        self.orders.get(&id.stream).is_some_and(|numbers| numbers.contains(id.number))
    }

    fn remove(&mut self, id: CommandId) {
        self.orders.entry(id.stream).and_modify(|numbers| numbers.remove(id.number));
        self.orders.retain(|_, numbers| !numbers.is_empty());
    }
}

/// A bar on the disk: its radios, and its orders.
type Saved = (IdSet, Vec<(StreamId, IdSet)>);

/// An order is under one at most.
#[derive(Default)]
pub struct Bars(Vec<Bar>);

impl Bars {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The radios that an order is kept from.
    pub fn on(&self, id: CommandId) -> Option<&IdSet> {
        self.0.iter().find(|bar| bar.has(id)).map(|bar| &bar.radios)
    }

    /// It does not put off the end of a bar that it joins, or a captured relay could keep that up with orders of its own.
    pub fn set(&mut self, now: Time, id: CommandId, radios: IdSet) {
        self.0.iter_mut().for_each(|bar| bar.remove(id));
        let place = self.0.iter().position(|bar| bar.radios == radios);
        let place = place.unwrap_or_else(|| {
            self.0.push(Bar { radios, orders: Numbers::new(), since: now });
            self.0.len() - 1
        });
        self.0[place].orders.entry(id.stream).or_default().insert(id.number);
        self.drop_idle();
    }

    /// Keeps the order only from those of its radios that are among these. Returns the others.
    pub fn narrow(&mut self, id: CommandId, radios: &IdSet) -> IdSet {
        let Some(bar) = self.0.iter().find(|bar| bar.has(id)) else { return IdSet::default() };
        let freed = bar.radios.minus(radios);
        if !freed.is_empty() {
            self.set(bar.since, id, bar.radios.intersection(radios));
        }
        freed
    }

    /// Forgets the radios whose revocations have come, and the orders that are no longer held. Returns whether a bar has ended.
    pub fn prune(&mut self, shut_out: &IdSet, held: impl Fn(StreamId) -> IdSet) -> bool {
        for bar in &mut self.0 {
            bar.radios = bar.radios.minus(shut_out);
            bar.orders.iter_mut().for_each(|(&stream, numbers)| *numbers = numbers.intersection(&held(stream)));
            bar.orders.retain(|_, numbers| !numbers.is_empty());
        }
        self.drop_idle()
    }

    fn drop_idle(&mut self) -> bool {
        let count = self.0.len();
        self.0.retain(|bar| !bar.radios.is_empty() && !bar.orders.is_empty());
        self.0.shrink_to_fit();
        self.0.len() < count
    }

    /// The last span does not count for those with an order of such an issuer.
    pub fn put_off(&mut self, now: Time, span: Time, is_awaited: impl Fn(NodeId) -> bool) {
        for bar in self.0.iter_mut().filter(|bar| bar.orders.keys().any(|stream| is_awaited(stream.issuer))) {
            bar.since = now.min(bar.since + span);
        }
    }

    pub fn lift_set_by(&mut self, time: Time) -> Vec<Bar> {
        self.0.extract_if(.., |bar| bar.since <= time).collect()
    }

    pub fn to_saved(&self) -> Vec<Saved> {
        self.0.iter().map(|bar| (bar.radios.clone(), Vec::from_iter(bar.orders.clone()))).collect()
    }

    /// Their time begins again.
    pub fn restore(&mut self, saved: Vec<Saved>, tree: &Topology, since: Time) {
        let bar = |(radios, orders): Saved| Bar { radios, orders: Numbers::from_iter(orders), since };
        self.0 = saved.into_iter().filter(|(radios, _)| tree.are_devices(radios)).map(bar).collect();
    }
}
