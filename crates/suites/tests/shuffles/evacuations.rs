//! A cut-off division gives an evacuation while a crew is moved out of it. The crew's radios are off, so a roll call names as pending
//! exactly those whom the order binds. The subjects are the division, and a deputy that was off throughout.

use echelon_api::{Area, NewCommand, Partial, RollCall};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

use crate::records::Records;
use crate::replay::Subject;

/// They are enrolled in the crew before the division is cut off, and after.
const KNOWN: &str = "Known";
const UNKNOWN: &str = "Unknown";
/// It moves itself into the crew, unheard by that, and is switched off.
const WALKER: &str = "d2-s2-c1-u1";
const ONE_MOVE: &[(&str, &str)] = &[(CREW, "d2-s1")];
const SEVERAL_MOVES: [&[(&str, &str)]; 3] = [
    &[(STRIKE, "d2"), (CREW, "d2-s1")],
    &[(CREW, "d1-s2"), (CREW, "d2-s1"), (CREW, "d2-s2")],
    &[(CREW, "d2-s1"), (CREW, STRIKE), (STRIKE, "d2")],
];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Audience {
    Unit,
    List,
    Names,
    Area,
}

impl Audience {
    fn order(self) -> NewCommand {
        let list = |names: [&str; 2]| NewCommand { targets: names.map(str::to_owned).into(), ..evacuation("") };
        let ring = vec![[-112.1, 39.9], [-111.9, 39.9], [-111.9, 40.0], [-112.1, 40.0], [-112.1, 39.9]];
        match self {
            Self::Unit => evacuation(STRIKE),
            Self::List => list([STRIKE, "d1-s2-c1-u1"]),
            Self::Names => list([DEVICE, KNOWN]),
            Self::Area => NewCommand { area: Some(Area { coordinates: vec![ring] }), ..evacuation("d1") },
        }
    }

    /// Those of the moved crew whom it binds.
    fn followed(self) -> &'static [&'static str] {
        if self == Self::Names { &[KNOWN, DEVICE] } else { &[KNOWN, UNKNOWN, DEVICE] }
    }
}

/// Whom a roll call names, and what it waits for.
#[derive(Debug, PartialEq)]
struct Roll {
    targets: u64,
    pending: Vec<String>,
    applied: Vec<String>,
    left: Vec<String>,
    in_doubt: Vec<String>,
    partial: Option<Partial>,
    stale: bool,
}

impl From<RollCall> for Roll {
    fn from(roll: RollCall) -> Self {
        let RollCall { targets, pending, applied_names, left, maybe_left, maybe_targets, partial, stale, .. } = roll;
        let (applied, in_doubt) = (applied_names.unwrap(), [maybe_left, maybe_targets].concat());
        Self { targets, pending, applied, left, in_doubt, partial, stale }
    }
}

impl Roll {
    fn is_whole(&self) -> bool {
        self.partial.is_none() && !self.stale
    }

    fn awaits(&self, names: &[&str]) -> bool {
        names.iter().all(|&name| self.pending.iter().any(|pending| pending == name))
    }
}

struct History {
    cluster: Cluster,
    id: String,
    subject: Subject,
    records: Records,
}

fn play(audience: Audience, moves: &[(&str, &str)], subject: &'static str) -> History {
    play_with(audience, moves, subject, false)
}

/// With a walker, the crew has departed before the radio's card comes out of its old crew.
fn play_with(audience: Audience, moves: &[(&str, &str)], subject: &'static str, has_walker: bool) -> History {
    let (mut cluster, mut records) = (Cluster::changing("2x2x1x1", true, &[], 1), Records::default());
    cluster.run_for(20 * SECOND);
    let deputys_disk = cluster.disk("ic2");
    ["ic2", DEVICE].iter().for_each(|node| cluster.kill(node));
    enrol(&mut cluster, newcomer(KNOWN, CREW));
    cluster.run_for(20 * SECOND);
    cluster.partition([&["d1"], &["ic", "ic2", STRIKE, "d1-s2"]]);
    enrol(&mut cluster, newcomer(UNKNOWN, CREW));
    if has_walker {
        cluster.cut(WALKER);
        cluster.call(WALKER, place(CREW)).unwrap();
        cluster.kill(WALKER);
    }
    let id = cluster.at("d1").issue(audience.order());
    for &(unit, parent) in moves {
        cluster.call("ic", transfer(unit, parent)).unwrap();
        cluster.relink(unit, parent);
        cluster.run_for(40 * SECOND);
        records.collect(&mut cluster, "ic", "ic2");
    }
    let disk = if subject == "d1" { cluster.disk("d1") } else { deputys_disk };
    cluster.kill(subject);
    cluster.heal();
    if has_walker {
        // Nothing may bring it the order, which would end the wait for it.
        cluster.cut("d2");
        cluster.start(WALKER, StartDisk::Kept);
        cluster.run_for(MINUTE);
        cluster.kill(WALKER);
        cluster.heal();
    }
    cluster.run_for(MINUTE);
    records.collect(&mut cluster, "ic", "ic2");
    History { cluster, id, subject: Subject { name: subject, source: "ic", disk }, records }
}

fn has_the_same_roll_call_in_every_order(audience: Audience) {
    for subject in ["d1", "ic2"] {
        let History { cluster, id, subject, records } = play(audience, ONE_MOVE, subject);
        let roll = subject.answers(&cluster, records.in_every_order(), |it| Roll::from(it.node.roll_call(&id)));
        assert!(roll.awaits(audience.followed()) && roll.left.is_empty(), "{} has {roll:?}", subject.name);
        assert_eq!(roll.awaits(&[UNKNOWN]), audience != Audience::Names, "{} has {roll:?}", subject.name);
    }
}

#[test]
#[ignore = "slow"]
fn an_evacuation_of_a_unit_binds_the_same_radios_in_every_order() {
    has_the_same_roll_call_in_every_order(Audience::Unit);
}

#[test]
#[ignore = "slow"]
fn an_evacuation_of_a_list_binds_the_same_radios_in_every_order() {
    has_the_same_roll_call_in_every_order(Audience::List);
}

#[test]
#[ignore = "slow"]
fn an_evacuation_by_name_binds_the_same_radios_in_every_order() {
    has_the_same_roll_call_in_every_order(Audience::Names);
}

#[test]
#[ignore = "slow"]
fn an_evacuation_of_an_area_binds_the_same_radios_in_every_order() {
    has_the_same_roll_call_in_every_order(Audience::Area);
}

fn each_history(moves: &[&[(&str, &str)]], test: impl Fn(Audience, &dyn Fn() -> History)) {
    for audience in [Audience::Unit, Audience::List, Audience::Names, Audience::Area] {
        for (moves, subject) in moves.iter().flat_map(|moves| [(moves, "d1"), (moves, "ic2")]) {
            println!("{audience:?} on {subject}, after {moves:?}");
            test(audience, &|| play(audience, moves, subject));
        }
    }
}

#[test]
#[ignore = "slow"]
fn after_several_moves_an_evacuation_binds_the_same_radios_in_shuffled_orders() {
    each_history(&SEVERAL_MOVES, |audience, play| {
        let History { cluster, id, subject, records } = play();
        let orders = [records.in_order()].into_iter().chain((0..24).map(|seed| records.shuffled(seed)));
        let roll = subject.answers(&cluster, orders, |it| Roll::from(it.node.roll_call(&id)));
        assert!(roll.awaits(audience.followed()) && roll.left.is_empty(), "{roll:?}");
    });
}

/// A post's addition to the departure is among the records, or else the subject must work it out from the radio's card.
#[test]
fn a_radio_that_its_crew_never_heard_is_bound_in_shuffled_orders() {
    for (moves, subject) in [ONE_MOVE, SEVERAL_MOVES[0]].into_iter().flat_map(|it| [(it, "d1"), (it, "ic2")]) {
        for has_addition in [true, false] {
            println!("on {subject}, after {moves:?}, with the addition: {has_addition}");
            let History { cluster, id, subject, mut records } = play_with(Audience::Unit, moves, subject, true);
            if !has_addition {
                records.drop_word_of(cluster.id(WALKER));
            }
            let orders = [records.in_order()].into_iter().chain((0..24).map(|seed| records.shuffled(seed)));
            let roll = subject.answers(&cluster, orders, |it| Roll::from(it.node.roll_call(&id)));
            assert!(roll.awaits(&[WALKER, DEVICE]) && roll.left.is_empty(), "bug 3281: {roll:?}");
        }
    }
}

/// An earlier release kept only a crew's last move, and its orders name no departures.
#[test]
fn an_evacuation_follows_a_crew_that_was_moved_in_and_out_before_an_upgrade_unknown_to_its_issuer() {
    let (crew, radio) = ("d2-s1-c1", "d2-s1-c1-u1");
    let History { cluster, id, subject, mut records } = play(Audience::Unit, &[(crew, STRIKE), (crew, "d2-s2")], "d1");
    records.convert(&cluster, cluster.id(crew));
    let roll = subject.answers(&cluster, [records.in_order()].into_iter(), |it| Roll::from(it.node.roll_call(&id)));
    assert!(roll.awaits(&[radio]), "bug 3280: {roll:?}");
}

/// A roll call is whole only on a node that hears the crews. So each shuffled disk goes back into a history of its own.
#[test]
#[ignore = "slow"]
fn back_among_the_others_a_roll_call_comes_to_be_whole_with_the_same_names_and_never_without_them() {
    each_history(&[ONE_MOVE, SEVERAL_MOVES[0]], |audience, play| {
        let rolls = [0, 1, 2].map(|seed| {
            let History { mut cluster, id, subject, records } = play();
            let disk = subject.replay(&cluster, &records.shuffled(seed)).into_disk();
            let mut node = Guest::start(&cluster, subject.name, cluster.id(subject.name), disk, 0).unwrap();
            node.expect(&mut cluster, "a whole roll call", |node, _| {
                let Ok(echelon_api::Reply::RollCall(roll)) = node.call(roll_call_of(&id)) else { return false };
                Roll::from(roll).is_whole()
            });
            let first = Roll::from(node.roll_call(&id));
            assert!(first.awaits(audience.followed()), "{first:?}");
            node.run_for(&mut cluster, 30 * SECOND);
            Roll::from(node.roll_call(&id))
        });
        assert!(rolls[0].is_whole() && rolls[0].awaits(audience.followed()), "{rolls:?}");
        assert!(rolls.iter().all(|roll| *roll == rolls[0]), "{rolls:#?}");
    });
}

fn roll_call_of(id: &str) -> echelon_api::Request {
    let query = echelon_api::RollCallQuery { names: Some(true), ..Default::default() };
    echelon_api::Request::RollCall { id: id.to_owned(), query }
}
