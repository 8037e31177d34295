use echelon_api::EntryType::{Applied, Cancelled, Repeat};
use echelon_api::{
    ApiError, Command, CommandState, ErrorCode, InboxEntry, Issued, NewCommand, NewDevice, Reply, Request,
};
use echelon_checker::Promise::*;
use echelon_checker::history::{Disk, Entry, Outcome};

use crate::model::{CHECK, HIDDEN, MOVER, WITNESS, entry, inbox_page, s, write};
use crate::{EVERY_NODE, History, alter, unconfirm, with_inbox};

#[test]
fn a_double_apply() {
    with_inbox(WITNESS, |inbox| inbox.push((s(160), entry(Applied, "o4"))))
        .breaks(&[OnceInOrder], "was in its inbox at 150.300 s");
}

#[test]
fn a_second_apply_after_a_lost_disk() {
    let mut history = History::new();
    history.restart(MOVER, s(251), s(252), Disk::Old { as_of_us: s(140) });
    let kept = history.inbox(MOVER).into_iter().map(|(_, entry)| entry).filter(|entry| entry.id != "o4");
    history.add([inbox_page(s(253), MOVER, true, kept.collect())]);
    history.breaks(&[OnceInOrder], "applied command o4");
}

#[test]
fn a_swapped_order() {
    let mut history = with_inbox(WITNESS, |inbox| {
        inbox[0].0 = s(41);
        inbox.swap(0, 1);
    });
    alter!(history, "ic", ..s(41), RollCall(roll) => unconfirm(roll, "o1", WITNESS));
    history.breaks(&[OnceInOrder], "after the later command o2");
}

#[test]
fn a_repeat_of_what_the_inbox_holds() {
    let mut history = with_inbox(WITNESS, |inbox| inbox.push((s(230), entry(Repeat, "o4"))));
    history.restart("ic", s(220), s(221), Disk::Old { as_of_us: s(160) });
    history.breaks(&[OnceInOrder], "was in its inbox");
}

#[test]
fn an_apply_outside_the_target() {
    with_inbox(HIDDEN, |inbox| inbox.insert(2, (s(51), entry(Applied, "o3"))))
        .breaks(&[OnceInOrder], "did not bind it");
}

#[test]
fn an_apply_after_a_seen_cancellation() {
    let mut history = with_inbox(WITNESS, |inbox| {
        inbox[2].0 = s(56);
        inbox.swap(2, 3);
    });
    alter!(history, "ic", .., RollCall(roll) => unconfirm(roll, "o3", WITNESS));
    history.breaks(&[CancelWins], "having shown its cancellation at 55.300 s");
}

#[test]
fn a_cancellation_that_never_follows() {
    with_inbox(WITNESS, |inbox| drop(inbox.remove(3))).breaks(&[CancelWins], "came never");
}

#[test]
fn a_cancellation_that_no_one_made() {
    with_inbox(WITNESS, |inbox| inbox.push((s(160), entry(Cancelled, "o4"))))
        .breaks(&[CancelWins], "no one had cancelled");
}

#[test]
fn a_cancelled_command_that_stands_again() {
    let mut history = History::new();
    alter!(history, WITNESS, CHECK.., Commands(list) => {
        let (id, target, text) = ("o3".into(), "d2".into(), "text of o3".into());
        list.commands.push(Command { id, target, text, state: CommandState::Standing, ..list.commands[0].clone() })
    });
    history.breaks(&[CancelWins], "having known it cancelled");
}

#[test]
fn a_missed_delivery() {
    let mut history = with_inbox(HIDDEN, |inbox| drop(inbox.pop()));
    alter!(history, "ic", .., RollCall(roll) => unconfirm(roll, "o4", HIDDEN));
    history.breaks(&[Delivered], "d1-s1-c1-u1 by 260.000 s, and came never");
}

#[test]
fn a_delivery_just_after_its_deadline() {
    with_inbox(HIDDEN, |inbox| inbox[2].0 = s(260)).passes();
    with_inbox(HIDDEN, |inbox| inbox[2].0 = s(260) + 1).is_late(Delivered, "by 260.000 s");
}

#[test]
fn a_dead_relay_is_no_excuse_while_a_standby_link_goes_round_it() {
    let mut history = with_inbox(WITNESS, |inbox| inbox[4].0 = s(230));
    history.restart("d2-s1", s(140), s(225), Disk::Kept);
    history.is_late(Delivered, "by 210.005 s");
    let Entry::Header(header) = &mut history.0[0].entry else { unreachable!() };
    header.neighbours = false;
    assert_eq!(history.report().promises[&Delivered].violations, 0);
}

#[test]
fn a_false_confirmation() {
    let mut history = with_inbox(WITNESS, |inbox| drop(inbox.drain(2..4)));
    history.breaks(&[TrueAcknowledgments], "named d2-s1-c1-u1 as applied, but its inbox never had it");
    alter!(history, "ic", .., RollCall(roll) => unconfirm(roll, "o3", WITNESS));
    history.passes();
}

#[test]
fn a_confirmation_before_the_durable_write() {
    let mut history = with_inbox(WITNESS, |inbox| inbox[4].0 = s(153));
    history.restart(WITNESS, s(151), s(152), Disk::Kept);
    let kept = history.inbox(WITNESS).into_iter().take(4).map(|(_, entry)| entry);
    history.add([inbox_page(s(152) + 50_000, WITNESS, true, kept.collect())]);
    history.breaks(&[TrueAcknowledgments], "still lacked it at 152.049 s");
}

#[test]
fn an_answer_that_no_one_gave() {
    let mut history = History::new();
    alter!(history, "ic", CHECK.., RollCall(roll) => roll.unable.push(MOVER.into()));
    history.breaks(&[TrueAcknowledgments], "as Unable, which no one had said");
}

#[test]
fn a_missing_device_left_out_of_the_roll_call() {
    let mut history = History::new();
    alter!(history, "ic", s(150)..s(151), RollCall(roll) => {
        roll.pending.retain(|name| name != HIDDEN);
        roll.targets -= 1
    });
    history.breaks(&[TrueAcknowledgments], "d1-s1-c1-u1 [0, 0, 0] times");
}

#[test]
fn a_confirmation_that_never_comes() {
    let mut history = History::new();
    alter!(history, "ic", .., RollCall(roll) => unconfirm(roll, "o2", MOVER));
    history.breaks(&[Converged], "should name d2-s1-c1-u2 as applied");
}

#[test]
fn an_inbox_entry_lost_in_a_crash() {
    let mut history = History::new();
    history.restart(WITNESS, s(251), s(252), Disk::Kept);
    alter!(history, WITNESS, CHECK.., Inbox(inbox) => inbox.entries.pop());
    history.breaks(&[Saved], "no longer had the inbox entry Applied o4");
}

#[test]
fn a_refused_command_that_took_effect() {
    let mut history = History::new();
    *history.write_at(s(40)).1 = Outcome::Refused(ApiError::new(ErrorCode::Storage, "full"));
    history.breaks(&[Saved], "its issuer refused");
}

#[test]
fn a_command_id_used_twice() {
    let mut history = History::new();
    *history.write_at(s(150)).1 = Outcome::Reply(Reply::Issued(Issued {
        id: "o1".into(),
        issuer: "ic".into(),
        devices: None,
        others_inside: None,
        rivals: Vec::new(),
    }));
    history.breaks(&[CaughtUp, Saved], "the used id o1");
}

#[test]
fn a_command_missing_from_a_list() {
    let mut history = History::new();
    alter!(history, "d1-s2", CHECK.., Commands(list) => list.commands.remove(0));
    history.breaks(&[Converged], "lacked command o1");
}

#[test]
fn a_command_lost_with_its_issuers_disk_though_others_showed_it() {
    let mut history = History::new();
    history.restart("ic", s(220), s(221), Disk::Old { as_of_us: s(140) });
    history.passes();
    alter!(history, EVERY_NODE, CHECK.., Commands(list) => list.commands.pop());
    history.breaks(&[CaughtUp], "lacked command o4");
}

#[test]
fn a_target_goes_by_a_code_only_if_that_may_be_its_radio_and_only_before_the_check() {
    const CODE: &str = "d2-s1-c1-x1";
    let listed = |target: &str, shown: &str, at| {
        let mut history = History::new();
        // The call gets no answer, and no new radio starts.
        let device =
            NewDevice { device: WITNESS.into(), crew: Some("d2-s1-c1".into()), replace: true, ..NewDevice::default() };
        history.add(write(s(155), "ic", Request::Enrol { device, key: None }, Outcome::Unknown));
        let InboxEntry { id, issuer, kind, text, .. } = entry(Applied, "o5");
        let command = NewCommand { expires_s: Some(30), ..NewCommand::new(kind, target, text.clone()) };
        let issued = Reply::Issued(Issued {
            id: id.clone(),
            issuer: issuer.clone(),
            devices: None,
            others_inside: None,
            rivals: Vec::new(),
        });
        history.add(write(s(160), "ic", Request::Issue { command, key: None }, Outcome::Reply(issued)));
        let state = CommandState::Expired;
        let command = Command {
            id,
            issuer,
            kind,
            target: target.into(),
            text,
            to: None,
            state,
            unmoved: None,
            note: None,
            doubts: Vec::new(),
            area: None,
            spared: false,
            zone: None,
            by: None,
            replaces: Vec::new(),
            replaced_by: Vec::new(),
            rivals: Vec::new(),
            target_names: Vec::new(),
        };
        for at in [s(200), s(220)] {
            history.read_again("d2", at, |reply| matches!(reply, Reply::Commands(_)));
        }
        for (at, target) in [(s(200), target), (at, shown)] {
            let command = Command { target: target.into(), ..command.clone() };
            alter!(history, "d2", at..at + s(15), Commands(list) => list.commands.push(command.clone()));
        }
        history
    };
    listed(WITNESS, CODE, s(220)).passes();
    listed(WITNESS, HIDDEN, s(220)).breaks(&[Delivered], "showed command o5");
    listed("d2-s1-c1", CODE, s(220)).breaks(&[Delivered], "showed command o5");
    listed(HIDDEN, CODE, s(220)).breaks(&[Delivered], "no radio of its target");
    listed(WITNESS, "d2-s1-c2-x1", s(220)).breaks(&[Delivered], "no radio of its target");
    listed(WITNESS, CODE, CHECK).breaks(&[Converged], "only the code");
}

#[test]
fn a_command_whose_text_changed() {
    with_inbox(HIDDEN, |inbox| inbox[1].1.text.push('!')).breaks(&[Delivered], "text of o2!");
}
