//! What a handset's events mean.

use echelon_api::Position;
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;

use super::xml::Element;
use super::{Alert, Evidence, Frame, Incoming, Item, ItemClass, Message, NoPosition, Report, Sender, Source};

/// Longer uids and call signs are cut, so that what is kept and echoed stays small.
const NAME_BYTES_MAX: usize = 200;
const CANCEL: &str = "b-a-o-can";
/// A receiver under trees or in a canyon does better than this, and a cell tower does worse.
const ERROR_M_MAX: f64 = 250.0;

/// Of a frame that is not whole, only a call for help is acted on.
pub fn read(frame: &Frame) -> Incoming {
    let (document, is_sound) = Element::read(&frame.xml);
    let root = document.find("event").unwrap_or(&document);
    let kind = root.get("type").and_then(name).unwrap_or_default().to_lowercase();
    let event = Event { root, kind, is_damaged: !(is_sound && frame.is_whole) };

    let mut messages = Vec::from_iter(event.emergency(frame));
    match event.content() {
        Some(Message::Unit(report, _)) if !messages.is_empty() && frame.is_whole => {
            // Whoever this is, the alert says where they are.
            messages.push(Message::Unit(report, event.item(ItemClass::Other)));
        }
        Some(Message::Item(item)) if item.class == ItemClass::Casevac => messages.push(Message::Item(item)),
        _ if !messages.is_empty() => {}
        _ if !frame.is_whole => messages.push(Message::Unreadable),
        content => messages.extend(content),
    }
    let (mut sender, is_exercise) = (event.sender(), event.is_exercise());
    if is_exercise {
        messages = messages.into_iter().map(of_exercise).collect();
        sender.iter_mut().for_each(|sender| sender.evidence = Evidence::Maker);
    }
    Incoming { time: event.time("time"), uid: event.uid(), sender, is_exercise, messages }
}

/// Its emergency is raised, with a mark, as a handset in real trouble may have been left in that mode. It goes under a uid
/// of its own, so that an exercise neither repeats nor cancels a real one.
fn of_exercise(message: Message) -> Message {
    let own = |uid: &String| format!("{uid} exercise");
    match message {
        Message::Alert(alert) => {
            Message::Alert(Alert { uid: own(&alert.uid), what: format!("EXERCISE: {}", alert.what), ..alert })
        }
        Message::Cancel(uids) => Message::Cancel(uids.iter().map(own).collect()),
        Message::Ping | Message::Unreadable => message,
        _ => Message::Exercise,
    }
}

struct Event<'a> {
    root: &'a Element,
    kind: String,
    is_damaged: bool,
}

impl Event<'_> {
    fn attribute(&self, element: &str, key: &str) -> Option<&str> {
        self.root.find(element)?.get(key)
    }

    fn has(&self, element: &str) -> bool {
        self.root.find(element).is_some()
    }

    fn uid(&self) -> Option<String> {
        self.root.get("uid").and_then(name)
    }

    /// One with no zone is taken for UTC. If it is not, the handset's clock only seems wrong.
    fn time(&self, key: &str) -> Option<Timestamp> {
        let text = self.root.get(key)?.trim();
        text.parse().or_else(|_| Offset::UTC.to_timestamp(text.parse::<DateTime>()?)).ok()
    }

    fn how(&self) -> &str {
        self.root.get("how").unwrap_or_default().trim()
    }

    /// `opex` starts with `e` for an exercise, `s` for a simulation and `o` for operations.
    fn is_exercise(&self) -> bool {
        self.root.get("opex").is_some_and(|opex| opex.trim().starts_with(['e', 'E', 's', 'S']))
    }

    /// A drone's track may have all that marks a handset's own report, but no one is aboard.
    fn is_drone(&self) -> bool {
        matches!(Vec::from_iter(self.kind.split('-'))[..], ["a", _, "a", _, "f" | "h", "q", ..])
    }

    fn callsign(&self) -> Option<String> {
        self.attribute("contact", "callsign").and_then(name)
    }

    /// The handset that made it, if that is not the event's own subject.
    fn maker(&self) -> Option<String> {
        let is_parent = |link: &&Element| {
            link.get("relation").is_none_or(|relation| relation == "p-p")
                && link.get("type").is_none_or(|kind| kind.starts_with("a-"))
        };
        let mut makers = self.root.all("link").filter(is_parent).chain(self.root.all("creator"));
        makers.find_map(|maker| name(maker.get("uid")?)).filter(|maker| Some(maker) != self.uid().as_ref())
    }

    fn sender(&self) -> Option<Sender> {
        let is_app = self.has("takv") || self.attribute("contact", "endpoint").is_some();
        let (uid, evidence) = match (self.kind.as_str(), self.maker()) {
            ("t-x-c-t", _) => (name(self.uid()?.strip_suffix("-ping")?)?, Evidence::Ping),
            (kind, Some(maker)) if kind == "b-t-f" || kind.starts_with("b-a-o") => (maker, Evidence::Author),
            (_, Some(maker)) => (maker, Evidence::Maker),
            (_, None) if self.is_drone() => return None,
            (kind, None) if kind.starts_with("a-") && is_app => (self.uid()?, Evidence::App),
            (_, None) if self.is_member() => (self.uid()?, Evidence::Author),
            _ => return None,
        };
        Some(Sender { callsign: self.callsign().filter(|_| Some(&uid) == self.uid().as_ref()), uid, evidence })
    }

    /// Whether it could be a simple tracker's report of itself.
    fn is_member(&self) -> bool {
        let is_person = self.kind == "a-f-g" || self.kind.starts_with("a-f-g-u");
        let is_measured = matches!(self.source(), Source::Receiver | Source::ReceiverEstimate);
        let is_in_team = self.kind.starts_with("a-f-") && self.has("__group");
        (is_in_team || (is_person && is_measured)) && !self.has("archive") && !self.has("usericon")
    }

    fn emergency(&self, frame: &Frame) -> Option<Message> {
        let says_cancel = self.attribute("emergency", "cancel").is_some_and(|flag| flag.eq_ignore_ascii_case("true"));
        if self.kind == CANCEL || says_cancel {
            let links = self.root.all("link").filter_map(|link| name(link.get("uid")?));
            return frame.is_whole.then(|| Message::Cancel(self.uid().into_iter().chain(links).collect()));
        }
        // A false alarm costs less than a lost one, so the bare words are enough where the markup is beyond repair.
        let is_garbled_alert = !self.has_type()
            && (frame.xml.contains("b-a-o-") || frame.xml.contains("<emergency"))
            && !frame.xml.contains(CANCEL);
        let is_alarm = self.kind == "b-a" || self.kind.starts_with("b-a-");
        (is_alarm || self.has("emergency") || is_garbled_alert).then(|| Message::Alert(self.alert(frame)))
    }

    fn has_type(&self) -> bool {
        !self.kind.is_empty() && !self.kind.contains(['<', '>', '=', ' '])
    }

    fn alert(&self, frame: &Frame) -> Alert {
        let usual = match self.kind.as_str() {
            "b-a-o-tbl" => Some("911 Alert"),
            "b-a-o-pan" => Some("Ring The Bell"),
            "b-a-o-opn" => Some("In Contact"),
            "b-a-g" => Some("Geo-fence Breached"),
            _ => None,
        };
        let what = either(usual.map(str::to_owned), self.attribute("emergency", "type").and_then(name));
        // A custom alert has its words in the label.
        let label = self.callsign().and_then(|label| name(label.strip_suffix("-Alert").unwrap_or(&label)));
        let text = self.root.find("emergency").map_or("", |emergency| emergency.text.trim());
        let (callsign, words) = if text.len() <= NAME_BYTES_MAX { (name(text), "") } else { (None, text) };
        // A tag that was cut short can't be read as XML.
        let bare_uid = || name(frame.xml.split_once(" uid=\"")?.1.split_once('"')?.0).filter(|_| !self.has_type());
        Alert {
            uid: self.uid().or_else(|| self.maker()).or_else(bare_uid).unwrap_or_default(),
            what: what.unwrap_or_else(|| "Emergency".into()),
            callsign: either(callsign, label),
            remarks: joined([self.roughness(), words.to_owned(), self.remarks()]),
            position: self.position().ok(),
            error_m: self.error_m(),
            is_rough: self.rough_error_m().is_some(),
            is_damaged: self.is_damaged || !self.has_type(),
        }
    }

    /// Gives nothing for the receipts of chats: the app sends them by itself, so they are nobody's answer.
    fn content(&self) -> Option<Message> {
        let is_placed = !self.how().starts_with('m') || self.has("archive");
        let point_class = if is_placed { ItemClass::Marker } else { ItemClass::Other };
        Some(match (self.kind.as_str(), self.uid()) {
            _ if !self.has_type() => Message::Unreadable,
            ("t-x-c-t", _) => Message::Ping,
            ("t-x-c-t-r" | "b-t-f-d" | "b-t-f-r", _) => return None,
            // A deletion of nothing is how pytak says hello.
            ("t-x-d-d", _) if !self.has("link") => return None,
            ("b-t-f", _) if self.is_damaged => Message::Unreadable,
            ("b-t-f", _) => {
                let room = self.attribute("__chat", "id").unwrap_or_default().to_owned();
                Message::Chat { room, text: self.root.all("remarks").map(|remarks| remarks.text.as_str()).collect() }
            }
            (kind, _) if kind.starts_with("b-r-f-h-c") || self.has("_medevac_") => {
                Message::Item(self.item(ItemClass::Casevac))
            }
            (kind, Some(uid)) if kind.starts_with("a-") => Message::Unit(self.report(uid), self.item(point_class)),
            // ATAK's pointer sends itself for as long as it is on.
            ("b-m-p-s-p-i", _) => Message::Item(self.item(ItemClass::Other)),
            (kind, _) if kind.starts_with("b-m-p") => Message::Item(self.item(point_class)),
            _ => Message::Item(self.item(ItemClass::Other)),
        })
    }

    fn report(&self, uid: String) -> Report {
        Report {
            uid,
            position: if self.rough_error_m().is_some() { Err(NoPosition::Rough) } else { self.position() },
            error_m: self.error_m(),
            source: self.source(),
            start: self.time("start"),
            stale: self.time("stale"),
            battery_pct: self.attribute("status", "battery").and_then(number).filter(|pct| (0.0..=100.0).contains(pct)),
            has_remarks: !self.remarks().is_empty(),
        }
    }

    fn source(&self) -> Source {
        let named = self.attribute("precisionlocation", "geopointsrc").unwrap_or_default().to_lowercase();
        match self.how() {
            "m-s" | "m-p" => Source::Nowhere,
            how if how == "m-c" || named == "user" => Source::Hand,
            how if !how.starts_with('h') => Source::Receiver,
            _ if named.contains("gps") => Source::ReceiverEstimate,
            "h-g-i-g-o" => Source::Nowhere,
            _ => Source::Hand,
        }
    }

    fn item(&self, class: ItemClass) -> Item {
        let form = self.root.all("_medevac_").flat_map(Element::tree).flat_map(Element::attributes);
        let filled_in = form.filter(|(_, value)| !matches!(value.trim(), "" | "false"));
        let fields = filled_in.map(|(key, value)| format!("{key}: {}", value.trim()));
        Item {
            uid: self.uid().unwrap_or_default(),
            class,
            kind: self.root.get("type").and_then(name).unwrap_or_default(),
            name: self.callsign(),
            remarks: joined([self.roughness(), self.remarks()].into_iter().chain(fields)),
            position: self.position().ok(),
            is_damaged: self.is_damaged,
        }
    }

    fn remarks(&self) -> String {
        joined(self.root.all("remarks").map(|remarks| remarks.text.trim().to_owned()))
    }

    /// How far off a measured point says that it may be. Programs write a long row of nines for the unknown.
    fn error_m(&self) -> Option<f64> {
        let error_m = self.attribute("point", "ce").and_then(number)?;
        let is_known = error_m < 9_999_999.0 && ![99_999.0, 999_999.0].contains(&error_m.floor());
        let is_measured = self.position().is_ok() && self.source() != Source::Hand;
        (is_known && is_measured).then_some(error_m)
    }

    /// A short row of nines may be the unknown too, so its point is kept, with that error.
    fn rough_error_m(&self) -> Option<u32> {
        let is_rough = |error_m: &f64| *error_m > ERROR_M_MAX && ![999.0, 9_999.0].contains(error_m);
        self.error_m().filter(is_rough).map(|error_m| error_m as u32)
    }

    /// In whole kilometres, so that a beacon's words seldom change for it.
    fn roughness(&self) -> String {
        let km = self.rough_error_m().map(|error_m| error_m.div_ceil(1000));
        km.map(|km| format!("the point may be {km} km off")).unwrap_or_default()
    }

    /// 0,0 is how a receiver says that it has no fix, and 9999999 is the unknown.
    fn position(&self) -> Result<Position, NoPosition> {
        let point = self.root.find("point").ok_or(NoPosition::NoFix)?;
        let degrees = |key, most: f64| match point.get(key).and_then(number) {
            Some(degrees) if degrees.abs() <= most => Ok(degrees),
            Some(degrees) if degrees.is_nan() || degrees == 9_999_999.0 => Err(NoPosition::NoFix),
            _ => Err(NoPosition::Unreadable),
        };
        let (lat, lon) = (degrees("lat", 90.0)?, degrees("lon", 180.0)?);
        // The node keeps five decimals.
        (lat.abs().max(lon.abs()) >= 1e-5).then_some(Position { lat, lon }).ok_or(NoPosition::NoFix)
    }
}

fn name(text: &str) -> Option<String> {
    let text = text.trim();
    (!text.is_empty()).then(|| text[..text.floor_char_boundary(NAME_BYTES_MAX)].to_owned())
}

/// Some apps write numbers as their owner's language does.
fn number(text: &str) -> Option<f64> {
    text.trim().replace(',', ".").replace('\u{2212}', "-").parse().ok()
}

/// Both, if they differ.
fn either(first: Option<String>, second: Option<String>) -> Option<String> {
    match (first, second) {
        (Some(first), Some(second)) if !first.eq_ignore_ascii_case(&second) => Some(format!("{first} ({second})")),
        (first, second) => first.or(second),
    }
}

fn joined(parts: impl IntoIterator<Item = String>) -> String {
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("; ")
}
