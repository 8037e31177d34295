//! Reading scenario files.

use echelon_incident::{Duplex, Tier};
use echelon_scenario::{CutDirection, Deed, DiskFate, Draw, Fault, Nodes, Scenario};

const TOP: &str = "shape = '2x2x2x2'\nduration_s = 60\n";

fn with_step(keys: &str) -> String {
    format!("{TOP}step = [{{ at_s = 1, {keys} }}]")
}

#[test]
fn the_scenarios_that_ship_are_valid() {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    let paths = files.map(|file| file.unwrap().path()).filter(|path| path.extension().is_some_and(|end| end == "toml"));
    assert!(paths.map(|path| Scenario::read(&path).unwrap()).collect::<Vec<_>>().len() >= 4);
}

#[test]
fn nodes_are_told_the_radio_and_nothing_else_of_the_link() {
    let scenario: Scenario = format!("{TOP}neighbours = false\n[link]\nkbps = 9.6\nduplex = 'half'").parse().unwrap();
    let settings = scenario.settings();
    assert_eq!((settings.neighbours, settings.radio.kbps, settings.radio.duplex), (false, 9.6, Duplex::Half));
    assert_eq!((scenario.seed, scenario.link.loss, scenario.load.skew), (1, 0.3, 0.5));
}

#[test]
fn nodes_are_told_the_radios_of_a_net_which_default_to_the_links() {
    let keys = "[link]\nkbps = 9.6\ndelay_ms = 35\n[net]\ntiers = ['crew']\nkey_up_ms = 150";
    let net = format!("{TOP}{keys}").parse::<Scenario>().unwrap().settings().net.unwrap();
    assert_eq!((net.tiers.len(), net.kbps, net.mtu, net.key_up_ms, net.delay_ms), (1, 9.6, 256, 150.0, 35.0));
}

#[test]
fn steps_have_their_defaults() {
    let step = |keys| with_step(keys).parse::<Scenario>().unwrap().steps.remove(0);
    let kill = step("do = 'kill', nodes = { tier = 'crew' }");
    assert_eq!(kill.nodes, Nodes::Drawn(Draw { tier: Tier::Crew, count: 1, under: None, in_each: None }));
    assert_eq!(kill.deed, Deed::Fault { fault: Fault::Kill { disk: DiskFate::Kept, old_by_s: 60.0 }, for_s: None });
    let cut = step("do = 'cut_uplink', nodes = ['d1', 'd2'], for_s = 2.5");
    assert_eq!(cut.deed, Deed::Fault { fault: Fault::CutUplink { direction: CutDirection::Both }, for_s: Some(2.5) });
    let Deed::Command(command) = step("do = 'command', nodes = 'ic'").deed else { panic!() };
    assert_eq!((command.issuer.as_str(), command.text_bytes, command.expires_s), ("ic", 40, 3600));
}

#[test]
fn a_bad_key_or_value_is_named() {
    let top_level = [
        ("shape = '1x1x1x1'".to_owned(), "duration_s"),
        ("shape = '1x1'\nduration_s = 1".to_owned(), "1x1"),
        ("shape = '1x1x1x1'\nduration_s = nan".to_owned(), "duration_s"),
        (format!("{TOP}quiet_s = 59"), "quiet_s"),
        (format!("{TOP}neighbors = true"), "neighbors"),
        (format!("{TOP}[link]\nloss = 30"), "loss"),
        (format!("{TOP}[link]\nkbps = 0.5"), "kbps"),
        (format!("{TOP}[link]\nduplex = 'quarter'"), "quarter"),
        (format!("{TOP}[load]\nevents = 1"), "events"),
        (format!("{TOP}[load]\ncancel_share = -1"), "cancel_share"),
        (format!("{TOP}[[step]]\nat_s = 61\ndo = 'cut'\nnodes = 'd1'"), "at_s"),
    ];
    let steps = [
        ("do = 'explode', nodes = 'd1'", "explode"),
        ("do = 'cut'", "nodes"),
        ("do = 'cut', nodes = 7", "nodes"),
        ("do = 'cut', nodes = 'd3'", "d3"),
        ("do = 'cut', nodes = { tier = 'squad' }", "squad"),
        ("do = 'cut', nodes = { tier = 'crew', below = 'd1' }", "below"),
        ("do = 'cut', nodes = { tier = 'division', under = 'd1-s1' }", "d1-s1"),
        ("do = 'cut', nodes = 'd1', disk = 'old'", "disk"),
        ("do = 'cut', nodes = 'd1', for_s = 'long'", "for_s"),
        ("do = 'cut', nodes = 'd1', times = 3", "every_s"),
        ("do = 'partition'", "sides"),
        ("do = 'partition', sides = [['d1'], []]", "two lists"),
        ("do = 'partition', sides = [['d1'], ['d2', 'd1']]", "d1 in both"),
        ("do = 'partition', sides = [['d1'], ['d9']]", "d9"),
        ("do = 'partition', sides = [['d1'], ['d2']], nodes = 'ic'", "nodes"),
        ("do = 'command', nodes = 'd1', cancel_by = 'd1'", "cancel_after_s"),
        ("do = 'command', nodes = 'd1', watched_on = 'd1-s1-c1-u1'", "watched_on"),
        ("do = 'command', nodes = 'd1', watched_on = 'ic2'", "watched_on"),
        ("do = 'command', nodes = 'd1', cancel_after_s = 1, cancel_by = 'd1-s1-c1-u1'", "cancel_by"),
        ("do = 'cut_uplink', nodes = 'ic'", "uplink"),
        ("do = 'cut_uplink', nodes = 'd1', direction = 'left'", "left"),
        ("do = 'link', nodes = 'd1', mtu = 300", "mtu"),
        ("do = 'link', nodes = 'd1', loss = 2", "loss"),
        ("do = 'kill', nodes = 'd1', disk = 'torn'", "torn"),
        ("do = 'kill', nodes = 'd1', old_by_s = 'ages'", "old_by_s"),
        ("do = 'clock', nodes = 'd1'", "offset_s"),
        ("do = 'command', nodes = 'd1', for_s = 3", "for_s"),
        ("do = 'command', nodes = 'd1', kind = 'reassign'", "`to`"),
        ("do = 'command', nodes = 'd1', issuer = 'd1-s1-c1-u1'", "issuer"),
        ("do = 'command', nodes = 'd1', text_bytes = 1001", "text_bytes"),
        ("do = 'command', nodes = 'd1', expires_s = -1", "expires_s"),
        ("do = 'move', nodes = 'd1', to = 'any'", "only devices"),
        ("do = 'move', nodes = 'd1-s1-c1-u1', to = 'd2'", "d2 is not a crew"),
        ("do = 'burst', nodes = 'd1', class = 'loud'", "loud"),
        ("do = 'burst', nodes = 'd1', class = 'telemetry', kind = 'mayday'", "`kind`"),
        ("do = 'clear', nodes = 'd1', for_s = 3", "for_s"),
        ("do = 'replace', nodes = 'd1'", "only devices"),
        ("do = 'replace', nodes = 'd1-s1-c1-u1', to = 'any'", "`to`"),
        ("do = 'disk_unreadable', nodes = 'd1', share = 2", "share"),
        ("do = 'bridge', nodes = 'd1'", "to"),
        ("do = 'bridge', nodes = 'd1', to = 'r1'", "r1"),
        ("do = 'bridge', nodes = 'd1', to = 'd2-s1-c1-u1'", "is a device"),
        ("do = 'stray', nodes = 'd1-s1-c1-u1'", "on a net"),
        ("do = 'cut', nodes = { tier = 'crew', in_each = 'crew' }", "in_each"),
    ];
    for (text, named) in top_level.into_iter().chain(steps.map(|(keys, named)| (with_step(keys), named))) {
        let error = text.parse::<Scenario>().expect_err(&text).to_string();
        assert!(error.contains(named), "{error:?} does not name {named}");
    }
}

#[test]
fn a_repeater_is_named_only_where_it_can_be() {
    let parsed = |keys: &str| {
        let text = format!("{TOP}repeaters = 1\nnet = {{ tiers = ['crew'] }}\nstep = [{{ at_s = 1, {keys} }}]");
        text.parse::<Scenario>().map_err(|error| error.to_string())
    };
    assert!(parsed("do = 'kill', nodes = 'r1'").is_ok());
    assert!(parsed("do = 'bridge', nodes = 'd1-s1-c1-u1', to = 'r1'").is_ok());
    for (keys, words) in [
        ("do = 'command', nodes = 'r1'", "r1 is a repeater"),
        ("do = 'command', nodes = 'd1', issuer = 'r1'", "r1 is a repeater"),
        ("do = 'cut_uplink', nodes = 'r1'", "r1 is a repeater"),
        ("do = 'bridge', nodes = 'd1-s1-c1-u1', to = 'd1'", "d1 is no repeater"),
        ("do = 'stray', nodes = 'd1-s1-c1'", "only devices"),
    ] {
        assert!(parsed(keys).unwrap_err().contains(words), "{keys}");
    }
}

#[test]
fn a_link_is_bad_past_three_quarters_lost_or_under_a_third_of_its_rate() {
    let is_bad = |link: &str, change: &str| {
        let text = format!("{TOP}link = {{ {link} }}\nstep = [{{ at_s = 1, do = 'link', nodes = 'd1', {change} }}]");
        text.parse::<Scenario>().unwrap().has_bad_link()
    };
    assert!(is_bad("", "loss = 0.76") && is_bad("", "kbps = 6.6") && is_bad("loss = 0.8", "loss = 0"));
    assert!(is_bad("kbps = 64", "kbps = 9.6"));
    assert!(!is_bad("", "loss = 0.75") && !is_bad("", "kbps = 6.7") && !is_bad("kbps = 2.4", "delay_ms = 2000"));
}
