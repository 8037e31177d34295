//! A second command post, which is in charge while `ic` is dead.

use echelon_api::{Reply, Request};
use echelon_checker::Promise;
use echelon_checker::history::{Entry, Micros, Outcome};

use crate::model::{CHECK, Plot, WITNESS, mayday_id, s};
use crate::{History, alter};

/// The deputy hears the mayday of 30 s, issues `o2` and `o3`, and gives the picture of 93 s.
fn with_ic_dead_from(killed: Micros) -> History {
    History::of(Plot { ic_dead: Some(killed..s(95)), ..Plot::default() })
}

fn with_ic_dead() -> History {
    with_ic_dead_from(s(26))
}

#[test]
fn with_ic_dead_the_measures_are_taken_at_the_deputy_and_come_out_the_same() {
    let (usual, report) = (History::new().report(), with_ic_dead().report());
    assert!(report.ok, "{report}");
    assert_eq!(report.critical_ms, usual.critical_ms);
    assert_eq!(report.orders, usual.orders);
    assert_eq!((report.position_age_ms.n, report.summary_age_ms.n), (usual.position_age_ms.n, usual.summary_age_ms.n));
    assert_eq!(report.rejoin.critical_ms, usual.rejoin.critical_ms);
    assert_eq!(report.rejoin.picture_ms.n, usual.rejoin.picture_ms.n);
}

#[test]
fn the_deputys_picture_counts_from_30_s_after_ic_falls_silent() {
    let samples = |killed| with_ic_dead_from(killed).report().position_age_ms.n;
    assert_eq!(samples(s(62)), samples(s(64)) + 16);
}

#[test]
fn the_deputy_must_show_a_reachable_device_as_present_from_then_too() {
    let with_one_absent = |killed| {
        let mut history = with_ic_dead_from(killed);
        alter!(history, "ic2", s(93)..s(94), Roster(roster) => roster.members[0].present = false);
        history
    };
    with_one_absent(s(64)).passes();
    with_one_absent(s(62)).is_late(Promise::CountedOnce, "after 60 s with a path");
}

#[test]
fn a_mayday_is_due_at_the_deputy_while_ic_is_dead() {
    let mut history = with_ic_dead();
    history.0.retain(
        |record| !matches!(&record.entry, Entry::Read { node, request: Request::Events(_), .. } if node == "ic2"),
    );
    history.is_late(Promise::Critical, "was due at ic2 by 90");
}

#[test]
fn the_deputy_ends_with_the_roster_both_posts_orders_and_every_open_mayday() {
    let mut history = with_ic_dead();
    alter!(history, "ic2", CHECK.., Roster(roster) => roster.members.pop());
    history.breaks(&[Promise::Converged], "ic2 at 321.000 s, in the roster of ic");

    for (post, others_order) in [("ic2", "o1"), ("ic", "o2")] {
        let mut history = with_ic_dead();
        alter!(history, post, CHECK.., Commands(list) => list.commands.retain(|command| command.id != others_order));
        history.breaks(&[Promise::Converged], &format!("lacked command {others_order}"));
    }

    let mut history = with_ic_dead();
    alter!(history, "ic2", CHECK.., Maydays(list) => {
        list.maydays.retain(|mayday| mayday.id != mayday_id(WITNESS));
        list.total -= 1;
    });
    history.breaks(&[Promise::Critical], "ic2 at 321.000 s ended without");
}

#[test]
fn the_deputy_must_answer_at_the_check_but_is_owed_no_telemetry() {
    let without = |is_dropped: fn(&Reply) -> bool| {
        let mut history = with_ic_dead();
        history.0.retain(|record| match &record.entry {
            Entry::Read { node, outcome: Outcome::Reply(reply), .. } if node == "ic2" => {
                record.at_us < CHECK || !is_dropped(reply)
            }
            _ => true,
        });
        history
    };
    without(|reply| matches!(reply, Reply::Positions(_) | Reply::Summary(_) | Reply::Events(_))).passes();
    without(|reply| matches!(reply, Reply::Maydays(_))).breaks(&[Promise::Converged], "ic2 did not give its maydays");
}

#[test]
fn a_dead_post_does_not_excuse_a_stale_picture_at_the_other() {
    let mut history = with_ic_dead();
    alter!(history, "ic2", s(93)..s(94), Roster(roster) => roster.stale = true);
    history.is_late(Promise::CaughtUp, "ic2 at 93.000 s gave its roster as stale");
}
