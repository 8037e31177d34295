//! Every replicated type is a join-semilattice, and its `join` says truly whether it brought news.
//!
//! Values come from small ranges, so that ties, which are where joins go wrong, are common.

use std::fmt::Debug;
use std::sync::Arc;

use echelon_crdt::{
    Action, Body, Cancel, Card, Entry, Fix, Gap, Header, IdSet, IssuedAt, Join, Lineage, OWN_MOVE, Point, Provenance,
    Receipts, Register, Said, Snapshot, StreamId, Sweep, Time, Track, Values, Visit, Visits, load_version,
    store_version,
};
use echelon_incident::NodeId;
use ed25519_dalek::Signature;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

const ISSUER: NodeId = NodeId(1);

fn joined<T: Join + Clone>(a: &T, b: &T) -> T {
    let mut a = a.clone();
    a.join(b);
    a
}

fn stored<T: Serialize + DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}

/// Some deltas, and the same ones shuffled with duplicates, cut into the batches that relays would join on the way.
fn deltas<T: Clone + Debug>(delta: impl Strategy<Value = T>) -> impl Strategy<Value = (Vec<T>, Vec<T>, usize)> {
    (vec((delta, 1..4usize), 1..8), 1..4usize).prop_flat_map(|(counted, batch)| {
        let copies: Vec<T> = counted.iter().flat_map(|(delta, count)| vec![delta.clone(); *count]).collect();
        let once: Vec<T> = counted.into_iter().map(|(delta, _)| delta).collect();
        (Just(once), Just(copies).prop_shuffle(), Just(batch))
    })
}

fn join_all<T: Join + Clone>(deltas: &[T]) -> T {
    deltas[1..].iter().fold(deltas[0].clone(), |all, delta| joined(&all, delta))
}

/// `$news` gives the part of a value that neighbours must hear of when it changes.
macro_rules! laws {
    ($name:ident, $news:expr) => {
        mod $name {
            use super::*;

            proptest! {
                #![proptest_config(ProptestConfig::with_cases(2_000))]

                #[test]
                fn join_is_idempotent(a in $name()) {
                    prop_assert_eq!(joined(&a, &a), a);
                }

                #[test]
                fn join_is_commutative(a in $name(), b in $name()) {
                    prop_assert_eq!(joined(&a, &b), joined(&b, &a));
                }

                #[test]
                fn join_is_associative(a in $name(), b in $name(), c in $name()) {
                    prop_assert_eq!(joined(&joined(&a, &b), &c), joined(&a, &joined(&b, &c)));
                }

                #[test]
                fn join_reports_news_and_only_once(a in $name(), b in $name()) {
                    let mut both = a.clone();
                    let reported = both.join(&b);
                    prop_assert_eq!(reported, $news(&both) != $news(&a));
                    prop_assert!(!both.join(&b) && !both.join(&a));
                }

                #[test]
                fn deltas_converge_in_any_order_and_grouping((once, copies, batch) in deltas($name())) {
                    let batches: Vec<_> = copies.chunks(batch).map(|batch| stored(&join_all(batch))).collect();
                    prop_assert_eq!(join_all(&batches), join_all(&once));
                }
            }
        }
    };
}

laws!(id_set, Clone::clone);
laws!(values, Clone::clone);
laws!(register, Clone::clone);
laws!(card, Clone::clone);
laws!(snapshot, snapshot_news);
laws!(track, track_news);
laws!(issued_at, issued_at_news);
laws!(entry, entry_news);
laws!(receipts, Clone::clone);
laws!(sweep, Clone::clone);
laws!(gap, Clone::clone);

/// That a time is known is news. A better bound on it is not.
fn snapshot_news(snapshot: &Snapshot) -> Snapshot {
    let blur = |at: Option<Time>| at.map(|_| 0);
    let fix = snapshot.fix.map(|fix| Fix { at: blur(fix.at), ..fix });
    Snapshot { at: blur(snapshot.at), fix, ..snapshot.clone() }
}

fn track_news(track: &Track) -> Track {
    Track { snapshot: snapshot_news(&track.snapshot), ..track.clone() }
}

fn issued_at_news(issued: &IssuedAt) -> bool {
    issued.known().is_some()
}

/// That a part is held is news. Which of two cancellations is held is not.
fn entry_news(entry: &Entry) -> (Header, [bool; 4]) {
    let Entry { header, issued, expired, replaced: _, body, cancel, release: _ } = entry;
    (header.clone(), [issued_at_news(issued), *expired, body.is_some(), cancel.is_some()])
}

fn id_set() -> impl Strategy<Value = IdSet> {
    vec((0..24u32, 0..5u32), 0..5).prop_map(|runs| runs.into_iter().map(|(at, length)| at..at + length).collect())
}

fn values() -> impl Strategy<Value = Values> {
    vec((0..3u8, -1..2i32), 0..4).prop_map(Values::from_iter)
}

fn register_of<T: Debug>(value: impl Strategy<Value = T>) -> impl Strategy<Value = Register<T>> {
    (0..3u64, value).prop_map(|(version, value)| Register { version, value })
}

fn register() -> impl Strategy<Value = Register<IdSet>> {
    register_of(id_set())
}

fn card() -> impl Strategy<Value = Card> {
    let (crew, name) = (|| (3..6u32).prop_map(NodeId), || (0..2u8).prop_map(|byte| [byte; 4]));
    let lineage = || {
        (0..2u32, vec(name(), 0..2), 0..4u8).prop_map(|(forgotten, starts, keeping)| Lineage {
            forgotten,
            starts,
            keeping,
        })
    };
    let visit = crew().prop_map(|crew| Visit { crew, version: 1, before_s: 0, is_exact: true });
    let past = (
        lineage(),
        option::of(name()),
        vec(visit, 0..2).prop_map(Visits),
        lineage(),
        vec(0..2u64, 0..2),
        option::of(values()),
        0..3u32,
        (0..6u32).prop_map(echelon_crdt::Duty),
        vec(name(), 0..3).prop_map(FromIterator::from_iter),
    )
        .prop_map(|(moved_by, order, visits, set_by, raised_from, maybe_set, later_tries, duty, came_after)| {
            Provenance {
                moved_by,
                order,
                visits,
                set_by,
                raised_from,
                maybe_set,
                later_tries,
                duty,
                proof: None,
                came_after,
            }
        });
    (register_of(crew()), register_of(values()), option::of(name()), past)
        .prop_map(|(crew, capabilities, tag, past)| Card { crew, capabilities, tag, past })
}

fn snapshot() -> impl Strategy<Value = Snapshot> {
    let time = || option::of(-1..2 as Time);
    let fix = option::of((0..2, time()).prop_map(|(lat, at)| Fix { point: Point { lat, lon: 0 }, at }));
    let readings = prop_oneof![3 => Just(Values::default()), 1 => values()];
    let guess = option::weighted(
        0.3,
        (0..2u32).prop_map(|as_of| Box::new(echelon_crdt::Guess { as_of, ..echelon_crdt::Guess::OF_ORDER })),
    );
    (0..2u32, 0..2u32, time(), fix, readings, guess).prop_map(|(telemetry, criticals, at, fix, readings, guess)| {
        Snapshot { guess, telemetry, criticals, at, fix, readings }
    })
}

fn track() -> impl Strategy<Value = Track> {
    // With every part varying at once, one of them would nearly always be news and hide the others.
    let ids = || prop_oneof![3 => Just(IdSet::default()), 1 => id_set()];
    (0..2u32, snapshot(), values(), ids(), ids()).prop_map(|(rank, snapshot, worst, whole, criticals)| Track {
        rank,
        snapshot,
        worst,
        whole,
        criticals,
    })
}

fn issued_at() -> impl Strategy<Value = IssuedAt> {
    let time = || -2..3 as Time;
    prop_oneof![
        time().prop_map(IssuedAt::Known),
        time().prop_map(IssuedAt::Before),
        (time(), time()).prop_map(|(earliest, latest)| IssuedAt::Between(earliest, latest)),
    ]
}

fn header() -> impl Strategy<Value = Header> {
    let earlier = StreamId { issuer: ISSUER, epoch: 1, incarnation: [0; 4] }.command(1);
    (ISSUER.0..ISSUER.0 + 2, option::of(Just(60)), vec(Just(earlier), 0..2))
        .prop_map(|(target, expires_s, after)| Header { target: NodeId(target), expires_s, after: after.into() })
}

/// As with real signatures, parts that differ have signatures that differ.
fn entry() -> impl Strategy<Value = Entry> {
    let signature = |n: u8| Signature::from_bytes(&[n; 64]);
    let part = || option::of(0..2u8);
    (header(), issued_at(), any::<bool>(), part(), part()).prop_map(move |(header, issued, expired, body, cancel)| {
        Entry {
            expired,
            body: body.map(|n| {
                Arc::new(Body {
                    action: Action::Notice,
                    text: n.to_string(),
                    token: None,
                    shuts_out: [].into(),
                    departures: [].into(),
                    signature: signature(n),
                })
            }),
            cancel: cancel.map(|n| Arc::new(Cancel::new(NodeId(n.into()), signature(n)))),
            ..Entry::new(header, issued)
        }
    })
}

fn sweep() -> impl Strategy<Value = Arc<Sweep>> {
    // A signature belongs to one set of numbers.
    id_set().prop_map(|numbers| {
        let mut signature = [0; 64];
        signature[..8].copy_from_slice(&echelon_crdt::fingerprint(&numbers).to_le_bytes());
        Arc::new(Sweep { numbers, signature: Signature::from_bytes(&signature) })
    })
}

fn gap() -> impl Strategy<Value = Gap> {
    (id_set(), id_set()).prop_map(|(numbers, targets)| Gap { numbers, targets })
}

fn receipts() -> impl Strategy<Value = Receipts> {
    let rungs = vec((prop_oneof![0..3u8, Receipts::LADDER - 1..Receipts::RUNGS], id_set()), 0..4);
    (rungs, vec((0..3u32, 1..3u32, any::<bool>(), 0..2u8), 0..3)).prop_map(|(rungs, answers)| {
        let mut receipts = Receipts::default();
        for (device, version, is_unable, start) in answers {
            receipts.hear(
                NodeId(device),
                &Said { version, is_unable, by: Lineage::unnamed(&[[start; 4]]), ..Said::default() },
            );
        }
        rungs.iter().for_each(|(rung, devices)| _ = receipts.add(*rung, devices));
        receipts
    })
}

// The laws hold for joins that keep the wrong side too. These say which side each must keep.
proptest! {
    #[test]
    fn values_keep_the_highest_in_each_place(a in values(), b in values()) {
        for place in 0..3 {
            prop_assert_eq!(joined(&a, &b).get(place), a.get(place).max(b.get(place)));
        }
    }

    #[test]
    fn a_write_beats_all_that_its_writer_has_seen(seen in register(), value in id_set()) {
        let mut written = seen.clone();
        written.overwrite(value.clone());
        prop_assert_eq!(joined(&seen, &written).value, value);
    }

    #[test]
    fn the_snapshot_after_more_events_wins_whole(a in snapshot(), b in snapshot()) {
        let later = Snapshot { telemetry: a.telemetry + 1, criticals: a.criticals, ..b };
        prop_assert_eq!(joined(&a, &later), later);
    }

    #[test]
    fn a_known_time_of_issue_beats_a_bound(known in -2..3 as Time, bound in -2..3 as Time) {
        prop_assert_eq!(joined(&IssuedAt::Before(bound), &IssuedAt::Known(known)), IssuedAt::Known(known));
    }

    #[test]
    fn times_of_issue_keep_the_closer_bound_on_each_side(a in issued_at(), b in issued_at()) {
        let both = joined(&a, &b);
        prop_assert_eq!(both.earliest(), a.earliest().max(b.earliest()));
        prop_assert_eq!(both.known().is_some(), a.known().or(b.known()).is_some());
        prop_assert_eq!(Some(both.time()), both.known().or(Some(a.time().min(b.time()))));
    }

    #[test]
    fn a_cancelled_command_never_stands_again(a in entry(), b in entry()) {
        prop_assert!(a.cancel.is_none() || joined(&a, &b).standing().is_none());
    }

    #[test]
    fn of_two_copies_of_a_command_the_expired_one_wins(a in entry(), issued in issued_at()) {
        let copy = |expired| Entry { issued, expired, ..a.clone() };
        prop_assert_eq!(joined(&copy(false), &a).expired, a.expired);
        prop_assert!(joined(&copy(true), &a).expired);
    }

    #[test]
    fn a_signed_header_is_not_replaced_by_a_bare_one(signed in entry(), bare in header()) {
        if signed.body.is_some() || signed.cancel.is_some() {
            prop_assert_eq!(joined(&signed, &Entry::new(bare, signed.issued)).header, signed.header);
        }
    }

    #[test]
    fn a_crews_version_is_stored_without_loss(moves in prop_oneof![0..9u64, 0..1u64 << 40], orders in 0..3_000u64, short: u32) {
        let version = moves * OWN_MOVE + orders;
        prop_assert_eq!(load_version(store_version(version)), version);
        prop_assert_eq!(store_version(load_version(short.into())), u64::from(short));
    }

    #[test]
    fn a_lineage_names_its_last_four_starts_and_all_that_it_keeps(writes in vec((any::<bool>(), any::<bool>()), 0..60)) {
        let (mut lineage, mut kept, mut recent) = (Lineage::default(), Vec::new(), Vec::new());
        for (start, (is_kept, is_same_again)) in (0u32..).map(u32::to_be_bytes).zip(writes) {
            if is_same_again && !is_kept {
                lineage.forget();
                recent.clear();
            } else {
                lineage.sign(start);
                recent.push(start);
            }
            if is_kept {
                lineage.keep_last();
                kept.push(start);
            }
            let named = std::collections::BTreeSet::from_iter(kept.iter().chain(recent.iter().rev().take(4)));
            prop_assert!(lineage.starts.iter().eq(named));
            prop_assert_eq!(lineage.last(), recent.last().copied());
        }
    }

    #[test]
    fn a_devices_highest_rung_counts(a in receipts(), b in receipts(), device in (0..28u32).prop_map(NodeId)) {
        prop_assert_eq!(joined(&a, &b).highest(device), a.highest(device).max(b.highest(device)));
    }

    #[test]
    fn to_be_listed_or_to_save_a_cancellation_is_no_answer(before in receipts(), device in 0..28u32) {
        let mut after = before.clone();
        after.add(Receipts::ENDED, &IdSet::of(device));
        prop_assert_eq!(after.concerns(&IdSet::of(device)), before.concerns(&IdSet::of(device)));
        after.add(Receipts::LISTED, &IdSet::of(device));
        prop_assert!(after.concerns(&IdSet::of(device)));
        prop_assert_eq!(after.highest(NodeId(device)), before.highest(NodeId(device)));
    }

    /// Release 0.2 stored a list with a set for each of its 32 rungs, up to the highest that had anyone.
    #[test]
    fn receipts_are_stored_as_the_last_release_stored_them(
        lower in vec(prop_oneof![Just(IdSet::default()), id_set()], 0..32),
        last in 0..24u32,
    ) {
        let released = [lower, vec![IdSet::of(last)]].concat();
        let read = Receipts::from(released.clone());
        let expected = (0..).zip(&released).filter(|(_, devices)| !devices.is_empty());
        prop_assert!(read.ladder().eq(expected));
        prop_assert_eq!(Vec::<IdSet>::from(read), released);
    }

    #[test]
    fn adding_receipts_returns_just_the_new_ones(mut receipts in receipts(), rung in 0..4u8, devices in id_set()) {
        let before = receipts.rung(rung).cloned().unwrap_or_default();
        let expected: IdSet = devices.iter().filter(|&device| !before.contains(device)).collect();
        prop_assert_eq!(receipts.add(rung, &devices), expected);
    }

    #[test]
    fn times_of_issue_are_stored_as_the_last_release_stored_them(time in any::<Time>()) {
        for (variant, issued) in [(0u8, IssuedAt::Known(time)), (1, IssuedAt::Before(time))] {
            prop_assert_eq!(postcard::to_stdvec(&issued).unwrap(), postcard::to_stdvec(&(variant, time)).unwrap());
        }
    }

    #[test]
    fn stored_values_are_sorted_whatever_the_bytes_say(pairs in vec((0..4u8, any::<i32>()), 0..8)) {
        let values: Values = postcard::from_bytes(&postcard::to_stdvec(&pairs).unwrap()).unwrap();
        prop_assert!(values.iter().eq(std::collections::BTreeMap::from_iter(pairs)));
    }
}
