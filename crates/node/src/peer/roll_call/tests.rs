use echelon_crdt::StreamId;

use super::*;

const ROUND: Time = 300 * MILLISECOND;

fn order(issuer: u32, number: u32, is_evacuation: bool) -> Order {
    let stream = StreamId { issuer: NodeId(issuer), epoch: 0, incarnation: Default::default() };
    Order { id: stream.command(number), is_cancellation: false, is_evacuation }
}

fn devices(order: Order, stations: impl IntoIterator<Item = u32>) -> Vec<Awaited> {
    stations.into_iter().map(|id| Awaited { order, station: NodeId(id), unconfirmed: 1 }).collect()
}

/// A caller whose rounds all take as long. A question is opened with the time at which it was asked.
struct Caller {
    roll_call: RollCall<Time>,
    now: Time,
}

impl Caller {
    fn new() -> Self {
        Self { roll_call: RollCall::new(SECOND), now: 0 }
    }

    fn round(&mut self, awaited: &[Awaited]) -> Option<Round> {
        let round = self.roll_call.plan(self.now, 1, awaited);
        round.iter().for_each(|round| self.roll_call.note_round(self.now, round.clone(), self.now, ROUND));
        self.now += ROUND;
        round
    }

    /// How many of so many rounds are roll calls.
    fn count(&mut self, rounds: usize, awaited: &[Awaited]) -> usize {
        (0..rounds).filter(|_| self.round(awaited).is_some()).count()
    }

    fn answer(&mut self, station: u32, asked_at: Time) -> Option<IdSet> {
        let heard = self.roll_call.hear(NodeId(station), 5, |&at| (at == asked_at).then_some(()));
        heard.map(|(round, ())| round.question.numbers.clone())
    }
}

#[test]
fn an_order_cuts_in_once_and_later_rounds_ask_only_those_that_are_left() {
    let (mut caller, evacuation) = (Caller::new(), order(0, 1, true));
    assert!(caller.roll_call.cuts_in(evacuation));
    caller.roll_call.take_up(0, evacuation);
    let first = caller.round(&devices(evacuation, 1..=10)).unwrap();
    assert!(first.is_first && first.stations.len() == 10);

    // A session that opens now finds the order new.
    caller.roll_call.begin_afresh(NodeId(4));
    assert!(!caller.roll_call.cuts_in(evacuation));
    caller.roll_call.take_up(caller.now, evacuation);
    let second = caller.round(&devices(evacuation, [4, 7])).unwrap();
    assert!(!second.is_first && second.stations.keys().eq(&[NodeId(4), NodeId(7)]));
    assert_eq!(caller.round(&[]), None);
}

#[test]
fn a_notice_waits_for_an_evacuation_but_an_evacuation_for_nothing() {
    let (mut caller, notice, evacuation) = (Caller::new(), order(1, 1, false), order(0, 1, true));
    caller.roll_call.take_up(0, notice);
    caller.round(&devices(notice, 1..=3)).unwrap();
    assert!(caller.roll_call.cuts_in(evacuation));
    caller.roll_call.take_up(caller.now, evacuation);
    let both = [devices(notice, 1..=3), devices(evacuation, 1..=3)].concat();
    assert!(caller.round(&both).unwrap().is_evacuation);
    assert!(!caller.roll_call.cuts_in(order(1, 2, false)));
    assert!(caller.round(&both).unwrap().is_evacuation);
}

#[test]
fn a_fresh_evacuation_is_asked_about_alone_and_old_ones_together() {
    let (mut caller, fresh) = (Caller::new(), order(0, 21, true));
    let old = Vec::from_iter((1..=20).flat_map(|number| devices(order(0, number, true), [9])));
    caller.roll_call.take_up(0, fresh);
    let all = [old, devices(fresh, 1..=9)].concat();
    assert_eq!(caller.round(&all).unwrap().question.numbers, IdSet::of(21));
    let second = caller.round(&all).unwrap();
    assert_eq!((&second.stations[&NodeId(9)], &second.stations[&NodeId(1)]), (&IdSet::from(1..22), &IdSet::of(21)));
}

#[test]
fn a_station_that_never_confirms_costs_a_few_rounds_until_its_next_hello() {
    let (mut caller, awaited) = (Caller::new(), devices(order(0, 1, true), [5]));
    assert_eq!(caller.count(TRIES.into(), &awaited), usize::from(TRIES));
    assert_eq!(caller.count(1_000, &awaited), usize::from(RESTS_MAX));
    assert!(!caller.roll_call.is_unasked(NodeId(5)));
    caller.roll_call.begin_afresh(NodeId(5));
    assert!(caller.roll_call.is_unasked(NodeId(5)));
    assert_eq!(caller.count(TRIES.into(), &awaited), usize::from(TRIES));
}

#[test]
fn a_crew_that_keeps_bringing_receipts_gets_half_of_the_air_after_the_first_rounds() {
    let mut caller = Caller::new();
    let mut is_asked =
        |left| caller.round(&[Awaited { order: order(0, 1, true), station: NodeId(3), unconfirmed: left }]).is_some();
    let asked = Vec::from_iter((1..=210).rev().map(&mut is_asked));
    let (first, rest) = asked.split_at((CREDIT_MAX / ROUND) as usize);
    assert!(first.iter().all(|&it| it));
    assert_eq!(rest.iter().filter(|&&it| it).count(), rest.len() / 2);
}

#[test]
fn a_flood_of_evacuations_leaves_half_of_the_air() {
    let mut caller = Caller::new();
    let mut is_asked = |number| {
        let evacuation = order(0, number, true);
        caller.roll_call.take_up(caller.now, evacuation);
        caller.round(&devices(evacuation, 1..=10)).is_some()
    };
    let asked = (1..=300).filter(|&number| is_asked(number)).count();
    assert!((150..=160).contains(&asked), "{asked}");
}

#[test]
fn an_answer_counts_once_and_for_the_question_that_it_opens_under() {
    let mut caller = Caller::new();
    caller.round(&devices(order(0, 1, true), [1, 2]));
    caller.round(&devices(order(0, 2, true), [1, 2]));
    assert_eq!(caller.answer(1, 0), Some(IdSet::of(1)));
    assert_eq!(caller.answer(1, ROUND), Some(IdSet::of(2)));
    assert_eq!(caller.answer(1, ROUND), None);
    assert_eq!(caller.answer(3, ROUND), None);

    // One that can't be read earns a whole turn, and a forger gets only a few guesses.
    (0..GUESSES_MAX).for_each(|_| assert_eq!(caller.answer(2, -1), None));
    assert!(caller.roll_call.answering(NodeId(2)).is_unreadable);
    assert_eq!(caller.answer(2, ROUND), None);
}

#[test]
fn a_crew_is_asked_in_every_round_while_it_says_that_its_own_roll_call_goes_on_but_not_for_ever() {
    let (mut caller, awaited) = (Caller::new(), devices(order(0, 1, true), [3]));
    let mut is_asked = |_: &usize| {
        caller.roll_call.await_more(NodeId(3));
        caller.round(&awaited).is_some()
    };
    assert_eq!((0..3 * usize::from(TRIES)).filter(&mut is_asked).count(), 3 * usize::from(TRIES));
    assert!((0..1_000).filter(&mut is_asked).count() < (UNIT_AWAITED_FOR / ROUND) as usize);
}
