//! How long an evacuation and its roll call take on an incident's nets, by arithmetic, where 30% of frames are lost.

use std::fmt;

use crate::{NetSettings, NodeId, SettingError, Tree};

/// On the air, with the radio's own header: an order without its stubs, each station's stub, an answer, and a call.
const ORDER_BYTES: f64 = 175.0;
const STUB_BYTES: f64 = 5.0;
const ANSWER_BYTES: f64 = 46.0;
const CALL_BYTES: f64 = 60.0;
/// So many copies of an order reach all but one station in 400.
const ORDER_COPIES: f64 = 5.0;
/// The rounds after the first, and the share of the stations that they ask.
const LATER_ROUNDS: f64 = 2.0;
const ASKED_AGAIN: f64 = 0.125;
/// A net that takes longer has too little air left for maydays, and for who is present.
const ROLL_CALL_S_MAX: f64 = 9.0;
const ROUND_S_MAX: f64 = 10.0;
/// With longer rounds, readings are thinned and positions grow old.
const QUICK_ROUND_S: f64 = 5.0;

/// What to expect on the slowest way down an incident's nets.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Waits {
    /// Until nearly every radio has an evacuation, and until command knows so.
    pub applied_s: f64,
    pub confirmed_s: f64,
    /// For one full turn of each station, on the slowest net.
    pub round_s: f64,
}

/// One net's times, in seconds.
struct Times {
    order: f64,
    slot: f64,
    later_round: f64,
    roll_call: f64,
    turn: f64,
    round: f64,
}

impl NetSettings {
    fn times(&self, children: usize) -> Times {
        let (key_up, delay, children) = (self.key_up_ms / 1e3, self.delay_ms / 1e3, children as f64);
        let send = |copies: f64, bytes: f64| key_up + copies * bytes * 8e-3 / self.kbps;
        let (order, slot) = (send(ORDER_COPIES, ORDER_BYTES + STUB_BYTES * children), send(2.0, ANSWER_BYTES));
        let door = send(1.0, ANSWER_BYTES) + 2.0 * delay;
        let later_round = send(3.0, CALL_BYTES) + (ASKED_AGAIN * children).ceil() * send(3.0, ANSWER_BYTES) + door;
        let roll_call = order + children * slot + door + LATER_ROUNDS * later_round;
        // Larger frames only carry more in a turn.
        let turn = key_up + send(1.0, self.mtu.min(Self::default().mtu).into());
        Times { order, slot, later_round, roll_call, turn, round: (children + 1.0) * turn + 2.0 * delay }
    }

    /// Refuses a net whose roll call would take too long, or on which a station could wait too long for its turn. It is for a new
    /// incident only, as a node that refused to start because its crew had grown would be worse than a slow one.
    /// Gives no waits if no unit runs a net.
    pub fn check_room(&self, tree: &Tree) -> Result<Option<Waits>, SettingError> {
        let mut slowest = None::<Waits>;
        for head in tree.units().filter(|&unit| self.is_run_by(tree, unit)) {
            self.check_net(tree, head)?;
            let waits = self.waits_under(tree, head);
            let round_s = slowest.map_or(waits.round_s, |other| other.round_s.max(waits.round_s));
            slowest =
                Some(Waits { round_s, ..slowest.filter(|it| it.confirmed_s > waits.confirmed_s).unwrap_or(waits) });
        }
        Ok(slowest)
    }

    fn is_run_by(&self, tree: &Tree, unit: NodeId) -> bool {
        self.runs(tree.tier(unit)) && !tree.is_hosted(unit)
    }

    fn check_net(&self, tree: &Tree, head: NodeId) -> Result<(), SettingError> {
        let (&Self { kbps, key_up_ms, .. }, children) = (self, tree.child_ids(head).len());
        let Times { order, slot, later_round, roll_call, turn, round } = self.times(children);
        let problem = if roll_call > ROLL_CALL_S_MAX {
            format!(
                "its roll call takes {roll_call:.1} s, and the most is {ROLL_CALL_S_MAX} s. Five copies of an order take {order:.1} s, each \
                 of {children} answers {:.0} ms, and each of two more rounds {later_round:.1} s",
                slot * 1e3
            )
        } else if round > ROUND_S_MAX {
            format!(
                "a turn for each of its {} stations takes {round:.1} s, and the most is {ROUND_S_MAX} s. Each takes {:.0} ms",
                children + 1,
                turn * 1e3
            )
        } else {
            return Ok(());
        };
        let works = |times: Times| times.roll_call <= ROLL_CALL_S_MAX && times.round <= ROUND_S_MAX;
        let fit = (1..children).take_while(|&fewer| works(self.times(fewer))).last();
        let advice = fit.map(|fit| format!(", or give a unit at most {fit} members")).unwrap_or_default();
        Err(SettingError(format!(
            "the net of {} can't work. At {kbps} kbps, with a key-up of {key_up_ms} ms, {problem}. Use faster radios{advice}",
            tree.name(head)
        )))
    }

    /// Units of one parent whose channels have one label are taken to be in range of each other.
    fn sharing_channel(&self, tree: &Tree, head: NodeId) -> usize {
        let label = |unit| self.channels.label(&tree.name(unit));
        let Some((own, parent)) = label(head).zip(tree.parent(head)) else { return 1 };
        tree.children(parent).filter(|&unit| label(unit) == Some(own)).count()
    }

    fn waits_under(&self, tree: &Tree, head: NodeId) -> Waits {
        let (own, nets) = (self.times(tree.child_ids(head).len()), self.sharing_channel(tree, head) as f64);
        let above = tree.parent(head).filter(|&unit| self.is_run_by(tree, unit));
        let above = above.map(|unit| self.times(tree.child_ids(unit).len()));
        let (down, up) = above.map_or((0.0, 0.0), |it| (it.order, LATER_ROUNDS * it.later_round));
        Waits {
            applied_s: down + nets * own.order,
            confirmed_s: down + nets * own.roll_call + up,
            round_s: nets * own.round,
        }
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { applied_s, confirmed_s, round_s } = *self;
        write!(
            f,
            "On these nets, expect an evacuation to reach nearly everyone in {applied_s:.1} s, and its roll call to take {confirmed_s:.1} s."
        )?;
        if round_s > QUICK_ROUND_S {
            write!(f, " A turn for each radio takes {round_s:.1} s, so positions and readings will be late.")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(shape: &str, kbps: f64, key_up_ms: f64) -> Result<Waits, String> {
        let net = NetSettings { tiers: NetSettings::TIERS.into(), kbps, key_up_ms, ..NetSettings::default() };
        net.check_room(&Tree::from_shape(shape.parse().unwrap())).map(Option::unwrap).map_err(|error| error.0)
    }

    #[test]
    fn hand_crews_on_fm_and_small_crews_on_lora_are_accepted_with_a_warning() {
        for waits in [check("1x2x2x20", 9.6, 100.0), check("1x2x3x10", 3.5, 30.0)].map(Result::unwrap) {
            assert!(
                (8.0..14.0).contains(&waits.confirmed_s) && waits.to_string().ends_with("will be late."),
                "{waits}"
            );
        }
        let quick = check("1x2x5x10", 20.0, 10.0).unwrap();
        assert!(quick.applied_s < 1.0 && quick.confirmed_s < 3.0 && !quick.to_string().contains("late"), "{quick}");
    }

    #[test]
    fn a_refusal_names_a_crew_that_would_do() {
        assert!(check("1x1x1x10", 1.07, 30.0).unwrap_err().ends_with("Use faster radios"));
        for (members, kbps, problem) in
            [(40, 9.6, "its roll call takes"), (24, 9.6, "a turn for each of its 25 stations")]
        {
            let refusal = check(&format!("1x1x1x{members}"), kbps, 100.0).unwrap_err();
            assert!(refusal.contains(problem) && refusal.ends_with("at most 23 members"), "{refusal}");
        }
        assert!(check("1x1x1x23", 9.6, 100.0).is_ok());
    }

    #[test]
    fn crews_that_share_a_channel_wait_for_each_other() {
        let tree = Tree::from_shape("1x1x3x10".parse().unwrap());
        let on = |labels: [&str; 3]| {
            let channels = ["d1-s1-c1", "d1-s1-c2", "d1-s1-c3"].into_iter().zip(labels).collect();
            let net = NetSettings { tiers: vec![crate::Tier::Crew], channels, ..NetSettings::default() };
            net.check_room(&tree).unwrap().unwrap().confirmed_s
        };
        assert_eq!(on(["4", "4", "4"]), 3.0 * on(["4", "5", "6"]));
    }
}
