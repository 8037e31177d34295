//! How a round treats each section.
//!
//! Commands come first, then the roster with the maydays, then critical events, and last the devices' starts. A
//! comparison counts only once the upper node has caught up with its own upstream, or for commands some time after its
//! start. Until then two units exchange receipts, ages and cancellations, but no standing command.

use crate::wire::Section;

pub struct Rules {
    /// A link is level once these agree, and what the upstream lacked of them has crossed.
    pub makes_level: bool,
    /// A unit compares it even while the upstream still lacks it from above, and again afterwards.
    pub may_be_early: bool,
    /// It is left out while most of what differs is on its way as readings.
    pub waits_for_introductions: bool,
    /// Its verdicts wait until the disk has listed the clearings that the peer lacks.
    pub has_clearings: bool,
}

pub fn rules(section: Section) -> Rules {
    let plain = Rules {
        makes_level: Section::PICTURE.contains(&section),
        may_be_early: false,
        waits_for_introductions: false,
        has_clearings: false,
    };
    match section {
        Section::Orders => Rules { may_be_early: true, ..plain },
        Section::Roster => Rules { has_clearings: true, ..plain },
        Section::History => plain,
        Section::Tracks => Rules { waits_for_introductions: true, ..plain },
    }
}

pub fn sections_where(rule: impl Fn(Rules) -> bool) -> impl Iterator<Item = Section> {
    Section::ALL.into_iter().filter(move |&section| rule(rules(section)))
}
