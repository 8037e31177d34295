//! A crew and two of its devices on a net.

use echelon_incident::NodeId;
use echelon_link::{Address, Ask, Endpoint, Fate, Frame, Incoming, Question, RadioId};

use crate::pair::{CREW, DEVICE, NODES, SECOND, endpoint};

const HEAD: NodeId = NODES[CREW];
const DEVICES: [NodeId; 2] = [NODES[DEVICE], NodeId(6)];

fn at(station: NodeId) -> Address {
    Address::on_net(RadioId::FIRST, station)
}

struct Net {
    head: Endpoint<u64>,
    devices: [Endpoint<u64>; 2],
}

impl Net {
    fn new() -> Self {
        let mut net = Self { head: endpoint(HEAD, 1), devices: DEVICES.map(|id| endpoint(id, id.0 as u8)) };
        for (index, id) in DEVICES.into_iter().enumerate() {
            let (hello, _) = net.devices[index].dial(0, HEAD).unwrap();
            let Incoming::Answer(welcome) = net.head.receive_letter(0, at(id), &hello.bytes) else { panic!() };
            net.devices[index].receive_letter(0, at(HEAD), &welcome.bytes);
            net.answer(0, index);
            net.give_key(0, index);
        }
        net
    }

    fn answer(&mut self, now: i64, index: usize) {
        let letter = self.devices[index].seal_letter(now, HEAD, (&[], Ask::Never, 0), 0).unwrap();
        assert!(matches!(self.head.receive_letter(now, at(DEVICES[index]), &letter), Incoming::Frame { .. }));
    }

    fn give_key(&mut self, now: i64, index: usize) {
        assert!(!self.head.can_broadcast_to(now, DEVICES[index]));
        let letter = self.head.seal_letter(now, DEVICES[index], (&[], Ask::Never, 0), 100).unwrap();
        self.devices[index].receive_letter(now, at(HEAD), &letter);
        self.answer(now, index);
        assert!(self.head.can_broadcast_to(now, DEVICES[index]));
    }

    fn broadcast(&mut self, now: i64, to: &[NodeId]) -> Vec<u8> {
        self.head.seal_broadcast(now, b"leave now", to.iter().map(|&id| (id, Ask::Now, 7)).collect())
    }

    fn read(&mut self, now: i64, index: usize, bytes: &[u8]) -> Option<Frame> {
        let Incoming::Frame { frame, .. } = self.devices[index].receive_broadcast(now, HEAD, bytes) else {
            return None;
        };
        Some(frame)
    }
}

#[test]
fn a_broadcast_is_read_once_by_each_addressee_and_acknowledged_in_its_session() {
    let mut net = Net::new();
    let bytes = net.broadcast(SECOND, &DEVICES);
    assert!(!bytes.ends_with(b"leave now"));
    for (index, id) in DEVICES.into_iter().enumerate() {
        assert_eq!(net.read(SECOND, index, &bytes).unwrap().payload, b"leave now");
        assert!(net.read(SECOND, index, &bytes).is_none());
        net.answer(SECOND, index);
        let fate = net.head.session_mut(id).unwrap().poll_fate(SECOND);
        assert!(matches!(fate, Some(Fate { delivered: true, token: 7, .. })));
    }
}

#[test]
fn a_held_frame_waits_through_later_letters_and_timeouts_until_it_is_read_or_given_up() {
    let mut net = Net::new();
    let (bytes, later) = (net.broadcast(SECOND, &DEVICES), 600 * SECOND);
    for (index, id) in DEVICES.into_iter().enumerate() {
        let number = net.head.session_mut(id).unwrap().hold_last_frame().unwrap();
        for _ in 0..20 {
            let letter = net.head.seal_letter(SECOND, id, (&[], Ask::Never, 0), 0).unwrap();
            net.devices[index].receive_letter(SECOND, at(HEAD), &letter);
            net.answer(SECOND, index);
        }
        let session = net.head.session_mut(id).unwrap();
        session.give_up();
        assert_eq!((session.poll_fate(later), session.is_holding(number), session.awaited()), (None, true, 0));

        let delivered = index == 0;
        if delivered {
            let mut frame = net.read(later, index, &bytes).unwrap();
            frame.note_begun(later);
            assert!(!frame.sharp);
            frame.note_begun(2 * SECOND);
            assert!(frame.sharp);
            net.answer(later, index);
        }
        let session = net.head.session_mut(id).unwrap();
        session.give_up_held(number);
        assert_eq!([(); 2].map(|()| session.poll_fate(later)), [Some(Fate { number, delivered, token: 7 }), None]);
    }
}

/// The net key lets its holder turn the payload into any other, which is to flip its bits.
#[test]
fn a_device_that_has_the_net_key_can_change_neither_a_broadcast_nor_its_age() {
    let mut net = Net::new();
    let bytes = net.broadcast(SECOND, &DEVICES[..1]);
    for bit in 0..8 * bytes.len() {
        let mut forged = bytes.clone();
        forged[bit / 8] ^= 1 << (bit % 8);
        assert!(net.read(SECOND, 0, &forged).is_none() && net.read(SECOND, 1, &forged).is_none(), "bit {bit}");
    }
    assert!(net.read(SECOND, 0, &bytes).is_some());
}

#[test]
fn a_broadcast_never_seems_younger_than_it_is() {
    let (mut net, sent_at) = (Net::new(), 200 * SECOND);
    let bytes = net.broadcast(sent_at, &DEVICES);
    let (prompt, held) = (net.read(sent_at, 0, &bytes).unwrap(), net.read(sent_at + 60 * SECOND, 1, &bytes).unwrap());
    assert!(prompt.sharp && !held.sharp);
    assert!([prompt, held].iter().all(|frame| (sent_at - SECOND / 5..=sent_at).contains(&frame.built_at)));
}

#[test]
fn a_key_whose_letter_was_overtaken_still_reads_broadcasts() {
    let mut net = Net::new();
    net.head.forget(DEVICES[1]);
    let letters = [100, 0].map(|key_room| net.head.seal_letter(SECOND, DEVICES[0], (&[], Ask::Never, 0), key_room));
    letters.iter().rev().flatten().for_each(|letter| _ = net.devices[0].receive_letter(SECOND, at(HEAD), letter));
    net.answer(SECOND, 0);
    assert!(net.head.can_broadcast_to(SECOND, DEVICES[0]));
    let bytes = net.broadcast(2 * SECOND, &DEVICES[..1]);
    assert!(net.read(2 * SECOND, 0, &bytes).is_some());
}

#[test]
fn the_key_of_a_radio_that_is_shut_out_reads_no_later_broadcast() {
    let mut net = Net::new();
    let before = net.broadcast(SECOND, &DEVICES[..1]);
    net.head.forget(DEVICES[1]);
    net.give_key(2 * SECOND, 0);
    // Each is sent when its key is one second old, so only a new key can make them differ.
    let after = net.broadcast(3 * SECOND, &DEVICES[..1]);
    assert_ne!(before.last_chunk::<9>(), after.last_chunk::<9>());
    assert!(net.read(3 * SECOND, 0, &after).is_some());
}

impl Net {
    /// The question, and a device's answer to it.
    fn ask(&mut self, now: i64, text: &[u8], index: usize) -> (Question, Vec<u8>) {
        let (question, bytes) = self.head.ask(now, text);
        assert!(!bytes.ends_with(text));
        let read = self.devices[index].read_question(now, HEAD, &bytes).unwrap();
        assert_eq!(read.text(), text);
        (question, self.devices[index].seal_answer(HEAD, &read, (b"applied", Ask::Later, 8)).unwrap())
    }

    fn open(&mut self, index: usize, question: &Question, answer: &[u8]) -> Option<Vec<u8>> {
        Some(self.head.open_answer(9 * SECOND, DEVICES[index], question, answer)?.payload)
    }

    fn confirmed_at(&self, index: usize) -> i64 {
        self.head.session(DEVICES[index]).unwrap().confirmed_at()
    }
}

#[test]
fn an_answer_is_a_frame_that_acknowledges_a_broadcast_and_proves_the_link_as_of_its_question() {
    let mut net = Net::new();
    let bytes = net.broadcast(SECOND, &DEVICES);
    net.read(SECOND, 0, &bytes).unwrap();
    for (index, has_it) in [true, false].into_iter().enumerate() {
        let (question, answer) = net.ask(2 * SECOND, b"order 7", index);
        assert!(!answer.ends_with(b"applied"));
        assert_eq!(net.open(index, &question, &answer).unwrap(), b"applied");
        assert_eq!(net.open(index, &question, &answer), None);
        let fate = net.head.session_mut(DEVICES[index]).unwrap().poll_fate(SECOND);
        assert_eq!(fate.map(|fate| fate.delivered), has_it.then_some(true));
        assert_eq!(net.confirmed_at(index), 2 * SECOND);

        let letter = net.head.seal_letter(9 * SECOND, DEVICES[index], (&[], Ask::Never, 0), 0).unwrap();
        net.devices[index].receive_letter(9 * SECOND, at(HEAD), &letter);
        let fate = net.devices[index].session_mut(HEAD).unwrap().poll_fate(9 * SECOND);
        assert!(matches!(fate, Some(Fate { delivered: true, token: 8, .. })));
    }
}

#[test]
fn an_answer_counts_only_unchanged_and_for_its_own_question_device_and_session() {
    let mut net = Net::new();
    let (question, answer) = net.ask(SECOND, b"order 7", 0);
    for bit in 0..8 * answer.len() {
        let mut forged = answer.clone();
        forged[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(net.open(0, &question, &forged), None, "bit {bit}");
    }
    assert_eq!(net.open(1, &question, &answer), None);
    for text in [b"order 7", b"order 8"] {
        let (later, _) = net.head.ask(2 * SECOND, text);
        assert_eq!(net.open(0, &later, &answer), None);
    }

    // A mate turns the question into one about an older order, which the device has applied.
    let (newer, mut bytes) = net.head.ask(2 * SECOND, b"order 8");
    *bytes.last_mut().unwrap() ^= b'7' ^ b'8';
    let older = net.devices[0].read_question(2 * SECOND, HEAD, &bytes).unwrap();
    assert_eq!(older.text(), b"order 7");
    let misled = net.devices[0].seal_answer(HEAD, &older, (b"applied", Ask::Never, 0)).unwrap();
    assert_eq!(net.open(0, &newer, &misled), None);
    assert_eq!(net.confirmed_at(0), 0);
    assert!(net.open(0, &question, &answer).is_some());

    let (question, answer) = net.ask(2 * SECOND, b"order 7", 0);
    net.devices[0] = endpoint(DEVICES[0], 9);
    let (hello, _) = net.devices[0].dial(3 * SECOND, HEAD).unwrap();
    let Incoming::Answer(welcome) = net.head.receive_letter(3 * SECOND, at(DEVICES[0]), &hello.bytes) else { panic!() };
    net.devices[0].receive_letter(3 * SECOND, at(HEAD), &welcome.bytes);
    net.answer(3 * SECOND, 0);
    assert_eq!(net.open(0, &question, &answer), None);
}
