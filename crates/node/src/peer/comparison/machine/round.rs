//! One pass over the sections: which ranges are still to be asked about, and what else it waits for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use echelon_crdt::{CommandId, StreamId, Time};

use super::marks::Proof;
use super::{Conditions, Difference, Lack, Upstream};
use crate::peer::comparison::MANY_CARDS;
use crate::peer::comparison::Record;
use crate::peer::comparison::probe::{Probe, mark_of, probes_max, within};
use crate::peer::comparison::sections::sections_where;
use crate::peer::{Key, Part};
use crate::wire::{Section, Signed, Verdict};

const EVERYTHING: Range<u64> = 0..u64::MAX;

/// A range that has yet to be asked about. They are asked in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Unasked {
    section: Section,
    start: u64,
    end: u64,
    /// Whether to split it at once, because it is known or likely to differ.
    split: bool,
    /// Whether most of it is likely to differ.
    is_dense: bool,
}

impl Unasked {
    fn new(section: Section, &Range { start, end }: &Range<u64>, split: bool) -> Self {
        Self { section, start, end, split, is_dense: false }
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
    /// Those that it has pushed.
    pub tree_changes: BTreeSet<Key>,
    finished: Vec<Section>,
    /// Those that are to be compared again once what is out has been answered, as the two ends may have had different trees.
    outdated: Vec<Section>,
    /// For each section of the picture.
    proofs: [Proof; 2],
    /// Whether the upstream says that it has caught up on a section whose mark has not come.
    is_mark_due: bool,
    /// That of the last list.
    salt: u8,
    /// The commands that the upstream has sent while a list of orders was out.
    taken: BTreeSet<Key>,
    /// The streams whose ages it has asked for.
    pub undated: BTreeSet<StreamId>,
    /// On a unit that has just started, the streams of standing commands that the upstream lacked, and so may have swept.
    pub unvouched: BTreeSet<StreamId>,
}

impl Round {
    /// With `split`, it spends bytes to save a round trip.
    pub fn new(now: Time, sections: impl Iterator<Item = Section>, split: bool) -> Self {
        let unasked = sections
            .map(|section| Unasked {
                is_dense: split && section == Section::Orders,
                ..Unasked::new(section, &EVERYTHING, split)
            })
            .collect();
        Self { began_at: now, unasked, ..Self::default() }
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
        self.finished.len() == Section::ROUND.len()
    }

    pub fn awaits_answers(&self) -> bool {
        !self.asked.is_empty() || !self.undated.is_empty() || self.is_mark_due
    }

    pub fn awaits_mark(&self) -> bool {
        self.proofs.iter().any(Proof::awaits_mark)
    }

    pub fn has_begun(&self, section: Section) -> bool {
        !self.unasked.iter().any(|range| range.section == section && (range.start..range.end) == EVERYTHING)
    }

    pub fn compare_picture_again(&mut self) {
        for section in sections_where(|rules| rules.makes_level) {
            self.finished.retain(|&other| other != section);
            self.stop_asking(section);
            self.unasked.insert(Unasked::new(section, &EVERYTHING, true));
        }
    }

    fn stop_asking(&mut self, section: Section) {
        // A question for later cards stays.
        self.asked.retain(|_, probe| probe.section != section || probe.span().is_empty());
        self.unasked.retain(|range| range.section != section || range.start == range.end);
    }

    pub fn outdate(&mut self, sections: &[Section]) {
        [&mut self.finished, &mut self.outdated].into_iter().for_each(|all| all.retain(|it| !sections.contains(it)));
        self.outdated.extend(sections);
    }

    fn ask_again_if_outdated(&mut self, split: bool) {
        for section in std::mem::take(&mut self.outdated) {
            if self.is_open(section)
                || self
                    .pushed
                    .iter()
                    .any(|key| matches!(key, Key::TreeChange(_) | Key::TreeSaved(_) | Key::Departure(_)))
            {
                self.outdated.push(section);
            } else {
                self.unasked.insert(Unasked::new(section, &EVERYTHING, split));
            }
        }
    }

    /// Gives up on the probes that are out, so that their ranges are asked about anew.
    pub fn take_back_probes(&mut self) {
        for (section, proof) in Section::PICTURE.into_iter().zip(&mut self.proofs) {
            if self.is_mark_due && proof.awaits_mark() {
                *proof = Proof::default();
                self.unasked.insert(Unasked::new(section, &EVERYTHING, true));
            }
        }
        for probe in std::mem::take(&mut self.asked).into_values() {
            let was_split = probe.leaf || probe.ranges().nth(1).is_some();
            self.unasked.insert(Unasked::new(probe.section, &probe.span(), was_split));
        }
    }

    /// Asks all that can be asked now. Returns the sections that have just ended.
    pub fn advance(&mut self, conditions: &Conditions, upstream: &mut impl Upstream) -> Vec<Section> {
        upstream.drop_delivered(&mut self.pushed);
        upstream.drop_delivered(&mut self.gifts);
        self.ask_for_later_cards();
        self.unvouched.retain(|&stream| upstream.owes_stock(stream));
        self.ask_again_if_outdated(conditions.is_on_net);
        self.check_marks(conditions, upstream);
        self.send_probes(conditions, upstream);
        let has_ended = |section: &Section| !self.is_open(*section) && !self.finished.contains(section);
        let ended: Vec<Section> = Section::ROUND.into_iter().filter(has_ended).collect();
        self.finished.extend(&ended);
        ended
    }

    pub fn take_mark(&mut self, section: Section, mark: [u8; 8]) {
        self.proofs.get_mut(section as usize).into_iter().for_each(|proof| proof.mark = Some(mark));
    }

    /// A mark may have overtaken some records. So while its section is compared again, it can still come to match.
    fn check_marks(&mut self, conditions: &Conditions, upstream: &impl Upstream) {
        self.is_mark_due = false;
        for section in Section::PICTURE {
            let is_asking = self.is_asking(section);
            let proof = &mut self.proofs[section as usize];
            self.is_mark_due |= proof.awaits_mark() && conditions.readiness.can_answer(section);
            let Some(mark) = proof.mark.filter(|_| proof.is_needed && (proof.has_failed || !is_asking)) else {
                continue;
            };
            if (proof.has_failed && !is_asking) || mark == mark_of(&upstream.shared(section, EVERYTHING)) {
                *proof = Proof::default();
                self.stop_asking(section);
            } else if !std::mem::replace(&mut proof.has_failed, true) {
                self.unasked.insert(Unasked::new(section, &EVERYTHING, true));
            }
        }
    }

    /// The verdict on an empty range waits for the cards that the upstream has queued.
    fn ask_for_later_cards(&mut self) {
        if self.awaits_cards && self.pushed.is_empty() && self.finished.contains(&Section::Roster) {
            self.awaits_cards = false;
            self.finished.retain(|&section| section != Section::Roster);
            self.unasked.insert(Unasked::new(Section::Roster, &(0..0), false));
        }
    }

    pub fn send_probes(&mut self, conditions: &Conditions, upstream: &mut impl Upstream) {
        let trip = conditions.round_trip;
        loop {
            // The roster has a window of its own, so that it never waits for a backlog of commands.
            let of_roster = self.asked.values().filter(|probe| probe.section == Section::Roster).count();
            let out = |section| if section == Section::Roster { of_roster } else { self.asked.len() };
            let has_room = |&Unasked { section, .. }: &Unasked| {
                out(section) < probes_max(trip) && !(conditions.is_gathering && section == Section::Roster)
            };
            let Some(Unasked { section, start, end, split, is_dense }) = self.unasked.extract_if(.., has_room).next()
            else {
                return;
            };
            let records = upstream.shared(section, start..end);
            self.salt = self.salt.wrapping_add(1);
            let may_list = split && conditions.is_on_net;
            let lists = if may_list { Probe::lists(section, start..end, &records, self.salt) } else { Vec::new() };
            if !lists.is_empty() {
                self.asked.extend(lists.into_iter().map(|list| (upstream.ask(&list), Box::new(list))));
                continue;
            }
            let probe = Probe::new(section, start..end, &records, split);
            if split && probe.is_worth_skipping(trip, is_dense) {
                self.unasked.extend(probe.ranges().map(|range| Unasked::new(section, range, true)));
            } else {
                self.asked.insert(upstream.ask(&probe), Box::new(probe));
            }
        }
    }

    pub fn is_asking(&self, section: Section) -> bool {
        self.asked.values().any(|probe| probe.section == section)
            || self.unasked.iter().any(|range| range.section == section)
    }

    pub fn has_asked(&self, probe: u32) -> bool {
        self.asked.contains_key(&probe)
    }

    fn is_open(&self, section: Section) -> bool {
        self.is_asking(section)
            || self.outdated.contains(&section)
            || self.proofs.get(section as usize).is_some_and(|proof| proof.is_needed)
            || (section == Section::Orders && !(self.undated.is_empty() && self.unvouched.is_empty()))
    }

    /// A verdict may come long after it was given. What the upstream has sent meanwhile need not go back to it.
    pub fn note_command(&mut self, id: CommandId, signed: &Signed) {
        let part = match signed.clone().without_list().0 {
            Signed::Body(_) => Part::Body,
            Signed::Ended(..) => Part::Cancel,
            _ => return,
        };
        if self.asked.values().any(|probe| probe.section == Section::Orders && probe.is_list()) {
            self.taken.insert(Key::Command(id, part));
        }
    }

    /// `None` unless the verdict is on a probe that is out.
    pub fn take_verdict(
        &mut self,
        verdict: Verdict,
        shared: impl FnOnce(Section, Range<u64>) -> Vec<Record>,
    ) -> Option<Difference> {
        let probe = self.asked.remove(&verdict.probe)?;
        let proof = self.proofs.get_mut(probe.section as usize).filter(|_| verdict.is_early);
        let is_early = proof.map(|proof| proof.is_needed = true).is_some();
        // A range that is only to be split needs no list yet.
        let settled = probe.findings(verdict).filter(|finding| finding.is_final).map(|finding| finding.range.clone());
        let span = settled.reduce(|first, last| first.start.min(last.start)..first.end.max(last.end));
        let may_be_outdated =
            probe.section == Section::Roster && probe.findings(verdict).filter(|finding| !finding.is_final).count() > 1;
        let span = if may_be_outdated { Some(probe.span()) } else { span };
        let records = span.map(|span| shared(probe.section, span)).unwrap_or_default();
        // Most of what differed has then come since. One more probe shows that, where a search of each range would take many.
        let is_outdated = may_be_outdated && probe.cards_gained(&records) > MANY_CARDS;
        let asks_again = is_outdated || probe.is_in_doubt(verdict);
        self.unasked.extend(asks_again.then(|| Unasked::new(probe.section, &probe.span(), true)));
        let differing = verdict.differs.count_ones() as usize;
        let is_dense = differing > 1 && 4 * differing >= 3 * probe.ranges().count();
        let mut lacked = Vec::new();
        for finding in probe.findings(verdict).filter(|finding| finding.is_final || !is_outdated) {
            if !finding.is_final {
                self.unasked.insert(Unasked { is_dense, ..Unasked::new(probe.section, finding.range, true) });
                continue;
            }
            let records = within(&records, finding.range);
            let is_all_unchanged = finding.is_about(records);
            for record in records.iter().filter(|record| probe.covers(record)) {
                let lack = match record.key {
                    key if self.taken.contains(&key) => Lack::Overtaken,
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
        Some(Difference { section: probe.section, is_early, lacked })
    }
}
