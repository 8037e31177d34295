//! Every story of a few steps, and by name those that once gave a false all-clear.

use crate::oracle::Start::{self, *};
use crate::oracle::Step::{self, *};
use crate::oracle::stories;
use crate::search::{Endings, search};

/// Gives the stories that a refusal cut short.
#[track_caller]
fn assert_all_right(stories: impl IntoIterator<Item = (Start, Vec<Step>)>) -> Vec<String> {
    let stories = Vec::from_iter(stories);
    let (count, Endings { faults, refusals }) = (stories.len(), search(stories));
    println!("{count} stories, and {} steps refused", refusals.len());
    assert!(count > 0 && faults.is_empty(), "{} faults:\n{}", faults.len(), faults.join("\n"));
    refusals
}

fn all_of_length(length: usize) -> impl Iterator<Item = (Start, Vec<Step>)> {
    Start::ALL.into_iter().flat_map(move |start| stories(start, length).into_iter().map(move |story| (start, story)))
}

#[test]
#[ignore = "slow"]
fn every_short_story_keeps_the_rule() {
    assert_all_right(all_of_length(std::env::var("ALL_CLEARS_STEPS").map_or(2, |steps| steps.parse().unwrap())));
}

#[test]
fn a_sample_of_the_stories_of_four_steps_keeps_the_rule() {
    assert_all_right(all_of_length(4).step_by(1999));
}

/// Each of these is among the stories of four steps, or begins one.
#[track_caller]
fn assert_right(start: Start, story: &[Step]) {
    assert!(stories(start, story.len()).iter().any(|it| it == story), "the search does not have this story");
    assert_eq!(assert_all_right([(start, story.to_vec())]), [""; 0]);
}

#[test]
fn an_unable_on_a_rival_route_ends_safe() {
    assert_right(Rivals, &[Safe, UnableOnRival, Cancel]);
}

#[test]
fn an_unable_on_an_old_disks_route_ends_safe() {
    assert_right(ChangedRoute, &[Safe, OldDisk, UnableOutOfRange]);
}

#[test]
fn accepting_a_new_route_revives_no_account() {
    assert_right(OneOrder, &[Change, Account, UnableOutOfRange, Accepted]);
}

#[test]
fn a_changed_route_names_someone_whose_radio_is_revoked() {
    assert_right(OneOrder, &[Unable, Revocation, Change]);
}

#[test]
fn the_issuer_takes_a_removal_from_a_movers_new_crew() {
    assert_right(Unreached, &[Account, UnitMoves, RadioMoves, CrewRemoves]);
}

#[test]
fn no_compaction_revives_the_account_of_a_visitor_who_has_left() {
    assert_right(Visitor, &[Account, CrewRemoves, RadioMoves, Compaction]);
}

#[test]
fn no_theft_revives_an_account() {
    assert_right(OneOrder, &[Account, CrewRemoves, Theft]);
}

/// Bug 6005.
#[test]
#[should_panic(expected = "d1 has the person as not safe")]
fn open_a_rivals_issuer_takes_an_account_from_a_movers_new_crew() {
    assert_right(Rivals, &[UnitMoves, RadioMoves, CrewAccounts]);
}
