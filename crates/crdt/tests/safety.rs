//! Who is safe, over every short history of a radio's answers and lost disks, and every order in which the records can arrive.

use std::sync::Arc;

use echelon_crdt::{Account, Answers, Detail, IdSet, Join, Receipts, Safe, Verdict};
use echelon_incident::NodeId;

const RADIO: NodeId = NodeId(9);
const STEPS: usize = 6;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Reply {
    Accepted,
    Unable,
    Safe,
}

/// One of the parts in which an answer travels.
#[derive(Debug, Clone)]
struct Sent {
    /// The answer's place among all that the person has given.
    when: usize,
    reply: Reply,
    /// A first "accepted" is only a place in a set. After a lost disk, that looks the same as one from before the loss.
    is_bare_accept: bool,
    delta: Receipts,
}

#[derive(Debug, Clone, Default)]
struct History {
    /// As it was at first, and after each answer.
    disks: Vec<Receipts>,
    disk: Receipts,
    start: u8,
    has_lost_an_answer: bool,
    sent: Vec<Sent>,
}

impl History {
    fn answer(&self, reply: Reply) -> Self {
        let mut next = self.clone();
        let detail = if reply == Reply::Safe { Detail::Safe(Box::<Safe>::default()) } else { Detail::None };
        let said = next.disk.say(RADIO, reply == Reply::Unable, [1 + self.start; 4], &[]).with(detail);
        let mut deltas = Vec::new();
        if let Some(rung) = said.place_in_set() {
            deltas.push(Receipts::default());
            deltas[0].add(rung, &IdSet::of(RADIO.0));
            next.disk.join(&deltas[0]);
        }
        if !said.is_first() {
            let mut delta = Receipts::default();
            delta.record(RADIO, said.clone());
            deltas.push(delta);
        }
        let (when, is_bare_accept) = (self.disks.len(), said.is_first());
        next.sent.extend(deltas.into_iter().map(|delta| Sent { when, reply, is_bare_accept, delta }));
        next.disk.record(RADIO, said);
        next.disks.push(next.disk.clone());
        next
    }

    fn restart(&self, disk: &Receipts) -> Self {
        let has_lost_an_answer = self.has_lost_an_answer || *disk != self.disk;
        Self { disk: disk.clone(), start: self.start + 1, has_lost_an_answer, ..self.clone() }
    }

    /// What a node holds after each subset of the records, which is checked to be the same whichever came last.
    fn arrivals(&self) -> Vec<Receipts> {
        let mut held = vec![Receipts::default()];
        for subset in 1..1usize << self.sent.len() {
            let with_last = |last: usize| {
                let mut all = held[subset & !(1 << last)].clone();
                all.join(&self.sent[last].delta);
                all
            };
            let mut ways = (0..self.sent.len()).filter(|last| subset >> last & 1 == 1).map(with_last);
            let first = ways.next().expect("the subset is not empty");
            assert!(ways.all(|other| other == first), "the order of arrival matters in {self:?}");
            held.push(first);
        }
        held
    }

    fn within(&self, subset: usize) -> impl Iterator<Item = &Sent> {
        self.sent.iter().enumerate().filter(move |(place, _)| subset >> place & 1 == 1).map(|(_, sent)| sent)
    }
}

fn each_history(steps: usize, visit: &mut impl FnMut(&History)) {
    fn extend(history: &History, steps: usize, may_restart: bool, visit: &mut impl FnMut(&History)) {
        let Some(left) = steps.checked_sub(1) else { return };
        for next in [Reply::Accepted, Reply::Unable, Reply::Safe].map(|reply| history.answer(reply)) {
            visit(&next);
            extend(&next, left, true, visit);
        }
        for disk in history.disks.iter().filter(|_| may_restart) {
            extend(&history.restart(disk), left, false, visit);
        }
    }
    extend(&History { disks: vec![Receipts::default()], ..History::default() }, steps, false, visit);
}

#[test]
fn no_one_is_safe_unless_the_last_answer_that_has_arrived_says_so() {
    let mut safe = 0;
    each_history(STEPS, &mut |history| {
        for (subset, held) in history.arrivals().iter().enumerate() {
            let last = history.within(subset).filter(|sent| !sent.is_bare_accept).max_by_key(|sent| sent.when);
            let is_safe = held.verdict(RADIO) == Some(Verdict::Safe);
            safe += usize::from(is_safe);
            let has_said_so = last.is_some_and(|last| last.reply == Reply::Safe);
            assert!(has_said_so || !is_safe, "falsely safe after {subset:b} of {history:?}");
            assert!(
                is_safe || !has_said_so || history.has_lost_an_answer || !history.has_whole(subset),
                "{subset:b} of {history:?}"
            );
        }
    });
    assert!(safe > 10_000, "only {safe} cases were safe");
}

impl History {
    /// Whether the last of these answers has come in all its parts, or was the only "safe".
    fn has_whole(&self, subset: usize) -> bool {
        let last = self.within(subset).map(|sent| sent.when).max();
        let parts = |sent: &&Sent| Some(sent.when) == last;
        self.within(subset).filter(parts).count() == self.sent.iter().filter(parts).count() || subset.count_ones() == 1
    }
}

#[test]
fn a_radio_that_hears_its_lost_answers_makes_the_last_one_of_its_start_hold() {
    each_history(STEPS, &mut |history| {
        let (start, last) = ([1 + history.start; 4], history.sent.last().expect("there is an answer").reply);
        let (mut post, mut disk) = (history.arrivals().pop().expect("all can arrive"), history.disk.clone());
        let ours = disk.said(RADIO).expect("it keeps its own").clone();
        disk.join(&post);
        let joined = disk.said(RADIO).expect("it keeps its own").clone();
        if joined.outranks(&ours) && ours.stands_against(&joined, start, |_| false) {
            disk.record(RADIO, ours.above(&joined, start));
        }
        disk.say_again(RADIO, start, &[], |_| false).into_iter().for_each(|again| disk.record(RADIO, again));
        post.join(&disk);
        let expected = match last {
            Reply::Accepted => Verdict::Accepted,
            Reply::Unable => Verdict::Unable,
            Reply::Safe => Verdict::Safe,
        };
        assert_eq!(post.verdict(RADIO), Some(expected), "{history:?}");
        assert_eq!(disk.say_again(RADIO, start, &[], |_| false), None, "it never stops in {history:?}");
    });
}

fn account(number: u8, known: &Receipts, is_removal: bool, follows: &[&Account]) -> Account {
    Account {
        unit: NodeId(0),
        leader: None,
        is_removal,
        devices: IdSet::of(RADIO.0),
        text: "by voice".into(),
        after_s: None,
        knew: Answers::from(known).unables_of([RADIO].into_iter()).collect(),
        follows: follows.iter().map(|other| other.id()).collect(),
        signature: [number; 64].into(),
    }
}

#[test]
fn an_account_holds_while_no_unable_has_come_that_is_later_than_what_its_writer_knew() {
    each_history(STEPS - 1, &mut |history| {
        let arrivals = history.arrivals();
        for (known, writer) in arrivals.iter().enumerate() {
            let (given, knew_until) = (account(1, writer, false, &[]), history.within(known).map(|it| it.when).max());
            for (subset, held) in arrivals.iter().enumerate() {
                let holds = Answers::from(held).account_for(&[RADIO], &[&given]).is_some();
                let has_later =
                    history.within(subset).any(|it| it.reply == Reply::Unable && Some(it.when) > knew_until);
                assert!(!(holds && has_later), "it outlasts an unable: {known:b} and {subset:b} of {history:?}");
                assert!(holds || subset & !known != 0, "it ends for nothing: {known:b} and {subset:b} of {history:?}");
            }
        }
    });
}

#[test]
fn a_removal_ends_every_account_that_did_not_know_of_it() {
    let none = Receipts::default();
    let (first, unaware) = (account(1, &none, false, &[]), account(2, &none, false, &[]));
    let removal = account(3, &none, true, &[&first]);
    let again = account(4, &none, false, &[&removal]);
    let all = [first, unaware, removal, again].map(Arc::new);
    for subset in 0..16 {
        let has = |place: usize| subset >> place & 1 == 1;
        let mut held = Receipts::default();
        (0..4).filter(|&place| has(place)).for_each(|place| _ = held.add_account(&all[place]));
        let naming = Vec::from_iter(held.accounts().iter().map(|account| &**account));
        let expected = has(3) || ((has(0) || has(1)) && !has(2));
        assert_eq!(Answers::from(&held).account_for(&[RADIO], &naming).is_some(), expected, "{subset:b}");
    }
}
