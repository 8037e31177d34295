//! A gap stays true however it is joined, shortened or bounded, and says enough to those that it is sent to.

use echelon_crdt::{Gap, Gaps, IdSet, Join, StreamId};
use echelon_incident::NodeId;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

const STREAM: StreamId = StreamId { issuer: NodeId(1), epoch: 1, incarnation: [0; 4] };
const TARGETS: u32 = 2_000;

/// The target of each of a stream's commands, from number 0. There are enough to pass the bound on runs of targets.
fn stream() -> impl Strategy<Value = Vec<u32>> {
    prop_oneof![vec(0..12u32, 1..30), vec(0..TARGETS, 1..600)]
}

/// The targets of one side of a link.
fn concerns() -> impl Strategy<Value = IdSet> {
    let run = (prop_oneof![0..12u32, 0..TARGETS], 1..20u32).prop_map(|(at, length)| at..at + length);
    vec(run, 1..6).prop_map(IdSet::from_iter)
}

fn gap_of(stream: &[u32], numbers: impl Iterator<Item = u32>) -> Gap {
    let mut gap = Gap::default();
    numbers.for_each(|number| _ = gap.join(&Gap::of(number, NodeId(stream[number as usize]))));
    gap
}

fn all_for_others(stream: &[u32], concerns: &IdSet) -> Gap {
    gap_of(stream, (0..stream.len() as u32).filter(|&number| !concerns.contains(stream[number as usize])))
}

fn is_true(gap: &Gap, stream: &[u32]) -> bool {
    gap.numbers.iter().all(|number| stream.get(number as usize).is_some_and(|&target| gap.targets.contains(target)))
}

proptest! {
    #[test]
    fn a_shortened_gap_is_true_and_says_as_much(stream in stream(), concerns in concerns()) {
        let gap = all_for_others(&stream, &concerns);
        let short = gap.shortened(|| concerns.clone());
        prop_assert!(is_true(&short, &stream));
        prop_assert_eq!(&short.numbers, &gap.numbers);
        prop_assert!(!short.targets.meets(&concerns));
        prop_assert!(short.targets.runs().len() <= 6.max(concerns.runs().len() + 1));
    }

    #[test]
    fn no_gaps_hide_a_command_from_a_device_wherever_it_moves(
        stream in stream(),
        sent in vec((vec(any::<Index>(), 1..200), concerns()), 1..20),
        swept in vec(0..600u32, 0..20),
        places in vec(concerns(), 1..5),
    ) {
        let mut gaps = Gaps::default();
        for (numbers, concerns) in sent {
            let gap = gap_of(&stream, numbers.iter().map(|index| index.index(stream.len()) as u32));
            gaps.add(STREAM, gap.shortened(|| concerns.clone()), &concerns);
        }
        let swept = IdSet::from_iter(swept);
        gaps.forget(STREAM, &swept);
        for concerns in places {
            let apart = gaps.apart_from(STREAM, &concerns);
            prop_assert!(is_true(&apart, &stream));
            prop_assert!(apart.numbers.iter().all(|number| !concerns.contains(stream[number as usize])));
            prop_assert!(!apart.numbers.meets(&swept));
            prop_assert_eq!(gaps.apart_from(StreamId { epoch: 2, ..STREAM }, &concerns), Gap::default());
        }
    }

    #[test]
    fn a_device_that_stays_forgets_no_gap(stream in stream(), concerns in concerns(), batch in 1..40usize) {
        let all = all_for_others(&stream, &concerns).numbers;
        let mut gaps = Gaps::default();
        for numbers in all.iter().collect::<Vec<_>>().chunks(batch) {
            let gap = gap_of(&stream, numbers.iter().copied()).shortened(|| concerns.clone());
            prop_assert!(gaps.add(STREAM, gap.clone(), &concerns));
            prop_assert!(!gaps.add(STREAM, gap, &concerns));
        }
        prop_assert_eq!(gaps.apart_from(STREAM, &concerns).numbers, all);
    }

    #[test]
    fn a_device_that_has_moved_can_be_told_again(stream in stream(), places in vec(concerns(), 1..12)) {
        let mut gaps = Gaps::default();
        for concerns in places {
            let gap = all_for_others(&stream, &concerns);
            gaps.add(STREAM, gap.shortened(|| concerns.clone()), &concerns);
            prop_assert_eq!(gaps.apart_from(STREAM, &concerns).numbers, gap.numbers);
        }
    }
}

#[test]
fn a_gap_from_before_a_move_spoils_none_that_come_after() {
    let (old_crew, new_crew) = (NodeId(7), NodeId(8));
    let mut gaps = Gaps::default();
    gaps.add(STREAM, Gap::of(1, new_crew), &IdSet::of(old_crew.0));
    for number in 2..30 {
        gaps.add(STREAM, Gap::of(number, NodeId(100 + number)), &IdSet::of(new_crew.0));
    }
    assert_eq!(gaps.apart_from(STREAM, &IdSet::of(new_crew.0)).numbers, IdSet::from(2..30));
}

#[test]
fn gaps_with_too_many_targets_to_keep_exactly_still_leave_out_the_device() {
    let (mut gaps, concerns) = (Gaps::default(), IdSet::of(1));
    for number in 0..2_000 {
        gaps.add(STREAM, Gap::of(number, NodeId(number * (number + 1))), &concerns);
    }
    assert_eq!(gaps.apart_from(STREAM, &concerns).numbers, IdSet::from(0..2_000));
}

#[test]
fn a_gap_names_none_of_a_side_s_devices_however_they_are_scattered_among_its_targets() {
    for count in [129, 1_290, 12_900] {
        let concerns: IdSet = (0..count).map(|place| 2 * place).collect();
        let stream: Vec<u32> = (0..count).map(|place| 2 * place + 1).collect();
        let (mut whole, mut singly) = (Gaps::default(), Gaps::default());
        whole.add(STREAM, all_for_others(&stream, &concerns).shortened(|| concerns.clone()), &concerns);
        for number in 0..count.min(1_290) {
            singly.add(STREAM, gap_of(&stream, [number].into_iter()), &concerns);
        }
        assert_eq!(whole.apart_from(STREAM, &concerns).numbers, IdSet::from(0..count));
        assert_eq!(singly.apart_from(STREAM, &concerns).numbers, IdSet::from(0..count.min(1_290)));
    }
}

#[test]
fn the_gaps_of_any_number_of_streams_are_known_at_once() {
    let (mut gaps, concerns) = (Gaps::default(), IdSet::of(7));
    let streams = || (1..=2_570).map(|epoch| StreamId { epoch, ..STREAM });
    streams().for_each(|stream| _ = gaps.add(stream, Gap::of(2, NodeId(8)), &concerns));
    assert!(streams().all(|stream| gaps.apart_from(stream, &concerns).numbers == IdSet::of(2)));
}

#[test]
fn a_gap_too_long_to_send_whole_gets_through_in_turns() {
    let (concerns, others) = (IdSet::of(7), IdSet::of(8));
    let all: IdSet = (1..3_000).map(|number| 2 * number).collect();
    let mut gaps = Gaps::default();
    for _ in 0..30 {
        let asked = all.minus(&gaps.apart_from(STREAM, &concerns).numbers);
        gaps.add(STREAM, Gap { numbers: asked, targets: others.clone() }.shortened(|| concerns.clone()), &concerns);
    }
    assert_eq!(gaps.apart_from(STREAM, &concerns).numbers, all);
}
