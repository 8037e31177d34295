use std::ops::Range;

use echelon_api::{ApiError, Emitted, ErrorCode, Event, EventClass, Reply};
use echelon_checker::Promise::*;
use echelon_checker::history::{Disk, Entry, Micros, Outcome};

use crate::model::{CHECK, HIDDEN, MOVER, WITNESS, mayday_id, s};
use crate::{EVERY_NODE, History, alter, coarsen};

fn with_final_events(node: &str, change: impl Fn(&mut Vec<Event>)) -> History {
    let mut history = History::new();
    alter!(history, node, CHECK.., Events(page) => change(&mut page.events));
    history
}

fn is_critical(event: &Event) -> bool {
    event.class == EventClass::Critical
}

#[test]
fn a_lost_critical_event() {
    with_final_events("d1", |events| events.retain(|event| !is_critical(event)))
        .breaks(&[Critical], "missing at the check from d1");
}

#[test]
fn a_late_critical_event() {
    let mut history = History::new();
    alter!(history, "ic", s(200)..s(201), Events(page) => page.events.clear());
    history.is_late(Critical, "due at ic by 260.000 s, and came at 321.000 s");
}

#[test]
fn a_critical_event_shown_twice() {
    with_final_events("d2", |events| events.extend(events.clone().into_iter().filter(is_critical)))
        .breaks(&[Critical], "second time");
}

#[test]
fn an_origin_goes_by_the_code_that_begins_its_log_only_before_the_check() {
    const CODE: &str = "d2-s1-c1-x1";
    const LOG: &str = "d2-s1-c1-x1.0.c";
    // The witness's critical log takes a radio's code, and `ic` shows it in some other way at some times.
    let shown = |times: Range<Micros>, change: fn(&mut Event)| {
        let mut history = History::new();
        let id = format!("{WITNESS}/Critical/1");
        for record in &mut history.0 {
            if let Entry::Return { outcome: Outcome::Reply(Reply::Emitted(emitted)), .. } = &mut record.entry
                && emitted.id == id
            {
                emitted.log = LOG.into();
            }
        }
        let is_it = |event: &&mut Event| event.id == id;
        alter!(history, EVERY_NODE, .., Events(page) => {
            page.events.iter_mut().filter(is_it).for_each(|event| event.log = LOG.into())
        });
        alter!(history, "ic", times, Events(page) => page.events.iter_mut().filter(is_it).for_each(change));
        history
    };
    shown(0..CHECK, |event| event.origin = CODE.into()).passes();
    shown(CHECK..Micros::MAX, |event| event.origin = CODE.into()).breaks(&[Converged], "only the code");
    shown(0..CHECK, |event| event.origin = "d2-s1-c1-x2".into()).breaks(&[Critical], "no client sent");
    shown(0..CHECK, |event| (event.origin, event.log) = (CODE.into(), format!("{CODE}.1.c")))
        .breaks(&[Critical], "no client sent");
    shown(0..CHECK, |event| (event.origin, event.text) = (CODE.into(), None)).breaks(&[Critical], "not as it was sent");
}

#[test]
fn a_critical_event_with_other_words() {
    let garble = |events: &mut Vec<Event>| {
        events.iter_mut().filter(|event| is_critical(event)).for_each(|event| event.text = None)
    };
    with_final_events("d2", garble).breaks(&[Critical], "not as it was sent");
}

#[test]
fn a_saved_event_gone_from_its_device() {
    with_final_events(WITNESS, |events| events.retain(|event| event.last != 50))
        .breaks(&[Saved], "lacked events 50 to 50");
}

#[test]
fn a_success_on_a_full_disk() {
    let mut history = History::new();
    history.note(s(29), Entry::DiskFull { node: WITNESS.into(), full: true });
    history.note(s(31), Entry::DiskFull { node: WITNESS.into(), full: false });
    history.breaks(&[Saved], "while the disk was full");
}

#[test]
fn an_unknown_outcome_is_right_only_from_a_failing_disk_or_a_leaders_radio() {
    let unsure_at = |at| {
        let mut history = History::new();
        *history.write_at(at).1 = Outcome::Refused(ApiError::new(ErrorCode::OutcomeUnknown, "who knows"));
        history
    };
    // A critical event, a command, a cancellation and a move.
    for at in [s(30), s(40), s(55), s(70)] {
        unsure_at(at).breaks(&[Saved], "on a sound disk");
    }

    let full_until = |end| {
        let mut history = unsure_at(s(30));
        history.note(s(29) + 900_000, Entry::DiskFull { node: WITNESS.into(), full: true });
        history.note(end, Entry::DiskFull { node: WITNESS.into(), full: false });
        history
    };
    full_until(s(30) + 1).passes();
    full_until(s(30) - 1).breaks(&[Saved], "on a sound disk");
}

#[test]
fn a_telemetry_gap() {
    let gap =
        |events: &mut Vec<Event>| events.retain(|event| event.origin != HIDDEN || !(25..28).contains(&event.last));
    with_final_events("ic", gap).breaks(&[Telemetry], "lacked events 25 to 27");
}

#[test]
fn a_movers_earlier_telemetry_missing_at_its_new_crew() {
    let gap = |events: &mut Vec<Event>| events.retain(|event| event.origin != MOVER || event.last > 13);
    with_final_events("d2-s2-c1", gap).breaks(&[Telemetry], "lacked events 1 to 13");
}

#[test]
fn telemetry_that_no_one_saved() {
    let invent = |events: &mut Vec<Event>| events.push(Event { log: "other".into(), ..events[0].clone() });
    with_final_events("d1", invent).breaks(&[Telemetry], "did not save");
}

#[test]
fn a_gust_lost_in_coarsening() {
    let calm = |events: &mut Vec<Event>| {
        coarsen(events, HIDDEN, 21, 39);
        *events.last_mut().unwrap().worst.get_mut("wind_kph").unwrap() -= 1.0;
    };
    with_final_events("d1", calm).breaks(&[Telemetry], "the worst wind_kph");
}

#[test]
fn coarsening_on_links_with_room() {
    with_final_events("d2", |events| coarsen(events, WITNESS, 5, 9))
        .breaks(&[Telemetry], "nor 4 more, though the links had room");
}

#[test]
fn a_short_outage_that_is_not_filled_in() {
    let with_outage = |until| {
        let mut history = with_final_events("d2", |events| coarsen(events, WITNESS, 21, 30));
        history.note(s(101), Entry::Paused { node: "d2".into() });
        history.note(until, Entry::Resumed { node: "d2".into() });
        history
    };
    with_outage(s(161)).breaks(&[Telemetry], "the links had room");
    with_outage(s(162)).passes();
}

#[test]
fn an_event_number_used_again_after_a_restart() {
    let mut history = History::new();
    history.restart(WITNESS, s(251), s(252), Disk::Kept);
    let request = history.write_at(s(30)).0.clone();
    let emitted = Emitted { id: mayday_id(WITNESS), log: "Critical".into(), number: 1, ignored: Vec::new() };
    history.add(crate::model::write(s(253), WITNESS, request, Outcome::Reply(Reply::Emitted(emitted))));
    history.breaks(&[CaughtUp], "taken or out of sequence");
}

#[test]
fn an_event_that_looks_too_fresh() {
    with_final_events("d1", |events| events[0].age_ms = Some(1000)).breaks(&[TrueAge], "as 1000 ms old");
}
