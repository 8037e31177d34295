use std::time::Duration;

use echelon_api::Position;
use jiff::Timestamp;
use proptest::prelude::*;

use super::framer::EVENT_BYTES_MAX;
use super::write::Contact;
use super::xml::Element;
use super::*;

const RIDGE: Position = Position { lat: 39.1, lon: -120.9 };
const POINT: &str = r#"<point lat="39.1" lon="-120.9" hae="9999999" ce="9999999" le="9999999"/>"#;

fn event(kind: &str, inside: &str) -> String {
    format!(r#"<event version="2.0" uid="u" type="{kind}" how="m-g" time="2026-07-01T12:00:00Z">{inside}</event>"#)
}

fn frames(stream: &str) -> Vec<String> {
    let mut framer = Framer::default();
    stream.bytes().filter_map(|byte| framer.push(byte)).collect()
}

fn position(xml: &str) -> Option<Position> {
    let Message::Report(report) = read(xml).unwrap().message else { panic!("{xml}") };
    report.position
}

#[test]
fn a_broken_or_oversize_event_costs_only_itself() {
    let good = event("t-x-c-t", POINT);
    let oversize = event("u-d-f", &"<link/>".repeat(EVENT_BYTES_MAX));
    for before in ["", "<?xml version='1.0'?>\n", &good[..50], "</event>", "<events>", &oversize] {
        assert_eq!(frames(&format!("{before}{good}{good}")), [&*good, &good]);
    }
    for padding in EVENT_BYTES_MAX - 10..EVENT_BYTES_MAX + 2 {
        assert_eq!(frames(&(" ".repeat(padding) + &good)), [&*good]);
    }
    assert_eq!(frames(&good.replace("</event>", "</event\n >")), [good]);
}

#[test]
fn an_event_quoted_in_a_chat_is_only_text() {
    let quoted = format!("</event>{}", event("b-a-o-tbl", POINT));
    let chat = event("b-t-f", &format!("<detail><!-- {quoted} --><remarks><![CDATA[{quoted}]]></remarks></detail>"));
    let messages: Vec<_> = frames(&chat).iter().map(|xml| read(xml).unwrap().message).collect();
    assert_eq!(messages, [Message::Chat { room: String::new(), text: quoted }]);
}

#[test]
fn point_and_detail_come_in_either_order_and_times_with_any_fraction() {
    let detail = "<detail>\n  <contact callsign='Engine 7'/>\n  <status battery='80'/>\n</detail>";
    let usual = read(&event("a-f-G-U-C", &format!("{POINT}{detail}"))).unwrap();
    assert!(matches!(usual.message, Message::Report(Report { position: Some(RIDGE), battery_pct: Some(80.0), .. })));
    for fraction in ["Z", ".0Z", ".00Z", ".000Z", ".000000Z"] {
        let other = event("a-f-G-U-C", &format!("\n{detail}\n{POINT}\n")).replace('Z', fraction);
        assert_eq!(read(&other).as_ref(), Some(&usual));
    }
    assert!(usual.time.is_some());
}

#[test]
fn no_fix_is_not_a_position() {
    for (lat, lon) in [("0", "0"), ("0.0", "-0.0"), ("9999999", "9999999"), ("NaN", "1"), ("91", "1"), ("", "1")] {
        assert_eq!(position(&event("a-f-G-U-C", &format!("<point lat='{lat}' lon='{lon}'/>"))), None);
    }
    assert_eq!(position(&event("a-f-G-U-C", "")), None);
    assert_eq!(position(&event("a-f-G-U-C", "<point lat='0' lon='30'/>")), Some(Position { lat: 0.0, lon: 30.0 }));
}

#[test]
fn receipts_and_dropped_markers_mean_nothing() {
    let inside = format!("{POINT}<detail><link uid='maker' relation='p-p'/><remarks>accept 1234</remarks></detail>");
    for kind in ["b-t-f-d", "b-t-f-r", "a-f-G-U-C", "a-h-G", "t-x-d-d"] {
        assert_eq!(read(&event(kind, &inside)), None, "{kind}");
    }
}

#[test]
fn an_emergency_names_its_sender_and_survives_flaws_in_its_details() {
    let deep = format!("{}{}", "<a>".repeat(9000), "</a>".repeat(9000));
    for flaw in ["", "<x:y z:w='1'/>", "<remarks>R&D &nbsp; \x01</remarks>", "<a b=c/>", "<a><b></a>", &deep] {
        for kind in ["b-a-o-tbl", "b-a-o-pan", "b-a-o-opn", "b-a-o-c"] {
            let detail = format!("<link uid='handset'/><emergency>A &amp; B</emergency>{flaw}");
            let Incoming { sender, message, .. } =
                read(&event(kind, &format!("{POINT}<detail>{detail}</detail>"))).unwrap();
            let Message::Alert(Alert { uid, callsign, position, .. }) = message else { panic!("{kind}") };
            assert_eq!((sender.as_deref(), &*uid, callsign.as_deref()), (Some("handset"), "u", Some("A & B")));
            assert_eq!(position, Some(RIDGE));
        }
    }
}

#[test]
fn a_marker_never_looks_fresher_than_its_fix() {
    let now: Timestamp = "2026-07-01T12:00:00Z".parse().unwrap();
    for (age_s, time, stale) in [
        (Some(10), "2026-07-01T11:59:50.000Z", "2026-07-01T12:00:50.000Z"),
        (Some(1800), "2026-07-01T11:30:00.000Z", "2026-07-01T11:59:59.000Z"),
        (None, "2026-06-30T12:00:00.000Z", "2026-07-01T11:59:59.000Z"),
    ] {
        let marker = Element::read(&write::marker("u1", RIDGE, age_s.map(Duration::from_secs), None, now)).unwrap();
        assert_eq!((marker.get("time"), marker.get("stale")), (Some(time), Some(stale)));
    }
}

proptest! {
    #[test]
    fn any_text_stays_one_chat_with_that_text(text in "(<|>|&|\"|'|]]>|<!--|</event>|<event |\r|\n|\\PC){1,40}") {
        let contact = Contact { uid: text.clone(), callsign: text.clone() };
        let frames = frames(&write::chat(&contact, &contact, "", &text, Timestamp::UNIX_EPOCH));
        prop_assert_eq!(frames.len(), 1);
        prop_assert_eq!(read(&frames[0]).unwrap().message, Message::Chat { room: text.clone(), text });
    }

    #[test]
    fn whatever_comes_before_it_a_ping_is_read(
        noise in "(<event |</event>|<detail>|</detail>|<point |type=\"b-a-o-c\"|lat='|<\\?|&#|[<>/&;'\"= aé]){0,30}",
    ) {
        let last = frames(&(noise + &event("t-x-c-t", ""))).iter().filter_map(|xml| read(xml)).next_back();
        prop_assert_eq!(last.unwrap().message, Message::Ping);
    }
}
