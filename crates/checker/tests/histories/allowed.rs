//! What looks wrong, and that the promises allow.

use std::ops::RangeInclusive;

use echelon_api::{
    CommandKind, Emitted, EntryType, Event, EventClass, EventsQuery, Issued, NewCommand, NewEvent, Reply, Request,
};
use echelon_checker::Promise;
use echelon_checker::history::{Disk, Entry, Micros, Outcome, Phase};

use crate::model::{CHECK, HIDDEN, MOVER, WITNESS, entry, events_page, inbox_page, s, write};
use crate::{EVERY_NODE, History, alter, coarsen, unconfirm};

#[test]
fn writes_of_unknown_outcome_may_have_happened() {
    let mut history = History::new();
    // A command, a critical event, a move, a cancellation, and the first and last telemetry of one device.
    for at in [s(40), s(30), s(70), s(55), s(5) + 150_000, s(250) + 150_000] {
        *history.write_at(at).1 = Outcome::Unknown;
    }
    history.passes();
}

#[test]
fn writes_of_unknown_outcome_may_not_have_happened() {
    let mut history = History::new();
    let mut requests = [s(40), s(30), s(70), s(5) + 150_000].map(|at| history.write_at(at).0.clone()).to_vec();
    requests.push(Request::Cancel { id: "o1".into(), key: None });
    for (request, at) in requests.into_iter().zip(s(255)..) {
        let node = if matches!(request, Request::Issue { .. } | Request::Cancel { .. }) { "ic" } else { HIDDEN };
        history.add(write(at, node, request, Outcome::Unknown));
    }
    history.passes();
}

#[test]
fn a_reader_may_see_a_write_before_its_reply_comes() {
    let mut history = History::new();
    for record in &mut history.0 {
        if matches!(record.entry, Entry::Return { id, .. } if [s(20), s(30)].contains(&id)) {
            record.at_us += s(2);
        }
    }
    history.add([]);
    history.passes();
}

#[test]
fn a_long_outage_and_a_move_may_be_coarsened_and_overlapped() {
    let mut history = History::new();
    alter!(history, "d1", CHECK.., Events(page) => {
        let filled_in = page.events[30].clone();
        coarsen(&mut page.events, HIDDEN, 20, 40);
        page.events.push(filled_in)
    });
    alter!(history, "d2-s2", CHECK.., Events(page) => coarsen(&mut page.events, MOVER, 1, 13));
    history.passes();
}

#[test]
fn telemetry_past_the_cap_may_be_coarsened() {
    let mut history = History::new();
    let Entry::Header(header) = &mut history.0[0].entry else { unreachable!() };
    header.telemetry_cap_kib = 16;
    alter!(history, "d2", CHECK.., Events(page) => coarsen(&mut page.events, WITNESS, 1, 20));
    history.passes();
}

#[test]
fn a_saturated_link_may_round_positions_and_ages_may_be_unknown() {
    let mut history = History::new();
    alter!(history, "ic", ..CHECK, Positions(positions) => {
        positions.features[0].geometry.coordinates[1] += 0.00008;
        positions.features[1].properties.age_ms = None
    });
    history.passes();
}

#[test]
fn a_device_that_lost_its_disk_may_repeat_commands_and_lack_its_events() {
    let mut history = History::new();
    history.restart(WITNESS, s(251), s(252), Disk::Empty);
    let repeats = ["o1", "o2", "o4"].map(|id| entry(EntryType::Repeat, id)).to_vec();
    history.add([inbox_page(s(253), WITNESS, true, repeats.clone())]);
    alter!(history, WITNESS, CHECK.., Inbox(inbox) => inbox.entries = repeats.clone());
    alter!(history, WITNESS, CHECK.., Events(page) => page.events.clear());
    history.passes();

    alter!(history, "d2", CHECK.., Events(page) => page.events.retain(|event| event.class != EventClass::Critical));
    history.breaks(&[Promise::CaughtUp], "missing at the check from d2");
}

#[test]
fn a_copy_of_a_restored_disk_that_no_one_read_lacks_what_that_disk_lacked() {
    let keeping = |count| {
        let mut history = History::new();
        history.restart(WITNESS, s(251), s(252), Disk::Old { as_of_us: s(140) });
        history.restart(WITNESS, s(254), s(255), Disk::Old { as_of_us: s(253) });
        let mut entries: Vec<_> = history.inbox(WITNESS).into_iter().map(|(_, entry)| entry).collect();
        entries.retain(|entry| entry.id != "o4");
        entries.truncate(count);
        entries.push(entry(EntryType::Repeat, "o4"));
        history.add([inbox_page(s(256), WITNESS, true, entries.clone())]);
        alter!(history, WITNESS, CHECK.., Inbox(inbox) => inbox.entries = entries.clone());
        history
    };
    keeping(usize::MAX).passes();
    keeping(1).breaks(&[Promise::Saved], "no longer had the inbox entry");
}

#[test]
fn a_repeat_doubles_no_entry_that_only_a_later_restore_brings_back() {
    let mut history = History::new();
    history.restart(WITNESS, s(251), s(252), Disk::Empty);
    history.add([inbox_page(s(253), WITNESS, true, vec![entry(EntryType::Repeat, "o1")])]);
    history.restart(WITNESS, s(254), s(255), Disk::Old { as_of_us: s(250) });
    history.passes();

    // On the restored disk, which holds the entry, the same repeat is a double.
    let mut restored: Vec<_> = History::new().inbox(WITNESS).into_iter().map(|(_, entry)| entry).collect();
    restored.push(entry(EntryType::Repeat, "o1"));
    history.add([inbox_page(s(256), WITNESS, true, restored.clone())]);
    alter!(history, WITNESS, CHECK.., Inbox(inbox) => inbox.entries = restored.clone());
    history.breaks(&[Promise::OnceInOrder], "was in its inbox at 20.300 s");
}

#[test]
fn a_command_may_be_a_repeat_if_its_issuer_lost_its_disk_and_stopped_again_before_it_met_anyone() {
    let with = |lost_at, as_of, stops_at: Option<u64>| {
        let mut history = History::new();
        history.restart("ic", s(lost_at), s(lost_at) + 1, Disk::Old { as_of_us: s(as_of) });
        stops_at.into_iter().for_each(|at| history.restart("ic", s(at), s(at) + 1, Disk::Kept));
        let mut entries = history.inbox(HIDDEN);
        entries.last_mut().unwrap().1.entry_type = EntryType::Repeat;
        history.set_inbox(HIDDEN, &entries);
        history
    };
    with(149, 35, Some(151)).passes();
    // It ran on, it was in touch for longer, or it lost nothing that the device has.
    for history in [with(149, 35, None), with(148, 35, Some(151)), with(140, 35, Some(160)), with(149, 45, Some(151))] {
        history.breaks(&[Promise::OnceInOrder], "no newcomer");
    }

    let mut alone = with(140, 35, Some(151));
    for (at, up) in [(s(140), false), (s(150), true)] {
        for (from, to) in ["d1", "d2"].into_iter().flat_map(|division| [("ic", division), (division, "ic")]) {
            alone.note(at, Entry::Link { from: from.into(), to: to.into(), up });
        }
    }
    alone.passes();
}

#[test]
fn a_newcomer_may_get_an_earlier_command_as_a_repeat() {
    let mut history = History::new();
    let Request::Issue { command, .. } = history.write_at(s(50)).0 else { unreachable!() };
    command.target = "d2-s2".into();
    // The command now goes to the mover's new team, and is cancelled only after the mover has applied a later one.
    history.0.retain(
        |record| !matches!(&record.entry, Entry::Read { request: Request::RollCall { id, .. }, .. } if id == "o3"),
    );
    for record in history
        .0
        .iter_mut()
        .filter(|record| matches!(record.entry, Entry::Call { id, .. } | Entry::Return { id, .. } if id == s(55)))
    {
        record.at_us += s(120);
    }
    let later = |history: &History, device| {
        history.inbox(device).into_iter().filter(|(_, entry)| entry.id != "o3").collect::<Vec<_>>()
    };
    for device in [WITNESS, "d2-s1-c2-u1", "d2-s1-c2-u2"] {
        history.set_inbox(device, &later(&history, device));
    }
    for device in ["d2-s2-c1-u1", "d2-s2-c1-u2", "d2-s2-c2-u1", "d2-s2-c2-u2"] {
        let mut entries = history.inbox(device);
        entries[3].0 = s(176);
        entries.swap(3, 4);
        history.set_inbox(device, &entries);
    }
    for record in history
        .0
        .iter_mut()
        .filter(|record| matches!(record.entry, Entry::Call { id, .. } | Entry::Return { id, .. } if id == s(70)))
    {
        record.at_us += s(81);
    }
    history.0.retain(|record| !(s(92)..s(94)).contains(&record.at_us));
    let mut entries = later(&history, MOVER);
    entries.extend([(s(152), entry(EntryType::Repeat, "o3")), (s(176), entry(EntryType::Cancelled, "o3"))]);
    history.set_inbox(MOVER, &entries);
    history.passes();

    entries[3].1.entry_type = EntryType::Applied;
    history.set_inbox(MOVER, &entries);
    history.breaks(&[Promise::OnceInOrder], "after the later command o4");
}

#[test]
fn a_command_that_expires_near_the_check_may_differ() {
    let expiring_in = |seconds| {
        let mut history = History::new();
        let Request::Issue { command, .. } = history.write_at(s(150)).0 else { unreachable!() };
        command.expires_s = Some(seconds);
        alter!(history, "d1", CHECK.., Commands(list) => list.commands.pop());
        history
    };
    expiring_in(115).passes();
    expiring_in(225).passes();
    expiring_in(105).breaks(&[Promise::Converged], "no longer stands");
    expiring_in(235).breaks(&[Promise::Converged], "lacked command o4");
}

#[test]
fn a_device_with_a_full_disk_need_not_apply() {
    let mut history = History::new();
    history.0.retain(|record| !matches!(&record.entry, Entry::Read { node, request: Request::Inbox(_), .. } if node == HIDDEN && (s(200)..CHECK).contains(&record.at_us)));
    history.add([inbox_page(s(300), HIDDEN, false, vec![entry(EntryType::Applied, "o4")])]);
    alter!(history, EVERY_NODE, ..CHECK, RollCall(roll) => unconfirm(roll, "o4", HIDDEN));
    history.breaks(&[Promise::Delivered], "by 260.000 s");
    history.note(s(251), Entry::DiskFull { node: HIDDEN.into(), full: true });
    history.note(s(259), Entry::DiskFull { node: HIDDEN.into(), full: false });
    history.passes();
}

/// The story up to its heal.
fn until_the_heal() -> History {
    let mut history = History::new();
    history.0.truncate(history.0.iter().position(|record| record.entry == Entry::Phase(Phase::Heal)).unwrap() + 1);
    history
}

/// Critical events that count 1 kB each, from `at` on.
fn emit_kilobytes(history: &mut History, device: &str, at: Micros, numbers: RangeInclusive<u64>) {
    for number in numbers {
        let text = Some("x".repeat(940));
        let event = NewEvent { class: EventClass::Critical, position: None, readings: [].into(), kind: None, text };
        let emitted = Reply::Emitted(Emitted { id: String::new(), log: "Critical".into(), number });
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
            let command = NewCommand { kind, target: team.into(), text, to: None, expires_s: Some(expires_s) };
            let issued = Reply::Issued(Issued { id: format!("x{number}"), issuer: team.into() });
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
