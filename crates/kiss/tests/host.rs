//! A node's end of the line, against what each kind of modem says.

use echelon_kiss::meshcore::{Radio, Report, Request, Tuning};
use echelon_kiss::{Decoder, Frame, Host, Kind, Micros};

const SECOND: Micros = 1_000_000;
const TUNING: Tuning = Tuning {
    radio: Radio { frequency_hz: 910_525_000, bandwidth_hz: 500_000, spreading_factor: 7, coding_rate: 5 },
    power_dbm: 22,
};

fn host(tuning: Option<Tuning>) -> Host {
    Host::new(20.0, 15, tuning)
}

/// Returns how many frames counted as garbled.
fn say(host: &mut Host, now: Micros, bytes: &[u8]) -> u64 {
    let mut decoder = Decoder::new(228);
    let frames = decoder.feed(bytes);
    host.read(now, frames, decoder.finish()).1
}

fn report(host: &mut Host, now: Micros, report: Report) {
    assert_eq!(say(host, now, &Frame::from(report).encode()), 0);
}

/// Offers frames of one byte each, and returns those that are written.
fn offer(host: &mut Host, now: Micros, frames: &[u8]) -> Vec<u8> {
    let written = host.write(now, frames.iter().map(|&byte| vec![byte]).collect());
    written.into_iter().filter_map(|frame| if let Frame::Data(bytes) = frame { Some(bytes[0]) } else { None }).collect()
}

fn over(host: &mut Host, seconds: std::ops::Range<u64>) -> Vec<Frame> {
    seconds.flat_map(|second| host.write(second * SECOND, Vec::new())).collect()
}

fn would_retune_an_rnode(frame: &Frame) -> bool {
    matches!(frame, Frame::SlotTime(_) | Frame::Tail(_)) || matches!(frame, Frame::Hardware(it) if it.contains(&0))
}

#[test]
fn requests_have_the_bytes_that_the_firmware_expects() {
    let set = [0xC0, 6, 0x09, 0x48, 0x82, 0x45, 0x36, 0x20, 0xA1, 0x07, 0x00, 7, 5, 0xC0];
    assert_eq!(Frame::from(Request::SetRadio(TUNING.radio)).encode(), set);
    assert_eq!(Frame::from(Request::SetPower(22)).encode(), [0xC0, 6, 0x0A, 22, 0xC0]);
    assert_eq!(Frame::from(Request::Ping).encode(), [0xC0, 6, 0x17, 0xC0]);
    assert_eq!([Report::read(&[0xF8, 0]), Report::read(&[0xF1, 7])], [Some(Report::Sent), Some(Report::Busy)]);
}

#[test]
fn a_plain_modem_takes_frames_at_once_and_is_sent_no_hardware_frame() {
    let mut host = host(None);
    assert_eq!(offer(&mut host, 0, &[1, 2, 3]), [1, 2, 3]);
    let written = over(&mut host, 1..10);
    assert!(!written.iter().any(|frame| matches!(frame, Frame::Hardware(_))));
    let settings = [Frame::Persistence(255), Frame::SlotTime(0), Frame::KeyUp(15), Frame::Tail(1)];
    assert!(written.ends_with(&[settings.clone(), settings].concat()), "{written:?}");
    assert_eq!(host.kind(), Some(Kind::Plain));
    assert_eq!(say(&mut host, 10 * SECOND, &[0xC0, 0x10, 1, 0xC0]), 1, "a frame for another port is a fault");
}

#[test]
fn an_rnode_that_is_slow_to_start_keeps_its_tuning_and_its_reports_are_no_fault() {
    for tuning in [None, Some(TUNING)] {
        let mut host = host(tuning);
        let mut written = over(&mut host, 0..4);
        assert_eq!(written.iter().filter(|&frame| *frame == Frame::Detect(0x73)).count(), 4);
        assert_eq!(say(&mut host, 3 * SECOND, &[0xC0, 8, 0x46, 0xC0, 0x23, 70, 0xC0, 0x25, 0, 0, 0xC0]), 0);
        written.extend(over(&mut host, 4..30));
        assert!(!written.iter().any(would_retune_an_rnode), "{written:?}");
        assert_eq!((host.kind(), host.lacks_tuning()), (Some(Kind::RNode), tuning.is_some()));
    }
}

#[test]
fn an_rnode_that_is_switched_on_late_is_asked_again() {
    let mut host = host(None);
    over(&mut host, 0..9);
    say(&mut host, 9 * SECOND, &[0xC0, 0x55, 0xF8, 0xC0]);
    let written = over(&mut host, 9..10);
    assert!(written.contains(&Frame::Detect(0x73)) && !written.iter().any(would_retune_an_rnode));
}

#[test]
fn a_modem_that_holds_one_frame_gets_the_next_when_the_last_has_gone() {
    let mut host = host(None);
    assert_eq!(offer(&mut host, 0, &[1, 2]), [1, 2]);
    report(&mut host, 1, Report::Busy);
    let written = host.write(2, vec![vec![3], vec![4]]);
    assert_eq!(written, [Frame::Persistence(255), Frame::SlotTime(0), Frame::KeyUp(0), Frame::Tail(0)]);
    for next in [3, 4] {
        report(&mut host, 3, Report::Signal([20, 170]));
        assert_eq!(offer(&mut host, 3, &[]), []);
        report(&mut host, 3, Report::Sent);
        assert_eq!(offer(&mut host, 3, &[]), [next]);
    }
    assert_eq!((host.kind(), host.take_unsent()), (Some(Kind::MeshCore), 1));
}

#[test]
fn a_lost_report_costs_only_the_frames_that_waited_for_it() {
    let mut host = host(None);
    report(&mut host, 0, Report::Sent);
    assert_eq!(offer(&mut host, 0, &[1, 2, 3]), [1]);
    assert_eq!(offer(&mut host, SECOND, &[4, 5]), [4]);
    assert_eq!(host.take_unsent(), 2);
    host.write(SECOND, vec![vec![0; 228]; 20]);
    assert_eq!((host.take_unsent(), host.finish()), (14, 7));
}

#[test]
fn a_tuning_is_set_before_any_frame_goes_and_again_after_each_boot() {
    let mut host = host(Some(TUNING));
    let set = [Request::SetRadio(TUNING.radio), Request::SetPower(22)].map(Frame::from);
    let tunes = |host: &mut Host, now| {
        let written = host.write(now, vec![vec![1]]);
        assert!(written.starts_with(&set) && written.ends_with(&[Frame::KeyUp(0), Frame::Tail(0)]), "{written:?}");
        report(host, now, Report::Done);
        assert_eq!(offer(host, now, &[2]), []);
        report(host, now, Report::Done);
        assert_eq!(offer(host, now, &[3]), [3]);
    };
    assert_eq!(offer(&mut host, 0, &[0]), []);
    assert!(over(&mut host, 1..5).contains(&Request::Ping.into()) && host.lacks_tuning());
    report(&mut host, 4 * SECOND, Report::Pong);
    tunes(&mut host, 4 * SECOND);

    assert_eq!(over(&mut host, 5..6), [Request::GetRadio, Request::GetPower].map(Frame::from));
    [Report::Radio(TUNING.radio), Report::Power(22)].into_iter().for_each(|it| report(&mut host, 5 * SECOND, it));
    assert_eq!(host.write(5 * SECOND, Vec::new()), []);
    for booted in [Report::Radio(Radio::default()), Report::Power(0)] {
        report(&mut host, 5 * SECOND, booted);
        tunes(&mut host, 5 * SECOND);
    }
    assert!(!host.lacks_tuning());
}
