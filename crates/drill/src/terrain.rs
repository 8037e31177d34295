//! Where the nodes of `up` stand, which strike teams are behind ridges, and where its repeaters fly.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use echelon_api::{NetStatus, Reply, Request, Unit};
use echelon_daemon::Client;
use echelon_daemon::folder::NodeFolder;
use echelon_incident::{NodeId, Role, Tier};
use echelon_radio::{RadioId, Tuning};
use parking_lot::Mutex;

use crate::emulator::Spot;

pub const SURVEY_EVERY: Duration = Duration::from_secs(1);
/// A node that takes longer to answer stays where it was.
const ANSWER_WAIT: Duration = Duration::from_secs(2);

pub struct Place {
    pub name: String,
    pub tier: Tier,
    pub parent: Option<NodeId>,
    /// The rate of its uplink, if that has one of its own.
    pub kbps: Option<f64>,
    /// The head of the net that each of its radios should be on, by its own status.
    nets: Vec<(Role, NodeId)>,
    /// It holds the node's token.
    pub console: String,
    client: Arc<Client>,
}

#[derive(Default)]
pub struct Terrain {
    /// By slot.
    pub places: Vec<Place>,
    slots: BTreeMap<String, NodeId>,
    pub behind_ridges: BTreeSet<NodeId>,
    /// Each with the strike team that it flies over.
    pub repeaters: BTreeMap<NodeId, Option<NodeId>>,
    /// Whether a post has shown another tree than `init` made.
    pub has_changed: bool,
    /// Where the posts say that units are dialled.
    pub addresses: BTreeMap<String, Option<String>>,
}

impl Place {
    pub fn new(
        (name, tier): (String, Tier),
        parent: Option<NodeId>,
        api: SocketAddr,
        folder: &NodeFolder,
    ) -> Result<Self> {
        let token = folder.token()?;
        Ok(Self {
            name,
            tier,
            parent,
            kbps: None,
            nets: Vec::new(),
            console: echelon_console::link(api, &token),
            client: Client::new(api, &token).into(),
        })
    }
}

impl Terrain {
    /// It takes the next slot. A hosted unit's name stays its host's.
    pub fn add(&mut self, place: Place) -> NodeId {
        let slot = NodeId(self.places.len() as u32);
        self.slots.entry(place.name.clone()).or_insert(slot);
        self.places.push(place);
        slot
    }

    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.slots.get(name).copied()
    }

    pub fn place(&self, node: NodeId) -> &Place {
        &self.places[node.0 as usize]
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.places.len() as u32).map(NodeId)
    }

    /// For each node, the team whose ridge it is behind.
    fn ridges(&self) -> Vec<Option<NodeId>> {
        let lineage = |node| std::iter::successors(Some(node), |&node| self.place(node).parent);
        self.nodes().map(|node| lineage(node).find(|unit| self.behind_ridges.contains(unit))).collect()
    }

    pub fn spots(&self) -> Vec<Spot> {
        let spot = |(node, ridge)| match (self.repeaters.get(&node), ridge) {
            (Some(&over), _) => Spot::Repeater(over),
            (None, Some(team)) => Spot::Behind(team),
            (None, None) if self.place(node).tier == Tier::Ic => Spot::Post,
            (None, None) => Spot::InTheOpen,
        };
        self.nodes().zip(self.ridges()).map(spot).collect()
    }

    /// As if each holder turned the knobs as `status` says.
    pub fn tunings(&self) -> Vec<(RadioId, Tuning)> {
        let of_node = |(node, ridge): (NodeId, Option<NodeId>)| {
            self.place(node).nets.iter().map(move |&(role, head)| {
                (RadioId { station: node.0, role }, Tuning { ridge: ridge.map(|team| team.0), ..Tuning::to(head.0) })
            })
        };
        self.nodes().zip(self.ridges()).flat_map(of_node).collect()
    }

    fn note_nets(&mut self, node: NodeId, nets: &[NetStatus]) {
        let head_of =
            |role: Role| Some((role, self.find(&nets.iter().find(|net| net.role == role.to_string())?.head)?));
        self.places[node.0 as usize].nets = Role::ALL.into_iter().filter_map(head_of).collect();
    }

    fn note_units(&mut self, units: Vec<Unit>) {
        let parent = |unit: &Unit| unit.parent.as_deref().and_then(|name| self.find(name));
        let is_known = |unit: &Unit| self.find(&unit.name).is_some_and(|node| self.place(node).parent == parent(unit));
        let known = self.places.iter().filter(|place| place.tier != Tier::Device).count();
        self.has_changed |= units.len() != known || !units.iter().all(is_known);
        for unit in &units {
            self.find(&unit.name).into_iter().for_each(|node| self.places[node.0 as usize].kbps = unit.kbps);
        }
        self.addresses.extend(units.into_iter().map(|unit| (unit.name, unit.address)));
    }
}

/// Asks the posts for their units. Once those have changed, it also asks each node for its parent and its nets.
pub async fn keep_surveyed(terrain: Arc<Mutex<Terrain>>) {
    loop {
        let nodes = terrain.lock().nodes();
        for node in nodes {
            let (client, is_post, has_changed) = {
                let terrain = terrain.lock();
                (terrain.place(node).client.clone(), terrain.place(node).tier == Tier::Ic, terrain.has_changed)
            };
            if !is_post && !has_changed {
                continue;
            }
            let call = client.call(if is_post { Request::Units } else { Request::Status });
            match tokio::time::timeout(ANSWER_WAIT, call).await {
                Ok(Ok(Reply::Units(list))) => terrain.lock().note_units(list.units),
                Ok(Ok(Reply::Status(status))) => {
                    let mut terrain = terrain.lock();
                    terrain.note_nets(node, &status.nets);
                    terrain.places[node.0 as usize].parent = status.parent.and_then(|name| terrain.find(&name));
                }
                _ => {}
            }
        }
        tokio::time::sleep(SURVEY_EVERY).await;
    }
}
