//! A deputy, and the steps that change the tree.

use std::collections::{BTreeMap, BTreeSet};

use echelon_api::{ApiError, ErrorCode, Reply, Request, Unit, UnitAdded, UnitRetired};
use echelon_checker::history::{Disk, Entry, Record};
use echelon_incident::{NodeId, Tier};
use echelon_radio::Role;
use echelon_scenario::{
    Action, Conductor, Groundwork, Micros, Outcome, Phase, Recording, SECOND, Scenario, Share, StartDisk, TreeAction,
    TreeChange,
};

use crate::{RECORDING, StandIns, conduct};

const KEY: &str = "a relay's secret";

/// How the stand-ins take changes to the tree.
#[derive(Default)]
pub struct Posts {
    /// What the next calls get, from the last to the first. After those, each is saved.
    answers: Vec<Outcome>,
    /// From a move until its unit has saved it.
    delay: Micros,
    /// The moves that units have yet to save, each with when it will.
    moves: Vec<(Micros, NodeId, NodeId)>,
}

impl StandIns {
    pub fn change_asked_by(&self, request: &Request) -> Option<TreeChange<NodeId>> {
        Some(match request {
            Request::AddUnit { unit, .. } if unit.parent.is_some() => TreeChange::AddUnit { unit: self.id(&unit.unit) },
            Request::AddUnit { unit, .. } => TreeChange::ReplaceRelay { unit: self.id(&unit.unit), stolen: false },
            Request::ChangeUnit { name, change, .. } => {
                TreeChange::MoveUnit { unit: self.id(name), parent: self.id(change.parent.as_ref()?) }
            }
            Request::RetireUnit { name, .. } => TreeChange::Retire { unit: self.id(name) },
            _ => return None,
        })
    }

    pub fn change_tree(&mut self, now: Micros, change: TreeChange<NodeId>) -> Outcome {
        if let Some(outcome) = self.posts.answers.pop() {
            return outcome;
        }
        let (unit, added) = (self.tree.name(*change.unit()), UnitAdded { key: KEY.into(), ..UnitAdded::default() });
        Outcome::Reply(match change {
            TreeChange::AddUnit { unit: head } if self.tree.added_with(head) == Some(head) => {
                self.tree.apply(&Groundwork::Arrived { unit }).unwrap();
                Reply::UnitAdded(added)
            }
            TreeChange::MoveUnit { unit, parent } => {
                self.posts.moves.push((now + self.posts.delay, unit, parent));
                Reply::Unit(Unit::default())
            }
            TreeChange::AddUnit { .. } | TreeChange::ReplaceRelay { .. } => Reply::UnitAdded(added),
            // A post that has heard of no device's move.
            TreeChange::Retire { unit } | TreeChange::WriteOff { unit } => {
                let (tree, mut retired) = (&self.tree, UnitRetired::default());
                for node in Tier::ALL.iter().flat_map(|&tier| tree.below(unit, tier)) {
                    if tree.is_unit(node) { &mut retired.units } else { &mut retired.devices }.push(tree.name(node));
                }
                Reply::UnitRetired(retired)
            }
        })
    }

    pub fn save_moves(&mut self, now: Micros) {
        for (_, unit, parent) in self.posts.moves.extract_if(.., |&mut (at, ..)| at <= now) {
            self.tree.apply(&Groundwork::Moved { unit: self.tree.name(unit), parent: self.tree.name(parent) }).unwrap();
        }
    }

    /// When each of these was done to which node.
    fn done(&self, pick: impl Fn(&Action) -> Option<NodeId>) -> Vec<(u64, String)> {
        self.actions(|action| pick(action).map(|node| self.tree.name(node)))
    }

    fn starts(&self) -> Vec<(u64, String)> {
        self.done(|action| if let Action::Start { node, disk: StartDisk::Empty } = *action { Some(node) } else { None })
    }

    fn kills(&self) -> Vec<(u64, String)> {
        self.done(|action| if let Action::Kill { node } = *action { Some(node) } else { None })
    }

    fn called(&self, is_it: impl Fn(&Request) -> bool) -> Vec<(u64, String)> {
        self.done(|action| match action {
            Action::Call { node, request, .. } if is_it(request) => Some(*node),
            _ => None,
        })
    }

    fn read_at_the_check(&self) -> BTreeSet<String> {
        let check = self.log.iter().skip_while(|(_, action)| *action != Action::Phase(Phase::Check));
        check
            .filter_map(
                |(_, action)| if let Action::Call { node, .. } = action { Some(self.tree.name(*node)) } else { None },
            )
            .collect()
    }
}

fn at(second: u64, names: &str) -> Vec<(u64, String)> {
    names.split(' ').map(|name| (second, name.to_owned())).collect()
}

fn season(top: &str, steps: &[&str]) -> Scenario {
    let steps: Vec<_> = steps.iter().map(|keys| format!("{{ {keys} }}")).collect();
    let load = "load = { events_per_s = 0, capability_changes_per_h = 0, moves_per_h = 0, commands_per_min = 0 }";
    format!("shape = '3x2x2x1'\nduration_s = 200\n{top}\n{load}\nstep = [{}]", steps.join(", ")).parse().unwrap()
}

/// Gives the history too.
fn play_with(posts: Posts, scenario: &Scenario) -> (StandIns, Vec<Record>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut conductor = Conductor::new(scenario, Recording { history: Some(file.path()), ..RECORDING }).unwrap();
    let mut nodes = StandIns { posts, ..StandIns::new(scenario.chart()) };
    nodes.drive(&mut conductor, Micros::MAX);
    conductor.finish().unwrap();
    let text = std::fs::read_to_string(file.path()).unwrap();
    (nodes, text.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
}

fn play(top: &str, steps: &[&str]) -> StandIns {
    conduct(&season(top, steps), RECORDING).0
}

const ADD_CREW: &str = "at_s = 10, do = 'add_unit', nodes = 'd1-s2', shape = '2'";
const MOVE_TEAM: &str = "at_s = 10, do = 'move_unit', nodes = 'd1-s1', to = 'd2'";

#[test]
fn an_added_unit_is_linked_started_equipped_loaded_and_checked_but_only_once_it_is_there() {
    let mut scenario = season("", &[ADD_CREW, "at_s = 20, do = 'command', nodes = 'd1-s2-c3'"]);
    scenario.load.events_per_s = 1.0;
    let (nodes, history) = play_with(Posts::default(), &scenario);
    assert_eq!(nodes.starts(), at(10, "d1-s2-c3 d1-s2-c3-u1 d1-s2-c3-u2"));
    for (lower, upper) in
        [("d1-s2-c3", "d1-s2"), ("d1-s2-c3-u1", "d1-s2-c1"), ("d1-s2-c1-u1", "d1-s2-c3"), ("d1-s2-c2", "d1-s2-c3")]
    {
        assert_eq!(nodes.link(lower, upper), [(10, Some(true))], "{lower} to {upper}");
    }
    assert_eq!(
        nodes.called(|request| matches!(request, Request::SetCapabilities(_))),
        at(11, "d1-s2-c3-u1 d1-s2-c3-u2")
    );
    let calls = nodes.called(|_| true).into_iter().filter(|(_, name)| name.starts_with("d1-s2-c3"));
    assert_eq!(calls.map(|(at, _)| at).min(), Some(10));
    assert!(nodes.called(|request| matches!(request, Request::Emit { .. })).iter().any(|call| call.1 == "d1-s2-c3-u2"));
    assert!(nodes.read_at_the_check().contains("d1-s2-c3-u2"));
    assert!(nodes.called(|request| *request == Request::Units).contains(&(260, "d1-s2-c3-u2".into())));
    assert!(history.iter().any(|record| record.entry == Entry::Started { node: "d1-s2-c3".into(), disk: Disk::Kept }));
}

#[test]
fn a_change_that_is_refused_or_never_sent_changes_nothing() {
    let answers = vec![Outcome::Refused(ApiError::new(ErrorCode::CatchingUp, "a stand-in")); 2];
    let (refused, _) = play_with(Posts { answers, ..Posts::default() }, &season("", &[ADD_CREW, MOVE_TEAM]));
    let unsent = play("", &["at_s = 10, do = 'kill', nodes = 'ic', for_s = 5", ADD_CREW, MOVE_TEAM]);
    for nodes in [refused, unsent] {
        assert_eq!(nodes.actions(|action| matches!(action, Action::Link { .. }).then_some(())), []);
        assert!(nodes.starts().is_empty() && !nodes.read_at_the_check().contains("d1-s2-c3"));
    }
}

#[test]
fn a_change_with_no_answer_is_asked_for_again_under_its_key_and_is_one_call_in_the_history() {
    let scenario = season("", &[ADD_CREW, "at_s = 10.5, do = 'kill', nodes = 'ic', for_s = 5"]);
    let (nodes, history) = play_with(Posts { answers: vec![Outcome::Unknown], ..Posts::default() }, &scenario);
    let keys = nodes.calls(|request| if let Request::AddUnit { key, .. } = request { key.clone() } else { None });
    assert!(matches!(&keys[..], [(10, first), (16, second)] if first == second), "{keys:?}");
    assert_eq!(nodes.starts()[0], (16, "d1-s2-c3".to_owned()));
    assert_eq!(
        history
            .iter()
            .filter(|record| matches!(record.entry, Entry::TreeCall { .. } | Entry::TreeReturn { .. }))
            .count(),
        2
    );
}

#[test]
fn a_moved_unit_gains_its_link_when_it_has_saved_the_move_and_loses_the_old_one_a_minute_later() {
    let (nodes, _) =
        play_with(Posts { delay: 20 * SECOND, ..Posts::default() }, &season("neighbours = false", &[MOVE_TEAM]));
    assert_eq!((nodes.link("d1-s1", "d2"), nodes.link("d1-s1", "d1")), (vec![(30, Some(true))], vec![(90, None)]));
}

#[test]
fn a_unit_that_is_moved_behind_a_ridge_stays_where_it_is_until_it_has_had_a_path_there() {
    let nodes = play("neighbours = false", &["at_s = 5, do = 'cut', nodes = 'd2', for_s = 95", MOVE_TEAM]);
    assert_eq!(nodes.link("d1-s1", "d2"), [(10, Some(false)), (100, Some(true))]);
    assert_eq!(nodes.link("d1-s1", "d1"), [(160, None)]);
}

#[test]
fn a_moved_crew_takes_its_devices_to_the_new_team_and_on_a_net_is_retuned_at_once() {
    let step = "at_s = 10, do = 'move_unit', nodes = 'd1-s1-c1', to = 'd2-s2'";
    let nodes = play("", &[step]);
    assert_eq!(nodes.link("d1-s1-c1-u1", "d2-s2-c1"), [(10, Some(true))]);
    assert_eq!(
        (nodes.link("d1-s1-c1-u1", "d1-s1-c2"), nodes.link("d1-s1-c2-u1", "d1-s1-c1")),
        (vec![(10, None)], vec![(10, None)])
    );

    let (nodes, history) = play_with(Posts::default(), &season("net = { tiers = ['strike'] }", &[step]));
    let nets = nodes.actions(|action| match action {
        Action::Tune { radio, tuning } if (radio.station, radio.role) == (nodes.id("d1-s1-c1").0, Role::Child) => {
            Some(NodeId(tuning.net))
        }
        _ => None,
    });
    assert_eq!(nets, [(10, nodes.id("d2-s2"))]);
    let works = history.iter().filter(|record| matches!(record.entry, Entry::Groundwork(_)));
    assert!(matches!(Vec::from_iter(works)[..], [moved, settled] if moved.at_us == settled.at_us));
}

#[test]
fn a_burnt_relay_is_killed_and_a_stolen_one_runs_on_to_issue_cancel_and_clear() {
    let scenario = season(
        "",
        &[
            "at_s = 10, do = 'replace_relay', nodes = 'd1-s1', stolen = false",
            "at_s = 20, do = 'replace_relay', nodes = 'd2-s1'",
            "at_s = 25, do = 'kill', nodes = 'd2-s1'",
            "at_s = 30, do = 'command', issuer = 'd2-s1@old', nodes = { tier = 'crew' }",
            "at_s = 40, do = 'command', nodes = 'd2-s1', cancel_after_s = 5, cancel_by = 'd2-s1@old'",
            "at_s = 50, do = 'clear', nodes = 'd2-s1@old'",
        ],
    );
    let (nodes, history) = play_with(Posts::default(), &scenario);
    let [burnt, stolen] = ["d1-s1", "d2-s1"].map(|name| nodes.id(name));
    let swap = |at, end: Action, node| {
        [
            (at, end),
            (at, Action::NewKey { node, key: KEY.into() }),
            (at + 1, Action::Start { node, disk: StartDisk::Empty }),
        ]
    };
    let mut faults = nodes.faults();
    faults.retain(|(at, _)| *at < 25);
    let steal = Action::Tree(TreeAction::Steal { node: stolen });
    assert_eq!(faults, [swap(10, Action::Kill { node: burnt }, burnt), swap(20, steal, stolen)].concat());

    let calls = nodes.actions(|action| match action {
        Action::Tree(TreeAction::CallStolen { node, request, .. }) if *node == stolen => Some(request.clone()),
        _ => None,
    });
    assert!(
        matches!(&calls[..], [(30, Request::Issue { command, .. }), (45, Request::Cancel { .. }), (50, Request::Maydays(_))] if command.target.starts_with("d2-s1-c")),
        "{calls:?}"
    );
    let is_thiefs = |record: &&Record| matches!(&record.entry, Entry::Call { node, .. } if node == "d2-s1@old");
    assert_eq!(history.iter().filter(is_thiefs).count(), 2);
}

#[test]
fn those_whom_a_retirement_lists_go_off_a_minute_later_and_one_who_is_left_joins_another_crew() {
    let nodes = play(
        "",
        &[
            "at_s = 199, do = 'move', nodes = 'd2-s1-c1-u1', to = 'd1-s1-c1'",
            "at_s = 200, do = 'retire', nodes = 'd1-s1-c1'",
        ],
    );
    assert_eq!(nodes.kills(), at(260, "d1-s1-c1 d1-s1-c1-u1"));
    assert_eq!(nodes.link("d1-s1-c2-u1", "d1-s1-c1"), [(260, None)]);
    let joined = nodes
        .calls(|request| if let Request::Place(placement) = request { Some(placement.crew.clone()) } else { None });
    assert_eq!(joined, [at(199, "d1-s1-c1"), at(260, "d1-s1-c2")].concat());
    assert_eq!(nodes.actions(|action| (*action == Action::Phase(Phase::Check)).then_some(())), [(320, ())]);
    let read = nodes.read_at_the_check();
    assert!(read.contains("d2-s1-c1-u1") && !read.contains("d1-s1-c1") && !read.contains("d1-s1-c1-u1"));
}

#[test]
fn a_link_has_the_rate_of_its_slower_ends_tier() {
    let scenario = season("uplink_kbps = { division = 256, strike = 1000 }", &[]);
    let (mut conductor, chart) = (Conductor::new(&scenario, RECORDING).unwrap(), scenario.chart());
    let links = std::iter::from_fn(|| conductor.poll_action(0)).filter_map(|action| {
        let Action::Link { ends, state } = action else { return None };
        let [lower, upper] = [ends.lower, ends.upper].map(|end| chart.tier(end).name());
        Some(format!("{lower} {upper} {}", state?.conditions.kbps))
    });
    let faster = std::collections::BTreeSet::from_iter(links.filter(|link| !link.ends_with(" 20")));
    let expected = ["division division 256", "division ic 256", "strike division 256", "strike strike 1000"];
    assert_eq!(Vec::from_iter(faster), expected);
}

#[test]
fn the_deputy_has_its_links_and_is_looked_at_while_ic_is_dead() {
    let scenario = season("deputy = true\nposts_kbps = 100", &["at_s = 50, do = 'kill', nodes = 'ic', for_s = 50"]);
    let (mut conductor, chart) = (Conductor::new(&scenario, RECORDING).unwrap(), scenario.chart());
    let links = std::iter::from_fn(|| conductor.poll_action(0)).filter_map(|action| match action {
        Action::Link { ends, state } => Some((chart.name(ends.lower), chart.name(ends.upper), state?.conditions.kbps)),
        _ => None,
    });
    let links =
        links.filter(|link| link.0 == "ic2" || link.1 == "ic2").map(|link| format!("{} {} {}", link.0, link.1, link.2));
    assert_eq!(Vec::from_iter(links), ["ic2 ic 100", "d1 ic2 20", "d2 ic2 20", "d3 ic2 20"]);

    let (nodes, _) = conduct(&scenario, RECORDING);
    let looks = nodes.called(|request| matches!(request, Request::Positions(_)));
    let at_deputy: Vec<_> = looks.into_iter().filter(|look| look.1 == "ic2").map(|look| look.0).collect();
    assert!(at_deputy.len() >= 8 && at_deputy.iter().all(|at| (50..100).contains(at)), "{at_deputy:?}");
    assert!(nodes.called(|request| matches!(request, Request::Events(_))).contains(&(0, "ic2".to_owned())));
    assert!(nodes.read_at_the_check().contains("ic2"));
}

#[test]
fn a_partition_can_give_each_post_some_divisions() {
    let nodes = play("deputy = true", &["at_s = 10, do = 'partition', sides = [['ic'], ['ic2', 'd2']], for_s = 5"]);
    let cut = [(10, Some(false)), (15, Some(true))];
    assert!([("ic2", "ic"), ("d1", "ic2"), ("d2", "ic")].iter().all(|(lower, upper)| nodes.link(lower, upper) == cut));
    assert!(nodes.link("d2", "ic2").is_empty() && nodes.link("d1", "ic").is_empty());
}

#[test]
fn several_hosts_cannot_share_a_tree_that_changes() {
    let scenario = season("", &[ADD_CREW]);
    let error = Conductor::shared(&scenario, Share::deal(&scenario.tree(), 3, 1), 0, 0).err().unwrap();
    assert!(error.to_string().contains("step 1 (add_unit) needs one host"), "{error}");
}

/// Stand-ins keep no promise, so there is no verdict to expect. But the checker must take the whole history.
#[test]
fn a_shift_change_is_played_to_its_end_and_no_pair_ever_has_two_links() {
    let mut scenario: Scenario = include_str!("../../../../scenarios/season-shift-change.toml").parse().unwrap();
    (scenario.shape, scenario.load.events_per_s, scenario.load.moves_per_h) = ("3x4x3x2".parse().unwrap(), 0.01, 20.0);
    let (nodes, history) = play_with(Posts { delay: 2 * SECOND, ..Posts::default() }, &scenario);
    let mut lowers = BTreeMap::new();
    for (_, action) in &nodes.log {
        let Action::Link { ends, state } = action else { continue };
        let pair = BTreeSet::from([ends.lower, ends.upper]);
        let before = if state.is_some() { lowers.insert(pair, ends.lower) } else { lowers.remove(&pair) };
        assert!(before.is_none_or(|lower| lower == ends.lower), "{ends:?}");
    }
    let count = |is_it: fn(&Groundwork) -> bool| {
        history.iter().filter(|record| matches!(&record.entry, Entry::Groundwork(work) if is_it(work))).count()
    };
    assert_eq!(count(|work| matches!(work, Groundwork::Arrived { .. })), 7);
    assert_eq!(count(|work| matches!(work, Groundwork::Moved { .. })), 36);
    assert_eq!(count(|work| matches!(work, Groundwork::Gone { .. })), 4);
}
