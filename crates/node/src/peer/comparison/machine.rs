//! The comparison on one link, as a state machine that knows nothing of the node around it.
//!
//! | input | output |
//! | --- | --- |
//! | [`Resync::note`], for what has happened to the link or to our side | |
//! | [`Resync::tick`] | probes, and the [`Step`]s that it has made |
//! | [`Resync::take_verdict`] | what the upstream lacks |
//! | [`Resync::take_mark`] | |
//! | the `await_*` methods, for what the caller has queued about that | |
//! | [`Resync::answer_after`], on the upper node | each answer, from [`Resync::release_answers`] |

mod marks;
mod other_teams;
mod round;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;

use echelon_crdt::{SECOND, StreamId, Time};
use echelon_incident::NodeId;
use marks::OwedMarks;
pub use other_teams::Cards;
use other_teams::OtherTeams;
use rand::Rng;
use round::Round;

use super::owed_cards::OwedCards;
use super::sections::{rules, sections_where};
use super::stall::Stall;
use crate::peer::comparison::Record;
use crate::peer::comparison::probe::Probe;
use crate::peer::{Cue, Key};
use crate::period::{Period, Timer};
use crate::wire::{Asker, Item, Readiness, Remark, Section, Verdict};

const PERIOD: Range<Time> = 40 * SECOND..50 * SECOND;
/// On a net a round costs each station several turns. So each that finds nothing doubles the period, up to so many times.
const DOUBLINGS_ON_NET_MAX: u8 = 3;
const BACKLOG_PATIENCE: Time = 300 * SECOND;
/// Time for what an outage held back to cross, or to show as a backlog.
const SETTLING: Timer = Timer::new(5 * SECOND, 3);

/// A second comparison would take the air from the records that our word waits for. So it lets those go first, for this long at most.
const WORD_FIRST_FOR: Time = 20 * SECOND;

/// How things stand with the upstream at a tick.
#[derive(Default)]
pub struct Conditions {
    pub readiness: Readiness,
    pub round_trip: Time,
    /// Our advert has yet to say what this side needs.
    pub is_side_changing: bool,
    /// A routine round would find little but a backlog that is already on its way, or the link has no air for one.
    pub is_busy: bool,
    pub is_on_net: bool,
    /// The link crosses a net that has no air to spare.
    pub is_crowded: bool,
    /// We have all that those below hold, and have yet to tell the upstream that it has too.
    pub has_word_waiting: bool,
    /// Those below are bringing the roster faster than the upstream could.
    pub is_gathering: bool,
    /// Whether this is a device whose upstreams all lead to a command post.
    pub reaches_post: bool,
    pub other_teams: Cards,
    pub is_unit: bool,
}

/// What a round needs of the link and of our records.
pub trait Upstream {
    /// Our records in these places, sorted.
    fn shared(&self, section: Section, places: Range<u64>) -> Vec<Record>;
    /// Sends a probe, and returns the number that its verdict will quote.
    fn ask(&mut self, probe: &Probe) -> u32;
    /// Empties the list once all of it is delivered.
    fn drop_delivered(&self, keys: &mut Vec<Key>);
    /// Whether it has yet to say what it holds of a stream.
    fn owes_stock(&self, stream: StreamId) -> bool;
    /// Whether many devices' readings are still on their way to it for the first time.
    fn is_being_introduced(&self) -> bool;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Began,
    /// See [`Resync::is_informed`] and [`Resync::is_informed_for_side`]. It is not told if the link is level too.
    Informed,
    /// See [`Resync::is_level`].
    Level,
    /// See [`Resync::is_current`].
    Current,
    Compared(Section),
}

/// What one verdict shows the upstream to lack.
pub struct Difference {
    pub section: Section,
    /// Whether the upstream had yet to catch up on that section.
    pub is_early: bool,
    pub lacked: Vec<(Key, Lack)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lack {
    /// Our record is still the one that was asked about.
    Sure,
    /// It has changed since.
    Likely,
    /// It has changed since, most likely by the upstream's own answer.
    Overtaken,
}

#[derive(Default)]
pub struct Resync {
    // On the lower node.
    round: Option<Round>,
    /// When the next routine round is. A round clears it, and sets it as it ends.
    due: Option<Time>,
    /// Whether the next round expects differences.
    urgent: bool,
    /// Whether this one expected none.
    is_routine: bool,
    /// How many rounds in a row have found no difference, counting this one.
    idle_rounds: u8,
    /// Whether a round has left the tracks out, as most of what differs was still on its way.
    owes_tracks: bool,
    /// Whether a device has found rows that its crew lacks, and will drop them if a crew that reaches a post still does.
    awaits_post: bool,
    is_informed: bool,
    is_informed_for_side: bool,
    is_level: bool,
    is_current: bool,
    /// Whether our side has grown since this round began to compare commands and roster.
    is_wider: bool,
    stall: Stall,
    other_teams: OtherTeams,
    /// When the link was last seen not to be level.
    unlevel_at: Time,
    /// On an empty disk, until when more of the roster is expected from below.
    pub gather_until: Option<Time>,
    /// The link's.
    pub period: Period,

    // On the upper node.
    /// The probes that have overtaken the advert by which they are to be answered, each with its serial.
    unanswered: Vec<(u32, Asker, Probe)>,
    is_peer_filled: Option<bool>,
    has_been_asked_for_roster: bool,
    pub marks: OwedMarks,
    pub owed_cards: OwedCards,
    /// How many units were at the top of the peer's side when we last looked.
    tops: usize,
    /// A leaf's verdict waits until the records that it calls for are delivered, and so vouches for them.
    answers: Vec<(Section, Remark, Vec<Key>)>,

    // On both.
    /// The devices whose clearings the peer may lack, and the disk has failed to list.
    unlisted: BTreeSet<NodeId>,
}

// How far it has come.
impl Resync {
    /// Whether a round has brought us the upstream's commands and roster, and given it all that it might correct. What we
    /// may believe rests on this.
    pub fn is_informed(&self) -> bool {
        self.is_informed
    }

    /// Whether that was since our side last grew.
    pub fn is_informed_for_side(&self) -> bool {
        self.is_informed_for_side
    }

    /// Whether a round has brought commands and roster level, both ways. What we may claim upward rests on this.
    pub fn is_level(&self) -> bool {
        self.is_level
    }

    /// Whether that was since our side last grew.
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// Whether it has also brought the cards of the other strike teams level.
    pub fn has_other_teams(&self) -> bool {
        self.other_teams.is_level
    }

    /// Whether a round has begun, and the upstream has not said that it is still catching up itself.
    pub fn is_under_way(&self) -> bool {
        self.round.as_ref().map_or(self.is_level, |round| !round.awaits_mark())
    }

    /// Whether we have the upstream's commands and roster, though it may not yet have ours.
    pub fn has_taken_all(&self) -> bool {
        self.is_level || self.round.as_ref().is_some_and(Round::has_taken_all)
    }
}

// When rounds run.
impl Resync {
    pub fn note(&mut self, now: Time, cue: Cue) {
        if matches!(cue, Cue::NewRole | Cue::SideGrew | Cue::TreeChanged { .. } | Cue::DivisionShrank) {
            self.other_teams.outdate();
        }
        match cue {
            Cue::NewRole => {
                (self.round, self.urgent) = (None, true);
                (self.is_informed, self.is_informed_for_side) = (false, false);
                (self.is_level, self.is_current) = (false, false);
            }
            Cue::SideGrew => {
                (self.urgent, self.is_wider) = (true, true);
                (self.is_informed_for_side, self.is_current) = (false, false);
            }
            Cue::TreeChanged { is_of_chain } => {
                let sections = if is_of_chain { &Section::PICTURE[..] } else { &[Section::Roster] };
                self.round.iter_mut().for_each(|round| round.outdate(sections));
                self.start_by(now);
                (self.is_informed, self.is_informed_for_side) = (false, false);
                (self.is_level, self.is_current) = (false, false);
            }
            // On a net, changes can come faster than the passes that each would call for.
            Cue::DivisionShrank if self.period != Period::NONE && self.round.is_some() && !self.has_taken_all() => {
                self.start_by(now)
            }
            Cue::DivisionShrank => self.note(now, Cue::TreeChanged { is_of_chain: false }),
            Cue::SideChanged => self.urgent = true,
            Cue::MayDiffer => self.start_by(now + SETTLING.at(self.period)),
            Cue::LinkRevived => self.due = Some(now + SETTLING.at(self.period)),
        }
    }

    /// Takes the comparison with a live upstream as far as it can go for now.
    pub fn tick(
        &mut self,
        now: Time,
        conditions: &Conditions,
        upstream: &mut impl Upstream,
        random: &mut impl Rng,
    ) -> Vec<Step> {
        self.urgent |= conditions.reaches_post && std::mem::take(&mut self.awaits_post);
        let mut steps = Vec::new();
        if !self.is_level {
            self.unlevel_at = now;
        }
        let gives_way = self.is_level && conditions.has_word_waiting && now - self.unlevel_at < WORD_FIRST_FOR;
        let may_begin = !conditions.is_side_changing && !gives_way;
        if self.round.is_none() && may_begin && self.is_due(now, conditions, upstream) {
            self.begin(now, upstream);
            steps.push(Step::Began);
        }
        // A unit's devices can compare these only after it has, so it does not wait until it is level.
        let may_compare_cards =
            if conditions.is_unit { !conditions.is_side_changing } else { self.is_current && may_begin };
        if may_compare_cards && self.other_teams.tick(now, conditions, upstream) {
            steps.push(Step::Compared(Section::OtherTeams));
        }
        let Some(round) = &mut self.round else { return steps };
        // The rest of a round can take long, and commands and the roster must not wait for it.
        if self.is_wider && self.is_level && may_begin {
            self.is_wider = false;
            round.compare_picture_again();
        }
        // Had the net been crowded a little sooner, it would not have begun.
        let can_wait = self.is_routine && self.is_current && !self.urgent && now < round.began_at + BACKLOG_PATIENCE;
        if conditions.is_crowded && can_wait {
            return steps;
        }
        let ended = round.advance(conditions, upstream);
        if round.is_informed() && self.unlisted.is_empty() {
            let is_news = !self.is_informed || !(self.is_wider || self.is_informed_for_side);
            self.is_informed = true;
            self.is_informed_for_side |= !self.is_wider;
            steps.extend((is_news && !round.is_level()).then_some(Step::Informed));
        }
        if round.is_level() && self.unlisted.is_empty() {
            steps.extend((!std::mem::replace(&mut self.is_level, true)).then_some(Step::Level));
            if !self.is_wider {
                steps.extend((!std::mem::replace(&mut self.is_current, true)).then_some(Step::Current));
            }
            if let Some(round) = self.round.take_if(|round| round.is_finished()) {
                // What it compared first may have differed ever since, however long the rest took.
                let doublings =
                    if self.period == Period::NONE { 0 } else { self.idle_rounds.min(DOUBLINGS_ON_NET_MAX) };
                self.start_by(
                    (round.began_at + (random.random_range(PERIOD) << doublings)).max(now + SETTLING.at(self.period)),
                );
            }
        }
        steps.extend(ended.into_iter().map(Step::Compared));
        steps
    }

    fn is_due(&self, now: Time, conditions: &Conditions, upstream: &impl Upstream) -> bool {
        let patience = if conditions.is_busy && self.is_level { BACKLOG_PATIENCE } else { 0 };
        self.urgent
            || self.due.is_some_and(|due| now >= due + patience)
            || (self.owes_tracks && !upstream.is_being_introduced())
    }

    fn begin(&mut self, now: Time, upstream: &impl Upstream) {
        self.is_routine = !self.urgent;
        self.idle_rounds = if self.is_routine { self.idle_rounds.saturating_add(1) } else { 0 };
        self.other_teams.compare_again();
        let split = std::mem::take(&mut self.urgent) && !self.is_current;
        (self.due, self.is_wider, self.owes_tracks) = (None, false, upstream.is_being_introduced());
        let sections = sections_where(|rules| !(self.owes_tracks && rules.waits_for_introductions));
        self.round = Some(Round::new(now, sections, split));
    }

    /// While the link is not current: a record has not been pushed, so the roster must be compared after this moment.
    pub fn compare_roster_again(&mut self) {
        let round = self.round.as_mut().filter(|round| round.has_begun(Section::Roster));
        round.into_iter().for_each(|round| round.outdate(&[Section::Roster]));
    }

    fn start_by(&mut self, at: Time) {
        self.due = Some(self.due.map_or(at, |due| due.min(at)));
    }

    /// For each item that the peer sends.
    pub fn note_item(&mut self, item: &Item) {
        self.stall.note(item);
        self.other_teams.note_item(item);
        if let (Item::Command { id, signed, .. }, Some(round)) = (item, &mut self.round) {
            round.note_command(*id, signed);
        }
    }

    /// Whatever has become of a question or its answer, the comparison goes on. If it has stalled, the next tick probes
    /// again, and this returns the streams whose ages must be asked for again.
    pub fn review_stall(&mut self, now: Time, has_peer_all_questions: impl Fn() -> bool) -> Option<Vec<StreamId>> {
        self.other_teams.review_stall(now, self.period, &has_peer_all_questions);
        let is_waiting = self.round.as_ref().is_some_and(Round::awaits_answers) && has_peer_all_questions();
        let has_stalled = self.stall.review(now, self.period, is_waiting);
        let round = self.round.as_mut().filter(|_| has_stalled)?;
        round.take_back_probes();
        Some(round.undated.iter().copied().collect())
    }
}

// What a round finds, and then waits for.
impl Resync {
    /// `shared` lists our records as they are now. `None` unless the verdict is on a probe that is out.
    pub fn take_verdict(
        &mut self,
        verdict: Verdict,
        shared: impl FnOnce(Section, Range<u64>) -> Vec<Record>,
    ) -> Option<Difference> {
        let Some(round) = self.round.as_mut().filter(|round| round.has_asked(verdict.probe)) else {
            return self.other_teams.take_verdict(verdict, shared);
        };
        self.stall.end();
        self.idle_rounds *= u8::from(verdict.differs == 0);
        round.take_verdict(verdict, shared)
    }

    pub fn take_mark(&mut self, section: Section, mark: [u8; 8]) {
        self.round.iter_mut().for_each(|round| round.take_mark(section, mark));
    }

    /// We are not informed until these have crossed, and any ages that they ask for have come.
    pub fn await_delivery(&mut self, keys: &[Key]) {
        let Some(round) = &mut self.round else { return };
        let asks_dates = |key: &Key| if let Key::Dates(stream, _) = *key { Some(stream) } else { None };
        round.undated.extend(keys.iter().filter_map(asks_dates));
        round.pushed.extend(keys);
    }

    /// Whether these pushes have a change to the tree that this round has not pushed before. An upstream that has dropped one
    /// as history goes on lacking it, and the round must still end.
    pub fn brings_new_tree(&mut self, keys: &[Key]) -> bool {
        let Some(round) = &mut self.round else { return false };
        keys.iter().filter(|&&key| matches!(key, Key::TreeChange(_)) && round.tree_changes.insert(key)).count() > 0
    }

    /// The link is not level until these have crossed, but we can learn nothing by it.
    pub fn await_gifts(&mut self, keys: &[Key]) {
        self.round.iter_mut().for_each(|round| round.gifts.extend(keys));
    }

    pub fn dates_have_come(&mut self, stream: StreamId) {
        self.round.iter_mut().for_each(|round| _ = round.undated.remove(&stream));
    }

    /// Nor are we informed until the upstream has had its chance to answer a visitor's card with a later one.
    pub fn await_later_cards(&mut self) {
        self.round.iter_mut().for_each(|round| round.awaits_cards = true);
    }

    /// Nor until the upstream has said what it holds of a stream. Returns whether that has yet to be asked.
    pub fn await_stock(&mut self, stream: StreamId) -> bool {
        self.round.as_mut().is_some_and(|round| round.unvouched.insert(stream))
    }

    /// Another round is to run once this device reaches a command post.
    pub fn await_post(&mut self) {
        self.awaits_post = true;
    }

    /// The peer may lack a device's clearings, which the disk has failed to list. Returns whether that is news.
    pub fn await_listing(&mut self, device: NodeId) -> bool {
        self.unlisted.insert(device)
    }

    pub fn next_unlisted(&self) -> Option<NodeId> {
        self.unlisted.first().copied()
    }

    /// A device's clearings have been queued after all, and what waited for their names now waits for them to cross.
    pub fn have_been_listed(&mut self, device: NodeId, keys: &[Key]) {
        self.unlisted.remove(&device);
        let answers = self.answers.iter_mut().filter(|(section, ..)| rules(*section).has_clearings);
        let pushed = self.round.iter_mut().map(|round| &mut round.pushed);
        answers.map(|(.., owed)| owed).chain(pushed).for_each(|awaited| awaited.extend(keys));
    }
}

// On the upper node.
impl Resync {
    pub fn take_probe(&mut self, serial: u32, asker: Asker, probe: Probe) {
        self.is_peer_filled = self.is_peer_filled.max(Some(asker.is_filled));
        self.has_been_asked_for_roster |= probe.section == Section::Roster;
        self.unanswered.push((serial, asker, probe));
    }

    pub fn has_been_asked_for_roster(&self) -> bool {
        self.has_been_asked_for_roster
    }

    /// Whether the peer's disk has ever caught up. `None` until its first probe.
    pub fn is_peer_filled(&self) -> Option<bool> {
        self.is_peer_filled
    }

    /// A probe that can be answered by this version of the peer's advert, with its serial.
    pub fn next_probe(&mut self, advert: u32, may_go: impl Fn(Section) -> bool) -> Option<(u32, Probe)> {
        let is_due = |(_, asker, probe): &mut (u32, Asker, Probe)| asker.advert <= advert && may_go(probe.section);
        let (serial, _, probe) = self.unanswered.extract_if(.., is_due).next()?;
        self.unanswered.shrink_to_fit();
        Some((serial, probe))
    }

    /// Holds an answer until those records have crossed.
    pub fn answer_after(&mut self, section: Section, keys: Vec<Key>, answer: Remark) {
        self.answers.push((section, answer, keys));
    }

    /// The answers that need wait no longer. `drop_delivered` is as for [`Upstream`].
    pub fn release_answers(&mut self, drop_delivered: impl Fn(&mut Vec<Key>)) -> Vec<Remark> {
        let is_ready = |(section, _, owed): &mut (Section, Remark, Vec<Key>)| {
            if self.owed_cards.holds_up(*section) {
                return false;
            }
            drop_delivered(owed);
            owed.is_empty() && (self.unlisted.is_empty() || !rules(*section).has_clearings)
        };
        self.answers.extract_if(.., is_ready).map(|(_, answer, _)| answer).collect()
    }

    /// The verdicts that would need wait no longer, if the peer had these records.
    pub fn verdicts_if(&self, has: impl Fn(Key) -> bool) -> impl Iterator<Item = Verdict> {
        self.answers.iter().filter_map(move |(section, answer, owed)| match *answer {
            _ if self.owed_cards.holds_up(*section) => None,
            Remark::Verdict(verdict) if self.unlisted.is_empty() && owed.iter().rev().all(|&key| has(key)) => {
                Some(verdict)
            }
            _ => None,
        })
    }

    /// If the peer's side has lost a unit since the last call, the records of the picture that answers wait for.
    pub fn awaited_if_shrunk(&mut self, tops: usize) -> BTreeSet<Key> {
        let has_shrunk = std::mem::replace(&mut self.tops, tops) > tops;
        let answers = self.answers.iter().filter(|(section, ..)| has_shrunk && rules(*section).makes_level);
        answers.flat_map(|(.., owed)| owed).copied().collect()
    }

    pub fn answers_waiting(&self) -> usize {
        self.answers.len() + self.unanswered.len()
    }

    /// Whether the peer waits for more than the cards of other teams.
    pub fn is_answering(&self) -> bool {
        self.answers.iter().any(|(section, ..)| *section != Section::OtherTeams) || self.marks.are_waiting()
    }
}
