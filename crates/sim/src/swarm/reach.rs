//! Adds bridges, repeaters and strays to a drawn scenario, each with traffic that has to cross them.

use echelon_incident::{NodeId, Tier};
use echelon_scenario::{Scenario, generator};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::draft::{Choices, Draft};

const PLOTS_MAX: u32 = 3;
const DEPUTY_CHANCE: f64 = 0.3;
const LONG: Choices = &[("for_s", &["20", "75", "130"])];
const BRIEF: Choices = &[("for_s", &["0.1", "3", "20", "75"])];
const DISK: Choices = &[("disk", &["\"empty\"", "\"old\""])];
const EVACUATION: Choices = &[("cancel_after_s", &["0.3", "8", "30"]), ("replace_after_s", &["2", "20"])];
/// From the start of a plot.
const LATER_S: [f64; 6] = [-2.73, 0.27, 3.27, 14.27, 25.27, 45.27];

struct Reach {
    draft: Draft,
    repeaters: u32,
    posts: &'static [&'static str],
}

/// `text` is a valid scenario, on links or on nets.
pub fn with_reach(seed: u64, text: &str) -> String {
    let plain: Scenario = text.parse().expect("the swarm draws valid scenarios");
    let mut draft = Draft::amending(generator(seed, "swarm reach", 0), &plain, text, |_, _| {});
    let (repeaters, adds_deputy) = (draft.pick(&[0, 1, 1, 2]), !plain.deputy && draft.rng.random_bool(DEPUTY_CHANCE));
    draft.text.insert_str(0, &format!("repeaters = {repeaters}\n{}", if adds_deputy { "deputy = true\n" } else { "" }));
    let posts: &[_] = if plain.deputy || adds_deputy { &["ic", "ic2"] } else { &["ic"] };
    let has_crew_nets = plain.net.is_some_and(|nets| nets.runs(Tier::Crew));
    let mut reach = Reach { draft, repeaters, posts };
    let on_links: &[fn(&mut Reach, f64)] = &[Reach::ridge, Reach::ridge, Reach::ridge, Reach::lost_radio];
    let on_nets: &[fn(&mut Reach, f64)] = &[Reach::ridge, Reach::strays, Reach::strays, Reach::crew_away];
    for _ in 0..reach.draft.rng.random_range(1..=PLOTS_MAX) {
        let at_s = (reach.draft.moment() / 2.0).floor();
        reach.draft.pick(if has_crew_nets { on_nets } else { on_links })(&mut reach, at_s);
    }
    reach.draft.finish()
}

impl Reach {
    /// A unit is cut off, and one or two of its relays then hear others.
    fn ridge(&mut self, at_s: f64) {
        let unit = self.of_tier(NodeId::IC, &[Tier::Division, Tier::Strike, Tier::Strike, Tier::Crew]);
        self.begin(at_s, "cut", &[unit]);
        for _ in 0..self.draft.pick(&[1, 1, 2]) {
            let tiers = &Tier::ALL[self.draft.tree.tier(unit) as usize..=Tier::Crew as usize];
            let (near, far) = (self.of_tier(unit, tiers), self.far_end(unit));
            self.bridge(at_s, &[near], &far);
        }
        self.traffic(at_s, unit, &[]);
    }

    /// A device with links of its own hears only one relay.
    fn lost_radio(&mut self, at_s: f64) {
        let device = self.draft.device(NodeId::IC);
        self.begin(at_s, "cut", &[device]);
        let far = self.far_end(device);
        self.bridge(at_s, &[device], &far);
        self.traffic(at_s, self.crew_of(device), &[device]);
    }

    /// One or two hear only their mates, who have troubles of their own.
    fn strays(&mut self, at_s: f64) {
        let crew = self.of_tier(NodeId::IC, &[Tier::Crew]);
        let (members, count) = (Vec::from_iter(self.draft.tree.children(crew)), self.draft.pick(&[1, 1, 2]));
        let strays = Vec::from_iter(members.choose_multiple(&mut self.draft.rng, count).copied());
        self.begin(at_s, "stray", &strays);
        if self.draft.rng.random_bool(0.5) {
            let victim = if self.draft.rng.random_bool(0.3) { crew } else { self.draft.device(crew) };
            self.trouble(at_s, &self.draft.tree.name(victim));
        }
        self.traffic(at_s, crew, &strays);
    }

    /// A whole crew is out of range of its relays. A repeater may hear some of it.
    fn crew_away(&mut self, at_s: f64) {
        let crew = self.of_tier(NodeId::IC, &[Tier::Crew]);
        let members = Vec::from_iter(self.draft.tree.children(crew));
        // The first may have an order that the others lack.
        let (first, others) = members.split_at(1);
        let lead_s = self.draft.pick(&[0.0, 0.0, 6.0]);
        self.begin(at_s, "stray", others);
        self.begin(at_s + lead_s, "stray", first);
        if let Some(repeater) = self.repeater().filter(|_| self.draft.rng.random_bool(0.7)) {
            let heard = self.draft.pick(&[first, &members, &members]).to_vec();
            self.bridge(at_s, &heard, &repeater);
        }
        self.traffic(at_s, crew, &[]);
    }

    /// It lasts, is a short pass, or comes and goes. Its far end may have a trouble meanwhile.
    fn bridge(&mut self, began_s: f64, nodes: &[NodeId], to: &str) {
        let at_s = began_s + self.draft.pick(&[0.0, 5.0, 15.0, 30.0]);
        self.add(|draft| {
            draft.step_on(at_s, "bridge", nodes);
            draft.word("to", to);
            match draft.rng.random_range(0..4) {
                0 => {}
                1 => {
                    let (for_s, gap_s) = (draft.pick(&[1.0, 4.0, 10.0]), draft.pick(&[0.5, 3.0, 12.0]));
                    draft.key("for_s", for_s);
                    draft.repeat(for_s + gap_s, 20);
                }
                _ => draft.some(&[("for_s", &["5", "25", "25", "75"])], 1.0),
            }
        });
        if self.draft.rng.random_bool(0.3) {
            let post = self.draft.pick(self.posts);
            let victim = self.draft.pick(&[to, to, post]);
            self.trouble(at_s, victim);
        }
    }

    fn trouble(&mut self, began_s: f64, victim: &str) {
        let (at_s, verb) = (self.later(began_s).floor(), self.draft.pick(&["kill", "kill", "pause", "cut"]));
        self.add(|draft| {
            draft.begin_step(at_s, verb);
            draft.word("nodes", victim);
            draft.some(BRIEF, 0.85);
            draft.some(DISK, if verb == "kill" { 0.5 } else { 0.0 });
        });
    }

    /// Evacuations that bind a unit, and some of what its people may do. `lost` are those who do it, by default any.
    fn traffic(&mut self, began_s: f64, unit: NodeId, lost: &[NodeId]) {
        let superiors = Vec::from_iter(self.draft.tree.lineage(unit));
        for _ in 0..self.draft.pick(&[1, 2, 3]) {
            let (at_s, target, post) = (self.later(began_s), self.draft.pick(&superiors), self.draft.pick(self.posts));
            let own = self.draft.rng.random_bool(0.3).then(|| self.draft.tree.name(target));
            self.add(|draft| {
                draft.step_on(at_s, "command", &[target]);
                draft.word("issuer", own.as_deref().unwrap_or(post));
                draft.some(EVACUATION, 0.3);
            });
        }
        let deeds = [
            ("burst", "kind", "mayday", 0.7),
            ("answer", "reply", self.draft.pick(&["safe", "accepted", "unable"]), 0.4),
            ("say", "to", self.draft.pick(&["crew", "ic"]), 0.3),
            ("move", "to", "any", 0.4),
        ];
        for (verb, key, value, chance) in deeds {
            let any = self.draft.device(unit);
            let (at_s, device) = (self.later(began_s), lost.choose(&mut self.draft.rng).copied().unwrap_or(any));
            if self.draft.rng.random_bool(chance) {
                self.add(|draft| {
                    draft.step_on(at_s, verb, &[device]);
                    draft.word(key, value);
                });
            }
        }
    }

    fn begin(&mut self, at_s: f64, verb: &str, nodes: &[NodeId]) {
        self.add(|draft| {
            draft.step_on(at_s, verb, nodes);
            draft.some(LONG, 0.6);
        });
    }

    /// Leaves out a step that the rest of the scenario rules out.
    fn add(&mut self, step: impl FnOnce(&mut Draft)) {
        let before = self.draft.text.len();
        step(&mut self.draft);
        if self.draft.text.parse::<Scenario>().is_err() {
            self.draft.text.truncate(before);
        }
    }

    /// A repeater, a unit above the one that is lost, or any relay.
    fn far_end(&mut self, lost: NodeId) -> String {
        let superiors = Vec::from_iter(self.draft.tree.lineage(lost).skip(1));
        let (superior, any) = (self.draft.pick(&superiors), self.draft.unit());
        let is_for_repeater = self.draft.rng.random_bool(0.5);
        let relay = self.draft.pick(&[superior, any, any]);
        self.repeater().filter(|_| is_for_repeater).unwrap_or_else(|| self.draft.tree.name(relay))
    }

    fn repeater(&mut self) -> Option<String> {
        (self.repeaters > 0).then(|| format!("r{}", self.draft.rng.random_range(1..=self.repeaters)))
    }

    fn of_tier(&mut self, under: NodeId, tiers: &[Tier]) -> NodeId {
        let tier = self.draft.pick(tiers);
        NodeId(self.draft.rng.random_range(self.draft.tree.ids_below(under, tier)))
    }

    fn crew_of(&self, device: NodeId) -> NodeId {
        self.draft.tree.parent(device).expect("a device has a crew")
    }

    fn later(&mut self, began_s: f64) -> f64 {
        began_s + self.draft.pick(&LATER_S)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::swarm::{on_nets, scenario_text};

    /// A step that makes a scenario invalid is dropped, so one that always did would never be seen.
    #[test]
    fn every_seed_is_valid_and_each_way_of_reaching_comes_up_often() {
        let on_links = Vec::from_iter((0..100).map(|seed| with_reach(seed, &scenario_text(seed))));
        let on_nets = Vec::from_iter((0..100).map(|seed| with_reach(seed, &on_nets(seed, &scenario_text(seed)))));
        assert!(on_links.iter().chain(&on_nets).all(|text| text.parse::<Scenario>().is_ok()));
        let marks = ["to = \"r1\"", "times = 20", "nodes = \"r1\"", "\"answer\"", "\"say\"", "replace_after_s"];
        for (texts, mark) in marks.map(|mark| (&on_links, mark)).into_iter().chain([(&on_nets, "\"stray\"")]) {
            let count = texts.iter().filter(|text| text.contains(mark)).count();
            assert!(count >= 5, "{count} have {mark}");
        }
    }
}
