//! What looks wrong, and that the promises allow.

use echelon_api::{EntryType, EventClass, Request};
use echelon_checker::Promise;
use echelon_checker::history::{Disk, Entry, Outcome};

use crate::model::{CHECK, HIDDEN, MOVER, WITNESS, entry, inbox_page, s, write};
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
fn a_restart_may_lose_only_the_entries_that_a_full_disk_had_no_room_for() {
    let full_until = |end| {
        let mut history = History::new();
        history.note(s(149), Entry::DiskFull { node: WITNESS.into(), full: true });
        history.note(end, Entry::DiskFull { node: WITNESS.into(), full: false });
        history.restart(WITNESS, s(251), s(252), Disk::Kept);
        let mut entries: Vec<_> = history.inbox(WITNESS).into_iter().map(|(_, entry)| entry).collect();
        entries.retain(|entry| entry.id != "o4");
        // The writes that succeeded on the full disk break the same promise.
        let mut whole = History(history.0.clone());
        whole.add([inbox_page(
            s(253),
            WITNESS,
            true,
            history.inbox(WITNESS).into_iter().map(|(_, entry)| entry).collect(),
        )]);
        history.add([inbox_page(s(253), WITNESS, true, entries)]);
        let [with_all, with_loss] =
            [whole, history].map(|history| history.report().promises[&Promise::Saved].violations);
        with_loss > with_all
    };
    assert!(!full_until(s(251)));
    assert!(full_until(s(200)));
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
    keeping(1).breaks(&[Promise::Saved, Promise::Delivered], "no longer had the inbox entry");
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

    entries[3].1 = entry(EntryType::Applied, "o3");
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
    history.is_late(Promise::Delivered, "by 260.000 s");
    history.note(s(251), Entry::DiskFull { node: HIDDEN.into(), full: true });
    history.note(s(259), Entry::DiskFull { node: HIDDEN.into(), full: false });
    history.passes();
}

#[test]
fn a_copy_made_at_the_moment_of_a_restore_may_hold_what_that_restore_took_away() {
    let copied_at = |as_of_us| {
        let mut history = History::new();
        history.restart(WITNESS, s(251), s(252), Disk::Empty);
        history.add([inbox_page(s(253), WITNESS, true, Vec::new())]);
        history.restart(WITNESS, s(254), s(255), Disk::Old { as_of_us });
        history
    };
    copied_at(s(252)).passes();
    copied_at(s(252) + 1).breaks(&[Promise::OnceInOrder, Promise::CancelWins], "which was in its inbox");
}
