//! Bridges, repeaters and crew-mates as paths.

use std::ops::Range;

use echelon_api::Reply;
use echelon_checker::Promise::{CaughtUp, Converged, CountedOnce, Critical, Delivered};
use echelon_checker::history::{Disk, Entry, Micros};

use crate::model::{self, HIDDEN, s};
use crate::{History, alter};

const STRAY: &str = "d2-s2-c2-u1";
const MATE: &str = "d2-s2-c2-u2";
const RELAYS: [&str; 2] = ["d2-s2-c1", "d2-s2-c2"];
/// It is behind the ridge with `HIDDEN`, and in its crew.
const BESIDE_HIDDEN: &str = "d1-s1-c1-u2";

impl History {
    fn with_repeater() -> Self {
        let mut history = Self::new();
        let Entry::Header(header) = &mut history.0[0].entry else { panic!("a history starts with its header") };
        header.repeaters = 1;
        history
    }

    fn bridge(&mut self, between: [&str; 2], times: Range<Micros>) {
        for (at, up) in [(times.start, true), (times.end, false)] {
            self.note(at, Entry::Bridge { between: between.map(Into::into), up });
        }
    }

    fn mates(&mut self, [one, other]: [&str; 2]) {
        for (node, mate) in [(one, other), (other, one)] {
            self.note(1, Entry::Mates { node: node.into(), mates: vec![mate.into()] });
        }
    }

    fn stray(&mut self, device: &str, relays: [&str; 2], times: Range<Micros>) {
        self.cut_both_ways(&[device], &relays, times.clone());
        for (at, astray) in [(times.start, true), (times.end, false)] {
            self.note(at, Entry::Strays { node: device.into(), astray });
        }
    }

    fn says(&self, words: &str) -> bool {
        self.report().promises.values().flat_map(|verdict| &verdict.examples).any(|example| example.contains(words))
    }
}

/// The mayday of `HIDDEN` is sent at 120 s, and waits for the ridge until 200 s.
#[test]
fn a_bridge_is_a_path_to_any_relay_or_to_a_repeater_that_runs() {
    for between in [["d1-s1", "d1"], ["d1-s1-c2", "d2-s2-c1"], ["r1", "d1-s1"], [HIDDEN, "r1"]] {
        let mut history = History::with_repeater();
        history.bridge(between, s(125)..s(195));
        history.is_late(Critical, "was due at ic by 185");
    }
    let mut history = History::with_repeater();
    history.bridge(["d1-s1", "r1"], s(125)..s(195));
    history.restart("r1", s(150), s(160), Disk::Kept);
    history.passes();
}

#[test]
fn a_short_pass_has_no_deadline_but_its_waits_are_measured_from_its_start() {
    let mut history = History::with_repeater();
    assert_eq!(history.report().orders["orders"].via.applied_ms.n, 0);
    history.bridge(["d1-s1", "r1"], s(160)..s(170));
    history.passes();
    let via = &history.report().orders["orders"].via;
    assert_eq!((via.applied_ms.n, via.applied_ms.max), (4, Some(40_300.0)));
    assert_eq!((via.confirmed_ms.n, via.confirmed_ms.max), (4, Some(40_600.0)));
    assert_eq!(history.report().via_mayday_ms.max, Some(40_300.0));
}

#[test]
fn a_device_may_be_present_by_a_bridge_only_if_that_was_there_and_led_to_the_reader() {
    let is_wrong = |to, until| {
        let mut history = History::with_repeater();
        history.bridge(["d1-s1", to], s(101)..until);
        alter!(history, "ic", s(183)..s(184), Roster(roster) => roster.members[0].present = true);
        history.says("with no answer from it")
    };
    assert_eq!([is_wrong("r1", s(150)), is_wrong("r1", s(115)), is_wrong("d1-s1-c1", s(150))], [false, true, true]);
}

#[test]
fn a_stray_may_be_present_only_through_a_mate_that_hears_a_relay() {
    let is_wrong = |has_mate, mate_strays| {
        let mut history = History::new();
        history.stray(STRAY, RELAYS, s(22)..s(95));
        if has_mate {
            history.mates([STRAY, MATE]);
        }
        if mate_strays {
            history.stray(MATE, RELAYS, s(22)..s(95));
        }
        history.report().promises[&CountedOnce].examples.iter().any(|example| example.contains(STRAY))
    };
    assert_eq!([is_wrong(true, false), is_wrong(false, false), is_wrong(true, true)], [false, true, true]);
}

#[test]
fn a_stray_with_a_mate_is_owed_its_evacuations_and_must_be_present() {
    let mut history = History::new();
    history.mates([STRAY, MATE]);
    history.stray(STRAY, RELAYS, s(10)..s(95));
    history.passes();
    assert_eq!(history.report().orders["orders"].via.applied_ms.n, 3);

    let mut entries = history.inbox(STRAY);
    entries.iter_mut().filter(|entry| entry.0 < s(95)).for_each(|entry| entry.0 += s(65));
    history.set_inbox(STRAY, &entries);
    assert!(history.says(&format!("was due in the inbox of {STRAY} by 80")));

    let mut history = History::new();
    history.mates([STRAY, MATE]);
    history.stray(STRAY, RELAYS, s(10)..s(95));
    alter!(history, "ic", s(93)..s(94), Roster(roster) => {
        roster.members.iter_mut().for_each(|member| member.present &= member.device != STRAY);
    });
    history.is_late(CountedOnce, "after 60 s with a path");
}

/// Whether an example says `words`, if `STRAY` gives this `via` at 90 s.
fn with_via(via: Option<&str>, strays: Range<Micros>, words: &str) -> bool {
    let mut history = History::with_repeater();
    history.mates([STRAY, MATE]);
    history.stray(STRAY, RELAYS, strays);
    history.read_again(STRAY, s(90), |reply| matches!(reply, Reply::Status(_)));
    alter!(history, STRAY, s(90)..s(91), Status(status) => status.via = via.map(Into::into));
    history.says(words)
}

#[test]
fn via_names_only_one_who_can_have_carried() {
    let is_false = |via| with_via(Some(via), s(10)..s(95), "can't have carried");
    assert_eq!([MATE, HIDDEN, "r1"].map(is_false), [false, true, true]);
    assert!(with_via(Some(STRAY), s(10)..s(95), "is itself"));
}

#[test]
fn via_is_given_after_a_minute_with_no_other_way() {
    let is_missed = |via, from| with_via(via, s(from)..s(95), "gave no via");
    assert_eq!([is_missed(None, 10), is_missed(Some(MATE), 10), is_missed(None, 40)], [true, false, false]);
}

#[test]
fn a_detour_is_left_by_the_check() {
    let mut history = History::with_repeater();
    history.bridge(["d1-s1", "r1"], s(250)..s(260));
    history.passes();
    alter!(history, "d1-s1", model::CHECK.., Status(status) => status.via = Some("r1".into()));
    history.is_late(Converged, "as via r1, at the check");
}

#[test]
fn a_repeater_is_in_no_roll_call_and_makes_none_partial() {
    let mut history = History::with_repeater();
    alter!(history, "ic", s(20)..s(21), RollCall(roll) => roll.pending.push("r1".into()));
    assert!(history.says("which is no device"));
    let mut history = History::with_repeater();
    alter!(history, "ic", s(20)..s(21), RollCall(roll) => roll.partial.get_or_insert_default().out_of_reach.push("r1".into()));
    history.breaks(&[CountedOnce], "partial for the repeater r1");

    let mut history = History::with_repeater();
    alter!(history, "ic", s(20)..s(21), RollCall(roll) => roll.partial.get_or_insert_default().behind.push("r1".into()));
    history.is_late(CaughtUp, "which had landed");
    history.bridge(["d1-s1", "r1"], s(15)..s(25));
    history.passes();
}

/// Both are away from their relays from 21 s on, which is just after `o1` has come.
fn alone_together() -> History {
    let mut history = History::new();
    history.mates([HIDDEN, BESIDE_HIDDEN]);
    for device in [HIDDEN, BESIDE_HIDDEN] {
        history.stray(device, ["d1-s1-c1", "d1-s1-c2"], s(21)..s(199));
    }
    history
}

#[test]
fn mates_with_no_relay_owe_each_other_the_evacuations_that_they_hold() {
    let mut history = alone_together();
    assert!(!history.says("alone with"));
    let mut entries = history.inbox(BESIDE_HIDDEN);
    entries.iter_mut().filter(|entry| entry.0 < s(95)).for_each(|entry| entry.0 += s(65));
    history.set_inbox(BESIDE_HIDDEN, &entries);
    assert!(history.report().promises[&Delivered].examples.iter().any(|example| example.contains("alone with")));
}

#[test]
fn mates_with_no_relay_owe_each_other_their_maydays() {
    let with_lists = |first: &[&str], second: &[&str]| {
        let mut history = alone_together();
        history.add([model::maydays(s(124), BESIDE_HIDDEN, first), model::maydays(s(190), BESIDE_HIDDEN, second)]);
        (history.says("though alone with"), history.report().mates_mayday_ms.max)
    };
    assert_eq!(with_lists(&[HIDDEN], &[HIDDEN]), (false, Some(4_000.0)));
    assert_eq!(with_lists(&[], &[HIDDEN]), (false, Some(70_000.0)));
    assert_eq!(with_lists(&[], &[]), (true, None));
}
