//! Every short story of rival issuers, a holder's own moves, replacements, restarts and lost disks, on whole nodes. The call
//! sign must end where the last word put it. `LAST_WORD_STEPS=4` searches deeper.

use echelon_api::{NewDevice, Request, Status};
use echelon_incident::{Credentials, NodeId};
use echelon_sim::{Cluster, Datagram, Micros, SECOND};
use echelon_suites::*;

/// More than the error in an age.
const BETWEEN_STEPS: Micros = 25 * SECOND;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    IcOrders,
    TeamOrders,
    HolderMoves,
    /// A ridge between the strike team and `ic` comes or goes.
    Ridge,
    SwitchOff,
    Restart,
    Restore,
    Wipe,
    Replace,
    ReplaceInNamedCrew,
}

use Step::*;

const STEPS: [Step; 10] =
    [IcOrders, TeamOrders, HolderMoves, Ridge, SwitchOff, Restart, Restore, Wipe, Replace, ReplaceInNamedCrew];

/// A radio outside the cluster is in range of every node, so it would find a way round the ridge.
struct InRange<'a> {
    radio: &'a mut Guest,
    beyond_ridge: Vec<NodeId>,
}

impl Outsider for InRange<'_> {
    fn seat(&self) -> NodeId {
        self.radio.seat()
    }

    fn exchange(&mut self, now: Micros, mut heard: Vec<Datagram>) -> Vec<(NodeId, Vec<u8>)> {
        heard.retain(|datagram| !self.beyond_ridge.contains(&datagram.from));
        let mut sent = self.radio.exchange(now, heard);
        sent.retain(|(to, _)| !self.beyond_ridge.contains(to));
        sent
    }
}

struct Story {
    cluster: Cluster,
    key: Credentials,
    radio: Guest,
    is_on: bool,
    backup: Image,
    has_ridge: bool,
    /// Where the last word leads.
    crew: String,
    /// Where the holder has moved it since the ridge came. That beats every order of `ic`'s until `ic` hears of it.
    unheard_move: Option<String>,
    /// Where `ic`, in ignorance of such a move, has enrolled a radio. That radio asks its holder.
    unheard_by_enrolment: bool,
}

impl Story {
    fn new(steps: usize) -> Self {
        let mut cluster = Cluster::ready(&format!("1x1x{}x1", steps + 1), 1);
        let (key, backup) = (cluster.authority().credentials(cluster.id(DEVICE)), cluster.disk(DEVICE));
        cluster.kill(DEVICE);
        let radio = Guest::with(&cluster, key.clone(), ELSEWHERE, backup.clone(), 0).unwrap();
        let (crew, unheard_move) = (CREW.to_owned(), None);
        Self {
            cluster,
            key,
            radio,
            is_on: true,
            backup,
            has_ridge: false,
            crew,
            unheard_move,
            unheard_by_enrolment: false,
        }
    }

    fn run_for(&mut self, span: Micros) {
        let beyond_ridge = ["ic", "d1"].iter().filter(|_| self.has_ridge).map(|unit| self.cluster.id(unit)).collect();
        let mut radio = InRange { radio: &mut self.radio, beyond_ridge };
        if self.is_on { radio.run_for(&mut self.cluster, span) } else { self.cluster.run_for(span) }
    }

    fn start(&mut self, disk: Image) {
        self.radio = Guest::with(&self.cluster, self.key.clone(), ELSEWHERE, disk, 0).unwrap();
        self.is_on = true;
    }

    /// A step that has a word leads to `crew`, as no other does.
    fn take(&mut self, step: Step, crew: String) {
        match step {
            IcOrders | TeamOrders => {
                let issuer = if step == IcOrders { "ic" } else { STRIKE };
                self.cluster.at(issuer).issue(reassignment(DEVICE, &crew));
                if step == TeamOrders || self.unheard_move.is_none() || self.unheard_by_enrolment {
                    self.crew = crew;
                }
            }
            HolderMoves => {
                if !self.is_on {
                    self.start(self.radio.image());
                }
                self.radio.call(place(&crew)).unwrap();
                (self.unheard_move, self.unheard_by_enrolment) = (self.has_ridge.then(|| crew.clone()), false);
                self.crew = crew;
            }
            Ridge if std::mem::replace(&mut self.has_ridge, true) => self.heal(),
            Ridge => _ = self.cluster.cut(STRIKE),
            SwitchOff => self.is_on = false,
            Restart => self.start(self.radio.image()),
            Restore => self.start(self.backup.clone()),
            Wipe => self.start(Image::new()),
            Replace | ReplaceInNamedCrew => {
                let named = (step == ReplaceInNamedCrew).then_some(crew);
                self.key = enrol(&mut self.cluster, NewDevice { crew: named.clone(), ..replacement(DEVICE) });
                self.unheard_by_enrolment =
                    named.is_none() && (self.unheard_by_enrolment || self.unheard_move.is_some());
                if let Some(crew) = named {
                    (self.crew, self.unheard_move) = (crew, None);
                }
                self.backup = Image::new();
                self.start(Image::new());
            }
        }
    }

    fn heal(&mut self) {
        self.cluster.heal();
        (self.has_ridge, self.unheard_move) = (false, None);
    }

    fn end(&mut self) -> Status {
        self.heal();
        if !self.is_on {
            self.start(self.radio.image());
        }
        self.run_for(MINUTE);
        let Ok(echelon_api::Reply::Status(status)) = self.radio.call(Request::Status) else { panic!() };
        status
    }
}

fn fault_in(steps: &[Step]) -> Option<String> {
    let mut story = Story::new(steps.len());
    for (index, &step) in steps.iter().enumerate() {
        story.run_for(BETWEEN_STEPS);
        story.take(step, format!("{STRIKE}-c{}", index + 2));
    }
    story.run_for(BETWEEN_STEPS);
    let Status { parent, maybe_crew, .. } = story.end();
    let orders = story.cluster.at("ic").standing();
    let (last, listed) = (Some(story.crew.clone()), Some(story.cluster.at("ic").member(DEVICE).crew));
    let is_right = listed == parent && (parent == last || (story.unheard_by_enrolment && maybe_crew == last));
    let is_misreported = |id: &String| {
        let roll = story.cluster.at("ic").roll_call(id);
        (roll.command.to == parent && roll.applied == 0) || (maybe_crew.is_none() && !roll.pending.is_empty())
    };
    let misreported: Vec<_> = orders.into_iter().filter(is_misreported).collect();
    (!is_right || !misreported.is_empty()).then(|| {
        let end = format!("in {parent:?}, listed in {listed:?}, asks of {maybe_crew:?}");
        format!("{steps:?}: {end}; want {last:?}; wrong roll calls: {misreported:?}")
    })
}

#[test]
#[ignore = "slow"]
fn every_story_ends_where_its_last_word_leads() {
    let length: u32 = std::env::var("LAST_WORD_STEPS").map_or(3, |steps| steps.parse().unwrap());
    let story = |number: usize| (0..length).map(|place| STEPS[number / STEPS.len().pow(place) % STEPS.len()]).collect();
    // A start before any word changes nothing.
    let begins_well = |steps: &Vec<Step>| ![Restart, Restore, Wipe].contains(&steps[0]);
    let stories: Vec<Vec<Step>> = (0..STEPS.len().pow(length)).map(story).filter(begins_well).collect();
    let faults: Vec<String> = std::thread::scope(|scope| {
        let shares = stories.chunks(stories.len().div_ceil(8));
        let play = |share: &[Vec<Step>]| share.iter().filter_map(|steps| fault_in(steps)).collect::<Vec<_>>();
        let threads: Vec<_> = shares.map(|share| scope.spawn(move || play(share))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(faults.is_empty(), "{} of {} stories:\n{}", faults.len(), stories.len(), faults.join("\n"));
}
