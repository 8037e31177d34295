//! Troubles that are aimed at a change to the tree, or at the command posts.

use echelon_incident::{NodeId, Tier};
use rand::Rng;

use super::draft::{COMMAND, Choices};
use super::plots::{LOST_DISK, mayday};
use super::season::{Novelty, Season};

type Plot = fn(&mut Season);

/// Each with what it needs.
pub(super) const PLOTS: [(Option<Novelty>, Plot); 13] = [
    (None, lone_change),
    (None, post_dies),
    (None, changed_unit_restarts),
    (Some(Novelty::Deputy), takeover),
    (Some(Novelty::Deputy), posts_apart),
    (Some(Novelty::AddUnit), arrival),
    (Some(Novelty::AddUnit), arrival),
    (Some(Novelty::MoveUnit), moved_behind_a_ridge),
    (Some(Novelty::MoveUnit), order_across_a_move),
    (Some(Novelty::MoveUnit), mayday_across_a_move),
    (Some(Novelty::Retire), retired_with_a_mayday),
    (Some(Novelty::Retire), left_behind),
    (Some(Novelty::ReplaceRelay), theft),
];

const OUTAGE: Choices = &[("for_s", &["0.1", "3", "20", "75"])];
/// From one step to another that is to meet it.
const ABOUT_THEN_S: [f64; 7] = [-5.0, -0.2, 0.0, 0.1, 0.5, 3.0, 15.0];
const LATER_S: [f64; 4] = [0.05, 0.5, 3.0, 20.0];

fn lone_change(season: &mut Season) {
    let (at_s, [post, _], unit) = (season.draft.moment(), season.posts(), season.unit(Tier::Division));
    season.change(at_s, post, unit);
    evacuate_about(season, at_s, post, "ic");
}

/// A post makes a change, perhaps unheard, and dies. It comes back on its own disk, an old one or none, and makes another.
fn post_dies(season: &mut Season) {
    let (at_s, [post, other], unit) = (season.draft.moment(), season.posts(), season.unit(Tier::Division));
    let (lives_s, dead_s) = (season.draft.pick(&[0.001, 0.05, 1.0, 10.0]), season.draft.pick(&[0.1, 3.0, 40.0]));
    if season.draft.rng.random_bool(0.3) {
        partition(season, at_s - 0.5, post, 0.0, lives_s + 0.5);
    }
    season.change(at_s, post, unit);
    named(season, at_s + lives_s, "kill", post);
    season.draft.key("for_s", dead_s);
    season.draft.some(LOST_DISK, 0.67);
    evacuate_about(season, at_s + lives_s, other, "ic");
    let (then_s, next) = (at_s + lives_s + dead_s + season.draft.pick(&LATER_S), season.unit(Tier::Division));
    let next = season.draft.pick(&[unit, next]);
    season.change(then_s, post, next);
    evacuate_about(season, then_s, post, "ic");
}

/// A unit that has just been changed restarts, or its parent or one of its radios does.
fn changed_unit_restarts(season: &mut Season) {
    let (at_s, [post, _], unit) = (season.draft.moment(), season.posts(), season.unit(Tier::Division));
    season.change(at_s, post, unit);
    let draft = &mut *season.draft;
    let near = [unit, draft.tree.parent(unit).expect("it is no post"), draft.device(unit)];
    let (then_s, victim) = (at_s + draft.pick(&ABOUT_THEN_S), draft.pick(&near));
    draft.step_on(then_s, "kill", &[victim]);
    draft.some(OUTAGE, 1.0);
    draft.some(LOST_DISK, 0.67);
    evacuate_about(season, then_s, post, "ic");
}

/// One post dies. The other orders everyone out, cancels an order of the dead one's, and clears a mayday.
fn takeover(season: &mut Season) {
    let (at_s, device) = (season.draft.moment() / 2.0, season.draft.device(NodeId::IC));
    let [dead, other] = season.draft.pick(&[["ic", "ic2"], ["ic", "ic2"], ["ic2", "ic"]]);
    let before_s = season.draft.pick(&LATER_S);
    cancelled_by(season, at_s - before_s, [dead, other], "ic");
    named(season, at_s, "kill", dead);
    season.draft.some(&[("for_s", &["3", "40", "100"])], 0.8);
    season.draft.some(LOST_DISK, 0.67);
    evacuate_about(season, at_s, other, "ic");
    let called_s = at_s + season.draft.pick(&ABOUT_THEN_S);
    mayday(season.draft, called_s, device);
    maybe_clear(season, called_s, other);
}

/// The posts are parted, each with some of the divisions. Both change the tree, often at the same unit, and give orders.
fn posts_apart(season: &mut Season) {
    let (at_s, unit) = (season.draft.moment() / 2.0, season.unit(Tier::Strike));
    let (for_s, device) = (season.draft.pick(&[8.0, 30.0, 100.0]), season.draft.device(unit));
    partition(season, at_s, "ic2", 0.5, for_s);
    mayday(season.draft, at_s, device);
    for post in season.posts() {
        let (then_s, other) = (at_s + season.draft.pick(&LATER_S[..3]), season.unit(Tier::Division));
        let unit = season.draft.pick(&[unit, unit, other]);
        season.change(then_s, post, unit);
        evacuate_about(season, then_s, post, "ic");
        maybe_clear(season, then_s, post);
    }
}

/// A unit is added, perhaps behind a ridge. A radio joins it, it calls for help, it is ordered out, and it may be changed in turn.
fn arrival(season: &mut Season) {
    let (at_s, [post, other], sibling) = (season.draft.moment() / 2.0, season.posts(), season.unit(Tier::Division));
    let parents = Vec::from_iter(season.draft.tree.lineage(sibling).skip(1));
    let parent = season.draft.pick(&parents);
    if parent != NodeId::IC && season.draft.rng.random_bool(0.3) {
        ridge(season, at_s, parent);
    }
    season.add(at_s, post, parent);
    let Some([unit, crew]) = season.last_added(parent) else { return };
    let above = season.draft.tree.name(parent);
    evacuate_about(season, at_s, &above, &above);
    for deed in 0..5 {
        let then_s = at_s + season.draft.pick(&LATER_S);
        let post = season.draft.pick(&[post, other]);
        match deed {
            _ if season.draft.rng.random() => {}
            0 => {
                named(season, then_s, "burst", &crew);
                season.draft.word("kind", "mayday");
            }
            1 => evacuate(season, then_s, &unit, &crew),
            2 => join(season, then_s, &crew),
            3 if season.has(Novelty::MoveUnit) && parent != NodeId::IC => season.move_unit(then_s, post, &unit, "any"),
            4 if season.has(Novelty::Retire) => season.step(then_s + 20.0, "retire", post, &unit),
            _ => {}
        }
    }
}

/// A unit is moved while it, or one of its two parents, is cut off. Both chains then order everyone out.
fn moved_behind_a_ridge(season: &mut Season) {
    let at_s = season.draft.moment() / 2.0;
    let units = transfer(season, at_s);
    let hidden = season.draft.pick(&[units[0], units[0], units[1], units[2]]);
    ridge(season, at_s, hidden);
    for parent in &units[1..] {
        let issuer = superior(season, *parent);
        evacuate_about(season, at_s, &issuer, &season.draft.tree.name(*parent));
    }
}

/// An order is on its way, or stands, as a unit is moved. Either chain may cancel it, and the unit may be moved back.
fn order_across_a_move(season: &mut Season) {
    let at_s = season.draft.moment();
    let [unit, old, new] = transfer(season, at_s);
    let device = season.draft.device(unit);
    let (target, chain) = (season.draft.pick(&[device, unit, old, new]), season.draft.pick(&[old, new]));
    let (issuer, canceller) = (superior(season, target), superior(season, chain));
    let (issued_s, target) = (at_s + season.draft.pick(&ABOUT_THEN_S[..5]), season.draft.tree.name(target));
    if season.draft.rng.random() {
        cancelled_by(season, issued_s, [&issuer, &canceller], &target);
    } else {
        evacuate(season, issued_s, &issuer, &target);
    }
    season.draft.some(&[("kind", &["\"notice\""])], 0.3);
    if season.draft.rng.random_bool(0.3) {
        let (back_s, [post, _]) = (at_s + season.draft.pick(&LATER_S), season.posts());
        season.move_unit(back_s, post, &season.draft.tree.name(unit), &season.draft.tree.name(old));
    }
}

fn mayday_across_a_move(season: &mut Season) {
    let at_s = season.draft.moment();
    let [unit, old, new] = transfer(season, at_s);
    let (called_s, device) = (at_s + season.draft.pick(&ABOUT_THEN_S), season.draft.device(unit));
    mayday(season.draft, called_s, device);
    let chain = season.draft.pick(&[old, new]);
    let clearer = superior(season, chain);
    maybe_clear(season, called_s, &clearer);
}

/// A unit is retired at about the time of a mayday and an evacuation, perhaps behind a ridge.
fn retired_with_a_mayday(season: &mut Season) {
    let (at_s, [post, other], unit) = (season.draft.moment(), season.posts(), season.unit(Tier::Division));
    if season.draft.rng.random() {
        ridge(season, at_s, unit);
    }
    season.step(at_s, "retire", post, &season.draft.tree.name(unit));
    let (called_s, device) = (at_s + season.draft.pick(&ABOUT_THEN_S), season.draft.device(unit));
    mayday(season.draft, called_s, device);
    evacuate_about(season, at_s, other, "ic");
    let cleared_s = season.draft.pick(&[called_s, at_s + 60.0]);
    maybe_clear(season, cleared_s, other);
}

/// A radio joins a crew, or leaves it, at about the time that the crew is retired.
fn left_behind(season: &mut Season) {
    let (at_s, [post, _], crew) = (season.draft.moment(), season.posts(), season.unit(Tier::Crew));
    if season.draft.rng.random() {
        ridge(season, at_s, season.draft.tree.parent(crew).expect("a crew has a team"));
    }
    let (then_s, name) = (at_s + season.draft.pick(&ABOUT_THEN_S), season.draft.tree.name(crew));
    if season.draft.rng.random_bool(0.7) {
        join(season, then_s, &name);
    } else {
        let leaver = season.draft.device(crew);
        season.draft.step_on(then_s, "move", &[leaver]);
        season.draft.word("to", "any");
    }
    season.step(at_s, "retire", post, &name);
    evacuate_about(season, at_s, post, "ic");
}

/// A stolen relay orders its unit out, cancels an order and clears a mayday, perhaps where the news has yet to come.
fn theft(season: &mut Season) {
    let (at_s, [post, _], unit) = (season.draft.moment() / 2.0, season.posts(), season.unit(Tier::Division));
    let (name, device) = (season.draft.tree.name(unit), season.draft.device(unit));
    if season.draft.rng.random_bool(0.4) {
        ridge(season, at_s, unit);
    }
    let (thief, then_s) = (format!("{name}@old"), at_s + season.draft.pick(&LATER_S));
    mayday(season.draft, at_s - 6.0, device);
    cancelled_by(season, at_s - 0.2, [&name, &thief], &name);
    season.step(at_s, "replace_relay", post, &name);
    evacuate(season, then_s, &thief, &name);
    maybe_clear(season, at_s, &thief);
    evacuate_about(season, at_s + 2.0, &name, &name);
}

/// Moves a unit, and gives it with its old parent and its new.
fn transfer(season: &mut Season, at_s: f64) -> [NodeId; 3] {
    let ((unit, new), [post, _]) = (season.transfer(), season.posts());
    season.move_unit(at_s, post, &season.draft.tree.name(unit), &season.draft.tree.name(new));
    [unit, season.draft.tree.parent(unit).expect("it is no post"), new]
}

/// A unit that may command the node at first.
fn superior(season: &mut Season, node: NodeId) -> String {
    let tree = &season.draft.tree;
    let units = Vec::from_iter(tree.lineage(node).filter(|&unit| tree.is_unit(unit)));
    match season.draft.pick(&units) {
        NodeId::IC => season.posts()[0].to_owned(),
        unit => season.draft.tree.name(unit),
    }
}

fn named(season: &mut Season, at_s: f64, verb: &str, node: &str) {
    season.draft.begin_step(at_s, verb);
    season.draft.word("nodes", node);
}

/// It begins a little before `at_s`.
fn ridge(season: &mut Season, at_s: f64, unit: NodeId) {
    let before_s = season.draft.pick(&[0.0, 2.0, 10.0]);
    season.draft.step_on(at_s - before_s, "cut", &[unit]);
    season.draft.some(&[("for_s", &["12", "30", "100"])], 0.9);
}

/// Parts a post from the other. Each division is on its side with this chance.
fn partition(season: &mut Season, at_s: f64, post: &str, chance: f64, for_s: f64) {
    let others = ["ic", "ic2"].into_iter().filter(|&other| other != post && season.has_deputy);
    let (draft, mut sides) = (&mut *season.draft, [others.map(str::to_owned).collect(), vec![post.to_owned()]]);
    for division in draft.tree.children(NodeId::IC) {
        sides[usize::from(draft.rng.random_bool(chance))].push(draft.tree.name(division));
    }
    draft.begin_step(at_s, "partition");
    draft.key("sides", format_args!("{sides:?}"));
    draft.key("for_s", for_s);
}

fn evacuate(season: &mut Season, at_s: f64, issuer: &str, target: &str) {
    season.step(at_s, "command", issuer, target);
    season.draft.some(COMMAND, 0.2);
}

fn evacuate_about(season: &mut Season, at_s: f64, issuer: &str, target: &str) {
    let then_s = at_s + season.draft.pick(&ABOUT_THEN_S);
    evacuate(season, then_s, issuer, target);
}

fn cancelled_by(season: &mut Season, at_s: f64, [issuer, canceller]: [&str; 2], target: &str) {
    season.step(at_s, "command", issuer, target);
    season.draft.some(&[("cancel_after_s", &["0.3", "5", "25"])], 1.0);
    season.draft.word("cancel_by", canceller);
}

fn maybe_clear(season: &mut Season, after_s: f64, clearer: &str) {
    if season.draft.rng.random() {
        let at_s = after_s + season.draft.pick(&LATER_S[1..]);
        named(season, at_s, "clear", clearer);
    }
}

fn join(season: &mut Season, at_s: f64, crew: &str) {
    let device = season.draft.device(NodeId::IC);
    season.draft.step_on(at_s, "move", &[device]);
    season.draft.word("to", crew);
}
