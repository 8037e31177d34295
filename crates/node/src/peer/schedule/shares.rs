//! How the classes share a full link: by strict priority with a floor, down to three that divide the rest by weight.
//!
//! | class, highest first | sent again |
//! | --- | --- |
//! | commands going down | until acknowledged, up to three times in each round trip |
//! | maydays | likewise, unless their device has a flood of them open |
//! | receipts and other critical events | likewise; on a full link, critical events ride on other frames |
//! | adverts, comparisons, summaries and the roster | on loss, or soon if the link has sent nothing since |
//! | critical events that an outage held back, or of a flood | on loss |
//! | newest readings | never: the next state goes instead |
//! | copies of commands and receipts, for the units above their issuer | on loss |
//! | whole telemetry to fill in ranges | on loss |

use crate::peer::Class;

/// A class gets a frame after it has been passed over by this many urgent frames, or this many of the roster.
const STARVED_BY_URGENT: u8 = 12;
const STARVED_BY_ROSTER: u8 = 3;
/// The deadline of held-back critical events takes half the link for granted, so they take turns with the roster.
const REPAIR_STARVED_BY_ROSTER: u8 = 1;
const WEIGHED: [Class; 3] = [Class::Repair, Class::Readings, Class::Archive];

#[derive(Default)]
pub struct Shares {
    /// For each place in the order, how many frames in a row it has not led although it had something due.
    passed_over: [u8; Class::ALL.len()],
    /// What each class has been charged, beyond the least charged of those that were due.
    charged: [u32; Class::ALL.len()],
    /// Whether some list above is partial for want of the archive's copies. They then get as much air as readings.
    pub are_copies_awaited: bool,
}

impl Shares {
    /// The order in which the classes fill a frame.
    pub fn order(&self) -> [Class; Class::ALL.len()] {
        let mut order = Class::ALL;
        order[WEIGHED[0] as usize..][..WEIGHED.len()].sort_by_key(|&class| (self.charged[class as usize], class));
        order
    }

    pub fn choose_lead(&mut self, is_due: impl Fn(Class) -> bool) -> Option<Class> {
        let least = WEIGHED.into_iter().filter(|&class| is_due(class)).map(|class| self.charged[class as usize]).min();
        self.charged.iter_mut().for_each(|charged| *charged = charged.saturating_sub(least.unwrap_or(u32::MAX)));

        // The weighed classes starve as one.
        let place = |class: Class| if WEIGHED.contains(&class) { WEIGHED[0] } else { class } as usize;
        let due = || self.order().into_iter().filter(|&class| is_due(class));
        let first = due().next()?;
        let limit = |class| match class {
            _ if first <= Class::Urgent => STARVED_BY_URGENT,
            Class::Repair => REPAIR_STARVED_BY_ROSTER,
            _ => STARVED_BY_ROSTER,
        };
        let is_starved = |&class: &Class| class != Class::Backfill && self.passed_over[place(class)] >= limit(class);
        let lead = due().find(is_starved).unwrap_or(first);
        let mut passed_over = [0; _];
        for waiting in due().map(place).filter(|&waiting| waiting != place(lead)) {
            passed_over[waiting] = self.passed_over[waiting].saturating_add(1);
        }
        self.passed_over = passed_over;
        Some(lead)
    }

    /// The picture of those who are back comes first. Held-back critical events have a deadline that takes half the link for
    /// granted, and their text may not pack at all, so they get five times the air of other readings.
    pub fn charge(&mut self, class: Class, bytes: usize, has_returns: bool) {
        let price = match class {
            Class::Readings if has_returns => 1,
            Class::Repair => 3,
            Class::Readings => 15,
            Class::Archive if self.are_copies_awaited => 15,
            Class::Archive => 45,
            _ => 0,
        };
        self.charged[class as usize] = self.charged[class as usize].saturating_add(price * bytes as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 900 equal frames each class leads, while all of `due` have more to send.
    fn frames<const N: usize>(due: [Class; N], has_returns: bool) -> [usize; N] {
        frames_of(Shares::default(), due, has_returns)
    }

    fn frames_of<const N: usize>(mut shares: Shares, due: [Class; N], has_returns: bool) -> [usize; N] {
        let mut lead = || {
            let lead = shares.choose_lead(|class| due.contains(&class)).unwrap();
            shares.charge(lead, 200, has_returns);
            lead
        };
        let leads: Vec<Class> = (0..900).map(|_| lead()).collect();
        due.map(|class| leads.iter().filter(|&&lead| lead == class).count())
    }

    #[test]
    fn copies_for_the_ancestors_take_little_from_held_back_critical_events() {
        assert_eq!(frames(WEIGHED, false), [710, 142, 48]);
    }

    #[test]
    fn copies_that_are_awaited_get_as_much_as_readings() {
        let shares = Shares { are_copies_awaited: true, ..Shares::default() };
        assert_eq!(frames_of(shares, [Class::Readings, Class::Archive], false), [450, 450]);
    }

    #[test]
    fn the_picture_of_those_who_are_back_goes_first() {
        assert_eq!(frames([Class::Repair, Class::Readings], true), [225, 675]);
    }

    #[test]
    fn held_back_critical_events_get_half_of_a_link_that_the_roster_would_fill() {
        assert_eq!(frames([Class::Roster, Class::Repair], false), [450, 450]);
    }

    #[test]
    fn only_backfill_can_starve() {
        assert_eq!(frames([Class::Roster, Class::Readings, Class::Backfill], false), [675, 225, 0]);
        assert!(
            frames([Class::Orders, Class::Urgent, Class::Roster, Class::Archive], false).iter().all(|&led| led > 60)
        );
    }
}
