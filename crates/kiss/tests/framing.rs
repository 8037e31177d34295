use echelon_kiss::{Decoder, Dropped, Frame};
use proptest::collection::vec;
use proptest::prelude::*;

const PAYLOAD_MAX: usize = 8;
const NONE: Dropped = Dropped { garbled: 0, too_long: 0, other_port: 0, other_command: 0 };

fn decode<'a>(reads: impl IntoIterator<Item = &'a [u8]>) -> (Vec<Frame>, Dropped) {
    let (mut decoder, mut frames, mut dropped) = (Decoder::new(PAYLOAD_MAX), Vec::new(), NONE);
    for read in reads {
        frames.extend(decoder.feed(read));
        dropped = dropped + decoder.take_dropped();
    }
    (frames, dropped + decoder.finish())
}

#[test]
fn frames_have_the_bytes_that_modems_expect() {
    assert_eq!(Frame::Data(vec![1, 0xC0, 0xDB, 0xDC]).encode(), [0xC0, 0, 1, 0xDB, 0xDC, 0xDB, 0xDD, 0xDC, 0xC0]);
    assert_eq!(Frame::Persistence(0xC0).encode(), [0xC0, 2, 0xDB, 0xDC, 0xC0]);
    assert_eq!(Frame::SlotTime(10).encode(), [0xC0, 3, 10, 0xC0]);
    assert_eq!([Frame::KeyUp(15).encode(), Frame::Tail(1).encode()], [[0xC0, 1, 15, 0xC0], [0xC0, 4, 1, 0xC0]]);
}

#[test]
fn a_fault_is_counted_once_and_spares_a_frame_that_shares_its_delimiter() {
    let garbled = Dropped { garbled: 1, ..NONE };
    let cases: [(&str, &[u8], Dropped); 10] = [
        ("idle delimiters", &[0xC0, 0xC0], NONE),
        ("a modem's greeting", b"KISS ON\r\n", garbled),
        ("a tail that looks like data", &[0, 1, 2], garbled),
        ("a bad escape", &[0xC0, 0, 0xDB, 1, 0, 2], garbled),
        ("half an escape", &[0xC0, 0, 1, 0xDB], garbled),
        ("a setting with no value", &[0xC0, 2], garbled),
        ("one byte too many", &[0xC0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0], Dropped { too_long: 1, ..NONE }),
        ("port 1", &[0xC0, 0x10, 1], Dropped { other_port: 1, ..NONE }),
        ("port 12, whose byte is escaped", &[0xC0, 0xDB, 0xDC, 1], Dropped { other_port: 1, ..NONE }),
        ("full duplex", &[0xC0, 5, 1], Dropped { other_command: 1, ..NONE }),
    ];
    for (name, before, dropped) in cases {
        assert_eq!(decode([before, &[0xC0, 0, 7, 0xC0]]), (vec![Frame::Data(vec![7])], dropped), "{name}");
    }
}

#[test]
fn a_connection_that_ends_within_a_frame_leaves_a_garbled_one() {
    for half in [&[0xC0, 0, 1][..], &[0xC0, 0xDB]] {
        assert_eq!(decode([half]), (vec![], Dropped { garbled: 1, ..NONE }));
    }
}

#[test]
fn the_cap_counts_bytes_before_they_are_escaped() {
    let frame = Frame::Data(vec![0xC0; PAYLOAD_MAX]);
    assert_eq!(decode([&frame.encode()[..]]), (vec![frame], NONE));
}

/// Mostly the bytes that mean something.
fn byte() -> impl Strategy<Value = u8> {
    prop_oneof![3 => prop::sample::select(&[0xC0, 0xDB, 0xDC, 0xDD, 0, 2, 3][..]), 1 => any::<u8>()]
}

fn frame() -> impl Strategy<Value = Frame> {
    prop_oneof![
        vec(byte(), 0..=PAYLOAD_MAX).prop_map(Frame::Data),
        byte().prop_map(Frame::Persistence),
        byte().prop_map(Frame::SlotTime),
    ]
}

proptest! {
    #[test]
    fn any_split_into_reads_gives_the_same_frames_and_counts(
        reads in vec(vec(byte(), 0..12), 0..40),
    ) {
        let stream = reads.concat();
        let whole = decode([&stream[..]]);
        prop_assert_eq!(&decode(reads.iter().map(Vec::as_slice)), &whole);
        prop_assert_eq!(&decode(stream.chunks(1)), &whole);
    }

    #[test]
    fn frames_come_back_whole_after_any_noise(
        noise in vec(byte(), 0..40),
        frames in vec(frame(), 1..8),
        read in 1..30usize,
    ) {
        let stream = Vec::from_iter(noise.iter().copied().chain(frames.iter().flat_map(Frame::encode)));
        let (made_of_noise, dropped) = decode([&noise[..], &[0xC0]]);
        prop_assert_eq!(decode(stream.chunks(read)), ([made_of_noise, frames].concat(), dropped));
    }
}
