//! The verbs claim no more than the node has said. The node is a stand-in that gives set replies.

mod common;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

use common::{Incident, Ran};
use serde_json::{Value, json};

fn with(mut base: Value, changes: Value) -> Value {
    base.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    base
}

fn status(changes: Value) -> Value {
    with(json!({"node": "ic", "tier": "ic", "state": "ready", "links": [], "counters": {}}), changes)
}

fn device(in_reach: bool) -> Value {
    let chain = ["Engine 7", "Valley", "Alpha", "ic"].map(|unit| json!({"unit": unit, "in_reach": in_reach}));
    status(json!({"node": "Ortiz", "tier": "device", "chain": chain}))
}

fn summary(changes: Value) -> Value {
    let base = json!({"unit": "ic", "devices": 2, "present": 2, "capabilities": {}, "events": 0, "readings": {},
        "roster_digest": "", "commands_digest": ""});
    with(base, changes)
}

fn command(changes: Value) -> Value {
    with(
        json!({"id": "A", "issuer": "ic", "kind": "evacuate", "target": "ic", "text": "Go", "state": "standing"}),
        changes,
    )
}

/// Two devices, both of which have the order.
fn roll_call(changes: Value) -> Value {
    let counts =
        json!({"targets": 2, "applied": 2, "accepted": 0, "unable": [], "pending": [], "left": [], "next": "n"});
    with(command(counts), changes)
}

fn unheard() -> Value {
    json!({"stale": true, "unheard": ["Ridge", "Valley"]})
}

/// Each call gets its next reply, and then its last one again.
fn run(line: &str, replies: &[(&str, Value)]) -> Ran {
    let mut queues: BTreeMap<String, Vec<Value>> = BTreeMap::new();
    for (call, reply) in replies.iter().rev() {
        queues.entry(call.to_string()).or_default().push(reply.clone());
    }
    let usual = [
        ("GET /v1/status", status(json!({}))),
        ("GET /v1/summary", summary(json!({}))),
        ("GET /v1/tallies", json!({"tallies": [], "total": 0, "stale": true})),
        ("POST /v1/commands", json!({"id": "A", "issuer": "ic"})),
        ("POST /v1/commands/A/cancel", command(json!({"state": "cancelled"}))),
    ];
    usual.into_iter().for_each(|(call, reply)| _ = queues.entry(call.into()).or_insert(vec![reply]));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let api = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let mut stream = BufReader::new(stream.unwrap());
            let head: Vec<_> =
                stream.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            stream.read_exact(&mut vec![0; length.unwrap_or(0)]).unwrap();
            let call = head[0].trim_end_matches(" HTTP/1.1").split('?').next().unwrap();
            let queue = queues.get_mut(call).unwrap_or_else(|| panic!("no reply is set for {call}"));
            let reply = if queue.len() > 1 { queue.pop().unwrap() } else { queue[0].clone() };
            write!(stream.get_mut(), "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{reply}").unwrap();
        }
    });
    Incident::empty().run(&format!("{line} --api {api} --token t"))
}

#[track_caller]
fn check(ran: &Ran, code: i32, said: &[&str], unsaid: &[&str]) {
    let is_right =
        said.iter().all(|words| ran.out.contains(words)) && !unsaid.iter().any(|words| ran.out.contains(words));
    assert!(ran.code == Some(code) && is_right, "{:?}\n{}{}", ran.code, ran.out, ran.err);
}

#[test]
fn a_wait_succeeds_only_if_the_order_is_known_to_have_reached_everyone() {
    for line in ["order evacuate ic --wait --timeout 0", "orders A --wait --timeout 0"] {
        let wait = |changes| run(line, &[("GET /v1/commands/A", roll_call(changes))]);
        check(&wait(json!({})), 0, &["2 of 2 devices have the order"], &["STALE", "only"]);
        check(&wait(json!({"targets": 0, "applied": 0})), 3, &["NO ONE has the order"], &["0 of 0"]);
        check(&wait(json!({"applied": 1, "left": ["Baker"]})), 3, &["Left before it came", "Baker"], &[]);
        check(&wait(json!({"maybe_left": ["Baker"]})), 3, &["perhaps before the order was given", "Baker"], &[]);
        check(&wait(json!({"maybe_targets": ["Baker"]})), 3, &["perhaps after the order expired", "Baker"], &[]);
        let unsaved = json!({"applied": 1, "left": ["Baker"], "shown_unsaved": ["Baker"]});
        check(&wait(unsaved), 3, &["whose disk failed", "Baker"], &["Left before it came"]);
        let unsaved = json!({"applied": 1, "state": "cancelled", "pending": ["Baker"], "shown_unsaved": ["Baker"]});
        check(&wait(unsaved), 3, &["whose disk failed, and MISSING the cancellation", "Baker"], &[]);
        check(&wait(json!({"applied": 0, "state": "cancelled"})), 3, &["0 of 2 devices had"], &[]);
        check(&wait(unheard()), 3, &["that this node knows of", "not heard from Ridge, Valley"], &["catching up"]);
    }
}

#[test]
fn a_whole_roll_call_says_as_of_when_it_is_whole() {
    let read = |changes| run("orders A", &[("GET /v1/commands/A", roll_call(changes))]);
    check(&read(json!({"targets_age_ms": 12_000})), 0, &["as of 12 s ago"], &[]);
    check(&read(json!({"targets_age_ms": null})), 0, &["as of the order's issue"], &[]);
    check(&read(json!({"targets_age_ms": 0})), 0, &[], &["as of"]);
    check(&read(json!({"partial": {"behind": ["Ridge"]}})), 0, &["PARTIAL"], &["as of"]);
}

#[test]
fn a_wait_outlasts_a_stale_roll_call_but_not_the_order() {
    let wait =
        |calls: [Value; 2]| run("order evacuate ic --wait", &calls.map(|it| ("GET /v1/commands/A", roll_call(it))));
    check(&wait([unheard(), json!({})]), 0, &["Waiting, as this node has not heard from Ridge"], &["STALE"]);
    let pending = json!({"applied": 1, "pending": ["Baker"]});
    check(&wait([pending.clone(), with(pending, json!({"state": "cancelled"}))]), 3, &["it is cancelled"], &[]);
}

#[test]
fn a_wait_outlasts_a_unit_that_is_out_of_reach_or_behind_and_does_not_succeed_past_it() {
    for (key, words) in [("out_of_reach", "can't reach Ridge"), ("behind", "still catching up with Ridge")] {
        let calls = [json!({"partial": {key: ["Ridge"]}}), json!({})].map(|it| ("GET /v1/commands/A", roll_call(it)));
        check(&run("order evacuate ic --wait", &calls), 0, &["Waiting, as", words], &["PARTIAL"]);
        check(&run("orders A --wait --timeout 0", &calls), 3, &["that this node knows of", "PARTIAL", words], &[]);
    }
}

#[test]
fn a_revoked_target_is_named_apart_and_counts_only_for_what_it_confirmed() {
    let wait = |line, changes| run(line, &[("GET /v1/commands/A", roll_call(changes))]);
    let baker = |changes| json!({"released": [with(json!({"device": "Baker", "had_order": true}), changes)]});
    let missed = with(baker(json!({"had_order": false})), json!({"applied": 1, "left": ["Baker"]}));
    check(&wait("orders A --wait", missed), 3, &["1 of 2", "Baker", "NEVER CONFIRMED the order"], &["Left before"]);
    check(&wait("orders A --wait", baker(json!({"reply": "unable"}))), 0, &["Baker", "had the order", "unable"], &[]);
    let cancelled = |changes| wait("cancel A --wait", with(baker(changes), json!({"state": "cancelled"})));
    check(&cancelled(json!({})), 3, &["NEVER CONFIRMED the cancellation"], &["no device is missing"]);
    check(&cancelled(json!({"had_cancellation": true})), 0, &["no device is missing"], &["NEVER"]);
}

#[test]
fn an_order_for_no_one_says_so() {
    let order = |devices| {
        run("order evacuate Ridge", &[("POST /v1/commands", json!({"id": "A", "issuer": "ic", "devices": devices}))])
    };
    check(&order(0), 0, &["ic issued A", "NO ONE", "no device in Ridge"], &[]);
    check(&order(2), 0, &["ic issued A"], &["NO ONE"]);
}

#[test]
fn a_cancellation_is_waited_for_by_name() {
    let cancelled = |pending| ("GET /v1/commands/A", roll_call(json!({"state": "cancelled", "pending": pending})));
    let calls = [cancelled(json!(["Baker", "Ortiz"])), cancelled(json!(["Baker"])), cancelled(json!([]))];
    check(&run("cancel A --wait", &calls), 0, &["1 to go  Ortiz", "0 to go  Baker", "no device is missing"], &[]);
    for (line, code) in [("cancel A --wait --timeout 0", 3), ("orders A --wait --timeout 0", 3), ("orders A", 0)] {
        check(&run(line, &calls[1..2]), code, &["MISSING the cancellation", "Baker"], &["have the order"]);
    }
    let stale = [("GET /v1/commands/A", roll_call(with(unheard(), json!({"state": "cancelled"}))))];
    check(&run("cancel A --wait --timeout 0", &stale), 3, &["no device that this node knows of"], &[]);
    let unsure = [("GET /v1/commands/A", roll_call(json!({"state": "cancelled", "maybe_left": ["Baker"]})))];
    check(&run("cancel A --wait", &unsure), 3, &["perhaps before the order was given", "Baker"], &[]);
    let printed = run("cancel A --wait --json", &calls).out;
    assert_eq!(serde_json::from_str::<Value>(&printed).unwrap()["pending"], json!([]));
}

#[test]
fn a_roll_call_below_its_issuer_says_that_it_is_a_part() {
    let part = json!({"partial": {"whole_on": "ic"}});
    let below = status(json!({"node": "Alpha", "tier": "division", "chain": [{"unit": "ic", "in_reach": true}]}));
    let ran = run("orders A", &[("GET /v1/status", below), ("GET /v1/commands/A", roll_call(part.clone()))]);
    check(&ran, 0, &["counts only Alpha"], &[]);
    let read = |line, changes| run(line, &[("GET /v1/commands/A", roll_call(with(part.clone(), changes)))]);
    check(&read("orders A --wait", json!({})), 3, &["the whole roll call is on ic"], &[]);
    check(&read("cancel A --wait", json!({"state": "cancelled"})), 3, &["no device that this node knows of"], &[]);
    check(&read("orders A", json!({"targets": 0, "applied": 0})), 0, &["there may be some"], &["NO ONE"]);
}

#[test]
fn every_stale_read_names_who_is_unheard() {
    let reads = [
        ("status", "GET /v1/status", status(json!({}))),
        ("summary", "GET /v1/summary", summary(json!({}))),
        ("roster", "GET /v1/roster", json!({"unit": "ic", "digest": "", "members": []})),
        ("positions", "GET /v1/positions", json!({"type": "FeatureCollection", "features": []})),
        ("orders", "GET /v1/commands", json!({"commands": []})),
        ("orders A", "GET /v1/commands/A", roll_call(json!({}))),
        ("maydays", "GET /v1/maydays", json!({"maydays": [], "total": 0, "next": "", "stale": false})),
    ];
    for (line, call, reply) in reads {
        check(&run(line, &[(call, reply.clone())]), 0, &[], &["STALE"]);
        let said = ["STALE: this node has not heard from Ridge, Valley"];
        check(&run(line, &[(call, with(reply, unheard()))]), 0, &said, &["No mayday is open", "No order stands"]);
    }
}

#[test]
fn an_empty_list_is_no_all_clear_for_those_out_of_reach() {
    let none = ("GET /v1/maydays", json!({"unit": "Valley", "maydays": [], "total": 0, "next": "", "stale": false}));
    let (in_reach, cut_off) = (("GET /v1/status", device(true)), ("GET /v1/status", device(false)));
    check(&run("maydays", &[none.clone(), in_reach]), 0, &["No mayday is open in Valley.\n"], &["contact"]);
    let partial = |partial| (none.0, with(none.1.clone(), json!({"partial": partial})));
    check(&run("maydays", &[partial(json!({"absent": 1}))]), 0, &["among those in contact", "here: 1."], &[]);
    let behind = partial(json!({"behind": ["Valley"]}));
    check(&run("maydays", &[behind]), 0, &["there may be one", "catching up with Valley"], &["No mayday is open"]);
    let lost = partial(json!({"out_of_reach": ["Valley"]}));
    check(&run("maydays", &[lost, cut_off.clone()]), 0, &["there may be one", "CUT OFF"], &["No mayday is open"]);
    for (partial, said) in [(json!({"whole_on": "ic"}), "ask ic"), (json!({"out_of_reach": ["Ridge"]}), "reach Ridge")]
    {
        let list = ("GET /v1/commands", json!({"commands": [], "partial": partial}));
        check(&run("orders", &[list]), 0, &["PARTIAL", said], &["No order stands"]);
    }

    let reads = [
        ("orders", "GET /v1/commands", json!({"commands": [], "partial": {"out_of_reach": ["Engine 7"]}})),
        ("orders A", "GET /v1/commands/A", roll_call(json!({}))),
        ("inbox", "GET /v1/inbox", json!({"entries": [], "next": ""})),
        ("mayday", "POST /v1/events", json!({"id": "M", "log": "", "number": 1})),
        ("roster Alpha", "GET /v1/roster", json!({"unit": "Alpha", "digest": "", "members": []})),
        ("summary ic", "GET /v1/summary", summary(json!({}))),
    ];
    for (line, call, reply) in reads {
        check(&run(line, &[(call, reply), cut_off.clone()]), 0, &["CUT OFF from Engine 7"], &["No order stands"]);
    }
}

#[test]
fn an_all_clear_names_the_unit_that_it_covers() {
    for (node, unit, line, said) in [
        (status(json!({})), "ic", "maydays", "No mayday is open.\n"),
        (status(json!({})), "ic", "orders", "No order stands.\n"),
        (status(json!({})), "Ridge", "maydays Ridge", "No mayday is open in Ridge."),
        (device(true), "Engine 7", "maydays", "No mayday is open in Engine 7."),
        (device(true), "Ortiz", "orders", "No order stands for Ortiz."),
    ] {
        let replies = [
            ("GET /v1/maydays", json!({"unit": unit, "maydays": [], "total": 0, "next": "", "stale": false})),
            ("GET /v1/commands", json!({"unit": unit, "commands": []})),
            ("GET /v1/status", node),
        ];
        check(&run(line, &replies), 0, &[said], &[]);
    }
}

#[test]
fn the_inbox_says_what_has_become_of_an_order() {
    let entry = command(json!({"type": "repeat", "reason": "before_start"}));
    let pages = [json!([entry]), json!([])].map(|it| ("GET /v1/inbox", json!({"entries": it, "next": "n"})));
    let inbox = |tallies: &[Value], standing, stale| {
        let counts = json!({"applied": 1, "accepted": 0, "unable": 0, "pending": 0, "left": 0});
        let tallies = Vec::from_iter(tallies.iter().map(|it| with(command(counts.clone()), it.clone())));
        let list = json!({"tallies": tallies, "total": 1, "standing": standing, "stale": stale});
        run("inbox", &[&pages[..], &[("GET /v1/tallies", list)]].concat())
    };
    check(&inbox(&[json!({"state": "expired"})], 0, false), 0, &["has expired"], &["Act on it"]);
    check(&inbox(&[json!({"state": "cancelled"})], 0, false), 0, &["has been cancelled"], &["Act on it"]);
    check(&inbox(&[json!({"unmoved": "overruled", "note": "Stay."})], 1, false), 0, &["Stay."], &["Act on it"]);
    check(&inbox(&[], 0, false), 0, &["no longer holds it"], &["Act on it"]);
    for unsure in [inbox(&[json!({})], 1, false), inbox(&[], 1, false), inbox(&[], 0, true)] {
        check(&unsure, 0, &["Act on it"], &["no longer"]);
    }
}

#[test]
fn a_list_of_orders_says_where_its_order_is_a_guess() {
    let list = json!({"commands": [command(json!({})), command(json!({"id": "B"}))], "unordered": ["B"]});
    check(&run("orders", &[("GET /v1/commands", list)]), 0, &["listed above B may be the later"], &[]);
}

#[test]
fn a_mayday_is_placed_where_its_own_radio_last_was() {
    let mayday = json!({"id": "M", "device": "Baker", "crew": "Hotshots", "text": "Trapped", "age_ms": 90_000,
        "position": {"lat": 39.5, "lon": -121}, "last_position": {"lat": 39.75, "lon": -121},
        "last_position_age_ms": 20_000, "revoked": true});
    let list = json!({"maydays": [mayday], "total": 1, "next": "", "stale": false});
    check(&run("maydays", &[("GET /v1/maydays", list)]), 0, &["39.75000,-121.00000  20 s", "revoked"], &["39.5"]);
}

#[test]
fn status_raises_each_warning_only_when_it_holds() {
    let shown = |changes| run("status", &[("GET /v1/status", with(device(true), changes))]);
    check(&shown(json!({})), 0, &[], &["two radios", "ALARM", "REVOKED", "OTHER CREW", "WHICH CREW", "CHECK"]);
    let unsure = shown(json!({"parent": "Engine 7", "maybe_crew": "Engine 9", "maybe_capabilities": {}}));
    check(&unsure, 0, &["to Engine 7 or to Engine 9", "move 'Engine 7'", "move 'Engine 9'", "CHECK CAPABILITIES"], &[]);
    let strayed = shown(json!({"parent": "Engine 7", "stranger": "Engine 9"}));
    check(&strayed, 0, &["can't hear Engine 7, only Engine 9", "echelon move 'Engine 9' --node Ortiz"], &[]);
    check(&shown(json!({"clashes": ["Ortiz"]})), 0, &["ALARM: Ortiz runs on two radios"], &[]);
    check(&shown(json!({"revoked": true})), 0, &["REVOKED", "can't send a mayday"], &[]);
}

#[test]
fn a_repeat_has_its_reason_and_a_cancelled_reassignment_moves_no_one_back() {
    let entries = [
        (json!({"type": "repeat", "reason": "before_start"}), "before this radio started"),
        (json!({"type": "repeat", "reason": "order_unknown"}), "out of order"),
        (json!({"type": "repeat", "reason": "age_unknown"}), "may have expired"),
        (json!({"type": "cancelled", "kind": "reassign", "to": "Hotshots"}), "moves no one back"),
    ];
    for (entry, words) in entries {
        let pages =
            [json!([command(entry)]), json!([])].map(|it| ("GET /v1/inbox", json!({"entries": it, "next": "n"})));
        check(&run("inbox", &pages), 0, &["Go", words], &[]);
    }
    let cancelled = command(json!({"kind": "reassign", "state": "cancelled", "note": "No one moves back."}));
    check(&run("cancel A", &[("POST /v1/commands/A/cancel", cancelled)]), 0, &["No one moves back."], &[]);
}

#[test]
fn a_listing_that_could_not_go_on_from_its_cursor_says_so() {
    for (verb, list) in [("inbox", "entries"), ("events", "events")] {
        let call = format!("GET /v1/{verb}");
        let page = |rewound| (&*call, json!({list: [], "next": "n", "more": false, "rewound": rewound}));
        check(&run(&format!("{verb} --after c"), &[page(true), page(false)]), 0, &["REWOUND"], &[]);
        check(&run(&format!("{verb} --after c"), &[page(false)]), 0, &[], &["REWOUND"]);
    }
}

#[test]
fn an_empty_log_says_that_its_node_has_yet_to_catch_up() {
    for (verb, list) in [("inbox", "entries"), ("events", "events")] {
        let call = format!("GET /v1/{verb}");
        let page = (&*call, json!({list: [], "next": "n", "more": false}));
        let read = |changes| run(verb, &[page.clone(), ("GET /v1/status", with(device(true), changes))]);
        check(&read(json!({})), 0, &[], &["STALE", "CUT OFF"]);
        check(&read(json!({"state": "catching_up"})), 0, &["STALE: this node is still catching up"], &[]);
        check(&read(json!({"unheard": ["Ridge"]})), 0, &["STALE: this node has not heard from Ridge"], &[]);
    }
}

#[test]
fn a_verb_refuses_an_address_that_is_not_that_of_the_node_named() {
    let none = ("GET /v1/maydays", json!({"maydays": [], "total": 0, "next": "", "stale": false}));
    let at_ortiz = |line| run(line, &[none.clone(), ("GET /v1/status", device(true))]);
    for line in ["maydays --node ic", "status ic", "mayday --node Baker", "tak --node Baker --listen 127.0.0.1:0"] {
        let ran = at_ortiz(line);
        check(&ran, 1, &[], &["No mayday", "Saved"]);
        assert!(ran.err.contains("is Ortiz, not"), "{}", ran.err);
    }
    check(&at_ortiz("maydays --node ortiz"), 0, &["No mayday"], &[]);
}

#[test]
fn a_mean_is_as_fine_as_its_readings() {
    let readings = json!({"hcn_pct": {"count": 2, "sum": 0.006, "min": 0.002, "max": 0.004}});
    check(&run("summary", &[("GET /v1/summary", summary(json!({"readings": readings})))]), 0, &["0.003"], &[]);
}

#[test]
fn directions_have_no_mean() {
    let [north, speed] =
        [(10, 350), (10, 30)].map(|(min, max)| json!({"count": 2, "sum": min + max, "min": min, "max": max}));
    let readings = json!({"wind_deg": north, "drone_heading": north, "wind_kph": speed});
    check(&run("summary", &[("GET /v1/summary", summary(json!({"readings": readings})))]), 0, &["20.00"], &["180"]);
}

#[test]
fn every_page_of_maydays_is_listed_and_each_mayday_once() {
    let page = |ids: [&str; 2], rest: Option<&str>| {
        let maydays = ids.map(|id| json!({"id": id, "device": "Baker", "crew": "Hotshots", "text": "", "age_ms": (id != "M3").then_some(1)}));
        ("GET /v1/maydays", json!({"maydays": maydays, "total": 3, "next": "", "stale": false, "rest": rest}))
    };
    let ran = run("maydays", &[page(["M3", "M2"], Some("M1")), page(["M2", "M1"], None)]);
    assert!(ran.out.find("M3") < ran.out.find("M1"), "one of unknown age keeps its place: {}", ran.out);
    assert_eq!(["M1", "M2", "M3"].map(|id| ran.out.matches(id).count()), [1; 3], "{}", ran.out);
}

#[test]
fn nothing_in_its_position_or_readings_stops_a_mayday() {
    let saved = [("POST /v1/events", json!({"id": "M", "log": "", "number": 1}))];
    for values in ["--position nan,nan", "--position ,", "--reading wind_kph=inf", "--reading wind_kph="] {
        check(&run(&format!("emit --kind mayday {values}"), &saved), 0, &["Saved M"], &[]);
    }
    check(&run("emit --position north", &saved), 2, &[], &["Saved"]);
}

#[test]
fn a_direction_with_an_unusual_name_has_no_mean() {
    let show = |name: &str, min: f64, max: f64| {
        let readings = json!({name: {"count": 2, "sum": min + max, "min": min, "max": max}});
        run("summary", &[("GET /v1/summary", summary(json!({"readings": readings})))])
    };
    check(&show("vane", 10.0, 350.0), 0, &["vane", "may be a direction"], &["180"]);
    for (min, max, mean) in [(-170.0, 170.0, "0.00"), (0.2, 6.2, "3.20"), (100.0, 6300.0, "3200")] {
        check(&show("vane", min, max), 0, &["vane"], &[mean]);
    }
    check(&show("vane", 10.0, 90.0), 0, &["50.00"], &["direction"]);
    check(&show("water_l", 10.0, 350.0), 0, &["180.00"], &["direction"]);
}
