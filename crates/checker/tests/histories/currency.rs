//! A picture is current only with word of the node's neighbours, and with all that they held.

use echelon_api::{
    ApiError, CommandKind, Doubt, EntryType, ErrorCode, InboxEntry, Member, NewCommand, Partial, Placement, Reply,
    Request,
};
use echelon_checker::Promise::{CaughtUp, Delivered};
use echelon_checker::history::{Disk, Entry, Micros, Outcome};

use crate::model::{CHECK, HIDDEN, MOVER, WITNESS, entry, s, write};
use crate::{History, alter};

fn is_status(reply: &Reply) -> bool {
    matches!(reply, Reply::Status(_))
}

/// A node starts at 112 s, while `d1-s1` is behind the ridge, and says a while later that it has heard everyone.
fn current_after_a_start(node: &str) -> History {
    let mut history = History::new();
    history.restart(node, s(110), s(112), Disk::Kept);
    history.read_again(node, s(140), is_status);
    history
}

#[test]
fn no_timeout_makes_a_picture_current_without_a_child_unit_or_the_parents_side() {
    for (node, unheard) in [("d1", "d1-s1"), ("d1-s1", "d1")] {
        let mut history = current_after_a_start(node);
        history.breaks(&[CaughtUp], &format!("with no word of {unheard} since its start"));
        alter!(history, node, ..CHECK, Status(status) => status.unheard = vec![unheard.into()]);
        history.passes();
    }
    current_after_a_start("d2").passes();
}

#[test]
fn a_neighbour_passes_on_whom_it_has_not_heard_since_its_own_start() {
    let mut history = current_after_a_start("ic");
    history.passes();
    history.restart("d1", s(105), s(106), Disk::Kept);
    history.breaks(&[CaughtUp], "with no word of d1 since");
}

#[test]
fn a_dead_relay_counts_as_heard_once_all_its_children_are() {
    let mut history = current_after_a_start("d2");
    history.restart("d2-s1", s(105), s(145), Disk::Kept);
    history.passes();
    history.restart("d2-s1-c2", s(105), s(145), Disk::Kept);
    history.passes();
    history.restart("d2-s1-c2-u1", s(106), s(109), Disk::Kept);
    history.cut_both_ways(&["d2-s1-c2-u1"], &["d2-s1-c1"], s(105)..s(145));
    history.breaks(&[CaughtUp], "with no word of d2-s1 since");
}

#[test]
fn a_reply_that_names_unheard_units_is_stale() {
    let mut history = History::new();
    alter!(history, "ic", s(180)..s(190), Roster(roster) => roster.unheard = vec!["d1-s1".into()]);
    history.breaks(&[CaughtUp], "with stale false");
}

#[test]
fn stale_ends_once_everyone_is_in_reach() {
    let mut history = History::new();
    alter!(history, "ic", ..s(100), Roster(roster) => roster.stale = true);
    history.is_late(CaughtUp, "as stale, after 60 s");
    alter!(history, "ic", CHECK.., Maydays(list) => list.stale = true);
    history.breaks(&[CaughtUp], "still catching up, by its maydays");
}

#[test]
fn a_current_list_has_the_commands_that_the_parent_held_at_the_start() {
    let listing = |count| {
        let mut history = History::new();
        history.restart("d2-s1", s(44), s(45), Disk::Empty);
        for (node, at, count) in [("d2", s(45), 2), ("d2-s1", s(46), count)] {
            history.read_again(node, at, |reply| matches!(reply, Reply::Commands(_)));
            alter!(history, node, ..CHECK, Commands(list) => list.commands.truncate(count));
        }
        history
    };
    listing(2).passes();
    listing(1).breaks(&[CaughtUp], "which d2 at 45.000 s had listed");
}

#[test]
fn a_current_list_may_lack_a_command_only_near_its_expiry() {
    let expiring_in = |seconds| {
        let mut history = History::new();
        let Request::Issue { command, .. } = history.write_at(s(150)).0 else { unreachable!() };
        command.expires_s = Some(seconds);
        history.read_again("d1", s(220), |reply| matches!(reply, Reply::Commands(_)));
        alter!(history, "d1", s(220)..s(221), Commands(list) => list.commands.pop());
        history
    };
    expiring_in(125).passes();
    expiring_in(135).is_late(Delivered, "as current without command o4");
}

#[test]
fn a_current_roster_has_the_moves_that_a_child_held_at_the_start() {
    let mut history = History::new();
    history.restart("ic", s(91), s(92), Disk::Empty);
    alter!(history, "ic", ..s(100), Roster(roster) => {
        roster.members.iter_mut().find(|member| member.device == MOVER).unwrap().crew = "d2-s1-c1".into()
    });
    history.passes();
    history.read_again("d2", s(92), |reply| matches!(reply, Reply::Roster(_)));
    history.breaks(&[CaughtUp], "though d2 at 92.000 s had d2-s1-c1-u2 in d2-s2-c1");
}

#[test]
fn a_roster_of_one_child_needs_what_another_held_only_once_all_have_been_heard() {
    let (mut history, visitor) = (History::new(), "d1-s2-c1-u1");
    for (at, crew) in [(80, "d2-s2-c1"), (95, "d1-s2-c1")] {
        let to = Placement { crew: crew.into() };
        history.add(write(s(at), visitor, Request::Place(to.clone()), Outcome::Reply(Reply::Placed(to))));
    }
    history.restart("ic", s(91), s(92), Disk::Empty);
    history.read_again("d2", s(92), |reply| matches!(reply, Reply::Roster(_)));
    let mut row = None;
    alter!(history, "ic", ..s(100), Roster(roster) => {
        roster.unit = "d1".into();
        roster.members.retain(|member| member.crew.starts_with("d1"));
        row = roster.members.iter().find(|member| member.device == visitor).cloned();
    });
    let row = Member { crew: "d2-s2-c1".into(), ..row.unwrap() };
    alter!(history, "d2", ..s(100), Roster(roster) => roster.members.insert(0, row.clone()));
    history.passes();
    history.read_again("ic", s(92) + 500_000, is_status);
    history.breaks(&[CaughtUp], "though d2 at 92.000 s had d1-s2-c1-u1 in d2-s2-c1");
}

#[test]
fn a_standing_command_comes_back_to_a_device_that_lost_its_disk() {
    let mut history = History::new();
    history.restart(MOVER, s(251), s(252), Disk::Old { as_of_us: s(140) });
    alter!(history, MOVER, CHECK.., Inbox(inbox) => inbox.entries.pop());
    history.breaks(&[Delivered], "never came back");
    alter!(history, MOVER, CHECK.., Inbox(inbox) => inbox.entries.push(entry(EntryType::Repeat, "o4")));
    history.passes();
}

#[test]
fn an_order_to_a_device_waits_for_no_roster_if_that_has_always_been_in_the_unit() {
    let put_off = |target: &str| {
        let mut history = History::new();
        let command = NewCommand::new(CommandKind::Notice, target, "x");
        let refusal = Outcome::Refused(ApiError::new(ErrorCode::CatchingUp, "can't tell yet"));
        history.add(write(s(80), "d2", Request::Issue { command, key: None }, refusal));
        history
    };
    put_off(WITNESS).breaks(&[CaughtUp], "which had always been its own");
    put_off(MOVER).passes();
    put_off(HIDDEN).passes();
}

fn place(history: &mut History, at: Micros, device: &str, crew: &str) {
    let to = Placement { crew: crew.into() };
    history.add(write(at, device, Request::Place(to.clone()), Outcome::Reply(Reply::Placed(to))));
}

/// Everyone leaves `d1-s1` while it is behind the ridge, and then `d1` starts on an empty disk.
fn deserted_team() -> History {
    let mut history = History::new();
    for (second, device) in (101..).zip([HIDDEN, "d1-s1-c1-u2", "d1-s1-c2-u1", "d1-s1-c2-u2"]) {
        place(&mut history, s(second), device, "d1-s2-c1");
    }
    history.restart("d1", s(110), s(112), Disk::Empty);
    history
}

fn says(history: &History, words: &str) -> bool {
    history.report().promises[&CaughtUp].examples.iter().any(|example| example.contains(words))
}

fn out_of_reach(unit: &str) -> Option<Partial> {
    Some(Partial { out_of_reach: vec![unit.into()], ..Partial::default() })
}

#[test]
fn a_current_list_names_a_deserted_team_that_it_has_not_heard() {
    for (partial, is_wrong) in [(None, true), (out_of_reach("d1-s2"), true), (out_of_reach("d1-s1"), false)] {
        let mut history = deserted_team();
        history.read_again("d1", s(113), |reply| matches!(reply, Reply::Commands(_)));
        history.read_again("d1", s(113), |reply| matches!(reply, Reply::Maydays(_)));
        alter!(history, "d1", ..CHECK, Commands(list) => list.partial = partial.clone());
        alter!(history, "d1", ..CHECK, Maydays(list) => list.partial = partial.clone());
        for what in ["commands", "maydays"] {
            assert_eq!(says(&history, &format!("{what} as whole, with no word of the deserted d1-s1")), is_wrong);
        }
    }
}

#[test]
fn only_a_team_that_is_empty_and_named_excuses_the_lack_of_its_commands() {
    for (is_manned, partial, is_wrong) in
        [(false, out_of_reach("d1-s1"), false), (true, out_of_reach("d1-s1"), true), (false, None, true)]
    {
        let mut history = deserted_team();
        if is_manned {
            place(&mut history, s(98), "d1-s2-c1-u1", "d1-s1-c1");
        }
        for (node, at, count) in [("d1-s1", s(112), 2), ("d1", s(113), 1)] {
            history.read_again(node, at, |reply| matches!(reply, Reply::Commands(_)));
            alter!(history, node, ..CHECK, Commands(list) => list.commands.truncate(count));
        }
        // Nothing else can have brought them.
        history.cut_both_ways(&["d1"], &["ic", "d2", "d1-s2", "d1-s2-c1", "d1-s2-c2"], s(109)..s(115));
        alter!(history, "d1", ..CHECK, Commands(list) => list.partial = partial.clone());
        assert_eq!(says(&history, "which d1-s1 at 112.000 s had listed"), is_wrong, "{is_manned} {partial:?}");
    }
}

fn doubt_of(crews: &[&str]) -> Vec<Doubt> {
    vec![Doubt::new(Doubt::MAYBE_MANNED, "").about(crews.iter().map(|&crew| crew.to_owned()))]
}

#[test]
fn a_current_roster_names_each_empty_crew_that_it_has_not_heard() {
    for (crews, is_wrong) in [(&[][..], true), (&["d1-s1-c1"], true), (&["d1-s1-c1", "d1-s1-c2"], false)] {
        let mut history = deserted_team();
        history.read_again("d1", s(113), |reply| matches!(reply, Reply::Roster(_)));
        alter!(history, "d1", s(112)..CHECK, Roster(roster) => {
            roster.members.retain(|member| !member.crew.starts_with("d1-s1"));
            roster.doubts = doubt_of(crews);
        });
        assert_eq!(says(&history, "as surely empty"), is_wrong, "{crews:?}");
    }
}

#[test]
fn only_a_crew_that_is_empty_and_named_excuses_the_lack_of_its_newcomer() {
    let (newcomer, crew) = ("d1-s2-c1-u1", "d1-s1-c1");
    for (named, is_empty, is_wrong) in [(crew, true, false), ("d1-s1-c2", true, true), (crew, false, true)] {
        let mut history = deserted_team();
        place(&mut history, s(100) + 500_000, newcomer, crew);
        for (node, at) in [("d1-s1", 112), ("d1", 113)] {
            history.read_again(node, s(at), |reply| matches!(reply, Reply::Roster(_)));
        }
        alter!(history, "d1-s1", s(111)..s(113), Roster(roster) => {
            roster.members.push(Member { device: newcomer.into(), crew: crew.into(), ..roster.members[0].clone() });
        });
        history.cut_both_ways(&["d1"], &["ic", "d2", "d1-s2", "d1-s2-c1", "d1-s2-c2"], s(109)..s(115));
        alter!(history, "d1", s(112)..CHECK, Roster(roster) => {
            roster.members.retain(|member| !is_empty || member.crew != crew);
            roster.doubts = doubt_of(&[named]);
        });
        assert_eq!(says(&history, "though d1-s1 at 112.000 s had"), is_wrong, "{named} {is_empty}");
    }
}

#[test]
fn no_doubt_excuses_the_lack_of_a_newcomer_to_a_crew_that_is_in_reach() {
    let (mut history, crew) = (History::new(), "d2-s2-c1");
    history.restart("ic", s(91), s(92), Disk::Empty);
    for (node, at) in [("d2", 92), ("ic", 170)] {
        history.read_again(node, s(at), |reply| matches!(reply, Reply::Roster(_)));
    }
    alter!(history, "ic", s(165)..s(175), Roster(roster) => {
        roster.members.retain(|member| member.crew != crew);
        roster.doubts = doubt_of(&[crew]);
    });
    assert!(says(&history, "though d2 at 92.000 s had"));
}

#[test]
fn a_team_whose_only_device_came_unseen_excuses_a_list_that_names_it() {
    let (newcomer, outside) = ("d1-s2-c1-u1", ["ic", "d2", "d1-s2", "d1-s2-c1", "d1-s2-c2"]);
    for (partial, is_wrong) in [(out_of_reach("d1-s1"), false), (None, true)] {
        let mut history = deserted_team();
        history.cut_both_ways(&[newcomer], &outside[3..], s(100)..s(115));
        place(&mut history, s(100) + 500_000, newcomer, "d1-s1-c1");
        for (node, at, count) in [("d1-s1", s(112), 2), ("d1", s(113), 1)] {
            history.read_again(node, at, |reply| matches!(reply, Reply::Commands(_)));
            alter!(history, node, ..CHECK, Commands(list) => list.commands.truncate(count));
        }
        history.cut_both_ways(&["d1"], &outside, s(109)..s(115));
        alter!(history, "d1", ..CHECK, Commands(list) => list.partial = partial.clone());
        assert_eq!(says(&history, "which d1-s1 at 112.000 s had listed"), is_wrong, "{partial:?}");
    }
}

/// Bug 1749.
#[test]
fn an_order_outlives_its_issuers_disk_only_if_the_node_that_showed_it_had_room() {
    let is_owed = |has_room_from| {
        let mut history = History::new();
        let entry = entry(EntryType::Applied, "lost");
        let command = history.issue(s(62), &InboxEntry { issuer: "d2".into(), ..entry }, "d2", 3600);
        history.read_again("ic", s(63), |reply| matches!(reply, Reply::Commands(_)));
        alter!(history, "ic", s(63)..=s(63), Commands(list) => list.commands = vec![command.clone()]);
        for (at, full) in [(s(61), true), (has_room_from, false)] {
            history.note(at, Entry::DiskFull { node: "ic".into(), full });
        }
        history.restart("d2", s(64), s(65), Disk::Empty);
        history.restart("ic", s(75), s(76), Disk::Kept);
        history.report().promises[&CaughtUp].examples.iter().any(|it| it.contains("lacked command lost"))
    };
    assert_eq!([s(66), s(80)].map(is_owed), [true, false]);
}
