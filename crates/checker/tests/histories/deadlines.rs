//! What extends a deadline, and what doesn't.

use std::ops::RangeInclusive;

use echelon_api::{CommandKind, Emitted, Event, EventClass, EventsQuery, Issued, NewCommand, NewEvent, Reply, Request};
use echelon_checker::Promise;
use echelon_checker::history::{Disk, Entry, LinkConditions, Micros, Nets, Outcome, Phase};
use echelon_incident::Tier;

use crate::model::{CHECK, HIDDEN, WITNESS, events_page, s, write};
use crate::{History, alter, coarsen, with_inbox};

/// The story up to its heal.
fn until_the_heal() -> History {
    let mut history = History::new();
    history.0.truncate(history.0.iter().position(|record| record.entry == Entry::Phase(Phase::Heal)).unwrap() + 1);
    history
}

/// Critical events that count 1 kB each, from `at` on.
fn emit_kilobytes(history: &mut History, device: &str, at: Micros, numbers: RangeInclusive<u64>) {
    emit_kilobytes_of(None, history, device, at, numbers);
}

fn emit_kilobytes_of(
    kind: Option<&str>,
    history: &mut History,
    device: &str,
    at: Micros,
    numbers: RangeInclusive<u64>,
) {
    for number in numbers {
        let text = Some("x".repeat(940));
        let event =
            NewEvent { readings: [].into(), kind: kind.map(Into::into), text, ..NewEvent::new(EventClass::Critical) };
        let emitted =
            Reply::Emitted(Emitted { id: String::new(), log: "Critical".into(), number, ignored: Vec::new() });
        history.add(write(at + number, device, Request::Emit { event, key: None }, Outcome::Reply(emitted)));
    }
}

fn extended_links(history: &History) -> Vec<String> {
    history.report().extensions.into_iter().map(|extension| extension.node).collect()
}

#[test]
fn a_backlog_extends_the_quiet_period_by_the_formula() {
    let mut history = until_the_heal();
    assert_eq!(history.checker().quiet_until_us(), s(320));

    emit_kilobytes(&mut history, HIDDEN, s(121), 2..=141);
    // 140 kB wait at 200 s. That is 87.5 kB over 30 s of goodput, which need 100 s at half of it. The first critical
    // event and the devices' rows add a fraction of a second.
    assert!((s(360)..s(361)).contains(&history.checker().quiet_until_us()));
    let report = history.report();
    assert!(report.extensions.iter().any(|extension| extension.node == "d1-s1" && extension.peak_bytes > 140_000));
    assert_eq!(report.promises[&Promise::Critical].violations, 0, "{report}");
}

#[test]
fn backlogs_add_up_on_a_shared_link_only_if_they_meet_there() {
    let links = |other_sent_at| {
        let mut history = until_the_heal();
        emit_kilobytes(&mut history, HIDDEN, s(121), 2..=41);
        emit_kilobytes(&mut history, "d1-s2-c1-u1", other_sent_at, 1..=40);
        extended_links(&history)
    };
    // The first 40 kB are behind the ridge until 200 s, and a link takes 52.5 kB without an extension.
    assert_eq!(links(s(201)), ["d1"]);
    assert_eq!(links(s(122)), [""; 0]);
}

/// The story up to its heal, with nets on one tier that carry as much as a link.
fn on_nets_of(tier: Tier) -> History {
    let mut history = until_the_heal();
    let Entry::Header(header) = &mut history.0[0].entry else { panic!("a history starts with its header") };
    header.nets = Some(Nets { tiers: vec![tier], link: LinkConditions::default() });
    history
}

#[test]
fn the_backlogs_of_a_nets_children_add_up_on_its_channel() {
    let links = |mut history, kilobytes| {
        emit_kilobytes(&mut history, "d1-s2-c1-u1", s(121), 1..=kilobytes);
        emit_kilobytes(&mut history, "d1-s2-c1-u2", s(122), 1..=kilobytes);
        extended_links(&history).into_iter().filter(|node| node.contains("-u")).collect::<Vec<_>>()
    };
    assert_eq!(links(until_the_heal(), 30), [""; 0]);
    assert_eq!(links(on_nets_of(Tier::Crew), 20), [""; 0]);
    assert_eq!(links(on_nets_of(Tier::Crew), 30), ["d1-s2-c1-u1", "d1-s2-c1-u1", "d1-s2-c1-u2", "d1-s2-c1-u2"]);
}

#[test]
fn a_mayday_counts_on_each_crews_net_of_its_team() {
    let holds_up_the_next_crew = |kind| {
        let mut history = on_nets_of(Tier::Crew);
        emit_kilobytes_of(kind, &mut history, "d1-s2-c1-u1", s(121), 1..=60);
        extended_links(&history).contains(&"d1-s2-c2-u1".to_owned())
    };
    assert!(holds_up_the_next_crew(Some("mayday")));
    assert!(!holds_up_the_next_crew(None));
}

#[test]
fn an_order_counts_once_on_a_net_however_many_of_its_children_need_it() {
    let is_extended = |kilobytes| {
        let mut history = on_nets_of(Tier::Strike);
        for number in 1..=kilobytes {
            let (kind, team, text) = (CommandKind::Evacuate, "d1-s2", "x".repeat(870));
            let command = NewCommand { expires_s: Some(3600), ..NewCommand::new(kind, team, text) };
            let issued = Reply::Issued(Issued {
                id: format!("x{number}"),
                issuer: team.into(),
                devices: Some(4),
                others_inside: None,
                rivals: Vec::new(),
            });
            history.add(write(s(110) + number, team, Request::Issue { command, key: None }, Outcome::Reply(issued)));
        }
        extended_links(&history).contains(&"d1-s2-c1".to_owned())
    };
    assert!(!is_extended(45) && is_extended(60));
}

#[test]
fn events_that_went_with_a_disk_extend_nothing() {
    let links = |disk| {
        let mut history = until_the_heal();
        for (at, up) in [(s(110), false), (s(200), true)] {
            for (from, to) in ["d1-s1-c1", "d1-s1-c2"].into_iter().flat_map(|crew| [(crew, HIDDEN), (HIDDEN, crew)]) {
                history.note(at, Entry::Link { from: from.into(), to: to.into(), up });
            }
        }
        emit_kilobytes(&mut history, HIDDEN, s(121), 2..=71);
        history.restart(HIDDEN, s(196), s(197), disk);
        extended_links(&history)
    };
    assert_eq!(links(Disk::Kept), ["d1", "d1-s1", "d1-s1-c1", HIDDEN]);
    assert_eq!(links(Disk::Empty), [""; 0]);
}

#[test]
fn commands_that_expired_behind_a_cut_extend_no_link_beyond_it() {
    let extends_the_division = |expires_s| {
        let mut history = until_the_heal();
        for number in 1..=70 {
            let (kind, team, text) = (CommandKind::Evacuate, "d1-s1", "x".repeat(870));
            let command = NewCommand { expires_s: Some(expires_s), ..NewCommand::new(kind, team, text) };
            let issued = Reply::Issued(Issued {
                id: format!("x{number}"),
                issuer: team.into(),
                devices: None,
                others_inside: None,
                rivals: Vec::new(),
            });
            history.add(write(s(110) + number, team, Request::Issue { command, key: None }, Outcome::Reply(issued)));
        }
        extended_links(&history).contains(&"d1".to_owned())
    };
    assert!(extends_the_division(3600));
    assert!(!extends_the_division(5));
}

#[test]
fn what_went_round_a_dead_unit_waits_below_it_and_not_on_its_uplink() {
    let links = |kilobytes_by_crew: &[u64], is_shown_at_ic: bool, disk| {
        let mut history = until_the_heal();
        history.restart("d2-s2", s(100), s(250), disk);
        for (crew, &kilobytes) in (1..).zip(kilobytes_by_crew) {
            let (origin, log) = (format!("d2-s2-c{crew}-u1"), "Critical".to_owned());
            // Too slowly to congest any link that works.
            for number in 1..=kilobytes {
                let at = s(100 + 2 * number) + crew * 1000;
                emit_kilobytes(&mut history, &origin, at, number..=number);
                let event = Event {
                    id: String::new(),
                    origin: origin.clone(),
                    class: EventClass::Critical,
                    log: log.clone(),
                    first: number,
                    last: number,
                    whole: true,
                    age_ms: None,
                    position: None,
                    readings: [].into(),
                    worst: [].into(),
                    kind: None,
                    text: Some("x".repeat(940)),
                    revoked: false,
                    doubts: Vec::new(),
                };
                let query = EventsQuery { after: Some(String::new()), ..EventsQuery::default() };
                history.add(is_shown_at_ic.then(|| events_page(at + s(1), "ic", query, vec![event])));
            }
        }
        extended_links(&history)
    };
    assert_eq!(links(&[35, 35], true, Disk::Kept), [""; 0]);
    assert_eq!(links(&[35, 35], true, Disk::Empty), [""; 0]);
    assert_eq!(links(&[70], true, Disk::Kept), ["d2-s2-c1"]);
    // What `ic` has yet to show may still be waiting when the unit returns.
    assert_eq!(links(&[35, 35], false, Disk::Kept), ["d2-s2"]);
}

#[test]
fn a_backlog_excuses_coarsening_only_around_its_time() {
    let is_excused = |first, last| {
        let mut history = History::new();
        // Slowly enough that the links have room.
        (2..=61).for_each(|number| emit_kilobytes(&mut history, HIDDEN, s(101) + s(number) * 3 / 2, number..=number));
        alter!(history, "ic", CHECK.., Events(page) => coarsen(&mut page.events, "d1-s2-c1-u1", first, last));
        history.report().promises[&Promise::Telemetry].violations == 0
    };
    // A device emits every 5 s, and the backlog reaches the division's uplink at 200 s.
    assert!(is_excused(41, 45));
    assert!(!is_excused(5, 9));
}

/// Whether `HIDDEN`'s critical event of this kind is overdue at 290 s, 90 s after the ridge, behind a crew-mate's 200 kB.
fn is_overdue_behind_a_flood(kind: Option<&str>, kind_of_flood: Option<&str>) -> bool {
    let mut history = until_the_heal();
    let Request::Emit { event, .. } = history.write_at(s(120)).0 else { unreachable!() };
    event.kind = kind.map(Into::into);
    alter!(history, "ic", s(200)..s(201), Events(page) => page.events.clear());
    emit_kilobytes_of(kind_of_flood, &mut history, "d1-s1-c1-u2", s(110), 1..=200);
    history.note(s(290), Entry::Clock { node: "ic".into(), offset_s: 0 });
    let examples = &history.report().promises[&Promise::Critical].examples;
    assert!(examples.iter().all(|example| example.contains(HIDDEN)), "{examples:?}");
    !examples.is_empty()
}

#[test]
fn a_flood_extends_another_devices_deadline_only_if_it_is_of_maydays_and_that_event_is_not() {
    assert!(is_overdue_behind_a_flood(None, None));
    assert!(is_overdue_behind_a_flood(Some("mayday"), None));
    assert!(is_overdue_behind_a_flood(Some("mayday"), Some("mayday")));
    assert!(!is_overdue_behind_a_flood(None, Some("MAYDAY")));
}

#[test]
fn other_peoples_commands_extend_a_deadline_only_on_links_that_they_cross() {
    let is_late_behind_notices_to = |target: &str| {
        let mut history = with_inbox(WITNESS, |inbox| inbox[4].0 = s(230));
        for number in 1..=100 {
            let (kind, text) = (CommandKind::Notice, "x".repeat(870));
            let command = NewCommand { expires_s: Some(5), ..NewCommand::new(kind, target, text) };
            let issued = Reply::Issued(Issued {
                id: format!("x{number}"),
                issuer: "ic".into(),
                devices: None,
                others_inside: None,
                rivals: Vec::new(),
            });
            history.add(write(s(149) + number, "ic", Request::Issue { command, key: None }, Outcome::Reply(issued)));
        }
        history.report().promises[&Promise::Delivered].late > 0
    };
    assert!(is_late_behind_notices_to("d1"));
    assert!(!is_late_behind_notices_to("d2-s2"));
}

#[test]
fn no_path_counts_through_a_node_whose_disk_cant_be_read() {
    let mut history = with_inbox(WITNESS, |inbox| inbox[4].0 = s(230));
    history.is_late(Promise::Delivered, "by 210.005 s");
    for (at, failing) in [(s(160), true), (s(180), false)] {
        history.note(at, Entry::DiskUnreadable { node: WITNESS.into(), failing });
    }
    history.passes();
}
