use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::parts::Parts;

const CALLER: NodeId = NodeId(100);
const PART_BYTES: usize = 200;
const NEEDED: usize = 15;
const LOSS: f64 = 0.3;

/// A caller and its listeners, without turns or sessions.
struct Bench {
    transfers: Transfers,
    letter: Letter,
    stations: Vec<(Parts, bool)>,
    acknowledged: Vec<bool>,
    given_up: Vec<NodeId>,
    sent: usize,
    random: ChaCha8Rng,
}

impl Bench {
    /// With the first parts, which have yet to be sent.
    fn new(listeners: usize, seed: u64) -> (Self, Vec<(Letter, Option<Part>)>) {
        let (mut transfers, mut random) = (Transfers::default(), ChaCha8Rng::seed_from_u64(seed));
        let letter = Letter { to: None, bytes: (0..NEEDED * PART_BYTES).map(|_| random.random()).collect() };
        let frames = (0..listeners as u32).map(|id| (NodeId(id), 7)).collect();
        let parts = transfers.begin(letter.clone(), PART_BYTES, frames, LOSS, 1.0);
        let (stations, acknowledged) = ((0..listeners).map(|_| Default::default()).collect(), vec![false; listeners]);
        (Self { transfers, letter, stations, acknowledged, given_up: Vec::new(), sent: 0, random }, parts)
    }

    fn send(&mut self, parts: Vec<(Letter, Option<Part>)>, loss: f64) {
        self.sent += parts.len();
        for (letter, part) in parts {
            for (held, is_whole) in self.stations.iter_mut().filter(|_| !self.random.random_bool(loss)) {
                if let Some(whole) = held.add(0, CALLER, letter.clone(), part) {
                    assert!(whole == self.letter && !std::mem::replace(is_whole, true));
                }
            }
        }
    }

    /// Plays rounds until the transfer ends. Stations acknowledge only if they `can_read` the letter.
    fn finish(&mut self, can_read: bool) {
        for _ in 0..100 {
            for (id, _) in Vec::from_iter(self.transfers.unheard()) {
                let (held, is_whole) = &mut self.stations[id.0 as usize];
                let lacks = held.tell(CALLER, 2);
                if !self.random.random_bool(LOSS) {
                    self.acknowledged[id.0 as usize] = *is_whole && can_read;
                    self.transfers.hear(id, &lacks);
                }
            }
            let ended = self.transfers.review(|id, _| !self.acknowledged[id.0 as usize]);
            self.given_up.extend(ended.into_iter().map(|(id, _)| id).filter(|id| !self.acknowledged[id.0 as usize]));
            if self.transfers.0.is_empty() {
                return;
            }
            let parts = self.transfers.resume(LOSS);
            self.send(parts, LOSS);
        }
        panic!("the transfer has not ended");
    }
}

/// The mean, as a multiple of the letter. `first_loss` is that of the first parts.
fn parts_to_serve(listeners: usize, first_loss: f64) -> f64 {
    let play = |seed| {
        let (mut bench, parts) = Bench::new(listeners, seed);
        bench.send(parts, first_loss);
        bench.finish(true);
        assert_eq!(bench.given_up, [], "seed {seed}");
        bench.sent
    };
    (0..50).map(play).sum::<usize>() as f64 / (50 * NEEDED) as f64
}

#[test]
fn every_listener_gets_the_letter_once_for_little_more_than_the_losses_cost() {
    let [one, ten] = [1, 10].map(|listeners| parts_to_serve(listeners, LOSS));
    assert!(one < 1.65 && ten < 1.95, "{one} and {ten}, and the losses alone cost 1.43");
}

#[test]
fn listeners_that_have_missed_all_the_first_parts_are_still_served() {
    assert!(parts_to_serve(3, 1.0) < 4.0);
}

#[test]
fn a_transfer_whose_parts_gave_way_to_an_order_goes_on_where_it_was() {
    let (mut bench, mut parts) = Bench::new(3, 1);
    let first = parts.len();
    bench.transfers.take_back(parts.split_off(4).into_iter().filter_map(|(_, part)| part));
    assert!(bench.transfers.has_parts_due());
    parts.extend(bench.transfers.resume(LOSS));
    bench.send(parts, 0.0);
    assert!(bench.stations.iter().all(|&(_, is_whole)| is_whole), "no one was asked first");
    bench.finish(true);
    assert_eq!((bench.sent, bench.given_up), (first, Vec::new()));
}

#[test]
fn a_listener_that_cannot_read_the_letter_is_given_up() {
    let (mut bench, parts) = Bench::new(1, 1);
    let first = parts.len();
    bench.send(parts, 0.0);
    bench.finish(false);
    assert_eq!(bench.given_up, [NodeId(0)]);
    assert!(bench.sent <= first + 12, "{}", bench.sent);
}

#[test]
fn nothing_goes_until_a_listener_is_heard_and_one_that_always_lacks_all_gets_only_so_much() {
    let (mut bench, parts) = Bench::new(1, 1);
    assert!(bench.transfers.resume(LOSS).is_empty() && !bench.transfers.has_parts_due());
    let (lack, mut sent) = (Lack { of: check(&bench.letter.bytes), parts: u8::MAX }, parts);
    while bench.transfers.review(|_, _| true).is_empty() {
        sent.extend(bench.transfers.resume(LOSS));
        bench.transfers.hear(NodeId(0), &[lack]);
    }
    let numbers = std::collections::BTreeSet::from_iter(sent.iter().map(|(_, part)| part.unwrap().index));
    assert!(numbers.len() == sent.len() && sent.len() < PARTS_SENT_MAX + 3 * NEEDED);
}
