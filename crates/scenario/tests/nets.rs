//! A scenario's nets: their keys, and that the paths which the checker is told of are those that the medium has.

use std::collections::{BTreeMap, BTreeSet};

use echelon_incident::{NodeId, Tree};
use echelon_radio::{Access, Medium, RadioId, Role, Tuning, Voice};
use echelon_scenario::{
    CutDirection, Fault, FaultId, Groundwork, LinkChange, LinkEnds, LinkGraph, LinkState, SECOND, Scenario,
};
use rand::{Rng, seq::IndexedRandom};

const TOP: &str = "shape = '1x3x3x2'\nduration_s = 60\n";
const BOTH: &str = "tiers = ['crew', 'strike']";

fn scenario(net: &str) -> Scenario {
    format!("{TOP}[net]\n{net}").parse().unwrap()
}

/// Knows the paths and the radios only from the graph's changes.
struct Field {
    tree: Tree,
    graph: LinkGraph,
    links: BTreeMap<LinkEnds, LinkState>,
    tunings: BTreeMap<RadioId, Tuning>,
}

impl Field {
    fn new(scenario: &Scenario) -> Self {
        let graph = LinkGraph::new(scenario.tree(), scenario.neighbours, scenario.link);
        let graph = graph.with_nets(scenario.net.clone(), scenario.seed);
        let mut field = Self { tree: scenario.tree(), graph, links: BTreeMap::new(), tunings: BTreeMap::new() };
        field.settle();
        field
    }

    fn id(&self, name: &str) -> NodeId {
        self.tree.find(name).unwrap()
    }

    fn apply(&mut self, changes: Vec<LinkChange>) {
        for (ends, state) in changes {
            self.links.remove(&ends);
            self.links.extend(state.map(|state| (ends, state)));
        }
        self.tunings.extend(self.graph.retunings());
    }

    fn settle(&mut self) {
        let changes = self.graph.changes();
        self.apply(changes);
    }

    fn begin(&mut self, id: u64, nodes: &[&str], fault: Fault) {
        nodes.iter().for_each(|node| self.graph.begin(self.tree.find(node).unwrap(), FaultId(id), fault));
        self.settle();
    }

    fn walk(&mut self, device: NodeId, crew: NodeId) {
        let changes = self.graph.relocate(device, crew);
        self.apply(changes);
    }

    /// Those that a node has a path to as the lower end, each marked if that is over a link of their own.
    fn uppers(&self, node: &str) -> Vec<String> {
        let open = self.links.iter().filter(|(ends, state)| ends.lower == self.id(node) && !state.cut_up);
        let mark = |ends| if self.graph.is_on_net(ends) { "" } else { " by link" };
        open.map(|(&ends, _)| self.tree.name(ends.upper) + mark(ends)).collect()
    }

    fn tuning(&self, node: &str, role: Role) -> Tuning {
        self.tunings[&RadioId { station: self.id(node).0, role }]
    }

    /// Each sender and receiver that the medium joins, but for siblings who overhear.
    fn heard(&self, scenario: &Scenario) -> BTreeSet<(u32, u32)> {
        let mut medium = Medium::new(scenario.seed, scenario.net.as_ref().unwrap().conditions);
        self.tunings.iter().for_each(|(&radio, &tuning)| medium.tune(0, radio, tuning));
        for (second, &radio) in (0..).zip(self.tunings.keys()) {
            medium.set_access(second * SECOND, radio, Access { persistence: 255, slot: 0 });
            medium.send(second * SECOND, radio, Vec::new(), 0).unwrap();
        }
        let on_paths = medium.receptions(1000 * SECOND).filter(|each| each.from.role != each.to.role);
        on_paths.map(|each| (each.from.station, each.to.station)).collect()
    }

    fn paths_on_nets(&self) -> BTreeSet<(u32, u32)> {
        let on_nets = self.links.iter().filter(|&(&ends, _)| self.graph.is_on_net(ends));
        let ways = on_nets.flat_map(|(ends, state)| {
            [
                (!state.cut_up).then_some((ends.lower.0, ends.upper.0)),
                (!state.cut_down).then_some((ends.upper.0, ends.lower.0)),
            ]
        });
        ways.flatten().collect()
    }
}

#[test]
fn a_net_takes_the_links_values_but_for_its_own_keys() {
    let scenario: Scenario = format!("{TOP}[link]\nkbps = 9.6\nloss = 0.1\n[net]\n{BOTH}\nloss = 0.2").parse().unwrap();
    let net = scenario.net.unwrap().conditions;
    assert_eq!((net.pair.kbps, net.pair.loss, net.pair.mtu), (9.6, 0.2, 256));
    assert_eq!((net.key_up_ms, net.hidden, net.standby_hidden, scenario.startup_s), (10.0, 0.3, 0.0, 120.0));
}

#[test]
fn a_bad_key_of_a_net_or_of_its_steps_is_named() {
    let step = |net: &str, keys: &str| format!("step = [{{ at_s = 1, {keys} }}]\n{net}");
    let crews = "[net]\ntiers = ['crew']";
    let bad = [
        ("[net]".to_owned(), "tiers"),
        ("[net]\ntiers = []".to_owned(), "tiers"),
        ("[net]\ntiers = ['division']".to_owned(), "tiers"),
        (format!("{crews}\nduplex = 'half'"), "duplex"),
        (format!("{crews}\nmtu = 199"), "mtu"),
        (format!("{crews}\nhidden = 30"), "hidden"),
        ("startup_s = -1".to_owned(), "startup_s"),
        (step("", "do = 'busy', nodes = 'd1-s1-c1', share = 0.1"), "runs no net"),
        (step(crews, "do = 'share_channel', nodes = { tier = 'strike', count = 2 }"), "runs no net"),
        (step(crews, "do = 'busy', nodes = 'd1-s1-c1'"), "share"),
        (step(crews, "do = 'busy', nodes = 'd1-s1-c1', share = 1"), "share"),
        (step(crews, "do = 'link', nodes = 'd1-s1-c1-u1', kbps = 5"), "`loss` and `fade_ms`"),
    ];
    for (text, named) in bad {
        let error = format!("{TOP}{text}").parse::<Scenario>().expect_err(&text).to_string();
        assert!(error.contains(named), "{error:?} does not name {named}");
    }
    assert!(format!("{TOP}{}", step(crews, "do = 'link', nodes = 'd1-s1-c1', kbps = 5")).parse::<Scenario>().is_ok());
}

#[test]
fn a_net_is_bad_with_voice_over_half_the_time_or_with_long_bursts_or_fades() {
    let is_bad = |net: &str, voice: &str| {
        scenario(&format!("{BOTH}\n{net}\n[[step]]\nat_s = 1\ndo = 'busy'\nnodes = 'd1-s1'\n{voice}")).has_bad_link()
    };
    assert!(!is_bad("fade_ms = 5000", "share = 0.5\nburst_ms = 5000"));
    assert!(is_bad("", "share = 0.51") && is_bad("", "share = 0.1\nburst_ms = 5001"));
    assert!(is_bad("fade_ms = 5001", "share = 0") && is_bad("loss = 0.76", "share = 0"));
}

#[test]
fn a_net_replaces_its_childrens_links_and_leaves_the_other_tiers_theirs() {
    let both = Field::new(&scenario(BOTH));
    assert_eq!(both.uppers("d1-s1-c1-u1"), ["d1-s1-c1", "d1-s1-c2"]);
    assert_eq!(both.uppers("d1-s1-c1"), ["d1-s1", "d1-s2", "d1-s1-c2"]);
    assert_eq!(both.uppers("d1-s1"), ["d1 by link", "d1-s2 by link"]);
    let radios = |node| both.tunings.keys().filter(|radio| radio.station == both.id(node).0).count();
    assert_eq!(["d1-s1-c1-u1", "d1-s1-c1", "d1-s1", "d1"].map(radios), [1, 3, 2, 0]);

    let teams = Field::new(&scenario("tiers = ['strike']"));
    assert_eq!(teams.uppers("d1-s1-c1"), ["d1-s1", "d1-s2"]);
    assert_eq!(teams.uppers("d1-s1-c1-u1").len(), 3);
    assert_eq!(Field::new(&scenario(&format!("{BOTH}\nstandby_hidden = 1"))).uppers("d1-s1-c1-u1"), ["d1-s1-c1"]);
    assert_eq!(Field::new(&Scenario { neighbours: false, ..scenario(BOTH) }).uppers("d1-s1-c1"), ["d1-s1"]);
}

#[test]
fn a_movers_radio_goes_to_its_new_crews_net_unless_it_stays() {
    let mut field = Field::new(&scenario(BOTH));
    field.begin(1, &["d1-s1-c1-u2"], Fault::Stay {});
    for device in ["d1-s1-c1-u1", "d1-s1-c1-u2"] {
        field.walk(field.id(device), field.id("d1-s2-c3"));
    }
    assert_eq!(field.uppers("d1-s1-c1-u1"), ["d1-s2-c1", "d1-s2-c3"]);
    assert_eq!(field.uppers("d1-s1-c1-u2"), ["d1-s1-c1", "d1-s1-c2"]);
    assert_eq!(field.tuning("d1-s1-c1-u1", Role::Child), field.tuning("d1-s2-c3", Role::Head));
    assert_eq!(field.tuning("d1-s1-c1-u2", Role::Child), field.tuning("d1-s1-c1", Role::Head));
}

#[test]
fn nets_that_share_a_channel_share_its_voice_which_lowers_their_goodput() {
    let mut field = Field::new(&scenario(BOTH));
    let uplink = LinkEnds { lower: field.id("d1-s3-c1-u1"), upper: field.id("d1-s3-c1") };
    let (quiet_kbps, voice) = (field.links[&uplink].conditions.kbps, Voice { share: 0.25, burst_ms: 3000.0 });
    assert!((quiet_kbps - 20.0 * 102.4 / 112.4).abs() < 1e-9);
    field.begin(1, &["d1-s1-c1", "d1-s2-c1"], Fault::ShareChannel {});
    field.begin(2, &["d1-s2-c1", "d1-s3-c1"], Fault::ShareChannel {});
    field.begin(3, &["d1-s1-c1"], Fault::Busy(voice));
    let [first, last, apart] =
        ["d1-s1-c1-u1", "d1-s3-c1-u1", "d1-s3-c2-u1"].map(|node| field.tuning(node, Role::Child));
    assert_eq!((last.channel, last.voice, apart.voice), (first.channel, Some(voice), None));
    assert!((field.links[&uplink].conditions.kbps - 0.75 * quiet_kbps).abs() < 1e-9);

    ["d1-s2-c1", "d1-s3-c1"].iter().for_each(|node| field.graph.end(field.id(node), FaultId(2)));
    field.settle();
    assert_eq!(field.tuning("d1-s3-c1-u1", Role::Child), Tuning::to(uplink.upper.0));
}

#[test]
fn through_any_cuts_and_moves_the_checker_is_told_of_just_the_paths_that_the_medium_has() {
    for seed in 0..60 {
        let tiers = ["'crew'", "'strike'", "'crew', 'strike'"][seed as usize % 3];
        let scenario = Scenario { seed, ..scenario(&format!("tiers = [{tiers}]\nloss = 0\nstandby_hidden = 0.3")) };
        let (mut field, mut rng) = (Field::new(&scenario), echelon_scenario::generator(seed, "test", 0));
        let nodes = Vec::from_iter(field.tree.nodes().skip(1));
        let crews = Vec::from_iter(nodes.iter().copied().filter(|&node| field.tree.is_crew(node)));
        for id in 0..12 {
            let node = *nodes.choose(&mut rng).unwrap();
            let direction = *[CutDirection::Up, CutDirection::Down, CutDirection::Both].choose(&mut rng).unwrap();
            match rng.random_range(0..if field.tree.is_device(node) { 7 } else { 3 }) {
                0 => field.graph.begin(node, FaultId(id), Fault::Cut {}),
                1 => field.graph.begin(node, FaultId(id), Fault::CutUplink { direction }),
                2 => field.graph.begin(node, FaultId(id), Fault::Side { partition: 0, side: id as usize % 2 }),
                3 => field.graph.begin(node, FaultId(id), Fault::Stay {}),
                _ => field.walk(node, *crews.choose(&mut rng).unwrap()),
            }
            field.settle();
            // A head and its standby may have a link as well, and then that is the path that the checker is told of.
            let has_link = |&(from, to): &(u32, u32)| {
                let ways = [(from, to), (to, from)]
                    .map(|(lower, upper)| LinkEnds { lower: NodeId(lower), upper: NodeId(upper) });
                ways.iter().any(|ends| field.links.contains_key(ends) && !field.graph.is_on_net(*ends))
            };
            let heard = BTreeSet::from_iter(field.heard(&scenario).into_iter().filter(|pair| !has_link(pair)));
            assert_eq!(field.paths_on_nets(), heard, "seed {seed}, step {id}");
        }
    }
}

impl Field {
    /// What the node was last said to overhear, since the last call.
    fn overheard(&mut self, node: &str) -> Option<Vec<String>> {
        let (_, units) = self.graph.overhearings().into_iter().rfind(|(listener, _)| *listener == self.id(node))?;
        Some(units.into_iter().map(|unit| self.tree.name(unit)).collect())
    }
}

/// Bug 3242.
#[test]
fn a_crew_overhears_the_teams_on_its_channel_that_are_on_its_side_of_a_ridge() {
    let mut field = Field::new(&scenario(BOTH));
    assert!(field.graph.overhearings().is_empty());
    field.begin(1, &["d1-s1", "d1-s2"], Fault::ShareChannel {});
    assert_eq!(field.overheard("d1-s1-c1").unwrap(), ["d1-s2", "d1-s3"]);
    field.begin(2, &["d1-s3"], Fault::Cut {});
    assert_eq!(field.overheard("d1-s1-c1").unwrap(), ["d1-s2"]);
}

/// Bug 3243.
#[test]
fn a_radio_that_stays_beside_a_gone_crew_overhears_its_standby_only_while_that_has_no_other_net() {
    let overheard_in = |shape: &str| {
        let mut field = Field::new(&Scenario { shape: shape.parse().unwrap(), ..scenario(BOTH) });
        field.begin(1, &["d1-s1-c1-u1"], Fault::Stay {});
        field.walk(field.id("d1-s1-c1-u1"), field.id("d1-s2-c1"));
        let changes = field.graph.do_groundwork(&Groundwork::Gone { nodes: vec!["d1-s1-c1".into()] }).unwrap();
        field.apply(changes);
        field.overheard("d1-s1-c1-u1")
    };
    assert_eq!(overheard_in("1x2x2x1").unwrap(), ["d1-s1-c2"]);
    assert_eq!(overheard_in("1x2x3x1"), None);
}
