//! A unit that is retired again, as gone.

use echelon_api::Released;
use echelon_checker::Promise;
use echelon_checker::chart::TreeChange;
use echelon_checker::history::{Disk, Micros, Record};

use crate::alter;
use crate::model::{CHECK, HIDDEN, s, tree_call};
use crate::reshaping::with_retired;

fn write_off(at: Micros, unit: &str) -> [Record; 2] {
    tree_call(at + 7, "ic", TreeChange::WriteOff { unit: unit.into() }, Vec::new())
}

/// The crew behind the ridge is retired at 110 s, and switched off at 170 s with no word of that.
#[test]
fn an_untold_radio_is_released_once_it_is_said_to_be_gone_and_no_sooner() {
    let examples = |said_at: Option<Micros>, released_from: Micros| {
        let mut history = with_retired("d1-s1-c1", s(110));
        history.add(said_at.into_iter().flat_map(|at| write_off(at, "d1-s1-c1")));
        alter!(history, "ic", s(150).., RollCall(roll) => {
            crate::unconfirm(roll, "o4", HIDDEN);
            roll.released.retain(|row| roll.command.id != "o4" || row.device != HIDDEN)
        });
        for reply in history.replies("ic", released_from..) {
            if let echelon_api::Reply::RollCall(roll) = reply
                && roll.command.id == "o4"
            {
                roll.left.extend(roll.pending.pop());
                roll.released.push(Released {
                    device: HIDDEN.into(),
                    had_order: false,
                    reply: None,
                    had_cancellation: false,
                    was_outside: false,
                });
            }
        }
        let report = history.report().to_string();
        ["can't have said that it has saved its retirement", "had not released d1-s1-c1-u1"]
            .map(|it| report.contains(it))
    };
    assert_eq!(examples(Some(s(180)), s(200)), [false, false]);
    assert_eq!(examples(Some(s(210)), s(200)), [true, false]);
    assert_eq!(examples(Some(s(180)), 2 * CHECK), [false, true]);
    assert_eq!(examples(None, 2 * CHECK), [false, false]);
}

/// Bug 1583.
#[test]
fn a_post_may_have_to_retire_a_unit_afresh_only_if_every_disk_that_showed_that_is_lost() {
    let is_wrong = |disk| {
        let (unit, mut history) = ("d2-s1-c2", with_retired("d2-s1-c2", s(125)));
        for (node, at, as_of) in [("d2", 120, 120), ("d2", 190, 190), ("ic", 315, 120)] {
            history = history.with_units(node, s(at), s(as_of), &[]);
        }
        history.restart("ic", s(240), s(241), Disk::Empty);
        history.restart("d2", s(240), s(241), disk);
        history.add(write_off(s(315), unit));
        history.report().promises[&Promise::CaughtUp].examples.iter().any(|it| it.contains("afresh"))
    };
    assert_eq!([Disk::Kept, Disk::Empty].map(is_wrong), [true, false]);
}
