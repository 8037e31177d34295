//! A device that is killed, and started again with each part of its files damaged in turn.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;

use echelon_api::{EventClass, EventsQuery, NewEvent, Reply, Request};
use echelon_incident::Settings;
use echelon_node::{Disk, Output};
use tempfile::TempDir;

use super::*;
use crate::folder::IncidentDir;

const FILES: [&str; 3] = ["node.sqlite", "node.sqlite-wal", "last-commit"];
/// A page, and about a frame of the log.
const PART_BYTES: usize = 1024;
const SEED: u64 = 23;

#[derive(Debug, Clone, Copy)]
enum Damage {
    Cut,
    Zeroed,
    Flipped,
}

impl Damage {
    fn apply(self, bytes: &mut Vec<u8>, at: usize) {
        match self {
            Self::Cut => bytes.truncate(at),
            Self::Zeroed => bytes.iter_mut().skip(at / 512 * 512).take(512).for_each(|byte| *byte = 0),
            Self::Flipped => bytes[at] ^= 1 << (at % 8),
        }
    }
}

fn call(node: &mut Node, store: &mut Store, request: Request) -> Reply {
    node.handle_request(clock::now(), 0, request);
    loop {
        match node.poll_output(clock::now()).expect("the call is answered") {
            Output::Persist(batch) => {
                store.commit(&batch).unwrap();
                node.handle_persisted(clock::now(), Ok(()));
            }
            Output::Reply(_, reply) => return reply.unwrap(),
            Output::Send { .. } | Output::Frame { .. } => {}
        }
    }
}

fn emit(node: &mut Node, store: &mut Store, number: usize) -> String {
    let text = format!("{number} {}", "trapped ".repeat(number % 5 * 30));
    let mut event = NewEvent::mayday(text.clone(), None);
    if number % 3 == 1 {
        (event.class, event.kind) = (EventClass::Telemetry, None);
    }
    call(node, store, Request::Emit { event, key: None });
    text
}

fn texts(node: &mut Node, store: &mut Store) -> BTreeSet<String> {
    let Reply::Events(page) = call(node, store, Request::Events(EventsQuery::default())) else { panic!() };
    page.events.into_iter().filter_map(|event| event.text).collect()
}

#[tokio::test]
async fn damage_that_a_read_meets_is_reported_with_no_write_to_find_it() {
    let data = TempDir::new().unwrap();
    let (mut store, reader) = Store::open(data.path(), Load::Device).unwrap();
    store.commit(&[echelon_node::Write::Put { key: vec![1], value: b"sound".into() }]).unwrap();
    let mut writer = Writer::start(store, Losses::default()).unwrap();
    let log = data.path().join("store/node.sqlite-wal");
    let at = fs::read(&log).unwrap().windows(5).position(|window| window == b"sound").unwrap();
    fs::File::options().write(true).open(log).unwrap().write_all_at(b"w", at as u64).unwrap();
    assert!(reader.scan(&[], &[2], &mut |_, _| true).is_err());
    let verdict = tokio::time::timeout(Duration::from_secs(60), writer.committed()).await;
    assert!(matches!(verdict, Ok(Err(StoreError::Damaged(_)))), "{verdict:?}");
}

#[test]
fn after_any_damage_it_starts_and_has_each_confirmed_write_or_says_that_it_has_lost_some() {
    let home = TempDir::new().unwrap();
    let dir = IncidentDir::init(home.path(), "1x1x1x1".parse().unwrap(), Settings::default(), 9000).unwrap();
    let (incident, credentials) = dir.node(echelon_incident::NodeId(4)).identity().unwrap();
    let incident = Arc::new(incident);
    let boot_in = |data: &TempDir| Boot {
        incident: incident.clone(),
        credentials: credentials.clone(),
        data: data.path().into(),
    };

    let data = TempDir::new().unwrap();
    let (mut node, mut store) = boot_in(&data).open(None).unwrap();
    let mut confirmed: BTreeSet<_> = (0..12).map(|number| emit(&mut node, &mut store, number)).collect();
    store.tidy();
    confirmed.extend((12..18).map(|number| emit(&mut node, &mut store, number)));
    let files = FILES.map(|name| fs::read(data.path().join("store").join(name)).unwrap());

    let mut losses_seen = 0;
    for (name, bytes) in FILES.iter().zip(&files) {
        // The log's frames from before it was folded lie beyond its end.
        let parts = bytes.len().div_ceil(PART_BYTES).min(70);
        let mut random = blake3::Hasher::new().update(&SEED.to_be_bytes()).update(name.as_bytes()).finalize_xof();
        let mut within = |part: usize| {
            let mut number = [0; 2];
            random.fill(&mut number);
            usize::from(u16::from_be_bytes(number)) % PART_BYTES.min(bytes.len() - part * PART_BYTES)
        };
        // A cut at the first byte empties the file.
        for at in (0..parts).map(|part| part * PART_BYTES + within(part)).chain([0]) {
            for damage in [Damage::Cut, Damage::Zeroed, Damage::Flipped] {
                let (copy, mut damaged) = (TempDir::new().unwrap(), bytes.clone());
                damage.apply(&mut damaged, at);
                let folder = copy.path().join("store");
                fs::create_dir(&folder).unwrap();
                FILES.iter().zip(&files).for_each(|(name, bytes)| fs::write(folder.join(name), bytes).unwrap());
                fs::write(folder.join(name), damaged).unwrap();

                let (boot, case) = (boot_in(&copy), format!("{name} {damage:?} at {at}"));
                let (mut node, mut store, losses) = boot.recover(boot.open(None)).expect(&case);
                let kept = texts(&mut node, &mut store);
                assert!(kept.is_subset(&confirmed), "{case}");
                assert!(kept == confirmed || losses.salvages + losses.commits > 0, "{case}: a silent loss");
                losses_seen += usize::from(kept != confirmed);
                let later = emit(&mut node, &mut store, 99);
                assert!(texts(&mut node, &mut store).contains(&later), "{case}");
            }
        }
    }
    assert!(losses_seen > 50, "only {losses_seen} of the damages lost anything");
}
