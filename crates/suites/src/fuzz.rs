//! Seeded mutation of bytes and of structures, and what a node must still do afterwards.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};
use std::{env, thread};

use echelon_api::*;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
pub use rand_chacha::ChaCha8Rng as Random;
use serde_json::Value;

use super::{CREW, Client, DEVICE, answer, cancel, emit, evacuation, event, fix, issue, place};

/// Hundreds of times what a seed takes. It only turns an endless loop into a failure that names its seed.
const HUNG_AFTER: Duration = Duration::from_secs(60);

/// Runs the seeds from 0 to `count`, or those of `ECHELON_FUZZ_SEEDS=FIRST..END`, and lists all that fail.
pub fn for_each_seed(count: u64, case: fn(&mut Random)) {
    let seeds = env::var("ECHELON_FUZZ_SEEDS").map_or(0..count, |text| {
        let ends = text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
        ends.expect("give ECHELON_FUZZ_SEEDS as FIRST..END, such as 0..1000")
    });
    let fails = |&seed: &u64| {
        let ((sender, receiver), (tell_thread, its_thread)) = (channel(), channel());
        let run = move || {
            tell_thread.send(std::fs::canonicalize("/proc/thread-self/schedstat").ok()).unwrap();
            sender.send(catch_unwind(AssertUnwindSafe(|| case(&mut Random::seed_from_u64(seed)))))
        };
        thread::Builder::new().name(format!("seed {seed}")).spawn(run).unwrap();
        let (statistics, began) = (its_thread.recv().unwrap(), Instant::now());
        loop {
            match receiver.recv_timeout(Duration::from_secs(1)) {
                Err(RecvTimeoutError::Timeout) => {
                    let queued = statistics.as_deref().and_then(wait_for_a_core).unwrap_or_default();
                    assert!(began.elapsed() < HUNG_AFTER + queued, "seed {seed} hangs");
                }
                outcome => return outcome.unwrap().is_err(),
            }
        }
    };
    let failed: Vec<u64> = seeds.filter(fails).collect();
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

/// How long a thread has been ready to run while others did. That is the machine's doing, and no sign of a hang.
fn wait_for_a_core(schedstat: &Path) -> Option<Duration> {
    Some(Duration::from_nanos(std::fs::read_to_string(schedstat).ok()?.split(' ').nth(1)?.parse().ok()?))
}

/// Small enough to be a node's id, or at the edge of some integer type.
fn number(random: &mut Random) -> u64 {
    match random.random_range(0..4) {
        0 => random.random_range(0..16),
        1 => random.random::<u64>() >> random.random_range(0..64),
        _ => (u64::MAX >> [0, 1, 32, 32, 33, 48, 56].choose(random).unwrap()) - random.random_range(0..3),
    }
}

pub fn noise(random: &mut Random, length_max: usize) -> Vec<u8> {
    (0..random.random_range(0..=length_max)).map(|_| random.random()).collect()
}

/// Changes one leaf, or the length of one list. The result may no longer fit its type.
pub fn mutate_value(random: &mut Random, value: &mut Value) {
    match value {
        Value::Null => *value = number(random).into(),
        Value::Bool(flag) => *flag ^= true,
        Value::Number(_) if random.random_bool(0.2) => *value = (!number(random) as i64).into(),
        Value::Number(_) => *value = number(random).into(),
        Value::String(text) => *text = "é".repeat(*[0, 16, 500, 501].choose(random).unwrap()),
        Value::Array(list) if list.is_empty() => {
            let pair = Value::from([number(random), number(random)]);
            list.push(if random.random() { pair } else { number(random).into() });
        }
        Value::Array(list) => {
            let index = random.random_range(0..list.len());
            match random.random_range(0..8) {
                0 => list.truncate(index),
                1 => list.extend(vec![list[index].clone(); random.random_range(1..20)]),
                _ => mutate_value(random, &mut list[index]),
            }
        }
        Value::Object(fields) => {
            fields.values_mut().choose(random).into_iter().for_each(|field| mutate_value(random, field))
        }
    }
}

/// Flips, cuts or adds bytes, or writes an extreme number over one of postcard's varints.
pub fn mutate_bytes(random: &mut Random, bytes: &mut Vec<u8>) {
    let at = random.random_range(0..=bytes.len());
    match random.random_range(0..8) {
        0 => bytes.truncate(at),
        1 => drop(bytes.splice(at..at, noise(random, 8))),
        2 | 3 => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
        _ => {
            let end = bytes[at..].iter().position(|byte| byte & 0x80 == 0).map_or(bytes.len(), |last| at + last + 1);
            bytes.splice(at..end, postcard::to_stdvec(&number(random)).unwrap());
        }
    }
}

/// For telemetry, which is not aligned to bytes: writes an extreme Exp-Golomb code over a few bits.
pub fn mutate_bits(random: &mut Random, bytes: &mut Vec<u8>) {
    let bits_of = |value: u64, width: u32| (0..width).rev().map(move |bit| value >> bit & 1 == 1);
    let mut bits: Vec<bool> = bytes.iter().flat_map(|&byte| bits_of(byte.into(), 8)).collect();
    let order = random.random_range(0..5);
    let shifted = u64::from(number(random) as u32) + (1 << order);
    let code = bits_of(0, shifted.ilog2() - order).chain(bits_of(shifted, shifted.ilog2() + 1));
    let at = random.random_range(0..=bits.len());
    bits.splice(at..bits.len().min(at + random.random_range(0..8)), code);
    bits.resize(bits.len().next_multiple_of(8), false);
    *bytes = bits.chunks(8).map(|byte| byte.iter().fold(0, |byte, &bit| byte << 1 | u8::from(bit))).collect();
}

/// Makes every kind of call. Each may be refused, but must be answered.
pub fn call_everything(node: &mut impl Client, units: &[&str]) {
    let stale = Some(Stale::Ok);
    let mut requests = vec![
        Request::Status,
        Request::Events(EventsQuery::default()),
        Request::Inbox(CursorQuery::default()),
        Request::Revisions(CursorQuery::default()),
        Request::SetCapabilities([("medic".to_owned(), 1)].into()),
        Request::Emit { event: event(EventClass::Critical, None), key: Some("key".to_owned()) },
        emit(fix(34.0)),
        issue(evacuation(DEVICE)),
        place(CREW),
    ];
    for &unit in units {
        let query = UnitQuery { unit: Some(unit.to_owned()), stale };
        requests.extend([Request::Roster, Request::Positions, Request::Summary].map(|read| read(query.clone())));
    }
    if let Ok(Reply::Commands(list)) =
        node.call(Request::Commands(CommandsQuery { unit: None, state: Some(StateFilter::All), stale }))
    {
        for Command { id, .. } in list.commands.into_iter().take(20) {
            let query = RollCallQuery { names: Some(true), stale, ..RollCallQuery::default() };
            requests.extend([answer(&id, Answer::Accepted), cancel(&id), Request::RollCall { id, query }]);
        }
    }
    requests.into_iter().for_each(|request| _ = node.call(request));
}
