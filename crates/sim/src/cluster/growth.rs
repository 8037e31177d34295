//! What a test does on the ground when the tree changes. Asking a post for the change is up to the test.

use echelon_api::Request;
use echelon_incident::{Settings, Tree};
use echelon_radio::LinkConditions;
use echelon_scenario::{Action, Addition, CallId, Chart, Groundwork, StartDisk, TreeAction, UnitShape};

use super::Cluster;

impl Cluster {
    /// Like [`ready`](Self::ready), with `ic2` if `has_deputy`, and with room for units that will be added.
    ///
    /// Each addition is a parent and a shape, such as `("d1", "2x3")` for a strike team. Its nodes are named as `init` would have
    /// named them, and have no links until it [arrives](Self::arrive).
    pub fn changing(shape: &str, has_deputy: bool, additions: &[(&str, &str)], seed: u64) -> Self {
        let addition = |&(parent, shape): &(&str, &str)| Addition {
            parent: parent.to_owned(),
            shape: UnitShape::try_from(shape.to_owned()).expect("bad shape").0,
        };
        let (shape, additions) = (shape.parse().expect("bad shape"), Vec::from_iter(additions.iter().map(addition)));
        let chart = Chart::new(shape, has_deputy, &additions).expect("bad addition");
        let mut cluster =
            Self::charted(Tree::from_shape(shape), chart, Settings::default(), LinkConditions::default(), seed);
        cluster.run_until_ready();
        cluster
    }

    /// An incident that has run for a minute with one post. The deputy has its links, and is off until it is [started](Self::start_new).
    pub fn awaiting_deputy(shape: &str, seed: u64) -> Self {
        let mut cluster = Self::changing(shape, true, &[], seed);
        let (chart, founding) = (cluster.chart().clone(), cluster.incident().founding.clone());
        chart.nodes().for_each(|node| cluster.kill(&chart.name(node)));
        let provision = &mut cluster.world.provision;
        for incident in [&mut provision.incident, &mut provision.upper_incident] {
            *incident = incident.with_tree(founding.clone().into()).into();
        }
        founding.nodes().for_each(|node| cluster.start(&founding.name(node), StartDisk::Empty));
        cluster.run_for(60 * crate::SECOND);
        cluster
    }

    /// An addition's nodes get their links. Each is off until it is [started](Self::start_new).
    #[track_caller]
    pub fn arrive(&mut self, unit: &str) {
        self.do_groundwork(&Groundwork::Arrived { unit: unit.to_owned() });
    }

    /// Starts a new radio or relay on an empty disk, in the place of any that runs. `key` is the text of its `node.key`.
    pub fn start_new(&mut self, node: &str, key: &str) {
        self.kill(node);
        self.apply(Action::NewKey { node: self.slot(node), key: key.to_owned() });
        self.start(node, StartDisk::Empty);
    }

    /// As [`kill`](Self::kill), but the relay runs on in a thief's hands, with the same address and links as any new one.
    pub fn steal(&mut self, unit: &str) {
        self.apply(Action::Tree(TreeAction::Steal { node: self.slot(unit) }));
    }

    /// As [`begin_call`](Self::begin_call), on the relay that was stolen from a unit.
    pub fn call_thief(&mut self, unit: &str, request: Request) -> CallId {
        let id = CallId(self.next_id());
        self.apply(Action::Tree(TreeAction::CallStolen { id, node: self.slot(unit), request }));
        id
    }

    /// A moved unit gets its links at its new parent, and keeps its old uplink until it [settles](Self::settle).
    #[track_caller]
    pub fn relink(&mut self, unit: &str, parent: &str) {
        self.do_groundwork(&Groundwork::Moved { unit: unit.to_owned(), parent: parent.to_owned() });
    }

    /// A moved unit loses its links to its former parents.
    #[track_caller]
    pub fn settle(&mut self, unit: &str) {
        self.do_groundwork(&Groundwork::Settled { unit: unit.to_owned() });
    }

    /// Switches off for good a unit and all that stands in it. Its ring closes.
    pub fn switch_off(&mut self, unit: &str) {
        let (unit, chart) = (self.slot(unit), self.chart());
        let is_inside = |&node: &_| chart.exists(node) && self.graph.whereabouts().lineage(node).any(|up| up == unit);
        let nodes: Vec<_> = chart.nodes().filter(is_inside).map(|node| chart.name(node)).collect();
        nodes.iter().for_each(|node| self.kill(node));
        self.do_groundwork(&Groundwork::Gone { nodes });
    }

    #[track_caller]
    fn do_groundwork(&mut self, work: &Groundwork) {
        let changes = self.graph.do_groundwork(work).expect("bad change");
        self.change_links(changes);
    }
}
