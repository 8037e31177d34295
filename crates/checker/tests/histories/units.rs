//! Lists of units, and the alarm for a change that has lost.

use echelon_api::{Doubt, Reply, Request, Unit, Units};
use echelon_checker::Promise;
use echelon_checker::chart::{Chart, TreeChange};
use echelon_checker::history::{Entry, Micros, Outcome, Record};

use crate::History;
use crate::model::{CHECK, Plot, s, tree_call};
use crate::reshaping::{moving, with_moved_team, with_new_crew, with_retired};

impl History {
    /// With a read at `at` of the units as they stood on the ground at `as_of`, and with alarms about these.
    pub fn with_units(mut self, node: &str, at: Micros, as_of: Micros, alarms: &[&str]) -> Self {
        let Entry::Header(header) = &self.0[0].entry else { unreachable!() };
        let mut chart = Chart::new(header.shape, header.deputy, &header.additions).unwrap();
        for record in self.0.iter().filter(|record| record.at_us <= as_of) {
            if let Entry::Groundwork(work) = &record.entry {
                chart.apply(work).unwrap();
            }
        }
        let row = |unit| Unit {
            name: chart.name(unit),
            tier: chart.tier(unit).name().to_owned(),
            parent: chart.parent(unit).map(|parent| chart.name(parent)),
            ..Unit::default()
        };
        let units = chart.units().filter(|&unit| chart.exists(unit)).map(row).collect();
        let doubts = alarms.iter().map(|&unit| Doubt::new("change_lost", "").about([unit.to_owned()])).collect();
        let outcome = Outcome::Reply(Reply::Units(Units { units, doubts, ..Units::default() }));
        let entry = Entry::Read { node: node.into(), sent_us: at, request: Request::Units, outcome };
        self.add([Record { at_us: at, entry }]);
        self
    }
}

fn changed() -> [History; 3] {
    [with_new_crew(s(3)), with_moved_team(), with_retired("d2-s1-c2", s(125))]
}

#[test]
fn every_node_ends_with_the_true_units() {
    for (right, wrong) in changed().into_iter().zip(changed()) {
        right.with_units("d2", s(100), 0, &[]).with_units("d2", CHECK + 1, CHECK, &[]).passes();
        wrong.with_units("d2", CHECK + 1, 0, &[]).breaks(&[Promise::Converged], "among its units");
    }
}

#[test]
fn a_change_shows_no_sooner_than_its_call_and_within_a_minute_of_a_path() {
    for (early, late) in changed().into_iter().zip(changed()) {
        early.with_units("d2", s(100), CHECK, &[]).breaks(&[Promise::Converged], "which no post had asked for");
        late.with_units("d2", s(210), 0, &[]).is_late(Promise::Converged, "60 s after a post had changed that");
    }
}

#[test]
fn a_move_that_loses_is_an_alarm_and_no_other_is() {
    with_moved_team().with_units("ic", CHECK + 1, CHECK, &["d1-s1"]).breaks(&[Promise::Converged], "had no cause");
    let retired = TreeChange::Retire { unit: "d2-s1-c2".into() };
    let changes = vec![(s(110), moving("d2-s1-c2", "d2-s2")), (s(185), retired)];
    let in_turn = History::of(Plot { changes, ..Plot::default() });
    in_turn.with_units("ic", CHECK + 1, CHECK, &["d2-s1-c2"]).breaks(&[Promise::Converged], "had no cause");
    let contested = |alarms| {
        let changes = vec![(s(110), moving("d2-s1-c2", "d2-s2"))];
        let mut history = History::of(Plot { ic_dead: Some(s(26)..s(95)), changes, ..Plot::default() });
        history.cut_both_ways(&["ic2"], &["ic", "d1", "d2"], s(105)..s(115));
        history.add(tree_call(s(111), "ic2", moving("d2-s1-c2", "d1-s2"), Vec::new()));
        history.with_units("ic2", CHECK + 1, CHECK, alarms)
    };
    contested(&["d2-s1-c2"]).passes();
    contested(&[]).breaks(&[Promise::Converged], "had no alarm for the lost move of d2-s1-c2");

    // Bug 2621.
    let lacks_alarm = |(at, unit): (_, &str)| {
        let mut history = contested(&[]);
        history.add(tree_call(s(at), "ic", TreeChange::WriteOff { unit: unit.into() }, Vec::new()));
        history.report().promises[&Promise::Converged].examples.iter().any(|it| it.contains("had no alarm"))
    };
    assert_eq!([(200, "d2-s1-c2"), (112, "d2-s1-c2"), (200, "d2-s1-c1")].map(lacks_alarm), [false, true, true]);
}

#[test]
fn two_new_relays_are_cause_for_an_alarm_only_once_they_may_have_conflicted() {
    let has_cause = |post, replaced_at, read_at| {
        let mut history = History::of(Plot { ic_dead: Some(s(26)..s(95)), ..Plot::default() });
        for (post, at) in [("ic", s(110)), (post, replaced_at)] {
            history.add(tree_call(
                at,
                post,
                TreeChange::ReplaceRelay { unit: "d2-s2".into(), stolen: false },
                Vec::new(),
            ));
        }
        let report = history.with_units("ic", read_at, 0, &["d2-s2"]).report();
        !report.promises[&Promise::Converged].examples.iter().any(|it| it.contains("had no cause"))
    };
    assert!(has_cause("ic2", s(115), s(120)));
    assert!(!has_cause("ic2", s(115), s(114)), "the second had yet to be made");
    assert!(!has_cause("ic", s(115), s(120)), "one post made both");
    assert!(!has_cause("ic2", s(175), s(180)), "the second post had heard of the first");
}
