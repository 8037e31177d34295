//! An evacuation or a warning, a newcomer, a move on paper and faults, in every order. The newcomer's radio is off until the end.
//!
//! No reply may be an all-clear while the newcomer is bound and lacks the word, and one must come once all is healed.

use echelon_api::{Message, NewMessage, Request, body_of};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const SENDER: &str = "d1-s1-c2-u1";
const WALKER: &str = "d2-s1-c2-u1";
const ADDED: &str = "d1-s1-c3";

#[derive(Debug, Clone, Copy, PartialEq)]
enum Event {
    Give,
    Join,
    Move,
    /// The giver is cut off.
    Cut,
    Heal,
    Restart(&'static str),
    /// The newcomer's crew is retired, of which the newcomer does not hear.
    Retire,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Word {
    Evacuation,
    Warning,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Newcomer {
    /// It is enrolled by this post, in a crew that the post adds for it.
    InNewCrew(&'static str),
    Walker,
    /// It replaces a radio that has been off from the start.
    Heir,
}

#[derive(Debug, Clone, Copy)]
struct Plot {
    word: Word,
    newcomer: Newcomer,
    moves_team: bool,
}

impl Plot {
    fn crew(self) -> &'static str {
        if matches!(self.newcomer, Newcomer::InNewCrew(_)) { ADDED } else { CREW }
    }

    fn radio(self) -> &'static str {
        match self.newcomer {
            Newcomer::InNewCrew(_) => "d1-s1-c3-u1",
            Newcomer::Walker => WALKER,
            Newcomer::Heir => DEVICE,
        }
    }

    fn giver(self) -> &'static str {
        if self.word == Word::Evacuation { "d1" } else { SENDER }
    }
}

struct Run {
    plot: Plot,
    cluster: Cluster,
    id: Option<String>,
    key: Option<String>,
    joined_at: Option<u64>,
    has_moved: bool,
    is_bound: bool,
}

impl Run {
    fn new(plot: Plot, seed: u64) -> Self {
        let has_deputy = plot.newcomer == Newcomer::InNewCrew("ic2");
        let mut cluster = Cluster::changing("2x1x2x1", has_deputy, &[(STRIKE, "1")], seed);
        if plot.newcomer == Newcomer::Heir {
            cluster.kill(DEVICE);
        }
        cluster.run_for(10 * SECOND);
        let (id, key, joined_at) = (None, None, None);
        Self { plot, cluster, id, key, joined_at, has_moved: false, is_bound: false }
    }

    fn play(&mut self, event: Event) {
        let (cluster, plot) = (&mut self.cluster, self.plot);
        match event {
            Event::Give if plot.word == Word::Evacuation => self.id = Some(cluster.at("d1").evacuate("d1")),
            Event::Give => {
                let message = NewMessage { to: STRIKE.into(), text: "Spot fire below you".into() };
                self.id = Some(body_of!(Said)(cluster.call(SENDER, Request::Say { message, key: None }).unwrap()).id);
            }
            Event::Join => self.join(),
            Event::Move => {
                let (unit, parent) = if plot.moves_team { (STRIKE, "d2") } else { (plot.crew(), "d2-s1") };
                cluster.call("ic", transfer(unit, parent)).unwrap();
                cluster.relink(unit, parent);
                self.has_moved = true;
            }
            Event::Cut if plot.word == Word::Evacuation => cluster.partition([&["d1"], &["ic", STRIKE]]),
            Event::Cut => _ = cluster.cut(SENDER),
            Event::Heal => cluster.heal(),
            Event::Restart(node) => cluster.restart(node, StartDisk::Kept),
            Event::Retire => {
                cluster.call("ic", retirement(plot.crew(), false)).unwrap();
            }
        }
        let is_there = self.joined_at.is_some() || plot.newcomer == Newcomer::Heir;
        self.is_bound |= self.id.is_some() && is_there && !self.has_moved;
    }

    fn join(&mut self) {
        let (cluster, radio) = (&mut self.cluster, self.plot.radio());
        match self.plot.newcomer {
            Newcomer::InNewCrew(post) => {
                let key = key_from(cluster, post, addition(ADDED, STRIKE));
                self.key = Some(key_from(cluster, post, enrolment(newcomer(radio, ADDED))));
                cluster.arrive(ADDED);
                cluster.start_new(ADDED, &key);
            }
            Newcomer::Walker => {
                cluster.walk(radio, CREW);
                cluster.call(radio, place(CREW)).unwrap();
                cluster.expect("its crew has it", |cluster| cluster.at(CREW).summary(CREW).devices == 2);
                cluster.kill(radio);
            }
            Newcomer::Heir => self.key = Some(key_from(cluster, "ic", enrolment(replacement(radio)))),
        }
        self.joined_at = Some(cluster.now());
    }

    fn message_on(&mut self, node: &str) -> Option<Message> {
        self.cluster.call(node, Request::Message { id: self.id.clone()? }).ok().map(body_of!(Message))
    }

    /// Whether a node says that all have the word but the newcomer, which it does not count. An all-clear that is dated before the
    /// newcomer came says nothing of it.
    fn overlooks_newcomer(&mut self, node: &str) -> bool {
        match self.plot.word {
            Word::Evacuation => self.roll_call_on(node).is_some_and(|roll| {
                let dated = roll.targets_age_ms.map(|age| self.cluster.now().saturating_sub(1_000 * age));
                let is_counted = roll.applied_names.iter().flatten().any(|name| name == self.plot.radio());
                is_all_clear(&roll) && !is_counted && dated > self.joined_at.map(|at| at + SECOND)
            }),
            Word::Warning => self.message_on(node).is_some_and(|message| message.is_delivered()),
        }
    }

    fn roll_call_on(&mut self, node: &str) -> Option<echelon_api::RollCall> {
        let query = echelon_api::RollCallQuery { names: Some(true), ..Default::default() };
        self.cluster.call(node, Request::RollCall { id: self.id.clone()?, query }).ok().map(body_of!(RollCall))
    }

    fn is_all_clear_on(&mut self, node: &str) -> bool {
        match self.plot.word {
            Word::Evacuation => self.roll_call_on(node).is_some_and(|roll| is_all_clear(&roll)),
            Word::Warning => self.message_on(node).is_some_and(|message| message.is_delivered()),
        }
    }

    fn newcomer_has_word(&mut self) -> bool {
        let (radio, id) = (self.plot.radio(), self.id.clone().unwrap());
        match self.plot.word {
            Word::Evacuation => !self.cluster.at(radio).entries_for(&id).is_empty(),
            Word::Warning => self.message_on(radio).is_some(),
        }
    }

    fn watch(&mut self, seconds: u64, is_judged: bool) -> Result<(), String> {
        for _ in 0..4 * seconds {
            self.cluster.run_for(SECOND / 4);
            for node in [self.plot.giver(), "ic"] {
                if is_judged && self.is_bound && self.overlooks_newcomer(node) {
                    return Err(format!("a false all-clear on {node}"));
                }
            }
        }
        Ok(())
    }
}

fn is_all_clear(roll: &echelon_api::RollCall) -> bool {
    roll.partial.is_none() && !roll.stale && roll.pending.is_empty()
}

fn comes_before(events: &[Event], first: Event, second: Event) -> bool {
    let [first, second] = [first, second].map(|event| events.iter().position(|&it| it == event));
    first.zip(second).is_some_and(|(first, second)| first < second)
}

fn judge(plot: Plot, events: &[Event], seed: u64) -> Result<(), String> {
    let mut run = Run::new(plot, seed);
    // A warning's receipt has no date, so it is rightly an all-clear until the sender hears of a later newcomer.
    let is_judged = plot.word == Word::Evacuation || comes_before(events, Event::Join, Event::Give);
    for &event in events.iter().chain([&Event::Heal]) {
        run.play(event);
        run.watch(20, is_judged).map_err(|wrong| format!("{wrong} after {event:?}"))?;
    }
    match run.key.take() {
        Some(key) => run.cluster.start_new(plot.radio(), &key),
        None => run.cluster.start(plot.radio(), StartDisk::Kept),
    }
    run.cluster.run_for(40 * SECOND);
    let has_times = !events.iter().any(|event| matches!(event, Event::Restart(_)));
    match (run.is_bound, run.newcomer_has_word()) {
        (true, false) => return Err("the newcomer never got it".into()),
        (false, true) if has_times && plot.word == Word::Evacuation => return Err("it followed one too many".into()),
        _ => {}
    }
    let waiting = [plot.giver(), "ic"].into_iter().find(|node| !run.is_all_clear_on(node));
    waiting.map_or(Ok(()), |node| Err(format!("no all-clear on {node}")))
}

fn orders_of(events: &[Event]) -> Vec<Vec<Event>> {
    let Some((&first, rest)) = events.split_first() else { return vec![Vec::new()] };
    let with_first = |rest: Vec<Event>| (0..=rest.len()).map(move |at| [&rest[..at], &[first], &rest[at..]].concat());
    orders_of(rest).into_iter().flat_map(with_first).collect()
}

fn wrong_orders(word: Word, newcomer: Newcomer, moves_team: bool, faults: &[Event]) -> Vec<(Vec<Event>, String)> {
    let is_possible = |events: &Vec<Event>| {
        let needs_crew = !moves_team && matches!(newcomer, Newcomer::InNewCrew(_));
        let pairs = [(Event::Heal, Event::Cut), (Event::Retire, Event::Join), (Event::Retire, Event::Move)];
        let mut impossible = pairs.into_iter().chain(needs_crew.then_some((Event::Move, Event::Join)));
        !impossible.any(|(first, second)| comes_before(events, first, second))
    };
    let (plot, all) =
        (Plot { word, newcomer, moves_team }, [&[Event::Give, Event::Join, Event::Move], faults].concat());
    let orders = orders_of(&all).into_iter().filter(is_possible).zip(1..);
    orders.filter_map(|(events, seed)| judge(plot, &events, seed).err().map(|wrong| (events, wrong))).collect()
}

macro_rules! cases {
    ($($(#[$mark:meta])* $name:ident: $word:ident, $newcomer:expr, $moves_team:literal, [$($fault:expr),*];)*) => {$(
        #[test]
        $(#[$mark])*
        fn $name() {
            use {Event::*, Newcomer::*};
            assert_eq!(wrong_orders(Word::$word, $newcomer, $moves_team, &[$($fault),*]), []);
        }
    )*};
}

cases! {
    an_evacuation_and_an_added_crew: Evacuation, InNewCrew("ic"), false, [Cut, Heal];
    an_evacuation_and_an_added_crew_in_a_moved_team: Evacuation, InNewCrew("ic"), true, [Cut];
    an_evacuation_and_the_deputys_added_crew: Evacuation, InNewCrew("ic2"), false, [Cut];
    an_evacuation_and_a_walker: Evacuation, Walker, false, [Cut];
    an_evacuation_and_a_walker_in_a_moved_team: Evacuation, Walker, true, [Cut];
    #[ignore = "slow"]
    an_evacuation_and_a_walker_in_a_moved_team_through_a_heal: Evacuation, Walker, true, [Cut, Heal];
    an_evacuation_and_an_heir: Evacuation, Heir, false, [Cut];
    #[ignore = "slow"]
    an_evacuation_and_a_restart_of_its_issuer: Evacuation, InNewCrew("ic"), false, [Cut, Restart("d1")];
    #[ignore = "slow"]
    an_evacuation_and_a_restart_of_the_post: Evacuation, InNewCrew("ic"), false, [Cut, Restart("ic")];
    an_evacuation_and_a_retirement: Evacuation, Walker, false, [Cut, Retire];
    a_warning_and_an_added_crew: Warning, InNewCrew("ic"), false, [Cut, Heal];
    a_warning_and_a_walker: Warning, Walker, false, [Cut];
    a_warning_and_an_heir: Warning, Heir, false, [Cut];
    #[ignore = "slow"]
    a_warning_and_a_restart_of_its_team: Warning, InNewCrew("ic"), false, [Cut, Restart(STRIKE)];
    a_warning_and_a_retirement: Warning, Walker, false, [Cut, Retire];
}
