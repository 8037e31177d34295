//! What becomes of the tree and the roster in each shift, as changes that `ic` has truly signed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use echelon_incident::{Act, Amendment, Credentials, Edit, Held, IdSet, Newcomer, NodeId, Tier, Topology, TreeChange};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

const MOVED_SHARE: f64 = 0.1;
const RETIRED_SHARE: f64 = 0.02;
/// Of the moves, as in a scenario's load.
const FAR_SHARE: f64 = 0.25;

pub struct Season<'a> {
    pub ic: &'a Credentials,
    pub tree: Topology,
    /// These units stay as they are, so that the benchmark can run their nodes.
    pub spared: Vec<NodeId>,
    pub serving: IdSet,
    /// The shifts in which each device served.
    pub service: BTreeMap<NodeId, Range<u32>>,
    pub units_added: u64,
}

#[derive(Default)]
pub struct Shift {
    pub changes: Vec<Held>,
    pub enrolments: Vec<Amendment>,
    /// At its end, for each tier above the devices, each unit that has any, with those.
    pub members: [Vec<(NodeId, IdSet)>; 4],
}

impl Season<'_> {
    fn units(&self, within: NodeId, tier: Tier) -> Vec<NodeId> {
        self.tree.units_of_tier(within, tier).minus(self.tree.retired()).iter().map(NodeId).collect()
    }

    fn members(&self, unit: NodeId) -> IdSet {
        IdSet::union([self.tree.listed_in(unit), self.tree.spares_in(unit)]).intersection(&self.serving)
    }

    fn draw(&self, random: &mut StdRng, tier: Tier, share: f64) -> Vec<NodeId> {
        let all = self.units(self.tree.top(), tier);
        let count = (all.len() as f64 * share + random.random::<f64>()) as usize;
        all.choose_multiple(random, count).copied().filter(|unit| !self.spared.contains(unit)).collect()
    }

    /// All whom it awaits have saved it.
    fn sign(&self, unit: NodeId, act: Act) -> Held {
        let change = Arc::new(TreeChange::sign(&self.tree, unit, act, self.ic, &[]));
        Held { saved_by: change.awaited(), change }
    }

    fn add(&mut self, shift: &mut Shift, parent: NodeId, tier: Tier) -> NodeId {
        let unit = self.tree.free_unit_id(self.ic.node, tier, self.units_added).expect("a season leaves ids free");
        self.units_added += 1;
        let (act, _) = self.ic.for_new_unit(unit, parent, &format!("{} {}", tier.name(), self.units_added), None);
        shift.changes.push(self.sign(unit, act));
        unit
    }

    pub fn live(&mut self, number: u32, shifts: u32, random: &mut StdRng) -> Shift {
        let (mut shift, top) = (Shift::default(), self.tree.top());
        let divisions = self.units(top, Tier::Division).into_iter().chain([top]);
        let teams = BTreeMap::from_iter(divisions.map(|division| (division, self.units(division, Tier::Strike))));
        for crew in self.draw(random, Tier::Crew, MOVED_SHARE) {
            let within = if random.random_bool(FAR_SHARE) { top } else { self.tree.division_of(crew) };
            let team = teams[&within].choose(random).filter(|&&team| Some(team) != self.tree.parent(crew));
            shift.changes.extend(team.map(|&team| self.sign(crew, self.tree.act_to_move(crew, team))));
        }
        self.tree = self.tree.with_changes(shift.changes.clone());
        let moves = shift.changes.len();

        for team in self.draw(random, Tier::Strike, RETIRED_SHARE) {
            let (units, devices) = (self.tree.units_in(team), self.members(team));
            let relief = self.add(&mut shift, self.tree.division_of(team), Tier::Strike);
            for old_crew in self.units(team, Tier::Crew) {
                let crew = self.add(&mut shift, relief, Tier::Crew);
                for (seat, device) in
                    (1..=self.members(old_crew).len()).zip(self.tree.spares_in(crew).iter().map(NodeId))
                {
                    let (name, kind) = (format!("Engine {}-{seat}", self.units_added), "handheld".to_owned());
                    let (capabilities, replaces, moves) = Default::default();
                    let newcomer = Newcomer { device, name, kind, capabilities, replaces, moves };
                    shift.enrolments.push(Amendment::sign(Edit::Enrol(newcomer.into()), self.ic));
                    self.service.insert(device, number..shifts);
                    self.serving.insert(device.0);
                }
            }
            devices
                .iter()
                .for_each(|device| _ = self.service.entry(NodeId(device)).and_modify(|it| it.end = number + 1));
            self.serving = self.serving.minus(&devices);
            shift.changes.push(self.sign(team, self.tree.act_to_retire(units, devices, false)));
        }
        self.tree = self.tree.with_changes(shift.changes[moves..].to_vec());
        shift.members = [Tier::Ic, Tier::Division, Tier::Strike, Tier::Crew].map(|tier| {
            let all = self.units(top, tier).into_iter().map(|unit| (unit, self.members(unit)));
            all.filter(|(_, members)| !members.is_empty()).collect()
        });
        shift
    }
}
