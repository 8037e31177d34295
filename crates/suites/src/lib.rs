//! What the suites share: typed calls, and parties that take part in a [`Cluster`] from outside it.

mod captured;
mod client;
mod doubts;
mod enrolment;
pub mod fuzz;
mod guest;
mod maydays;
mod outsider;
mod texts;
mod units;

pub use captured::*;
pub use client::*;
pub use doubts::*;
use echelon_api::EntryType;
use echelon_incident::{Settings, Tree};
use echelon_radio::LinkConditions;
use echelon_sim::{Cluster, Micros, SECOND};
pub use enrolment::*;
pub use guest::*;
pub use maydays::*;
pub use outsider::*;
pub use texts::*;
pub use units::*;

pub const DEVICE: &str = "d1-s1-c1-u1";
pub const MATE: &str = "d1-s1-c1-u2";
pub const CREW: &str = "d1-s1-c1";
pub const STRIKE: &str = "d1-s1";
/// The deadline of most promises.
pub const MINUTE: Micros = 60 * SECOND;
pub const HOUR: Micros = 60 * MINUTE;

/// Like [`Cluster::ready`], with other settings.
pub fn ready_with(shape: &str, settings: Settings) -> Cluster {
    let link = LinkConditions { mtu: settings.radio.mtu, ..LinkConditions::default() };
    let mut cluster = Cluster::new(Tree::from_shape(shape.parse().unwrap()), settings, link, 1);
    cluster.run_until_ready();
    cluster
}

pub trait Drive {
    /// A client of one node.
    fn at<'a>(&'a mut self, node: &'a str) -> At<'a>;

    fn names(&self) -> Vec<String>;

    /// Fails the test unless `holds` within a minute.
    fn expect(&mut self, what: &str, holds: impl FnMut(&mut Self) -> bool);

    /// Until the command is in the device's inbox.
    fn expect_delivery(&mut self, device: &str, id: &str);

    /// An order goes from `ic` to the device and is confirmed, and a critical event comes back.
    fn expect_service(&mut self, device: &str);
}

impl Drive for Cluster {
    fn at<'a>(&'a mut self, node: &'a str) -> At<'a> {
        At { cluster: self, node }
    }

    fn names(&self) -> Vec<String> {
        let tree = &self.incident().founding;
        tree.nodes().map(|node| tree.name(node)).collect()
    }

    #[track_caller]
    fn expect(&mut self, what: &str, holds: impl FnMut(&mut Self) -> bool) {
        assert!(self.run_until(MINUTE, holds), "not within a minute: {what}");
    }

    #[track_caller]
    fn expect_delivery(&mut self, device: &str, id: &str) {
        let has_it = |entries: Vec<EntryType>| entries.iter().any(|&entry| entry != EntryType::Cancelled);
        self.expect(&format!("{device} has {id}"), |cluster| has_it(cluster.at(device).entries_for(id)));
    }

    #[track_caller]
    fn expect_service(&mut self, device: &str) {
        let (order, critical) = (self.at("ic").evacuate(device), self.at(device).emit_critical("help"));
        self.expect_delivery(device, &order);
        self.expect("ic has the receipt", |cluster| cluster.at("ic").roll_call(&order).pending.is_empty());
        self.expect("ic has the event", |cluster| cluster.at("ic").has_critical(&critical));
    }
}
