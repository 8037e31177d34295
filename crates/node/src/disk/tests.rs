//! The rows that released disks hold, byte for byte. A failure here means that those disks would no longer open.

use std::sync::Arc;

use echelon_api::Request;
use echelon_crdt::*;
use echelon_incident::layout::{Decode, Encode};
use echelon_incident::{Amendment, Catalogue, Edit, Heritage, Newcomer, NodeId, ReadingKind, Worst};
use ed25519_dalek::Signature;
use proptest::collection::vec;
use proptest::prelude::{any, prop_assert_eq};

use super::catalogue::{Accepted, Entries, put_catalogue};
use super::layouts::Stored;
use super::schema::decode;
use super::*;
use crate::Write;
use crate::replica::Call;

const STREAM: StreamId = StreamId { issuer: NodeId(3), epoch: 200, incarnation: [1, 2, 3, 4] };
const COMMAND: CommandId = CommandId { stream: STREAM, number: 300 };
const TRACK: TrackId = TrackId { device: NodeId(400), incarnation: [5, 6, 7, 8] };
const EVENT: EventId = EventId { track: TRACK, number: 9 };
const FIX: Fix = Fix { point: Point { lat: 3_910_000, lon: -12_090_000 }, at: Some(77) };
const COUNTS: Counts = Counts { inbox: 1, criticals: 2, chunks: 3, replies: 4 };

fn signature() -> Signature {
    Signature::from_bytes(&[0x5a; 64])
}

fn values() -> Values {
    [(1, -5), (200, 1_000)].into_iter().collect()
}

fn set() -> IdSet {
    [3..5, 200..1_000].into_iter().collect()
}

fn sample() -> Sample {
    let note = Note { kind: Some("mayday".into()), text: Some("é".into()), ..Default::default() };
    Sample { at: Some(-1_000), point: Some(FIX.point), readings: values(), note: Some(note.into()) }
}

fn actions() -> [Action; 5] {
    let (to, movers) = (
        NodeId(7),
        [(NodeId(400), 1), (NodeId(401), 1), (NodeId(500), echelon_crdt::OWN_MOVE + 1)].into_iter().collect(),
    );
    [
        Action::Evacuate,
        Action::Notice,
        Action::ReassignUnlisted { to, moves: 2 },
        Action::Reassign { to, movers: Arc::new(movers) },
        Action::Clear(Box::new(signature())),
    ]
}

/// Lines of a table's letter, the rest of a key, and a value.
#[derive(Default)]
struct Dump(String);

impl Dump {
    /// Also checks that the row, read as a `T`, is written again the same, and that no shorter row passes for one.
    fn add<T: Encode<Stored> + Decode<Stored>>(&mut self, write: Write) {
        let Write::Put { value, .. } = &write else { panic!("a deletion") };
        assert!((0..value.len()).all(|length| decode::<T>(&value[..length]).is_err()));
        self.add_with_tail::<T>(write);
    }

    /// For a row whose beginning is a row too.
    fn add_with_tail<T: Encode<Stored> + Decode<Stored>>(&mut self, write: Write) {
        let Write::Put { key, value } = &write else { panic!("a deletion") };
        assert_eq!(put(key.clone(), &decode::<T>(value).unwrap()), write);
        let value = hex::encode(value).replace(&hex::encode(signature().to_bytes()), "<signature>");
        self.0 += &format!("{} {}: {value}\n", char::from(key[0]), hex::encode(&key[1..]));
    }

    fn put<T: Encode<Stored> + Decode<Stored>>(&mut self, key: Vec<u8>, value: T) {
        self.add::<T>(put(key, &value));
    }

    fn own_records(&mut self) {
        let ledger = Ledger { incarnation: [9, 8, 7, 6], counts: COUNTS, first_chunk: 5, history_bytes: 600 };
        let unsettled = CardParts { crew: false, capabilities: true };
        let meta = Meta { certificate: signature(), clock: 70_000, filled: true, unused: Some(1), unsettled, ledger };
        self.put(Table::Meta.key(&[]), meta);
        self.put(Table::Starts.key(&TRACK.incarnation), COUNTS);
        self.put(Table::Replies.key(&[0xee; 32]), (u64::MAX, "{}".to_owned()));
        self.put(Table::ReplyOrder.nth(1), [0xee_u8; 32]);
    }

    fn roster(&mut self) {
        let card = Card {
            crew: Register { version: echelon_crdt::OWN_MOVE + 1, value: NodeId(7) },
            capabilities: Register { version: 2, value: values() },
            tag: None,
            past: Default::default(),
        };
        self.put(Row::Card(TRACK.device).key(), (TRACK.device, card));
        let totals = Totals {
            devices: 200,
            present: 100,
            events: 70_000,
            capabilities: vec![1, -2],
            readings: vec![Stat { count: 3, sum: 4, min: -5, max: 6 }],
            roster_digest: 0x0102,
            commands_digest: 0x0304,
        };
        self.put(Row::Summary(NodeId(3)).key(), (NodeId(3), totals));
    }

    fn commands(&mut self) {
        let header = Header { target: NodeId(6), expires_s: Some(3_600), after: [STREAM.command(1)].into() };
        let dates = [IssuedAt::Known(1), IssuedAt::Before(-2), IssuedAt::Between(3, 4), IssuedAt::Known(5)];
        for (action, issued) in actions().into_iter().zip(dates.into_iter().cycle()) {
            let body = Some(Arc::new(Body {
                action,
                text: "Go".into(),
                token: None,
                shuts_out: [].into(),
                departures: [].into(),
                signature: signature(),
            }));
            self.put(Row::Command(COMMAND).key(), (COMMAND, Entry { body, ..Entry::new(header.clone(), issued) }));
        }
        let (cancel, release) = (Cancel::new(NodeId(1), signature()), Some(signature().into()));
        let ended = Entry { expired: true, cancel: Some(cancel.into()), release, ..Entry::new(header, dates[0]) };
        self.put(Row::Command(COMMAND).key(), (COMMAND, ended));

        let mut receipts = Receipts::default();
        receipts.add(Receipts::APPLIED, &set());
        receipts.add(2, &IdSet::of(4));
        self.add::<(CommandId, Option<Receipts>, Option<IdSet>)>(put_receipts(COMMAND, &receipts));
        self.put(Row::Sweep(STREAM).key(), (STREAM, Sweep { numbers: set(), signature: signature() }));

        use LineKind::*;
        for kind in [Applied, Repeat, Cancelled, BeforeStart, OrderUnknown, AgeUnknown] {
            self.put(
                Table::Inbox.nth(1),
                InboxLine { kind, id: COMMAND, at: 8, action: Action::Notice, text: "Go".into() },
            );
        }
    }

    fn events(&mut self) {
        let snapshot =
            Snapshot { telemetry: 200, criticals: 9, at: Some(80), fix: Some(FIX), readings: values(), guess: None };
        let worst = [(1, 2)].into_iter().collect();
        self.put(
            Row::Track(TRACK).key(),
            (TRACK, Track { rank: 2, snapshot, worst, whole: set(), criticals: IdSet::of(9) }),
        );

        let mut ledger = Ledger::default();
        let rows = Vec::from_iter(ledger.append_critical(STREAM.incarnation, EVENT, &sample()));
        let [event, place] = <[_; 2]>::try_from(rows).unwrap();
        self.add::<(Incarnation, Sample)>(event);
        self.add::<EventId>(place);
        let coarse = Logged {
            track: TRACK,
            last: 200,
            folded: Some((100, values())),
            is_exact: false,
            sample: Sample::default(),
        };
        let chunk = ledger.append_history(STREAM.incarnation, &[Logged::whole(TRACK, 99, sample()), coarse]);
        self.add::<(Incarnation, Vec<Logged>)>(chunk);
    }

    fn maydays(&mut self) {
        let witness = Some(Witness { unit: NodeId(7), signature: signature() });
        let (call, location) =
            (Call { event: sample(), witness: witness.clone() }, Location { version: (2, 3), fix: FIX });
        self.add::<(EventId, u64, Call, Option<Location>)>(put_mayday(EVENT, 4, &call, Some(location)));
        let by_unit = Clearing::ByUnit { unit: NodeId(7), text: "Safe".into(), signature: signature() };
        for clearing in [Clearing::Own(None), Clearing::Own(witness), by_unit] {
            self.add::<(EventId, Clearing)>(put_clearing(EVENT, &clearing));
        }
    }

    fn amendments(&mut self) {
        let newcomer = Newcomer {
            device: NodeId(400),
            name: "Engine 12".into(),
            kind: "engine".into(),
            capabilities: [(1, 1_900)].into_iter().collect(),
            replaces: vec![NodeId(9)],
            moves: vec![2],
        };
        for change in [Edit::Enrol(newcomer.into()), Edit::Revoke(NodeId(9))] {
            let amendment = Amendment { change, signature: signature() };
            self.put(Row::Amendment(amendment.id()).key(), amendment);
        }
    }

    fn cards_of_records_3(&mut self) {
        let lineage = Lineage { forgotten: 3, starts: vec![TRACK.incarnation], keeping: 1 };
        let visits = Visits(vec![Visit { crew: NodeId(8), version: 1, before_s: 600, is_exact: true }]);
        let (moved_by, set_by) = (lineage.clone(), lineage);
        let past = Provenance { moved_by, order: Some([4, 3, 2, 1]), visits, set_by, ..Provenance::default() };
        let raised = Provenance { raised_from: vec![2], ..past.clone() };
        let (crew, capabilities) =
            (Register { version: 1, value: NodeId(7) }, Register { version: 2, value: values() });
        for past in [Provenance::default(), past, raised] {
            let card = Card { crew: crew.clone(), capabilities: capabilities.clone(), tag: Some([1, 1, 2, 2]), past };
            self.add_with_tail::<(NodeId, Card)>(put(Row::Card(TRACK.device).key(), &(TRACK.device, card)));
        }
        self.put::<Questions>(Table::Questions.key(&[]), (Some(crew), Some(capabilities)));
        self.put(Table::HeardStays.key(&[]), vec![(NodeId(8), 1_u64)]);
    }

    fn others_of_records_3(&mut self) {
        let header = Header { target: NodeId(6), expires_s: None, after: [].into() };
        let body = Body {
            action: Action::LiteralNotice,
            text: "Go".into(),
            token: None,
            shuts_out: [].into(),
            departures: [].into(),
            signature: signature(),
        };
        let entry = Entry { body: Some(body.into()), ..Entry::new(header, IssuedAt::Known(1)) };
        let secondhand = CommandRow { id: COMMAND, entry, is_secondhand: true, settled_at: None };
        self.add_with_tail::<CommandRow>(put(Row::Command(COMMAND).key(), &secondhand));
        let void = InboxLine { kind: LineKind::Void, id: COMMAND, at: 8, action: Action::Notice, text: "Go".into() };
        self.put(Table::Inbox.nth(1), void);
        self.put(Row::Silences.key(), vec![(70_000_i64, set())]);

        let guess = Some(Guess { as_of: 150, has_later_fix: true, later_readings: 2 }.into());
        let snapshot = Snapshot { telemetry: 200, criticals: 9, guess, ..Snapshot::default() };
        let track = Track { rank: 2, snapshot, worst: values(), ..Track::default() };
        let row = TrackRow { record: (TRACK, track), peaks: (vec![(100, 1, -5), (200, 1, -9)], Vec::new()) };
        self.add_with_tail::<TrackRow>(put(Row::Track(TRACK).key(), &row));

        let (name, kind) = ("Engine 12".into(), "engine".into());
        let (capabilities, replaces, moves) = Default::default();
        let newcomer = Newcomer { device: NodeId(400), name, kind, capabilities, replaces, moves };
        let heritage = Heritage { decided_by: Some([1, 1, 2, 2]), overruled: vec![[4, 3, 2, 1]] };
        let amendment = Amendment { change: Edit::Replace(newcomer.into(), heritage.into()), signature: signature() };
        self.put(Row::Amendment(amendment.id()).key(), amendment);
        self.put(Table::OpenRevocations.nth(9), (NodeId(9), [0x5a_u8; 4]));

        let catalogue = Catalogue {
            capabilities: vec!["medic".into()],
            readings: vec![ReadingKind { name: "wind".into(), resolution: 0.5, worst: Worst::Highest }],
        };
        self.add_with_tail::<(Entries, Accepted)>(put_catalogue(&catalogue, &Accepted::all_of(&catalogue)));
    }

    /// A row of `Replies` holds one of these, and a request that is repeated after an upgrade must match it.
    fn hashes_of_requests(&mut self) {
        for request in [
            r#"{"emit": {"event": {"class": "critical", "position": {"lat": 1, "lon": 2}, "readings": {"a": 3},
                "kind": "b", "text": "c"}, "key": "k"}}"#,
            r#"{"issue": {"command": {"kind": "reassign", "target": "a", "text": "b", "to": "c", "expires_s": 1},
                "key": "k"}}"#,
            r#"{"cancel": {"id": "a", "key": "k"}}"#,
            r#"{"answer": {"id": "a", "answer": {"reply": "unable"}, "key": "k"}}"#,
            r#"{"clear_mayday": {"id": "a", "clearing": {"text": "b"}, "key": "k"}}"#,
            r#"{"enrol": {"device": {"device": "a", "crew": "b", "kind": "c", "replace": true}, "key": "k"}}"#,
            r#"{"revoke": {"revocation": {"device": "a"}, "key": "k"}}"#,
        ] {
            self.0 += &format!("request: {:016x}\n", fingerprint(&serde_json::from_str::<Request>(request).unwrap()));
        }
    }
}

#[test]
fn every_kind_of_row_has_its_released_bytes() {
    let mut dump = Dump::default();
    dump.own_records();
    dump.roster();
    dump.commands();
    dump.events();
    dump.maydays();
    dump.hashes_of_requests();
    dump.amendments();
    dump.cards_of_records_3();
    dump.others_of_records_3();
    let released = include_str!("released-rows.txt");
    for (now, released) in dump.0.lines().zip(released.lines()) {
        assert_eq!(now, released);
    }
    assert_eq!(dump.0.lines().count(), released.lines().count(), "{}", dump.0);
}

#[test]
fn a_row_of_receipts_with_answers_keeps_its_bytes() {
    let mut receipts = Receipts::default();
    receipts.add(Receipts::APPLIED, &set());
    let by = Lineage { forgotten: 3, starts: vec![TRACK.incarnation], keeping: 0 };
    receipts.record(TRACK.device, Said { version: 2, is_unable: true, by, ..Said::default() });
    let mut dump = Dump::default();
    dump.add::<(CommandId, Option<Receipts>, Option<IdSet>)>(put_receipts(COMMAND, &receipts));
    let (sets, answers) = (format!("28020302c301a006{}", "00".repeat(39)), "0190030201030105060708");
    assert_eq!(dump.0, format!("R 00000003000000c8010203040000012c: 03c80101020304ac0201{sets}{answers}00\n"));
}

#[test]
fn a_token_and_a_stamp_lead_their_values() {
    let body = Body {
        action: Action::Evacuate,
        text: "Go".into(),
        token: Some([9; 4]),
        shuts_out: [].into(),
        departures: [].into(),
        signature: signature(),
    };
    let bytes = echelon_incident::layout::to_bytes::<Stored>(&body);
    assert_eq!((hex::encode(&bytes[..10]), decode(&bytes)), ("7f01090909090002476f".to_owned(), Ok(body)));

    let stamp = echelon_crdt::Stamp { token: Some([7; 6]), seal: Some([8; 8]), proof: None };
    let note = Note { kind: None, text: Some("a".into()), stamp, source: None };
    let bytes = echelon_incident::layout::to_bytes::<Stored>(&note);
    let expected = "7f010707070707070108080808080808080000010161".to_owned();
    assert_eq!((hex::encode(&bytes), decode(&bytes)), (expected, Ok(note)));
}

#[test]
fn a_reassignment_that_names_earlier_moves_keeps_its_bytes() {
    let mut movers: Movers = [(TRACK.device, 1)].into_iter().collect();
    movers.after.extend([STREAM.incarnation, TRACK.incarnation]);
    let action = Action::Reassign { to: NodeId(7), movers: Arc::new(movers) };
    let bytes = hex::decode(concat!("0307", "02", "0101900301", "0000", "02", "01020304", "05060708")).unwrap();
    assert_eq!(decode::<Action>(&bytes).unwrap(), action);
    let key = Row::Command(COMMAND).key();
    assert_eq!(put(key.clone(), &action), Write::Put { key, value: bytes });
}

#[test]
fn a_reassignment_that_asks_for_its_outcome_keeps_its_bytes() {
    let movers = Movers { asks_outcome: true, ..[(TRACK.device, 1)].into_iter().collect() };
    let action = Action::Reassign { to: NodeId(7), movers: Arc::new(movers) };
    let bytes = hex::decode(concat!("0307", "02", "0101900301", "00010001", "00")).unwrap();
    assert_eq!(decode::<Action>(&bytes).unwrap(), action);
    let key = Row::Command(COMMAND).key();
    assert_eq!(put(key.clone(), &action), Write::Put { key, value: bytes });
}

proptest::proptest! {
    /// A row without answers is the list that releases stored, and one with answers is that list padded. Both read back whole.
    #[test]
    fn a_row_of_receipts_is_padded_only_for_answers_and_loses_nothing(
        places in vec((0..Receipts::RUNGS, 0..300u32), 0..12),
        answers in vec((0..300u32, any::<u32>(), any::<bool>(), any::<u32>(), vec(any::<Incarnation>(), 0..5)), 0..4),
    ) {
        let mut receipts = Receipts::default();
        places.into_iter().for_each(|(rung, device)| _ = receipts.add(rung, &IdSet::of(device)));
        for (device, version, is_unable, forgotten, starts) in answers {
            receipts.add(Receipts::APPLIED, &IdSet::of(device));
            receipts.record(NodeId(device), Said { version, is_unable, by: Lineage { forgotten, starts, keeping: version as u8 }, reason: "é".repeat(device as usize % 3).into(), ..Said::default() });
        }
        let Write::Put { value, .. } = put_receipts(COMMAND, &receipts) else { panic!("a deletion") };
        let mut sets = Vec::<IdSet>::from(receipts.clone());
        if !receipts.all_said().is_empty() {
            sets.resize(sets.len().max(40), IdSet::default());
        }
        prop_assert_eq!(decode::<(CommandId, Option<Vec<IdSet>>)>(&value).unwrap(), (COMMAND, Some(sets)));
        prop_assert_eq!(decode(&value).ok(), Some((COMMAND, Some(receipts), None::<IdSet>)));
    }
}

#[test]
fn damaged_lengths_numbers_and_runs_are_errors() {
    let most = [0xff, 0xff, 0xff, 0xff, 0x0f];
    assert!(decode::<Vec<Logged>>(&most).is_err());
    assert!(decode::<LineKind>(&[100]).is_err());
    assert!(decode::<Option<u8>>(&[2, 0]).is_err());
    assert!(decode::<IdSet>(&[&[1], &most[..], &[1]].concat()).is_err());
}
