//! That only its holder or a reassignment moves a device, and that the right move wins.

mod heirs;

use echelon_incident::NodeId;

use crate::chart::TOP;
use crate::findings::Findings;
use crate::history::Micros;
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::SECOND;
use crate::truth::Truth;
use crate::truth::orders::Order;
use crate::truth::placement::{Cause, Move};

/// Two issuers' commands that are closer than this can't be put in order by their ages.
const AGE_ERROR_MAX: Micros = 10 * SECOND;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    for status in &truth.facts.pictures.statuses {
        let (read, device) = (status.read, status.read.node);
        let Some(crew) = status.parent.filter(|_| truth.tree.is_device(device)) else { continue };
        let what = || format!("{} gave its crew as {}", truth.shown(read), truth.name(crew));
        let was_moved = truth.placements.of(device).crews_within(read.sent, read.at).any(|may| may == crew);
        if !read.is_final {
            findings.check(Promise::OnceInOrder, was_moved, || format!("{}, where nothing had put it", what()));
        } else if was_moved {
            // A new radio may lack the proof that its predecessor had, and then asks its holder.
            let last_word = heirs::last_word(truth, device).filter(|_| status.maybe_crew.is_none());
            let winners = last_word.map_or_else(|| Contest::new(truth, device).winners(), |crew| vec![crew]);
            findings.check(Promise::OnceInOrder, winners.is_empty() || winners.contains(&crew), || {
                let names: Vec<_> = winners.iter().map(|&crew| truth.name(crew)).collect();
                format!("{}, but the move that wins is to {}", what(), names.join(" or "))
            });
        }
    }
}

/// Whether a reassignment surely moved a device as it entered the inbox, or surely never did. `None` if that is open.
pub fn was_obeyed(truth: &Truth, device: NodeId, order: &Order) -> Option<bool> {
    let contest = Contest::new(truth, device);
    if truth.facts.faults.of(device).lost_disk_within(0, NEVER) {
        return None;
    }
    let moved = contest.moves.iter().find(|moved| moved.cause == Cause::Order(order.id))?;
    if contest.took_effect(moved) {
        return Some(true);
    }
    let to = moved.version.value;
    let is_only_way_there = truth.tree.parent(device) != Some(to)
        && contest.moves.iter().all(|other| other.cause == moved.cause || other.version.value != to);
    let was_first = |other: &&&Move| other.version.done < moved.version.sent && contest.took_effect(other);
    let has_lost = contest.moves.iter().filter(was_first).any(|other| contest.beats(other, moved));
    (is_only_way_there && has_lost).then_some(false)
}

/// The moves of one device's present radio.
struct Contest<'a> {
    truth: &'a Truth<'a>,
    device: NodeId,
    moves: Vec<&'a Move>,
}

impl<'a> Contest<'a> {
    fn new(truth: &'a Truth<'a>, device: NodeId) -> Self {
        let all = &truth.placements.of(device).moves;
        let radios = all.iter().filter(|moved| moved.cause == Cause::NewRadio && moved.version.certain);
        let enrolled = radios.map(|radio| radio.version.sent).max().unwrap_or(0);
        // A reassignment moves once, and the new radio starts from all that `ic` had heard of.
        let is_spent = |moved: &Move| {
            let mut same = all.iter().filter(|old| matches!(old.cause, Cause::Order(_)) && old.cause == moved.cause);
            same.any(|old| old.version.done < truth.knew_since(device, TOP, enrolled))
        };
        let moves = all.iter().filter(|moved| moved.version.done >= enrolled && !is_spent(moved));
        Self { truth, device, moves: moves.collect() }
    }

    /// Each crew that the device may end in.
    fn winners(&self) -> Vec<NodeId> {
        let sure: Vec<_> = self.moves.iter().filter(|moved| self.took_effect(moved) && self.lasts(moved)).collect();
        let unbeaten = self.moves.iter().filter(|moved| !sure.iter().any(|sure| self.beats(sure, moved)));
        let home = self.truth.tree.parent(self.device).filter(|_| sure.is_empty());
        unbeaten.map(|moved| moved.version.value).chain(home).collect()
    }

    fn order(&self, moved: &Move) -> Option<&'a Order<'a>> {
        if let Cause::Order(id) = moved.cause { self.truth.orders.get(id) } else { None }
    }

    fn took_effect(&self, moved: &Move) -> bool {
        if self.order(moved).is_none() {
            return moved.version.certain;
        }
        let mut rivals = self.moves.iter().filter(|rival| rival.cause != moved.cause);
        rivals.all(|rival| rival.version.sent > moved.version.done || self.beats(moved, rival))
    }

    /// Whether the device kept it, or had told `ic` before it lost its disk.
    fn lasts(&self, moved: &Move) -> bool {
        let (truth, version) = (self.truth, moved.version);
        let keeps = |unit| !truth.facts.faults.of(unit).lost_disk_within(version.sent, NEVER);
        version.lost == NEVER
            || (truth.heard_by(self.device, TOP, version.done) <= version.lost
                && truth.units_above(version.value).into_iter().all(keeps))
    }

    /// Whether one move surely wins against another.
    fn beats(&self, one: &Move, other: &Move) -> bool {
        let (truth, device) = (self.truth, self.device);
        let had_heard = |order: &Order| truth.knew_since(device, order.issuer, order.sent) > other.version.done;
        match (self.order(one), self.order(other)) {
            (None, None) => one.version.sent > other.version.done,
            (None, Some(order)) => {
                let is_unheard = |order: &Order| {
                    one.version.sent > order.done || !truth.has_news(device, order.issuer, one.version.sent, order.done)
                };
                // A reassignment that may have overruled it meanwhile leaves the matter open.
                let between = |moved: &&&Move| (one.version.sent..=other.version.done).contains(&moved.version.done);
                let mut overruling = self.moves.iter().filter(between).filter_map(|moved| self.order(moved));
                one.cause == Cause::Own && is_unheard(order) && overruling.all(is_unheard)
            }
            (Some(order), None) => had_heard(order),
            (Some(later), Some(earlier)) => {
                let is_dated = || {
                    let is_calm = |node| {
                        !truth
                            .facts
                            .faults
                            .of(node)
                            .started_within(earlier.sent, one.version.done.max(other.version.done))
                    };
                    later.sent > earlier.done + AGE_ERROR_MAX && truth.tree.units().chain([device]).all(is_calm)
                };
                later.sent > earlier.done && (truth.orders.follows(later, earlier) || had_heard(later) || is_dated())
            }
        }
    }
}
