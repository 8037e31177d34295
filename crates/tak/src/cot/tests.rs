use std::time::Duration;

use echelon_api::{Mayday, Position};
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

fn alert(remarks: &str) -> String {
    event("b-a-o-tbl", &format!("{POINT}<detail><emergency>Saw 1</emergency><remarks>{remarks}</remarks></detail>"))
}

fn one(xml: &str) -> Incoming {
    read(&Frame { xml: xml.into(), is_whole: true })
}

/// What a stream says by the time that it stalls, which must not depend on how it is cut into reads.
fn messages(stream: &str) -> Vec<Message> {
    let [at_once, by_bytes] = [stream.len().max(1), 1].map(|size| {
        let mut framer = Framer::default();
        let mut frames: Vec<_> = stream.as_bytes().chunks(size).flat_map(|bytes| framer.push(bytes)).collect();
        frames.extend(framer.flush());
        frames
    });
    assert_eq!(at_once, by_bytes);
    at_once.iter().flat_map(|frame| read(frame).messages).collect()
}

fn only_alert(stream: &str) -> Alert {
    match &messages(stream)[..] {
        [Message::Alert(alert), ..] => alert.clone(),
        other => panic!("{other:?} from {stream}"),
    }
}

fn report(xml: &str) -> Report {
    let Some(Message::Unit(report, _)) = one(xml).messages.pop() else { panic!("{xml}") };
    report
}

#[test]
fn a_broken_or_oversize_event_is_answered_and_costs_only_itself() {
    let oversize = event("u-d-f", &"<link/>".repeat(EVENT_BYTES_MAX));
    let unclosed = ["<!-- that way", "<![CDATA[", "<?", "<!DOCTYPE [", "<a b='"].map(|mark| event("u-d-f", mark));
    let cut = event("u-d-f", "<detail><![CDATA[x").replace("</event>", "");
    let broken = [&alert("")[..20], "</event>", "<events>", "junk", "<!--", &oversize, &cut];
    for before in broken.into_iter().chain(unclosed.iter().map(String::as_str)) {
        for remarks in ["", "go --> north", "<![CDATA[hurt]]>", "<!-- a -->", "what?>"] {
            let mut found = messages(&format!("{before}{}", alert(remarks)));
            assert_eq!(found.pop(), one(&alert(remarks)).messages.pop(), "{before:.200} {remarks}");
            assert!(matches!(found[..], [Message::Unreadable | Message::Item(_)]), "{found:?}");
        }
    }
}

#[test]
fn what_may_stand_between_events_is_passed_over() {
    let ping = event("t-x-c-t", POINT);
    let commented_out = format!("<!-- {} -->", alert(""));
    for before in ["", "\u{feff}<?xml version='1.0'?>\n", "<auth><cot/></auth>", &commented_out] {
        assert_eq!(messages(&format!("{before}{ping}{before}{ping}")), [Message::Ping, Message::Ping]);
    }
    for padding in EVENT_BYTES_MAX - 10..EVENT_BYTES_MAX + 2 {
        assert_eq!(messages(&(" ".repeat(padding) + &ping)).pop(), Some(Message::Ping));
    }
    for other in [ping.replace("</event>", "</event\n >"), "<event type='t-x-c-t'/>".into()] {
        assert_eq!(Framer::default().push(other.as_bytes()).len(), 1);
        assert_eq!(messages(&other), [Message::Ping]);
    }
}

#[test]
fn an_event_that_goes_on_after_a_stall_is_given_whole() {
    let (mut framer, xml) = (Framer::default(), alert("<![CDATA[two burned]]>"));
    let (head, tail) = xml.split_at(xml.find("burned").unwrap());
    assert!(framer.push(head.as_bytes()).is_empty());
    assert_eq!(framer.flush(), [Frame { xml: head.into(), is_whole: false }]);
    assert!(framer.flush().is_empty());
    assert_eq!(framer.push(tail.as_bytes()), [Frame { xml, is_whole: true }]);
}

#[test]
fn an_event_quoted_in_a_chat_is_only_text() {
    for quoted in [format!("</event>{}", alert("")), "<event type='b-a-o-tbl'>".into()] {
        let inside = format!("<detail><!-- {quoted} --><remarks><![CDATA[{quoted}]]></remarks></detail>");
        assert_eq!(messages(&event("b-t-f", &inside)), [Message::Chat { room: String::new(), text: quoted }]);
    }
}

#[test]
fn point_and_detail_come_in_either_order_and_times_with_any_fraction() {
    let detail = "<detail>\n  <contact callsign='Engine 7'/>\n  <status battery='80'/>\n</detail>";
    let usual = event("a-f-G-U-C", &format!("{POINT}{detail}"));
    assert!(matches!(report(&usual), Report { position: Ok(RIDGE), battery_pct: Some(80.0), .. }));
    for fraction in ["Z", ".0Z", ".00Z", ".000Z", ".000000Z", ",5Z"] {
        let other = event("a-f-G-U-C", &format!("\n{detail}\n{POINT}\n")).replace('Z', fraction);
        assert_eq!(one(&other).messages, one(&usual).messages);
        assert!(one(&other).time.is_some());
    }
}

#[test]
fn a_point_is_read_in_any_language_and_no_fix_is_not_a_position() {
    use NoPosition::{NoFix, Unreadable};
    for (lat, lon, position) in [
        ("39,1", "-120,9", Ok(RIDGE)),
        (" +39.1", "\u{2212}120.9", Ok(RIDGE)),
        ("0", "30", Ok(Position { lat: 0.0, lon: 30.0 })),
        ("0.0", "-0,0", Err(NoFix)),
        ("9999999", "9999999", Err(NoFix)),
        ("NaN", "1", Err(NoFix)),
        ("91", "1", Err(Unreadable)),
        ("39.1N", "1", Err(Unreadable)),
        ("", "1", Err(Unreadable)),
    ] {
        assert_eq!(report(&event("a-f-G-U-C", &format!("<point lat='{lat}' lon='{lon}'/>"))).position, position);
    }
}

#[test]
fn only_what_an_app_sends_by_itself_means_nothing() {
    let inside = format!("{POINT}<detail><link uid='maker' relation='p-p'/><remarks>accept 1234</remarks></detail>");
    for kind in ["b-t-f-d", "b-t-f-r", "t-x-c-t-r"] {
        assert_eq!(messages(&event(kind, &inside)), [], "{kind}");
    }
    assert_eq!(messages(&event("t-x-d-d", POINT)), []);
    for kind in ["a-f-G-U-C", "a-h-G", "t-x-d-d", "b-m-p-s-m", "b-m-r", "u-d-c-c", "b-f-t-r", "b-r-f-h-c", "y", ""] {
        assert_eq!(messages(&event(kind, &inside)).len(), 1, "{kind}");
    }
}

#[test]
fn a_marker_is_not_taken_for_its_handset() {
    for (kind, how, detail, sender) in [
        ("a-f-G-U-C", "m-g", "", Some(("u", Evidence::Author))),
        ("a-n-G-E-V", "h-e", "<takv/><link uid='gps' relation='p-s'/>", Some(("u", Evidence::App))),
        ("a-f-G-U-C", "m-g", "<takv/><link uid='maker' relation='p-p'/>", Some(("maker", Evidence::Maker))),
        ("a-f-G-U-C", "m-g", "<creator uid='maker'/>", Some(("maker", Evidence::Maker))),
        ("a-f-G-U-C", "m-g", "<archive/>", None),
        ("a-f-G-U-C", "h-g-i-g-o", "", None),
        ("a-f-A-M-F-Q", "m-g", "", None),
    ] {
        let found = one(&event(kind, &format!("{POINT}<detail>{detail}</detail>")).replace("m-g", how)).sender;
        assert_eq!(found.as_ref().map(|sender| (sender.uid.as_str(), sender.evidence)), sender, "{kind} {detail}");
    }
}

#[test]
fn every_type_of_emergency_is_one_and_keeps_its_words() {
    for (kind, detail, what, callsign) in [
        ("b-a-o-pan", "<emergency>Saw 1</emergency><contact callsign='Saw 1-Alert'/>", "Ring The Bell", "Saw 1"),
        ("B-A-O-TBL ", "<contact callsign='Saw 1'/>", "911 Alert", "Saw 1"),
        ("b-a-g", "<emergency type='Geo-fence Breached'>Saw 1</emergency>", "Geo-fence Breached", "Saw 1"),
        ("b-a-f", "<contact callsign='Saw 1'/>", "Emergency", "Saw 1"),
        ("b-a-o-c", "<emergency type='Custom'>S</emergency><contact callsign='S-Snag'/>", "Custom", "S (S-Snag)"),
        ("a-f-G-U-C", "<emergency type='Man down' cancel='false'>Saw 1</emergency>", "Man down", "Saw 1"),
    ] {
        let remarks = "<remarks>Two <b>burned</b></remarks><remarks>water < 10%, a<b</remarks>";
        let alert = only_alert(&event(kind, &format!("{POINT}<detail>{detail}{remarks}</detail>")));
        assert_eq!((&*alert.what, alert.callsign.as_deref()), (what, Some(callsign)));
        assert_eq!((&*alert.remarks, alert.is_damaged), ("Two burned; water < 10%, a<b", false));
    }
}

#[test]
fn an_emergency_survives_flaws_wherever_they_are() {
    let deep = format!("{}{}", "<a>".repeat(9000), "</a>".repeat(9000));
    let flaws =
        ["<x:y z:w='1'/>", "R&D &nbsp; \x01", "<a b=c/>", "<a><b></a>", "</b>", "<a>", "<!--", "<![CDATA[", &deep];
    let (link, emergency) = ("<link uid='handset'/>", "<emergency>A &amp; B</emergency>");
    for flaw in flaws {
        for inside in [
            format!("{POINT}<detail>{link}{emergency}{flaw}</detail>"),
            format!("<detail>{flaw}{link}{emergency}</detail>{POINT}"),
        ] {
            let xml = event("b-a-o-c", &inside);
            let Alert { uid, callsign, position, .. } = only_alert(&xml);
            assert_eq!((&*uid, callsign.as_deref(), position), ("u", Some("A & B"), Some(RIDGE)), "{flaw:.20}");
            assert_eq!(one(&xml).sender.unwrap().uid, "handset");
        }
    }
    let whole = alert("hurt");
    for ruin in [
        alert(&"x".repeat(EVENT_BYTES_MAX)),
        whole.replace("</event>", ""),
        whole[..whole.find(" how").unwrap()].into(),
        whole.replace("uid=\"u\"", "uid=\"u"),
        whole.replace("<event", "vent"),
    ] {
        assert!(only_alert(&ruin).is_damaged, "{ruin:.200}");
    }
}

#[test]
fn a_cancel_names_its_alert_by_uid_or_by_link_and_must_be_whole() {
    let links = "<link uid='H1'/><link uid='H1-9-1-1' type='b-a-o-tbl'/>";
    for (kind, flag) in [("b-a-o-can", ""), ("b-a-o-tbl", "<emergency cancel='true'/>")] {
        let xml = event(kind, &format!("<detail>{links}{flag}</detail>"));
        assert_eq!(messages(&xml), [Message::Cancel(["u", "H1", "H1-9-1-1"].map(String::from).into())]);
        assert_eq!(messages(&xml.replace("</event>", "")), [Message::Unreadable]);
    }
}

#[test]
fn a_marker_goes_grey_a_minute_after_its_fix_however_an_app_counts() {
    let now: Timestamp = "2026-07-01T12:00:00Z".parse().unwrap();
    for (age_s, fresh_s, remarks) in [
        (Some(0), 60, ""),
        (Some(45), 15, ""),
        (Some(1800), 0, "Last fix 30 min ago"),
        (None, 0, "The age of this position is unknown"),
    ] {
        let (document, _) =
            Element::read(&write::marker("u1", "u1", RIDGE, age_s.map(Duration::from_secs), None, false, now));
        let [time, start, stale] = ["time", "start", "stale"].map(|key| {
            let time: Timestamp = document.find("event").unwrap().get(key).unwrap().parse().unwrap();
            time.duration_since(now).as_secs()
        });
        assert_eq!(-time as u64, age_s.unwrap_or(24 * 3600));
        assert_eq!((stale - start) * 3 / 2, fresh_s, "as ATAK counts");
        assert!(start <= 0 && (-1..=fresh_s).contains(&stale) && (stale > 0) == (fresh_s > 0), "by the date");
        assert_eq!(document.find("remarks").unwrap().text, remarks);
    }
}

#[test]
fn an_alert_at_an_old_fix_shows_its_age() {
    let mayday = Mayday { device: "u1".into(), text: "Hurt".into(), ..Mayday::default() };
    for (at, age_s, label) in [
        (Some(RIDGE), Some(5), "u1-Alert"),
        (Some(RIDGE), Some(725), "u1 (Last fix 12 min ago)-Alert"),
        (Some(RIDGE), None, "u1 (The age of this position is unknown)-Alert"),
        (None, Some(5), "u1 (No position is known)-Alert"),
    ] {
        let (alert, _) =
            Element::read(&write::alert(&mayday, write::ALERT, at, age_s.map(Duration::from_secs), Timestamp::now()));
        assert_eq!(alert.find("contact").unwrap().get("callsign"), Some(label));
    }
}

const NOISE: &str = "(<event |</event>|<detail>|</detail>|<point |type=\"u-d-f\"|lat='|<\\?|&#|<!--|-->|<!\\[CDATA\\[|]]>|[<>/&;'\"= aé]){0,30}";

proptest! {
    #[test]
    fn any_text_stays_one_chat_with_that_text(text in "(<|>|&|\"|'|]]>|<!--|</event>|<event |\r|\n|\\PC){1,40}") {
        let contact = Contact { uid: text.clone(), callsign: text.clone() };
        let found = messages(&write::chat(&contact, &contact, "", &text, Timestamp::UNIX_EPOCH));
        prop_assert_eq!(found, [Message::Chat { room: text.clone(), text }]);
    }

    #[test]
    fn whatever_comes_before_it_an_emergency_is_read_whole(noise in NOISE, remarks in "(-->|]]>|a){0,3}") {
        prop_assert_eq!(messages(&(noise + &alert(&remarks))).pop(), one(&alert(&remarks)).messages.pop());
    }

    #[test]
    fn whatever_is_in_its_remarks_an_emergency_is_raised_at_its_point(noise in NOISE) {
        prop_assert_eq!(only_alert(&alert(&noise)).position, Some(RIDGE));
    }
}
