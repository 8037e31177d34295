//! What the conductor tells a driver, against stand-ins that answer just enough to be conducted.

mod reshaping;

use std::collections::BTreeMap;

use echelon_api::{
    ApiError, CommandKind, Emitted, Enrolled, EntryType, ErrorCode, Inbox, InboxEntry, Issued, NodeState, Reply,
    Request, Status,
};
use echelon_checker::history::{Disk, Entry};
use echelon_incident::NodeId;
use echelon_scenario::{
    Action, CallId, Chart, Conductor, Endless, LinkState, Load, Micros, Outcome, Phase, Recording, Report, SECOND,
    START_UP_USUAL, Scenario, Share, StartDisk, TreeAction,
};

/// They pass nothing to each other, except that a `reassign` goes straight to its target's inbox.
struct StandIns {
    tree: Chart,
    posts: reshaping::Posts,
    /// The crews that moved devices believe they are in.
    crews: BTreeMap<NodeId, String>,
    inbox_polls: BTreeMap<NodeId, CallId>,
    never_ready: Option<NodeId>,
    /// Until it is placed, it says that it hears a strange crew.
    strayed: Option<NodeId>,
    load_began: Micros,
    /// With their times from the start of the load.
    log: Vec<(Micros, Action)>,
}

impl StandIns {
    fn new(tree: impl Into<Chart>) -> Self {
        let (tree, (posts, crews, inbox_polls)) = (tree.into(), Default::default());
        Self { tree, posts, crews, inbox_polls, never_ready: None, strayed: None, load_began: 0, log: Vec::new() }
    }

    fn drive(&mut self, conductor: &mut Conductor, until: Micros) {
        while !conductor.is_done() && conductor.poll_timeout() < until {
            let now = conductor.poll_timeout();
            self.save_moves(now);
            while let Some(action) = conductor.poll_action(now) {
                match &action {
                    Action::Phase(Phase::Load) => (self.load_began, self.log) = (now, Vec::new()),
                    Action::Start { node, disk: StartDisk::Empty } => drop(self.crews.remove(node)),
                    Action::Call { id, node, request } | Action::Tree(TreeAction::CallStolen { id, node, request }) => {
                        for (id, outcome) in self.answer(now, *id, *node, request) {
                            conductor.handle_outcome(now, id, outcome);
                        }
                    }
                    _ => {}
                }
                self.log.push((now - self.load_began, action));
            }
        }
    }

    fn answer(&mut self, now: Micros, id: CallId, node: NodeId, request: &Request) -> Vec<(CallId, Outcome)> {
        if let Some(change) = self.change_asked_by(request) {
            return vec![(id, self.change_tree(now, change))];
        }
        let (name, unique) = (self.tree.name(node), id.0.to_string());
        let mut outcomes = Vec::new();
        let reply = match request.clone() {
            Request::Status => Reply::Status(Status {
                via: None,
                uptime_ms: 0,
                fingerprint: String::new(),
                maybe_crew: None,
                maybe_capabilities: None,
                leads: Vec::new(),
                requests: Vec::new(),
                posts: Vec::new(),
                cannot_save: false,
                node: name,
                tier: self.tree.tier(node).name().to_owned(),
                parent: self.crews.get(&node).cloned().or(self.tree.parent(node).map(|home| self.tree.name(home))),
                state: if self.never_ready == Some(node) { NodeState::CatchingUp } else { NodeState::Ready },
                chain: Vec::new(),
                links: Vec::new(),
                nets: Vec::new(),
                counters: BTreeMap::new(),
                clashes: Vec::new(),
                revoked: false,
                off_shift: false,
                unheard: Vec::new(),
                stranger: (self.strayed == Some(node)).then(|| "d1-s1-c1".to_owned()),
                doubts: Vec::new(),
            }),
            Request::Emit { .. } => {
                Reply::Emitted(Emitted { id: unique.clone(), log: unique, number: 1, ignored: Vec::new() })
            }
            Request::SetCapabilities(set) => Reply::Capabilities(set),
            Request::Place(placement) => {
                self.strayed = None;
                self.crews.insert(node, placement.crew.clone());
                Reply::Placed(placement)
            }
            Request::Issue { command, .. } => {
                if command.kind == CommandKind::Reassign {
                    let target = self.tree.find(&command.target).unwrap();
                    self.crews.insert(target, command.to.clone().unwrap());
                    let (id, issuer, kind, text, to) =
                        (unique.clone(), name.clone(), command.kind, command.text, command.to);
                    let entries = vec![InboxEntry {
                        zone: None,
                        by: None,
                        replaces: Vec::new(),
                        entry_type: EntryType::Applied,
                        id,
                        issuer,
                        kind,
                        text,
                        to,
                        reason: None,
                        doubts: Vec::new(),
                        area: None,
                    }];
                    let inbox = Reply::Inbox(Inbox {
                        entries,
                        alerts: Vec::new(),
                        next: unique.clone(),
                        rewound: false,
                        doubts: Vec::new(),
                    });
                    outcomes.push((self.inbox_polls.remove(&target).unwrap(), Outcome::Reply(inbox)));
                }
                Reply::Issued(Issued {
                    id: unique,
                    issuer: name,
                    devices: None,
                    others_inside: None,
                    rivals: Vec::new(),
                })
            }
            Request::Enrol { device, .. } => {
                let (device, crew, key) = (device.device, "d1-s2-c1".to_owned(), "secret".to_owned());
                Reply::Enrolled(Enrolled { device, crew, replaced: true, key, doubts: Vec::new() })
            }
            Request::Inbox(query) if query.wait.is_some() => {
                self.inbox_polls.insert(node, id);
                return outcomes;
            }
            Request::Inbox(_) => Reply::Inbox(Inbox {
                entries: Vec::new(),
                alerts: Vec::new(),
                next: unique,
                rewound: false,
                doubts: Vec::new(),
            }),
            _ => return vec![(id, Outcome::Refused(ApiError::new(ErrorCode::CatchingUp, "a stand-in")))],
        };
        outcomes.insert(0, (id, Outcome::Reply(reply)));
        outcomes
    }

    fn id(&self, name: &str) -> NodeId {
        self.tree.find(name).unwrap()
    }

    /// In whole seconds of the load.
    fn actions<T>(&self, pick: impl Fn(&Action) -> Option<T>) -> Vec<(u64, T)> {
        self.log.iter().filter_map(|(at, action)| Some((at / SECOND, pick(action)?))).collect()
    }

    fn calls<T>(&self, pick: impl Fn(&Request) -> Option<T>) -> Vec<(u64, T)> {
        self.actions(|action| if let Action::Call { request, .. } = action { pick(request) } else { None })
    }

    fn faults(&self) -> Vec<(u64, Action)> {
        let is_fault =
            |action: &Action| !matches!(action, Action::Call { .. } | Action::Link { .. } | Action::Phase(_));
        self.actions(|action| is_fault(action).then(|| action.clone()))
    }

    /// When the device's link to that crew appeared, changed or went.
    fn link(&self, device: &str, crew: &str) -> Vec<(u64, Option<bool>)> {
        self.actions(|action| match action {
            Action::Link { ends, state } if (ends.lower, ends.upper) == (self.id(device), self.id(crew)) => {
                Some(state.map(|LinkState { cut_up, cut_down, .. }| !cut_up && !cut_down))
            }
            _ => None,
        })
    }
}

const DEVICE: &str = "d1-s1-c1-u1";
const RECORDING: Recording = Recording { telemetry_cap_kib: 65_536, history: None };

fn scenario(steps: &[&str]) -> Scenario {
    let steps: Vec<_> = steps.iter().map(|keys| format!("{{ {keys} }}")).collect();
    let load = "load = { events_per_s = 0, capability_changes_per_h = 0, moves_per_h = 0, commands_per_min = 0 }";
    format!("shape = '1x2x1x2'\nduration_s = 100\n{load}\nstep = [{}]", steps.join(", ")).parse().unwrap()
}

fn conduct(scenario: &Scenario, recording: Recording) -> (StandIns, Report) {
    let (mut conductor, mut nodes) = (Conductor::new(scenario, recording).unwrap(), StandIns::new(scenario.chart()));
    nodes.drive(&mut conductor, Micros::MAX);
    (nodes, conductor.finish().unwrap())
}

fn play(steps: &[&str]) -> StandIns {
    conduct(&scenario(steps), RECORDING).0
}

#[test]
fn a_run_has_its_four_parts_and_ends_by_reading_every_node() {
    let mut nodes = play(&[]);
    let phases = nodes.actions(|action| if let Action::Phase(phase) = action { Some(*phase) } else { None });
    assert_eq!(phases, [(0, Phase::Load), (100, Phase::Heal), (160, Phase::Check)]);
    nodes.log.drain(..nodes.log.iter().position(|(_, action)| *action == Action::Phase(Phase::Check)).unwrap());
    let read = nodes.actions(|action| match action {
        Action::Call { node, request: Request::Commands(_), .. } => Some(*node),
        _ => None,
    });
    assert!(read.into_iter().eq(nodes.tree.nodes().map(|node| (160, node))));
}

#[test]
fn a_scenario_may_ask_for_a_longer_quiet() {
    let (nodes, _) = conduct(&Scenario { quiet_s: 200.0, ..scenario(&[]) }, RECORDING);
    assert_eq!(nodes.actions(|action| (*action == Action::Phase(Phase::Check)).then_some(())), [(300, ())]);
}

#[test]
fn the_load_starts_after_two_minutes_without_a_node_that_is_never_ready() {
    let scenario = scenario(&[]);
    let mut conductor = Conductor::new(&scenario, RECORDING).unwrap();
    let mut nodes = StandIns { never_ready: Some(NodeId::IC), ..StandIns::new(scenario.tree()) };
    nodes.drive(&mut conductor, 130 * SECOND);
    assert_eq!((nodes.load_began, conductor.progress().late_nodes), (120 * SECOND, 1));
}

#[test]
fn overlapping_faults_all_apply_and_the_heal_ends_the_rest() {
    let nodes = play(&[
        "at_s = 10, do = 'pause', nodes = 'd1', for_s = 50",
        "at_s = 20, do = 'kill', nodes = 'd1', for_s = 10, disk = 'empty'",
        "at_s = 25, do = 'kill', nodes = 'd1', for_s = 15",
        "at_s = 70, do = 'clock', nodes = 'd1', offset_s = 5",
        "at_s = 80, do = 'clock', nodes = 'd1', offset_s = -100, for_s = 500",
        "at_s = 90, do = 'disk_full', nodes = 'd1'",
    ]);
    let node = nodes.id("d1");
    let expected = [
        (10, Action::Pause { node }),
        (20, Action::Kill { node }),
        (40, Action::Start { node, disk: StartDisk::Empty }),
        (40, Action::Pause { node }),
        (60, Action::Resume { node }),
        (70, Action::Clock { node, offset_s: 5 }),
        (80, Action::Clock { node, offset_s: -95 }),
        (90, Action::DiskFull { node, full: true }),
        (100, Action::DiskFull { node, full: false }),
        (100, Action::Clock { node, offset_s: 0 }),
    ];
    assert_eq!(nodes.faults(), expected);
}

#[test]
fn an_old_disk_is_copied_ahead_from_the_node_that_is_then_killed() {
    let nodes = play(&["at_s = 50, do = 'kill', nodes = { tier = 'device' }, for_s = 5, disk = 'old', old_by_s = 30"]);
    let faults = nodes.faults();
    let (20, Action::Snapshot { node, snapshot }) = faults[0] else { panic!("{faults:?}") };
    assert_eq!(
        faults[1..],
        [(50, Action::Kill { node }), (55, Action::Start { node, disk: StartDisk::Old(snapshot) })]
    );
}

#[test]
fn a_swap_starts_on_the_disk_that_the_last_one_put_away() {
    let nodes = play(&["at_s = 10, every_s = 10, times = 3, do = 'kill', nodes = 'ic', for_s = 1, disk = 'swapped'"]);
    let put_away = nodes.actions(|action| match *action {
        Action::Snapshot { snapshot, .. } => Some(StartDisk::Old(snapshot)),
        _ => None,
    });
    let [(10, first), (20, second), (30, _)] = put_away[..] else { panic!("{put_away:?}") };
    let starts = nodes.actions(|action| if let Action::Start { disk, .. } = *action { Some(disk) } else { None });
    assert_eq!(starts, [(11, StartDisk::Empty), (21, first), (31, second)]);
}

#[test]
fn a_new_radio_starts_in_the_crew_that_ic_names_and_never_on_the_old_ones_disk() {
    let nodes = play(&[
        "at_s = 10, do = 'replace', nodes = 'd1-s1-c1-u1'",
        "at_s = 20, do = 'kill', nodes = 'd1-s1-c1-u1', for_s = 1, disk = 'old', old_by_s = 15",
    ]);
    let node = nodes.id(DEVICE);
    let empty = Action::Start { node, disk: StartDisk::Empty };
    let (kill, key) = (Action::Kill { node }, Action::NewKey { node, key: "secret".to_owned() });
    assert_eq!(nodes.faults()[1..], [(10, kill.clone()), (10, key), (11, empty.clone()), (20, kill), (21, empty)]);
    assert_eq!(nodes.link(DEVICE, "d1-s2-c1")[0], (10, Some(true)));
}

#[test]
fn a_killed_device_is_left_alone_and_then_read_from_no_cursor() {
    let mut scenario = scenario(&["at_s = 10, do = 'kill', nodes = 'd1-s1-c1-u1', for_s = 20"]);
    scenario.load.events_per_s = 5.0;
    let (mut conductor, mut nodes) = (Conductor::new(&scenario, RECORDING).unwrap(), StandIns::new(scenario.tree()));
    let device = nodes.id(DEVICE);
    nodes.drive(&mut conductor, 15 * SECOND);
    conductor.handle_outcome(15 * SECOND, nodes.inbox_polls[&device], Outcome::Unknown);
    nodes.drive(&mut conductor, 40 * SECOND);
    let calls = nodes.actions(|action| match action {
        Action::Call { node, request, .. } if *node == device => Some(request.clone()),
        _ => None,
    });
    assert!(calls.len() > 20 && calls.iter().all(|(at, _)| !(10..30).contains(at)));
    assert!(calls.contains(&(30, Request::Inbox(Default::default()))));
}

#[test]
fn commands_repeat_go_to_each_target_and_are_cancelled_on_time() {
    let nodes = play(&[
        "at_s = 10, every_s = 40, times = 9, do = 'command', nodes = ['d1-s1', 'd1-s2'], text_bytes = 77, cancel_after_s = 15",
    ]);
    let issued = nodes.calls(|request| match request {
        Request::Issue { command, .. } => Some((command.target.clone(), command.text.len())),
        _ => None,
    });
    let expected = [10, 50, 90].map(|at| ["d1-s1", "d1-s2"].map(|target| (at, (target.to_owned(), 77))));
    assert_eq!(issued, expected.concat());
    let cancels = nodes.calls(|request| matches!(request, Request::Cancel { .. }).then_some(()));
    assert_eq!(cancels, [(25, ()), (25, ()), (65, ()), (65, ())]);
}

#[test]
fn a_burst_reaches_the_devices_that_are_below_its_node_now() {
    let nodes = play(&[
        "at_s = 1, do = 'move', nodes = 'd1-s1-c1-u1', to = 'any'",
        "at_s = 10, do = 'burst', nodes = ['d1-s2', 'd1-s2-c1'], count = 4, over_s = 4",
    ]);
    let emits = nodes.calls(|request| matches!(request, Request::Emit { .. }).then_some(()));
    assert_eq!(emits, [10, 11, 12, 13].map(|at| [(at, ()); 3]).concat());
}

#[test]
fn links_follow_a_device_into_a_cut_and_out_again_on_a_reassign() {
    let nodes = play(&[
        "at_s = 5, do = 'cut', nodes = 'd1-s2'",
        "at_s = 10, do = 'move', nodes = 'd1-s1-c1-u1', to = 'd1-s2-c1'",
        "at_s = 20, do = 'command', kind = 'reassign', nodes = 'd1-s1-c1-u1', to = 'd1-s1-c1'",
    ]);
    assert_eq!(nodes.link(DEVICE, "d1-s1-c1"), [(10, None), (20, Some(true))]);
    assert_eq!(nodes.link(DEVICE, "d1-s2-c1"), [(10, Some(true)), (20, None)]);
}

#[test]
fn a_device_that_forgets_its_move_with_its_disk_is_asked_to_join_again() {
    let nodes = play(&[
        "at_s = 10, do = 'move', nodes = 'd1-s1-c1-u1', to = 'd1-s2-c1'",
        "at_s = 20, do = 'kill', nodes = ['d1-s1-c1-u1', 'd1-s1-c1-u2'], for_s = 5, disk = 'empty'",
    ]);
    let moves = nodes.calls(|request| if let Request::Place(to) = request { Some(to.crew.clone()) } else { None });
    assert_eq!(moves, [10, 25].map(|at| (at, "d1-s2-c1".to_owned())));
    assert_eq!(nodes.link(DEVICE, "d1-s1-c1"), [(10, None)]);
}

#[test]
fn a_device_that_later_hears_only_a_strange_crew_is_asked_to_join_the_one_that_it_is_with() {
    let scenario = scenario(&["at_s = 10, do = 'kill', nodes = 'd1-s1-c1-u1', for_s = 1, disk = 'empty'"]);
    let (mut conductor, mut nodes) = (Conductor::new(&scenario, RECORDING).unwrap(), StandIns::new(scenario.tree()));
    nodes.drive(&mut conductor, 29 * SECOND);
    nodes.strayed = Some(nodes.id(DEVICE));
    nodes.drive(&mut conductor, 60 * SECOND);
    let moves = nodes.calls(|request| if let Request::Place(to) = request { Some(to.crew.clone()) } else { None });
    assert_eq!(moves, [(31, "d1-s1-c1".to_owned())]);
}

#[test]
fn the_history_file_gives_the_same_report_and_the_seed_decides_it() {
    let folder = tempfile::tempdir().unwrap();
    let history = |seed, name: &str| {
        let load = Load { critical_share: 0.1, moves_per_h: 50.0, ..Load::default() };
        let scenario = Scenario { seed, load, ..scenario(&["at_s = 9, do = 'cut', nodes = { tier = 'strike' }"]) };
        let path = folder.path().join(name);
        let (_, report) = conduct(&scenario, Recording { history: Some(&path), ..RECORDING });
        assert!(!report.ok, "stand-ins keep no promises");
        assert_eq!(echelon_checker::check_file(&path).unwrap(), report);
        std::fs::read_to_string(path).unwrap()
    };
    assert!(history(1, "first") == history(1, "again"));
    assert!(history(1, "first").lines().skip(1).ne(history(2, "other").lines().skip(1)));
}

#[test]
fn an_endless_run_without_a_load_only_follows_devices_that_others_move() {
    let Scenario { link, .. } = scenario(&[]);
    let mut nodes = StandIns::new(scenario(&[]).tree());
    let endless = Endless {
        tree: scenario(&[]).chart(),
        neighbours: true,
        link,
        posts_kbps: link.kbps,
        net: None,
        start_up: START_UP_USUAL,
        load: None,
        seed: 1,
    };
    let mut conductor = Conductor::endless(endless, Share::whole(&scenario(&[]).tree()), 0);
    nodes.drive(&mut conductor, 1001 * SECOND);
    nodes.crews.insert(nodes.id(DEVICE), "d1-s2-c1".to_owned());
    nodes.drive(&mut conductor, 1010 * SECOND);
    assert_eq!(nodes.link(DEVICE, "d1-s2-c1"), [(1002, Some(true))]);
    assert!(nodes.calls(|request| (*request != Request::Status).then_some(())).is_empty());
    assert!(!conductor.is_done());
}

const BUSY: &str = r#"
    shape = "2x2x2x3"
    duration_s = 100
    load = { moves_per_h = 60, capability_changes_per_h = 60, commands_per_min = 3, cancel_share = 0 }
    step = [
        { at_s = 1, every_s = 9, times = 9, do = "burst", nodes = { tier = "crew" }, count = 3, over_s = 20 },
        { at_s = 2, every_s = 9, times = 9, do = "kill", nodes = { tier = "device", under = "d1" }, for_s = 1 },
        { at_s = 4, every_s = 9, times = 9, do = "move", nodes = { tier = "device", under = "d2" }, to = "any" },
        { at_s = 5, every_s = 9, times = 9, do = "command", nodes = { tier = "device", under = "d1" } },
        { at_s = 30, do = "cut", nodes = { tier = "strike" }, for_s = 40 },
    ]"#;
const LOAD_AT: Micros = 10 * SECOND;

/// What one host's clients do during the load, apart from events and reads. With `rejoin`, it is away until then.
fn deeds(hosts: u16, host: u16, rejoin: Option<Micros>) -> (Vec<(Micros, String)>, usize) {
    let scenario: Scenario = BUSY.parse().unwrap();
    let (share, mut nodes) = (Share::deal(&scenario.tree(), hosts, host), StandIns::new(scenario.tree()));
    let mut conductor = Conductor::shared(&scenario, share.clone(), rejoin.unwrap_or(0), 61 * SECOND).unwrap();
    match rejoin {
        Some(now) => conductor.rejoin_at(LOAD_AT, now, Disk::Kept),
        None => conductor.load_at(LOAD_AT),
    }
    nodes.drive(&mut conductor, Micros::MAX);
    let (mut deeds, mut events) = (Vec::new(), 0);
    for record in conductor.take_records().into_iter().filter(|record| record.at_us > LOAD_AT) {
        let (node, deed) = match record.entry {
            Entry::Call { request: Request::Emit { .. }, .. } => {
                events += 1;
                continue;
            }
            Entry::Call { node, request, .. } => (node, format!("{request:?}")),
            Entry::Killed { node } => (node, "killed".to_owned()),
            _ => continue,
        };
        assert!(share.has(nodes.id(&node)), "host {host} acted on {node}");
        deeds.push((record.at_us, format!("{node}: {deed}")));
    }
    (deeds, events)
}

#[test]
fn hosts_play_one_script_between_them_however_many_they_are() {
    let together = |hosts| {
        let (lists, events): (Vec<_>, Vec<_>) = (0..hosts).map(|host| deeds(hosts, host, None)).unzip();
        // 24 devices for 100 s, and nine bursts of about nine.
        let events: usize = events.iter().sum();
        assert!((2300..2700).contains(&events), "{events} events on {hosts} hosts");
        lists.concat().into_iter().collect::<std::collections::BTreeSet<_>>()
    };
    let script = together(2);
    assert_eq!(script.iter().filter(|deed| deed.1.ends_with("killed")).count(), 9);
    assert!(script.iter().filter(|deed| deed.1.contains("Place")).count() > 30);
    assert_eq!(together(5), script);
}

#[test]
fn a_host_that_rejoins_takes_up_the_script_where_it_now_is() {
    let back_at = LOAD_AT + 50 * SECOND + 1;
    let (mut steady, _) = deeds(3, 1, None);
    steady.retain(|deed| deed.0 > back_at);
    assert!(steady.len() > 20);
    assert_eq!(deeds(3, 1, Some(back_at)).0, steady);
}
