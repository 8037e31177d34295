//! One shift's part of the record at `ic`: its orders with their receipts and answers, and its losses of contact.

use echelon_crdt::{Action, IdSet, Receipts, StreamId};
use echelon_incident::{NodeId, Tier};
use echelon_node::rows::{Fact, Wording};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::shifts::Shift;

pub const SHIFT_MS: u64 = 12 * 3_600_000;
/// For an incident of 40,000.
const ORDERS: f64 = 1_000.0;
/// Of a hundred orders, how many are for a node of each tier.
const TARGETS: [(Tier, u32); 5] =
    [(Tier::Ic, 1), (Tier::Division, 4), (Tier::Strike, 15), (Tier::Crew, 40), (Tier::Device, 40)];
const CANCELLED_SHARE: f64 = 0.1;

/// Each with its ms into the shift.
pub type Facts = Vec<(u64, Fact, IdSet)>;

/// The devices come in a random order, within a time that has so many tenths of a second.
fn scatter(facts: &mut Facts, random: &mut StdRng, (at, tenths): (u64, usize), fact: &Fact, devices: &IdSet) {
    let mut parts = vec![IdSet::default(); tenths];
    devices.iter().for_each(|device| _ = parts[random.random_range(0..tenths)].insert(device));
    let timed = (at..).step_by(100).zip(parts).filter(|(_, part)| !part.is_empty());
    facts.extend(timed.map(|(at, part)| (at, fact.clone(), part)));
}

pub fn facts_of(shift: &Shift, epoch: u32, scale: f64, random: &mut StdRng) -> Facts {
    let of_tree = shift.changes.iter().filter_map(|held| Fact::of_tree_change(&held.change));
    let of_roster = shift.enrolments.iter().flat_map(Fact::of_amendment).filter(|(_, devices)| !devices.is_empty());
    let mut facts = Facts::from_iter(of_tree.chain(of_roster).zip(0..).map(|((fact, nodes), at)| (at, fact, nodes)));
    for (_, devices) in &shift.members[Tier::Strike as usize] {
        let at = random.random_range(0..SHIFT_MS - 600_000);
        facts
            .extend([(at, false), (at + 599_000, true)].map(|(at, is_on)| (at, Fact::Contact(is_on), devices.clone())));
    }
    for number in 1..=(ORDERS * scale).ceil() as u32 {
        let (tier, _) = *TARGETS.choose_weighted(random, |(_, weight)| *weight).expect("there are weights");
        let (mut target, mut devices) =
            shift.members[tier.min(Tier::Crew) as usize].choose(random).expect("a unit").clone();
        if tier == Tier::Device {
            target = NodeId(devices.iter().choose(random).expect("it has a device"));
            devices = IdSet::of(target.0);
        }
        let id = StreamId { issuer: NodeId::IC, epoch, incarnation: [1; 4] }.command(number);
        let order = Wording::new(id, &Action::Evacuate, "Fall back to drop point 12 by the east road", Some(3_600));
        let at = random.random_range(0..SHIFT_MS - 120_000);
        facts.push((at, Fact::Order(order.clone()), IdSet::of(target.0)));
        facts.push((at, Fact::Listed(order, Receipts::LISTED), devices.clone()));
        scatter(&mut facts, random, (at + 300, 7), &Fact::Receipt(id, Receipts::APPLIED), &devices);
        scatter(
            &mut facts,
            random,
            (at + 3_000, 300),
            &Fact::Answer { id, is_unable: false, text: String::new() },
            &devices,
        );
        if random.random_bool(CANCELLED_SHARE) {
            facts.push((at + 60_000, Fact::Cancelled { id, target, by: NodeId::IC }, devices.clone()));
            scatter(&mut facts, random, (at + 60_300, 7), &Fact::Receipt(id, Receipts::ENDED), &devices);
        }
    }
    facts.sort_by_key(|&(at, ..)| at);
    facts
}
