//! Small incidents in which a crew is moved away from the unit that evacuates it, once or several times.
//!
//! The issuer is usually cut off, and the crew often has a newcomer of whom it has not heard. The main family draws all of
//! that together too seldom, and its other troubles then hide who had to be named.

use echelon_incident::{NodeId, Tier};
use echelon_scenario::{Scenario, generator};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::draft::{Choices, Draft};

const SHAPES: [[u32; 4]; 4] = [[2, 2, 1, 2], [2, 2, 2, 1], [2, 3, 1, 1], [2, 2, 2, 2]];
const LOAD: Choices = &[("commands_per_min", &["0"]), ("moves_per_h", &["0"]), ("events_per_s", &["0.1"])];
const LOST_DISK: Choices = &[("disk", &["\"old\"", "\"empty\""])];
const DURATION_S: u32 = 200;
/// By then the checker takes it as sure that a crew has heard a radio which joined it at the start.
const ORDER_AT_S: f64 = 80.0;

type Part = fn(&mut Story);

struct Story {
    draft: Draft,
    posts: &'static [&'static str],
    issuer: NodeId,
    crew: NodeId,
    team: NodeId,
    /// The name of the crew that is moved. It is an added one, or else `crew`.
    mover: String,
    /// A radio of that crew, which may have come from another.
    radio: String,
}

/// The seed's scenario, as the text of a file.
pub fn departure_text(seed: u64) -> String {
    let mut rng = generator(seed, "departures", 0);
    let shape = *SHAPES.choose(&mut rng).expect("there are shapes");
    let mut draft = Draft::new(rng, seed, shape, DURATION_S);
    let posts = draft.pick(&[&["ic"][..], &["ic", "ic2"], &["ic", "ic2"]]);
    draft.key("deputy", posts.len() > 1);
    draft.table("load", LOAD, 1.0);
    let radio = draft.device(NodeId::IC);
    let [_, crew, team, division, top] = Vec::from_iter(draft.tree.lineage(radio))[..] else { unreachable!() };
    let issuer = draft.pick(&[team, team, division, division, top]);
    let (mover, radio) = (draft.tree.name(crew), draft.tree.name(radio));
    let mut story = Story { draft, posts, issuer, crew, team, mover, radio };
    let parts: [(f64, Part); 9] = [
        (0.85, Story::cut_off),
        (0.7, Story::newcomer),
        (1.0, Story::evacuation),
        (1.0, Story::moves),
        (0.3, Story::warning),
        (0.3, Story::radio_out_of_range),
        (0.4, Story::restart),
        (0.2, Story::restart),
        (0.2, Story::team_goes_home),
    ];
    for (chance, part) in parts {
        if story.draft.rng.random_bool(chance) {
            story.if_valid(part);
        }
    }
    story.draft.finish()
}

impl Story {
    /// A step may name a unit that has yet to be added, or move one to where it is already.
    fn if_valid(&mut self, part: impl FnOnce(&mut Self)) {
        let before = self.draft.text.len();
        part(self);
        if self.draft.text.parse::<Scenario>().is_err() {
            self.draft.text.truncate(before);
        }
    }

    fn step(&mut self, after_order_s: f64, verb: &str, nodes: &[String]) {
        self.draft.begin_step(ORDER_AT_S + after_order_s, verb);
        self.draft.key("nodes", format_args!("{nodes:?}"));
    }

    fn on_the_radio(&mut self, after_order_s: f64, verb: &str) {
        self.draft.begin_step(ORDER_AT_S + after_order_s, verb);
        self.draft.word("nodes", &self.radio);
    }

    fn on_a_post(&mut self, after_order_s: f64, verb: &str, unit: String) {
        let post = self.draft.pick(self.posts);
        self.step(after_order_s, verb, &[unit]);
        self.draft.word("issuer", post);
    }

    fn name(&self, node: NodeId) -> String {
        self.draft.tree.name(node)
    }

    /// The issuer's relay is parted from the rest, alone or with some of the units below it that the crew is not in.
    fn cut_off(&mut self) {
        let (draft, issuer) = (&mut self.draft, self.issuer);
        let mut sides = [vec![draft.tree.name(issuer)], Vec::new()];
        sides[1].extend(self.posts.iter().map(|&post| post.to_owned()).filter(|post| *post != draft.tree.name(issuer)));
        for child in draft.tree.children(issuer) {
            let stays = !draft.tree.contains(child, self.crew) && draft.rng.random();
            sides[usize::from(!stays)].push(draft.tree.name(child));
        }
        let (before_s, after_s) = (draft.pick(&[1.0, 5.0, 30.0, 79.0]), draft.pick(&[10.0, 45.0, 45.0, 100.0]));
        draft.begin_step(ORDER_AT_S - before_s, "partition");
        draft.key("sides", format_args!("{sides:?}"));
        draft.key("for_s", before_s + after_s);
    }

    /// A radio walks in, or takes another's place, or comes with a new crew.
    fn newcomer(&mut self) {
        let at_s = self.draft.pick(&[-78.0, -78.0, -20.0, -3.0]);
        match self.draft.rng.random_range(0..4) {
            0 => self.on_the_radio(at_s, "replace"),
            1 => {
                self.on_a_post(at_s, "add_unit", self.name(self.team));
                self.draft.word("shape", "1");
                self.mover = format!("{}-c{}", self.name(self.team), self.draft.tree.children(self.team).count() + 1);
                self.radio = format!("{}-u1", self.mover);
            }
            _ => {
                let walker = self.draft.device(NodeId::IC);
                self.radio = self.name(walker);
                self.on_the_radio(at_s, "move");
                self.draft.word("to", &self.mover);
            }
        }
    }

    /// It is for a unit, an area of one, or a list of units and radios.
    fn evacuation(&mut self) {
        let (tree, issuer) = (&self.draft.tree, self.issuer);
        let units = Vec::from_iter(tree.lineage(self.crew).filter(|&unit| tree.contains(issuer, unit)));
        let (unit, other) = (self.draft.pick(&units), self.draft.device(issuer));
        let [unit, other] = [unit, other].map(|node| self.name(node));
        let (nodes, form) = match self.draft.rng.random_range(0..7) {
            0 | 1 => (vec![unit], None),
            2 => (vec![unit], Some(("area_share", "0.5"))),
            3 => (vec![unit], Some(("together", "true"))),
            4 => (vec![unit, other], Some(("together", "true"))),
            5 => (vec![self.radio.clone(), other], Some(("together", "true"))),
            _ => (vec![self.radio.clone()], None),
        };
        self.step(0.0, "command", &nodes);
        self.draft.word("issuer", &self.name(issuer));
        form.into_iter().for_each(|(key, value)| self.draft.key(key, value));
        let watcher = self.draft.pick(self.posts);
        if watcher != self.name(issuer) {
            self.draft.word("watched_on", watcher);
        }
        self.draft.some(&[("cancel_after_s", &["20", "90"]), ("expires_s", &["40"])], 0.08);
    }

    /// The crew and its team are moved, some of those times before the order.
    fn moves(&mut self) {
        let mut at_s = self.draft.pick(&[-70.0, -10.0, -0.5, 0.1, 3.0, 3.0, 8.0, 8.0]);
        for _ in 0..self.draft.pick(&[1, 1, 2, 3, 4]) {
            let unit = if self.draft.rng.random_bool(0.7) { self.mover.clone() } else { self.name(self.team) };
            self.if_valid(|story| {
                story.on_a_post(at_s, "move_unit", unit);
                story.draft.word("to", "any");
            });
            at_s += self.draft.pick(&[0.5, 2.0, 10.0, 30.0]);
        }
    }

    /// A radio of the team, which is itself cut off, sends the team a message.
    fn warning(&mut self) {
        let (sender, for_s) = (self.draft.device(self.team), self.draft.pick(&[10.0, 45.0]));
        self.step(-2.0, "cut", &[self.name(sender)]);
        self.draft.key("for_s", for_s);
        self.step(0.0, "say", &[self.name(sender)]);
        self.draft.word("to", Tier::Strike.name());
    }

    fn radio_out_of_range(&mut self) {
        let (at_s, verb) = (self.draft.pick(&[-2.0, 1.0]), self.draft.pick(&["cut", "kill"]));
        self.on_the_radio(at_s, verb);
        self.draft.some(&[("for_s", &["20", "70"])], 0.7);
    }

    fn restart(&mut self) {
        let (at_s, node) = (self.draft.pick(&[-5.0, 1.0, 12.0, 30.0, 50.0]), self.draft.pick(&[0, 1, 2, 3]));
        let node = self.name([self.issuer, self.crew, self.team, NodeId::IC][node]);
        self.step(at_s, "kill", &[node]);
        self.draft.some(&[("for_s", &["0.1", "3", "20"])], 1.0);
        self.draft.some(LOST_DISK, 0.3);
    }

    /// The team is retired after the moves. Its relay may have burnt, with the order.
    fn team_goes_home(&mut self) {
        let (team, has_burnt) = (self.name(self.team), self.draft.rng.random());
        if has_burnt {
            self.step(9.0, "kill", std::slice::from_ref(&team));
        }
        let at_s = self.draft.pick(&[20.0, 60.0]);
        self.step(at_s, "retire", &[team]);
        // A history goes by names, so it can't tell that the deputy has retired a radio which `ic` had just replaced.
        let post = if self.draft.text.contains("do = \"replace\"") { "ic" } else { self.draft.pick(self.posts) };
        self.draft.word("issuer", post);
        self.draft.key("gone", has_burnt);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A part that makes a scenario invalid is dropped, so one that always did would never be seen.
    #[test]
    fn every_part_comes_up_often() {
        let texts = Vec::from_iter((0..300).map(departure_text));
        let verbs = ["partition", "replace", "add_unit", "move", "command", "move_unit", "say", "kill", "retire"];
        let keys = ["together", "area_share", "watched_on", "gone = true"].map(str::to_owned);
        for mark in verbs.map(|verb| format!("do = {verb:?}")).into_iter().chain(keys) {
            assert!(texts.iter().filter(|text| text.contains(&mark)).count() >= 15, "{mark}");
        }
    }
}
