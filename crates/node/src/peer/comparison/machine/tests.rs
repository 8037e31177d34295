use std::collections::{BTreeMap, VecDeque};

use echelon_crdt::fingerprint;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::peer::comparison::probe::mark_of;
use crate::wire::Form;

/// One end's records: in each section, the places that it holds.
#[derive(Default, Clone, PartialEq, Debug)]
struct Records(BTreeMap<Section, BTreeSet<u32>>);

impl Records {
    fn of(section: Section, places: impl IntoIterator<Item = u32>) -> Self {
        Self([(section, places.into_iter().collect())].into())
    }

    fn list(&self, section: Section, places: Range<u64>) -> Vec<Record> {
        let held = self.0.get(&section).into_iter().flatten().filter(|&&place| places.contains(&place.into()));
        held.map(|&place| Record { place: place.into(), hash: fingerprint(&place), key: Key::Card(NodeId(place)) })
            .collect()
    }

    fn add(&mut self, section: Section, key: Key) {
        let Key::Card(NodeId(place)) = key else { panic!("{key:?} is none of these records") };
        self.0.entry(section).or_default().insert(place);
    }
}

#[derive(Default)]
struct Link {
    ours: Records,
    theirs: Records,
    /// The probes that have yet to be answered, as the upstream reads them.
    probes: VecDeque<(u32, Probe)>,
    probes_sent: u32,
    /// While this holds, nothing that we push counts as delivered.
    is_clogged: bool,
    is_introducing: bool,
}

impl Upstream for Link {
    fn shared(&self, section: Section, places: Range<u64>) -> Vec<Record> {
        self.ours.list(section, places)
    }

    fn ask(&mut self, probe: &Probe) -> u32 {
        let Remark::Probe { section, form, from, ranges, .. } = probe.to_wire(Asker::default()) else {
            panic!("it is no probe")
        };
        self.probes_sent += 1;
        self.probes.push_back((self.probes_sent, Probe::from_wire(section, form, from, ranges).unwrap()));
        self.probes_sent
    }

    fn drop_delivered(&self, keys: &mut Vec<Key>) {
        keys.retain(|_| self.is_clogged);
    }

    fn owes_stock(&self, _: StreamId) -> bool {
        false
    }

    fn is_being_introduced(&self) -> bool {
        self.is_introducing
    }
}

struct Bench {
    resync: Resync,
    link: Link,
    conditions: Conditions,
    now: Time,
}

impl Bench {
    /// A new session with an upstream that has caught up.
    fn new(ours: Records, theirs: Records) -> Self {
        let conditions = Conditions { readiness: Readiness { informed: [true; 2] }, ..Conditions::default() };
        let mut resync = Resync::default();
        resync.note(0, Cue::NewRole);
        Self { resync, link: Link { ours, theirs, ..Link::default() }, conditions, now: 0 }
    }

    fn empty() -> Self {
        Self::new(Records::default(), Records::default())
    }

    fn level() -> Self {
        let mut bench = Self::empty();
        assert!(bench.settle().contains(&Step::Current));
        bench
    }

    fn tick(&mut self) -> Vec<Step> {
        self.resync.tick(self.now, &self.conditions, &mut self.link, &mut ChaCha8Rng::seed_from_u64(1))
    }

    fn answer(&mut self, serial: u32, probe: &Probe) -> Option<()> {
        let Link { ours, theirs, .. } = &mut self.link;
        let (mut verdict, owed) = probe.answer(serial, &theirs.list(probe.section, probe.span()));
        verdict.is_early = !self.conditions.readiness.can_answer(probe.section);
        owed.iter().for_each(|record| ours.add(probe.section, record.key));
        let difference = self.resync.take_verdict(verdict, |section, places| ours.list(section, places))?;
        let keys: Vec<Key> = difference.lacked.iter().map(|&(key, _)| key).collect();
        keys.iter().for_each(|&key| theirs.add(probe.section, key));
        self.resync.await_delivery(&keys);
        Some(())
    }

    /// Answers the probes of these sections until no more come.
    fn settle_only(&mut self, sections: &[Section]) -> Vec<Step> {
        let mut steps = self.tick();
        while let Some(at) = self.link.probes.iter().position(|(_, probe)| sections.contains(&probe.section)) {
            let (serial, probe) = self.link.probes.remove(at).unwrap();
            self.answer(serial, &probe);
            steps.extend(self.tick());
        }
        steps
    }

    fn settle(&mut self) -> Vec<Step> {
        self.settle_only(&Section::ROUND)
    }

    /// A first pass with an upstream that has yet to catch up.
    fn early(ours: Records) -> Self {
        let mut bench = Self::new(ours, Records::default());
        bench.conditions.readiness = Readiness::default();
        assert!(!bench.settle().contains(&Step::Compared(Section::Orders)));
        bench.conditions.readiness.informed = [true; 2];
        bench
    }

    fn send_marks(&mut self) {
        for section in Section::PICTURE {
            self.resync.take_mark(section, mark_of(&self.link.theirs.list(section, 0..u64::MAX)));
        }
    }

    fn begins_at(&mut self, now: Time) -> bool {
        self.now = now;
        self.settle().contains(&Step::Began)
    }
}

#[test]
fn cards_that_overtake_a_verdict_are_not_searched_for() {
    let all = Records::of(Section::Roster, 0..2_000);
    let mut bench = Bench::new(Records::of(Section::Roster, (0..2_000).step_by(2)), all.clone());
    bench.settle_only(&[Section::Orders, Section::History, Section::Tracks]);
    let before = bench.link.probes_sent;
    bench.link.ours = all;
    assert!(bench.settle().contains(&Step::Current));
    assert_eq!(bench.link.probes_sent - before, 1);
}

#[test]
fn a_round_leaves_both_ends_with_all_that_either_had() {
    let mut random = ChaCha8Rng::seed_from_u64(7);
    for case in 0..200 {
        let (size, section) = (random.random_range(1..600), Section::ROUND[case % 4]);
        let [ours, theirs] = [(); 2].map(|()| {
            let share = [0.0, 0.1, 0.9, 1.0][random.random_range(0..4)];
            (0..size).filter(|&place| place == 0 || random.random_bool(share)).collect::<Vec<u32>>()
        });
        let all = Records::of(section, ours.iter().chain(&theirs).copied());
        let mut bench = Bench::new(Records::of(section, ours), Records::of(section, theirs));
        bench.conditions.round_trip = random.random_range(0..2 * SECOND);
        bench.settle();
        assert_eq!((&bench.link.ours, &bench.link.theirs), (&all, &all), "case {case}");
        assert!(bench.resync.is_level() && bench.resync.is_current(), "case {case}");
    }
}

#[test]
fn it_is_level_before_history_is_compared_and_says_so_once() {
    let mut bench = Bench::empty();
    let [orders, roster, history, tracks] = Section::ROUND.map(Step::Compared);
    assert_eq!(bench.settle_only(&Section::PICTURE), [Step::Began, orders, Step::Level, Step::Current, roster]);
    assert_eq!(bench.settle(), [history, tracks]);
}

#[test]
fn it_is_not_level_until_what_the_upstream_lacked_has_crossed() {
    let mut bench = Bench::new(Records::of(Section::Orders, [3]), Records::default());
    bench.link.is_clogged = true;
    bench.settle();
    assert!(bench.resync.has_taken_all() && !bench.resync.is_level());
    bench.link.is_clogged = false;
    assert_eq!(bench.tick(), [Step::Level, Step::Current]);
}

#[test]
fn it_is_informed_before_its_gifts_have_crossed_but_not_before_its_other_pushes() {
    let mut bench = Bench::new(Records::of(Section::Orders, [3]), Records::default());
    bench.link.is_clogged = true;
    bench.settle();
    assert!(!bench.resync.is_informed());

    let mut bench = Bench::empty();
    bench.link.is_clogged = true;
    bench.tick();
    bench.resync.await_gifts(&[Key::Card(NodeId(3))]);
    assert_eq!(bench.settle().iter().filter(|&&step| step == Step::Informed).count(), 1);
    assert!(bench.resync.is_informed() && bench.resync.is_informed_for_side() && !bench.resync.is_level());

    bench.resync.note(0, Cue::SideGrew);
    bench.settle();
    assert!(bench.resync.is_informed() && !bench.resync.is_informed_for_side());
    bench.link.is_clogged = false;
    assert_eq!(bench.tick(), [Step::Level]);
    bench.settle();
    assert!(bench.resync.is_informed_for_side() && bench.resync.is_current());

    bench.resync.note(0, Cue::NewRole);
    assert!(!bench.resync.is_informed() && !bench.resync.is_informed_for_side());
}

#[test]
fn a_routine_round_costs_one_probe_for_each_section_and_waits_for_a_backlog() {
    let records = Records::of(Section::Roster, 0..500);
    let mut bench = Bench::new(records.clone(), records);
    bench.settle();
    assert!(!bench.begins_at(PERIOD.start - 1));
    bench.conditions.is_busy = true;
    assert!(!bench.begins_at(PERIOD.start + BACKLOG_PATIENCE - 1));
    let before = bench.link.probes_sent;
    assert!(bench.begins_at(PERIOD.end + BACKLOG_PATIENCE));
    assert_eq!(bench.link.probes_sent - before, 4);
}

#[test]
fn each_cue_says_when_the_next_round_is_and_what_the_last_still_counts_for() {
    let cases = [
        (Cue::NewRole, 0, false, false),
        (Cue::SideGrew, 0, true, false),
        (Cue::SideChanged, 0, true, true),
        (Cue::MayDiffer, SETTLING.at(Period::NONE), true, true),
        (Cue::LinkRevived, SETTLING.at(Period::NONE), true, true),
    ];
    for (cue, wait, is_level, is_current) in cases {
        let mut bench = Bench::level();
        bench.resync.note(SECOND, cue);
        assert_eq!((bench.resync.is_level(), bench.resync.is_current()), (is_level, is_current), "{cue:?}");
        assert!(wait == 0 || !bench.begins_at(SECOND + wait - 1), "{cue:?}");
        assert!(bench.begins_at(SECOND + wait) && bench.resync.is_current(), "{cue:?}");
    }
}

#[test]
fn no_round_begins_until_the_upstream_knows_our_side() {
    let mut bench = Bench::empty();
    bench.conditions.is_side_changing = true;
    assert!(!bench.begins_at(PERIOD.end));
}

#[test]
fn a_side_that_grows_in_a_round_is_compared_again_without_waiting_for_history() {
    let mut bench = Bench::empty();
    bench.settle_only(&[Section::Orders]);
    bench.link.theirs = Records::of(Section::Orders, [9]);
    bench.resync.note(0, Cue::SideGrew);
    bench.settle_only(&[Section::Roster]);
    assert!(bench.resync.is_level() && !bench.resync.is_current());
    assert!(bench.settle_only(&Section::PICTURE).contains(&Step::Current));
    assert_eq!(bench.link.ours, bench.link.theirs);
}

#[test]
fn early_verdicts_prove_nothing_and_a_matching_mark_then_needs_no_probe() {
    let mut bench = Bench::early(Records::of(Section::Orders, [1]));
    assert_eq!(bench.link.theirs, bench.link.ours);
    assert_eq!(bench.tick(), []);
    bench.send_marks();
    assert!(bench.tick().contains(&Step::Level) && bench.link.probes.is_empty());
}

#[test]
fn a_mark_that_does_not_match_has_its_section_compared_again() {
    let mut bench = Bench::early(Records::of(Section::Orders, [1]));
    bench.link.theirs.add(Section::Orders, Key::Card(NodeId(2)));
    bench.send_marks();
    assert!(!bench.tick().contains(&Step::Compared(Section::Orders)) && !bench.resync.is_informed());
    assert!(bench.settle().contains(&Step::Level));
    assert_eq!(bench.link.ours, Records::of(Section::Orders, [1, 2]));
}

#[test]
fn a_mark_that_has_overtaken_a_record_matches_once_that_comes() {
    let mut bench = Bench::early(Records::default());
    bench.link.theirs.add(Section::Roster, Key::Card(NodeId(2)));
    bench.send_marks();
    assert!(!bench.tick().contains(&Step::Level));
    bench.link.ours.add(Section::Roster, Key::Card(NodeId(2)));
    assert!(bench.tick().contains(&Step::Level));
}

#[test]
fn a_section_whose_mark_never_comes_is_compared_again() {
    let mut bench = Bench::early(Records::default());
    bench.tick();
    assert!((0..60).any(|seconds| bench.resync.review_stall(seconds * SECOND, || true).is_some()));
    assert!(bench.settle().contains(&Step::Level));
}

#[test]
fn tracks_that_were_left_out_are_compared_once_the_readings_have_crossed() {
    let mut bench = Bench::new(Records::default(), Records::of(Section::Tracks, [4]));
    bench.link.is_introducing = true;
    bench.settle();
    assert!(!bench.begins_at(SECOND) && bench.link.ours != bench.link.theirs);
    bench.link.is_introducing = false;
    assert!(bench.begins_at(SECOND) && bench.link.ours == bench.link.theirs);
}

#[test]
fn lost_probes_are_asked_again_and_late_verdicts_on_them_are_ignored() {
    let mut bench = Bench::empty();
    bench.tick();
    let (serial, lost) = std::mem::take(&mut bench.link.probes).pop_front().unwrap();
    let stalls_at = (0..60).find(|seconds| bench.resync.review_stall(seconds * SECOND, || true).is_some());
    assert_eq!(stalls_at, Some(21));
    assert_eq!(bench.answer(serial, &lost), None);
    assert!(bench.settle().contains(&Step::Level));
}

#[test]
fn an_answer_waits_for_its_records_and_for_clearings_that_the_disk_could_not_list() {
    let (mut resync, device) = (Resync::default(), NodeId(5));
    let [card, clearing] = [Key::Card(device), Key::Cleared(device, None)];
    let deliver = |resync: &mut Resync, key| resync.release_answers(|owed| owed.retain(|&other| other != key)).len();
    resync.answer_after(Section::Orders, vec![card], Remark::WhoIs(device));
    resync.answer_after(Section::Roster, vec![card], Remark::WhoIs(device));
    assert_eq!(deliver(&mut resync, Key::Advert), 0);
    resync.await_listing(device);
    assert_eq!(deliver(&mut resync, card), 1);
    resync.have_been_listed(device, &[clearing]);
    assert_eq!(deliver(&mut resync, card), 0);
    assert_eq!((deliver(&mut resync, clearing), resync.is_answering()), (1, false));
}

#[test]
fn a_verdict_may_ride_only_with_all_its_records() {
    let (mut resync, cards) = (Resync::default(), [1, 2].map(|device| Key::Card(NodeId(device))));
    let verdict = Verdict { probe: 0, differs: 1, detail: 0, is_early: false };
    resync.answer_after(Section::Roster, cards.into(), Remark::Verdict(verdict));
    assert_eq!([1, 2].map(|sent| resync.verdicts_if(|key| cards[..sent].contains(&key)).count()), [0, 1]);
    resync.await_listing(NodeId(1));
    assert_eq!(resync.verdicts_if(|_| true).count(), 0);
}

#[test]
fn a_card_that_was_not_pushed_is_found_before_the_link_is_level() {
    let mut bench = Bench::empty();
    bench.settle_only(&[Section::Roster]);
    bench.link.ours = Records::of(Section::Roster, [9]);
    bench.resync.compare_roster_again();
    assert!(!bench.settle_only(&[Section::Orders]).contains(&Step::Level));
    assert!(bench.settle().contains(&Step::Level) && bench.link.ours == bench.link.theirs);
}

#[test]
fn a_side_that_grows_in_a_routine_round_does_not_wait_for_that() {
    let mut bench = Bench::level();
    bench.now = PERIOD.end;
    assert_eq!(bench.tick(), [Step::Began]);
    bench.link.probes.clear();
    bench.resync.note(bench.now, Cue::SideGrew);
    assert!(bench.settle().contains(&Step::Current));
}

#[test]
fn a_change_to_the_tree_is_compared_however_busy_the_link_is() {
    let mut bench = Bench::level();
    bench.conditions.is_busy = true;
    bench.resync.note(SECOND, Cue::TreeChanged { is_of_chain: false });
    assert!(bench.begins_at(SECOND) && bench.resync.is_level());
}

#[test]
fn a_second_round_lets_our_word_go_first_but_not_for_ever() {
    let mut bench = Bench::level();
    bench.conditions.has_word_waiting = true;
    bench.resync.note(0, Cue::SideGrew);
    assert!(!bench.begins_at(WORD_FIRST_FOR - 1) && bench.begins_at(WORD_FIRST_FOR));
}

#[test]
fn the_cards_of_other_teams_are_compared_once_all_are_sent_and_no_other_round_waits_for_them() {
    let mut bench = Bench::new(Records::default(), Records::of(Section::OtherTeams, 0..100));
    bench.conditions.other_teams = Cards::ToCome;
    assert!(bench.settle().contains(&Step::Current) && bench.link.probes.is_empty());
    bench.conditions.other_teams = Cards::AllSent;
    bench.resync.note(bench.now, Cue::SideChanged);
    assert!(bench.settle().contains(&Step::Compared(Section::Orders)) && !bench.resync.has_other_teams());
    assert!(bench.settle_only(&[Section::OtherTeams]).contains(&Step::Compared(Section::OtherTeams)));
    assert!(bench.resync.has_other_teams() && bench.link.ours == bench.link.theirs);
    bench.conditions.other_teams = Cards::ToCome;
    bench.tick();
    assert!(!bench.resync.has_other_teams());
}

#[test]
fn on_a_net_routine_rounds_grow_rare_until_one_finds_a_difference() {
    let rounds_in_ten_minutes = |bench: &mut Bench| {
        let began = |_: &_| {
            bench.now += SECOND;
            bench.settle().contains(&Step::Began)
        };
        (0..600).filter(began).count()
    };
    let [mut on_link, mut on_net] = [Bench::level(), Bench::level()];
    on_net.resync.period = Period::at_least(SECOND);
    assert!(rounds_in_ten_minutes(&mut on_link) >= 12);
    assert!(rounds_in_ten_minutes(&mut on_net) <= 4);
    let when_rare = rounds_in_ten_minutes(&mut on_net);
    on_net.link.theirs = Records::of(Section::Roster, [7]);
    on_net.link.ours = Records::of(Section::Roster, [8]);
    assert!(rounds_in_ten_minutes(&mut on_net) > when_rare && on_net.link.ours == on_net.link.theirs);
}

impl Bench {
    fn on_net(ours: Records, theirs: Records) -> Self {
        let mut bench = Self::new(ours, theirs);
        (bench.conditions.is_on_net, bench.resync.period) = (true, Period::at_least(3 * SECOND));
        bench
    }

    fn trips_until_level(&mut self) -> usize {
        for trips in 0..10 {
            self.tick();
            if self.resync.is_level() {
                return trips;
            }
            std::mem::take(&mut self.link.probes).iter().for_each(|(serial, probe)| _ = self.answer(*serial, probe));
        }
        panic!("it is never level")
    }
}

#[test]
fn on_a_net_one_round_trip_nearly_always_settles_a_teams_roster_and_like_prints_hide_nothing() {
    let trips = Vec::from_iter((0..200).map(|draw| {
        let cards =
            |lacked| Records::of(Section::Roster, (0..150).filter(|it| it % 15 != lacked).map(|it| 150 * draw + it));
        let mut bench = Bench::on_net(cards(0), cards(7));
        let trips = bench.trips_until_level();
        assert_eq!(bench.link.ours, bench.link.theirs, "draw {draw}");
        trips
    }));
    let again = trips.iter().filter(|&&trips| trips > 1).count();
    assert!((1..=20).contains(&again), "{again} of them were listed again");
}

#[test]
fn a_list_that_is_too_long_for_its_verdict_is_refused() {
    let read =
        |bytes| Probe::from_wire(Section::Roster, Form::List { width: 0, salt: 0, prints: vec![0; bytes] }, 0, vec![]);
    assert!(read(80).is_some() && read(82).is_none());
}

#[test]
fn on_a_net_only_a_division_that_grows_makes_a_first_round_compare_its_roster_again() {
    for (cue, trips) in [(Cue::DivisionShrank, 1), (Cue::TreeChanged { is_of_chain: false }, 2)] {
        let mut bench = Bench::on_net(Records::of(Section::Roster, [1, 2]), Records::of(Section::Roster, [1, 2, 3]));
        bench.tick();
        bench.resync.note(0, cue);
        assert_eq!(bench.trips_until_level(), trips, "{cue:?}");
        bench.resync.note(0, cue);
        assert!(!bench.resync.is_level(), "{cue:?}");
    }
}
