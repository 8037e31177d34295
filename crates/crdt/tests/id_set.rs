//! `IdSet` against a plain `BTreeSet`, at both ends of its range.

use std::collections::BTreeSet;
use std::ops::Range;

use echelon_crdt::{IdSet, Join};
use proptest::collection::vec;
use proptest::prelude::*;

type Model = BTreeSet<u32>;

fn id() -> impl Strategy<Value = u32> {
    prop_oneof![3 => 0..40u32, 1 => u32::MAX - 10..=u32::MAX]
}

/// Some are empty or backwards.
fn run() -> impl Strategy<Value = Range<u32>> {
    (id(), -1..9i32).prop_map(|(start, length)| start..start.saturating_add_signed(length))
}

fn set() -> impl Strategy<Value = (IdSet, Model)> {
    let many_runs = vec((0..300u32, 1..5u32).prop_map(|(start, length)| start..start + length), 20..60);
    prop_oneof![3 => vec(run(), 0..8), 1 => many_runs]
        .prop_map(|runs| (runs.iter().cloned().collect(), runs.into_iter().flatten().collect()))
}

/// Equal sets must have equal runs, or their digests would differ.
fn assert_same(set: &IdSet, model: &Model) {
    assert_eq!(Vec::from_iter(set.iter()), Vec::from_iter(model.iter().copied()));
    assert_eq!((set.len(), set.is_empty()), (model.len() as u64, model.is_empty()));
    let runs: Vec<_> = set.runs().collect();
    assert!(runs.iter().all(|run| !run.is_empty()) && runs.is_sorted_by(|a, b| a.end < b.start), "{runs:?}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn edits_match_the_model(edits in vec((0..4, run()), 0..30)) {
        let (mut set, mut model) = (IdSet::default(), Model::new());
        for (edit, run) in edits {
            let (id, before) = (run.start, model.len());
            match edit {
                0 => prop_assert_eq!(set.insert(id), id != u32::MAX && model.insert(id)),
                1 => {
                    model.extend(run.clone());
                    prop_assert_eq!(set.insert_run(run), model.len() > before);
                }
                2 => {
                    model.remove(&id);
                    set.remove(id);
                }
                _ => {
                    model.retain(|id| !run.contains(id));
                    set.remove_run(run);
                }
            }
            assert_same(&set, &model);
        }
    }

    #[test]
    fn algebra_matches_the_model((mut a, a_model) in set(), (b, b_model) in set()) {
        assert_same(&a.minus(&b), &(&a_model - &b_model));
        assert_same(&a.intersection(&b), &(&a_model & &b_model));
        prop_assert_eq!(a.meets(&b), !a_model.is_disjoint(&b_model));
        prop_assert_eq!(a.join(&b), !b_model.is_subset(&a_model));
        assert_same(&a, &(&a_model | &b_model));
    }

    #[test]
    fn queries_match_the_model((set, model) in set(), range in run()) {
        prop_assert_eq!(set.contains(range.start), model.contains(&range.start));
        prop_assert_eq!(set.is_within(range.clone()), model.iter().all(|id| range.contains(id)));
        prop_assert_eq!(set.position(range.start), model.iter().position(|&id| id == range.start));
        if !range.is_empty() {
            let meeting = set.runs().filter(|run| run.clone().any(|id| range.contains(&id)));
            prop_assert!(set.runs_meeting(range.clone()).eq(meeting));
        }
    }

    #[test]
    fn filling_gaps_bounds_the_runs_and_spares_the_highest((set, _) in set(), runs_max in 1..6usize) {
        let mut filled = set.clone();
        filled.fill_gaps_beyond(runs_max);
        prop_assert_eq!(filled.runs().len(), set.runs().len().min(runs_max));
        prop_assert!(set.minus(&filled).is_empty());
        prop_assert_eq!(filled.iter().next(), set.iter().next());
        prop_assert!(filled.runs().rev().take(runs_max - 1).eq(set.runs().rev().take(runs_max - 1)));
    }

    #[test]
    fn the_stored_form_gives_back_the_set((set, model) in set()) {
        assert_same(&postcard::from_bytes(&postcard::to_stdvec(&set).unwrap()).unwrap(), &model);
    }

    #[test]
    fn any_stored_steps_give_a_sound_set_or_an_error(steps in vec((prop_oneof![0..3u32, id()], 0..6u32), 0..6)) {
        let (mut end, mut model) = (0u64, Model::new());
        for &(gap, length) in &steps {
            let start = end + u64::from(gap);
            end = start + u64::from(length);
            model.extend((start..end).map(|id| id as u32));
        }
        let read = postcard::from_bytes::<IdSet>(&postcard::to_stdvec(&steps).unwrap());
        prop_assert_eq!(read.is_ok(), end <= u32::MAX.into());
        read.iter().for_each(|set| assert_same(set, &model));
    }
}

#[test]
fn receipts_from_a_whole_incident_take_six_bytes() {
    assert_eq!(postcard::to_stdvec(&IdSet::from(4_821..44_821)).unwrap().len(), 6);
}
