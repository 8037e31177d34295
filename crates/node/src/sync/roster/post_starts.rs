//! A post's disk can't tell whether a start on another disk came before or after one of its own. But one start ends before the next
//! begins, so a unit that has heard both can. Each saves when it heard a start, and the post asks each that it has links to.

use std::collections::BTreeMap;

use echelon_crdt::{Incarnation, Time};
use echelon_incident::NodeId;

use crate::DiskError;
use crate::disk::Row;
use crate::peer::{Class, Outbox};
use crate::sync::Replicating;
use crate::wire::Remark;

/// A post that asks and acknowledges nothing must not fill our memory with answers.
const QUEUED_MAX: usize = 128;

type Starts = [Incarnation; 2];

#[derive(Default)]
pub struct Inquiries(BTreeMap<Starts, Inquiry>);

#[derive(Default)]
struct Inquiry {
    answers: BTreeMap<NodeId, bool>,
    /// That of those in reach.
    verdict: Option<bool>,
    has_all_answers: bool,
}

impl Inquiries {
    /// Whether a unit has heard them in this order. `None` while one that is out of reach may have, unless another has heard them in
    /// the other order. That takes both inquiries.
    pub fn are_in_order(&self, [first, next]: Starts) -> Option<bool> {
        let inquiry = self.0.get(&[first, next])?;
        let is_refuted = || self.0.get(&[next, first]).is_some_and(|reverse| reverse.verdict == Some(true));
        inquiry.verdict.filter(|&is_so| is_so || inquiry.has_all_answers || is_refuted())
    }

    pub(in crate::sync) fn note_answer(&mut self, starts: Starts, is_so: bool, from: NodeId) {
        self.0.entry(starts).and_modify(|inquiry| _ = inquiry.answers.insert(from, is_so));
    }
}

impl Replicating<'_> {
    /// At every tick, with all that this node wants put in order.
    pub fn review_post_starts(&mut self, questions: &[Starts]) {
        if !self.is_device {
            self.note_post_starts();
        }
        self.state.roster.post_starts.0.retain(|starts, _| questions.contains(starts));
        questions.iter().for_each(|&starts| self.ask_start_order(starts));
    }

    fn note_post_starts(&mut self) {
        let tree = &self.incident.tree;
        let posts = tree.chain_of_command(tree.top()).filter_map(|post| self.peers.get(&post));
        let running = Vec::from_iter(posts.filter_map(|post| post.start()));
        let heard = &mut self.replica.notes.post_starts;
        heard.retain(|(start, _)| running.contains(start) || !self.saver.has_saved_row(Row::PostStart(*start)));
        for start in running {
            if heard.iter().all(|&(known, _)| known != start) {
                heard.push((start, self.now));
                self.saver.mark(self.now, Row::PostStart(start));
            }
        }
    }

    fn ask_start_order(&mut self, starts: Starts) {
        let Inquiry { answers, verdict, has_all_answers } = self.state.roster.post_starts.0.entry(starts).or_default();
        answers.retain(|&node, _| self.incident.tree.is_unit(node));
        let in_reach = self.peers.iter().filter(|&(&id, peer)| peer.is_alive && self.incident.tree.is_unit(id));
        let awaited = Vec::from_iter(in_reach.map(|(&id, _)| id).filter(|id| !answers.contains_key(id)));
        let is_so = answers.values().any(|&is_so| is_so);
        *verdict = (is_so || (self.progress.ready && awaited.is_empty() && !answers.is_empty())).then_some(is_so);
        let tree = &self.incident.tree;
        let mut witnesses = tree.relays_under_posts().into_iter().chain(tree.other_post(self.me));
        *has_all_answers = witnesses.all(|unit| answers.contains_key(&unit));
        for unit in awaited {
            let question = Remark::AskStartOrder(starts);
            let is_new = |outbox: &Outbox| outbox.count_remarks(|queued| *queued == question) == 0;
            self.peers.post(self.now, unit, Class::Urgent, question.clone(), is_new);
        }
    }

    pub(in crate::sync) fn tell_start_order(&mut self, starts: Starts, post: NodeId) {
        if self.incident.tree.is_post(post) {
            let times = starts.map(|start| self.when_heard(start));
            self.counters.disk_errors += u64::from(times.iter().any(Result::is_err));
            let answer = Remark::StartOrder(starts, matches!(times, [Ok(Some(first)), Ok(Some(next))] if first < next));
            self.peers.post(self.now, post, Class::Urgent, answer, |outbox| outbox.remark_count() < QUEUED_MAX);
        }
    }

    fn when_heard(&self, start: Incarnation) -> Result<Option<Time>, DiskError> {
        match self.replica.notes.post_starts.iter().find(|&&(known, _)| known == start) {
            Some(&(_, at)) => Ok(Some(at)),
            None => self.saver.get(&Row::PostStart(start).key()),
        }
    }
}
