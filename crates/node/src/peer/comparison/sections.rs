//! How a round treats each section.
//!
//! Commands and the roster with the maydays come first, then critical events, and last the devices' starts.

use crate::wire::Section;

pub struct Rules {
    /// A link is level once these agree, and what the upstream lacked of them has crossed.
    pub makes_level: bool,
    /// It is left out while most of what differs is on its way as readings.
    pub waits_for_introductions: bool,
    /// Its verdicts wait until the disk has listed the clearings that the peer lacks.
    pub has_clearings: bool,
}

pub fn rules(section: Section) -> Rules {
    let plain = Rules {
        makes_level: Section::PICTURE.contains(&section),
        waits_for_introductions: false,
        has_clearings: false,
    };
    match section {
        Section::Roster => Rules { has_clearings: true, ..plain },
        Section::Orders | Section::History | Section::OtherTeams => plain,
        Section::Tracks => Rules { waits_for_introductions: true, ..plain },
    }
}

pub fn sections_where(rule: impl Fn(Rules) -> bool) -> impl Iterator<Item = Section> {
    Section::ROUND.into_iter().filter(move |&section| rule(rules(section)))
}
