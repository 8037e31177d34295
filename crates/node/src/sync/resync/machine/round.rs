//! One pass over the sections: which ranges are still to be asked about, and what else it waits for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use echelon_crdt::{StreamId, Time};

use super::{Conditions, Difference, Lack, Upstream};
use crate::peer::Key;
use crate::sync::probe::{Probe, probes_max, within};
use crate::sync::resync::sections::{rules, sections_where};
use crate::sync::shared::Record;
use crate::wire::{Section, Verdict};

const EVERYTHING: Range<u64> = 0..u64::MAX;

/// A range that has yet to be asked about. They are asked in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Unasked {
    section: Section,
    start: u64,
    end: u64,
    /// Whether to split it at once, because it is known or likely to differ.
    split: bool,
}

impl Unasked {
    fn new(section: Section, &Range { start, end }: &Range<u64>, split: bool) -> Self {
        Self { section, start, end, split }
    }
}

#[derive(Default)]
pub(super) struct Round {
    pub began_at: Time,
    unasked: BTreeSet<Unasked>,
    /// A map takes room for eleven at once, and a routine round asks four.
    asked: BTreeMap<u32, Box<Probe>>,
    /// Commands and roster records that the upstream lacked, or a device's questions about cards, until they are acknowledged.
    pub pushed: Vec<Key>,
    /// Likewise for those that the upstream can have no answer to. Only our word to it waits for them.
    pub gifts: Vec<Key>,
    /// Whether any push was of a visitor's card. The upstream may answer one with a later card, which no comparison covers.
    pub awaits_cards: bool,
    finished: Vec<Section>,
    /// Those that are to be compared again once what is out has been answered, as the two ends may have had different trees.
    outdated: Vec<Section>,
    /// Whether commands are being compared while the upstream still lacks those above it. That gets their receipts and
    /// ages across meanwhile, and counts for nothing else.
    is_early: bool,
    /// The streams whose ages it has asked for.
    pub undated: BTreeSet<StreamId>,
    /// On a unit that has just started, the streams of standing commands that the upstream lacked, and so may have swept.
    pub unvouched: BTreeSet<StreamId>,
}

impl Round {
    pub fn new(now: Time, sections: impl Iterator<Item = Section>, split: bool, is_early: bool) -> Self {
        let unasked = sections.map(|section| Unasked::new(section, &EVERYTHING, split)).collect();
        Self { began_at: now, unasked, is_early, ..Self::default() }
    }

    pub fn has_taken_all(&self) -> bool {
        sections_where(|rules| rules.makes_level).all(|section| self.finished.contains(&section)) && !self.awaits_cards
    }

    pub fn is_informed(&self) -> bool {
        self.has_taken_all() && self.pushed.is_empty()
    }

    pub fn is_level(&self) -> bool {
        self.is_informed() && self.gifts.is_empty()
    }

    pub fn is_finished(&self) -> bool {
        self.finished.len() == Section::ALL.len()
    }

    pub fn awaits_answers(&self) -> bool {
        !self.asked.is_empty() || !self.undated.is_empty()
    }

    pub fn compare_picture_again(&mut self) {
        self.finished.retain(|&section| !rules(section).makes_level);
        let again = sections_where(|rules| rules.makes_level).map(|section| Unasked::new(section, &EVERYTHING, false));
        self.unasked.extend(again);
    }

    pub fn outdate(&mut self, sections: &[Section]) {
        [&mut self.finished, &mut self.outdated].into_iter().for_each(|all| all.retain(|it| !sections.contains(it)));
        self.outdated.extend(sections);
    }

    fn ask_again_if_outdated(&mut self) {
        for section in std::mem::take(&mut self.outdated) {
            if self.is_open(section)
                || self.pushed.iter().any(|key| matches!(key, Key::TreeChange(_) | Key::TreeSaved(_)))
            {
                self.outdated.push(section);
            } else {
                self.unasked.insert(Unasked::new(section, &EVERYTHING, false));
            }
        }
    }

    /// Gives up on the probes that are out, so that their ranges are asked about anew.
    pub fn take_back_probes(&mut self) {
        for probe in std::mem::take(&mut self.asked).into_values() {
            let was_split = probe.leaf || probe.ranges().nth(1).is_some();
            self.unasked.insert(Unasked::new(probe.section, &probe.span(), was_split));
        }
    }

    /// Asks all that can be asked now. Returns the sections that have just ended.
    pub fn advance(&mut self, conditions: &Conditions, upstream: &mut impl Upstream) -> Vec<Section> {
        if self.is_early && !conditions.is_uninformed() {
            self.end_early_comparison();
        }
        upstream.drop_delivered(&mut self.pushed);
        upstream.drop_delivered(&mut self.gifts);
        self.ask_for_later_cards();
        self.unvouched.retain(|&stream| upstream.owes_stock(stream));
        self.ask_again_if_outdated();
        self.send_probes(conditions, upstream);
        let has_ended = |section: &Section| !self.is_open(*section) && !self.finished.contains(section);
        let ended: Vec<Section> = Section::ALL.into_iter().filter(has_ended).collect();
        self.finished.extend(&ended);
        ended
    }

    fn end_early_comparison(&mut self) {
        self.is_early = false;
        self.asked.retain(|_, probe| !rules(probe.section).may_be_early);
        self.unasked.retain(|range| !rules(range.section).may_be_early);
        let afresh = sections_where(|rules| rules.may_be_early).map(|section| Unasked::new(section, &EVERYTHING, true));
        self.unasked.extend(afresh);
    }

    /// The verdict on an empty range waits for the cards that the upstream has queued.
    fn ask_for_later_cards(&mut self) {
        if self.awaits_cards && self.pushed.is_empty() && self.finished.contains(&Section::Roster) {
            self.awaits_cards = false;
            self.finished.retain(|&section| section != Section::Roster);
            self.unasked.insert(Unasked::new(Section::Roster, &(0..0), false));
        }
    }

    fn send_probes(&mut self, conditions: &Conditions, upstream: &mut impl Upstream) {
        let (is_early, trip) = (self.is_early, conditions.round_trip);
        let may_ask = |&Unasked { section, .. }: &Unasked| {
            conditions.readiness.can_answer(section) || (is_early && rules(section).may_be_early)
        };
        while self.asked.len() < probes_max(trip) {
            let Some(Unasked { section, start, end, split }) = self.unasked.extract_if(.., may_ask).next() else {
                return;
            };
            let probe = Probe::new(section, start..end, &upstream.shared(section, start..end), split);
            if split && probe.is_worth_skipping(trip) {
                self.unasked.extend(probe.ranges().map(|range| Unasked::new(section, range, true)));
            } else {
                self.asked.insert(upstream.ask(&probe), Box::new(probe));
            }
        }
    }

    fn is_open(&self, section: Section) -> bool {
        self.asked.values().any(|probe| probe.section == section)
            || self.unasked.iter().any(|range| range.section == section)
            || self.outdated.contains(&section)
            || (self.is_early && rules(section).may_be_early)
            || (section == Section::Orders && !(self.undated.is_empty() && self.unvouched.is_empty()))
    }

    /// `None` unless the verdict is on a probe that is out.
    pub fn take_verdict(
        &mut self,
        verdict: Verdict,
        shared: impl FnOnce(Section, Range<u64>) -> Vec<Record>,
    ) -> Option<Difference> {
        let probe = self.asked.remove(&verdict.probe)?;
        let records = if verdict.differs == 0 { Vec::new() } else { shared(probe.section, probe.span()) };
        let mut lacked = Vec::new();
        for finding in probe.findings(verdict) {
            if !finding.is_final {
                self.unasked.insert(Unasked::new(probe.section, finding.range, true));
                continue;
            }
            let records = within(&records, finding.range);
            let is_all_unchanged = finding.is_about(records);
            for record in records.iter().filter(|record| probe.covers(record)) {
                let lack = match record.key {
                    // Others may have come into its range since.
                    _ if is_all_unchanged || finding.is_about(&[*record]) => Lack::Sure,
                    // It has just been replaced. Had the upstream's copy been older, it was answered with ours.
                    Key::Card(_) if probe.leaf && records.len() == 1 => Lack::Overtaken,
                    // Others have come from the upstream since, and we may have had this one from it.
                    Key::Mayday(_) if probe.leaf => Lack::Overtaken,
                    _ => Lack::Likely,
                };
                lacked.push((record.key, lack));
            }
        }
        Some(Difference { section: probe.section, is_early: self.is_early, lacked })
    }
}
