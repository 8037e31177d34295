//! Acts on what a handset sends. Each thing is handed to the uplink, or the handset is told that it was not.

use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use echelon_api::Position;
use jiff::Timestamp;
use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};
use tokio::time::{Instant, timeout_at};
use tracing::info;

use super::Handset;
use super::history::{History, Trouble};
use super::sequence::{Line, Mark};
use crate::cot::{self, Alert, Evidence, Frame, Framer, Incoming, Item, ItemClass, Message, Report, Sender, Source};
use crate::revocations::Standing;
use crate::server::Gateway;
use crate::uplink::{self, Caller, Emergency, Errand, Fix, Giver, Origin, Refusal, Sample};
use crate::words;

/// How long the end of an event, or of a comment with events in it, is waited for.
const PATIENCE: Duration = Duration::from_secs(3);
const TLS_HANDSHAKE: u8 = 0x16;

pub struct Listener<'a> {
    gateway: &'a Gateway,
    handset: &'a Handset,
    framer: Framer,
    /// Its place among the gateway's connections.
    number: u64,
    line: Line,
    /// The last frame and its alert's uid, if it was an alert that had not ended.
    first_part: Option<(String, String)>,
    has_refused_remarks: bool,
}

/// However the connection has ended, even if it is shut out.
impl Drop for Listener<'_> {
    fn drop(&mut self) {
        self.flush();
        self.gateway.uplink.positions.leave(&self.handset.notes);
        self.gateway.uplink.callers.leave(self.number);
        self.handset.place.vacate();
    }
}

impl<'a> Listener<'a> {
    pub fn new(gateway: &'a Gateway, handset: &'a Handset) -> Self {
        let number = gateway.connections.fetch_add(1, Ordering::Relaxed) + 1;
        Self {
            gateway,
            handset,
            framer: Framer::default(),
            number,
            line: Line::new(number),
            first_part: None,
            has_refused_remarks: false,
        }
    }

    pub async fn listen(&mut self, input: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut input = BufReader::new(input);
        if is_another_protocol(input.fill_buf().await?) {
            return Err(io::Error::other("it does not speak Cursor-on-Target; if it tries TLS, serve it with --tls"));
        }
        // It starts again with each read, unless events may be hidden or bytes are stray: more bytes must not keep those waiting.
        let mut deadline: Option<Instant> = None;
        loop {
            let (was_holding, was_stray) = (self.framer.is_holding(), self.framer.has_stray_bytes());
            let read = match deadline {
                Some(deadline) if (was_holding || was_stray) && deadline <= Instant::now() => None,
                Some(deadline) => timeout_at(deadline, input.fill_buf()).await.ok(),
                None => Some(input.fill_buf().await),
            };
            let frames = match read {
                None if was_holding => self.framer.release(),
                None => {
                    self.flush();
                    deadline = None;
                    continue;
                }
                Some(Ok(bytes @ [_, ..])) => {
                    let (frames, length) = (self.framer.push(bytes), bytes.len());
                    input.consume(length);
                    frames
                }
                Some(end) => {
                    self.flush();
                    return end.map(drop);
                }
            };
            let is_stuck = (was_holding && self.framer.is_holding()) || (was_stray && self.framer.has_stray_bytes());
            if !(is_stuck && frames.is_empty()) {
                deadline = Some(Instant::now() + PATIENCE);
            }
            frames.iter().for_each(|frame| self.take(frame));
        }
    }

    fn flush(&mut self) {
        self.framer.flush().iter().for_each(|frame| self.take(frame));
    }

    fn take(&mut self, frame: &Frame) {
        let Incoming { time, uid, sender, is_exercise, mut messages } = cot::read(frame);
        match self.standing() {
            Standing::Good => {}
            Standing::Unconfirmed | Standing::Unchecked => messages.iter_mut().for_each(mark_unchecked),
            // It is about to be dropped.
            Standing::Revoked => return,
        }
        if uid.is_some_and(|uid| cot::write::is_own_uid(&uid, &self.gateway.node_name())) {
            return self.handset.notes.refuse("", "what came from Echelon, and was sent back to it.");
        }
        let first_part = self.first_part.take().filter(|(xml, _)| frame.xml.starts_with(xml)).map(|(_, uid)| uid);
        // As it was before this event, which may be late.
        let (mark, now) = (self.line.mark(time), self.handset.now());
        let is_own = sender.as_ref().map(|sender| self.meet(sender));
        self.handset.place.heard(self.handset.uid());
        self.handset.uid().inspect(|uid| self.gateway.uplink.callers.name(uid, self.number));
        // A marker may have been made long before it is sent.
        let is_marker = sender.is_some_and(|sender| sender.evidence == Evidence::Maker);
        let is_live = is_own == Some(true) && !is_marker;
        if let Some(time) = time.filter(|_| is_live || messages == [Message::Ping]) {
            self.handset.clock.send_modify(|clock| clock.follow(time));
            self.line.hear(time);
        }

        let is_emergency = matches!(messages.first(), Some(Message::Alert(_) | Message::Cancel(_)));
        // An alert's point is judged as that of the report that it comes in. That of a casualty or a marker is not the handset's.
        let (mut is_own, mut outcome) = (is_own != Some(false) && !is_exercise, Ok(None));
        match messages.last() {
            Some(Message::Unit(report, _)) if self.handset.uid().as_ref() == Some(&report.uid) => {
                outcome = self.gateway.histories.with(&report.uid, |past| past.report(report, time));
            }
            Some(Message::Unit(..)) => is_own &= !is_marker,
            Some(Message::Item(_)) => is_own = false,
            _ => {}
        }
        for message in messages {
            match message {
                Message::Ping => {
                    self.handset.uid().inspect(|uid| _ = self.gateway.histories.with(uid, |past| past.hear(time)));
                    self.handset.pinged.notify_one();
                }
                Message::Unreadable if !frame.xml.contains("<event") => {
                    let why = "something that you sent was broken, or is not XML. The radio reads no protobuf.";
                    self.handset.notes.refuse("", why)
                }
                Message::Unreadable => {
                    self.handset.notes.refuse(&frame.xml, "something that you sent was broken or too long.")
                }
                Message::Exercise => {
                    self.handset.notes.refuse("", "what your app marks as an exercise or a simulation.")
                }
                Message::Unit(report, _) if self.handset.uid().as_ref() == Some(&report.uid) => {
                    self.report(report, outcome, is_emergency)
                }
                Message::Unit(..) if is_emergency => {}
                _ if !self.gateway.is_device() => self.refuse_on_unit(message, frame),
                Message::Unit(_, item) | Message::Item(item) => self.item(item),
                Message::Alert(alert) => {
                    if is_exercise && self.handset.notes.mention(&alert.uid) {
                        self.handset.notes.say(words::EXERCISE);
                    }
                    self.first_part = (!frame.is_whole).then(|| (frame.xml.clone(), alert.uid.clone()));
                    // It is raised even if a cancel has overtaken it.
                    self.gateway.marks.send_modify(|marks| marks.note(&alert.uid, mark, now));
                    let uid = self.handset.uid().unwrap_or_else(|| alert.uid.trim_end_matches("-9-1-1").to_owned());
                    let (first_part, is_passed_on) = (first_part.clone(), !(is_own && self.claim(&uid, &alert)));
                    let caller = Some(uid).filter(|uid| is_own && self.is_at_point(uid, &alert, time));
                    self.send(Errand::Raise(Emergency { alert, caller, first_part, is_passed_on }));
                }
                Message::Cancel(uids) if uids.iter().any(|uid| self.is_overtaken(uid, mark, now)) => self.post(
                    "NOT CANCELLED: a cancel came late, after a newer emergency. If you need no help, cancel again."
                        .into(),
                ),
                Message::Cancel(uids) => self.send(Errand::Cancel(uids)),
                Message::Chat { room, text } => self.chat(&room, &text, mark, now, self.origin(mark, time)),
            }
        }
    }

    /// Returns whether the sender is the handset. That is the first of those with the best evidence.
    fn meet(&self, sender: &Sender) -> bool {
        self.handset.sender.send_if_modified(|known| match known {
            Some(known) if known.uid == sender.uid => {
                known.evidence = known.evidence.max(sender.evidence);
                known.callsign = sender.callsign.clone().or(known.callsign.take());
                false
            }
            Some(known) if known.evidence >= sender.evidence => false,
            _ => {
                info!(uid = sender.uid, callsign = sender.callsign, "a handset named itself");
                self.gateway.uplink.positions.rename(&sender.uid, &self.handset.notes);
                *known = Some(sender.clone());
                true
            }
        });
        self.handset.uid().as_ref() == Some(&sender.uid)
    }

    fn send(&self, errand: Errand) {
        self.send_from(Origin::default(), errand);
    }

    fn send_from(&self, origin: Origin, errand: Errand) {
        let unchecked = self.handset.certificate.clone().filter(|_| self.standing() != Standing::Good);
        let giver = Giver { handset: self.handset.uid(), notes: self.handset.notes.clone(), unchecked, origin };
        self.gateway.uplink.errands.add(self.gateway, errand, giver);
    }

    /// For a chat. Its connection allows for a clock that is slow, and its handset's history for one that has been set back.
    fn origin(&self, mark: Mark, time: Option<Timestamp>) -> Origin {
        let of_handset = |past: &mut History| (time.and_then(|time| past.lateness(time)), past.position());
        let (lateness, position) =
            self.handset.uid().map(|uid| self.gateway.histories.with(&uid, of_handset)).unwrap_or_default();
        let delay = mark.delay().into_iter().chain(lateness).min().unwrap_or_default();
        Origin { delay, position, ..Origin::default() }
    }

    fn standing(&self) -> Standing {
        self.gateway.standing(self.handset.certificate.as_ref())
    }

    fn is_overtaken(&self, subject: &str, mark: Mark, now: Timestamp) -> bool {
        self.gateway.marks.borrow().is_overtaken(subject, mark, now)
    }

    /// For what the handset must hear though it may have left this connection.
    fn post(&self, text: String) {
        self.handset.notes.say(&text);
        self.handset.uid().inspect(|uid| self.gateway.post.send(uid, text, &self.handset.notes));
    }

    fn refuse_on_unit(&self, message: Message, frame: &Frame) {
        let why = format!("{} is a unit, and passes on nothing from handsets. Use voice.", self.gateway.node_name());
        match message {
            Message::Unit(_, item) | Message::Item(item) if item.class != ItemClass::Casevac => {
                self.handset.notes.refuse(&item.uid, &why)
            }
            _ if self.handset.notes.mention(&frame.xml) => self.handset.notes.say(format!("NOT PASSED ON: {why}")),
            _ => {}
        }
    }

    fn report(&mut self, report: Report, outcome: Result<Option<Position>, Trouble>, is_emergency: bool) {
        let notes = &self.handset.notes;
        if !self.gateway.is_device() {
            return notes.position(Err(format!("{} is a unit, which has none.", self.gateway.node_name())));
        }
        if self.standing() == Standing::Unchecked {
            return notes.position(Err(format!("{}. Your emergencies are still sent.", words::UNCHECKED)));
        }
        if report.has_remarks && !is_emergency && !std::mem::replace(&mut self.has_refused_remarks, true) {
            notes.say("NOT PASSED ON: the remarks on your own marker. Put them on a new marker.");
        }
        let is_by_hand = report.source == Source::Hand;
        let fix = outcome.ok().map(|new| match (new, report.position) {
            (Some(point), _) => Fix::New(point),
            (None, Ok(point)) if is_by_hand => Fix::Standing(point),
            (None, _) => Fix::Repeated,
        });
        let lag = self.gateway.histories.with(&report.uid, |past| past.lag());
        if lag.is_none() && notes.mention(words::BEHIND) {
            notes.say(words::BEHIND);
        }
        let (uplink, sample) = (
            &self.gateway.uplink,
            Sample { fix, error_m: report.error_m, is_by_hand, lag, battery_pct: report.battery_pct },
        );
        let refusal =
            uplink.positions.report(&report.uid, sample, uplink.right_of(self.gateway, &report.uid), notes).err();
        if let (Some(Refusal::Taken), Ok(_), Ok(point)) = (&refusal, outcome, report.position)
            && let Some(contact) = self.handset.contact()
        {
            uplink::raise_other_point(self.gateway, &contact, point, notes);
        }
        notes.position(Err(match (refusal, outcome) {
            (Some(Refusal::Taken), _) if uplink.positions.present_carrier().is_none() => {
                "The radio has a mayday open at a position of its own. Your emergencies are still sent."
            }
            (Some(Refusal::Taken), _) => {
                "Another handset gives this radio's position. Your emergencies are still sent."
            }
            (Some(Refusal::Unproved), _) => {
                "Another handset may be the one whose emergency is open. If it is yours, send it again to be followed."
            }
            (Some(Refusal::Outdated), _) => {
                "Another handset gave this radio's position last. Place yourself again to give it."
            }
            (_, Err(Trouble::NoFix)) => "your handset has no fix. If it can't get one, place yourself on the map.",
            (_, Err(Trouble::Rough)) => {
                "your handset says that its fix may be far off. If it can't do better, place yourself on the map."
            }
            (_, Err(Trouble::Unreadable)) => "its latitude or longitude can't be read.",
            (_, Err(Trouble::Old)) => "that fix is not a new one, by its date.",
            // The uplink says how saving it went.
            (_, Ok(_)) => return,
        }
        .into()));
    }

    /// Command follows the device's position, so that becomes this handset's, with or without a fix. Returns false if another
    /// caller has it.
    fn claim(&self, uid: &String, alert: &Alert) -> bool {
        let gateway = self.gateway;
        let caller = match self.handset.uid() {
            Some(_) if gateway.uplink.is_second(gateway, uid, &alert.uid) => return false,
            None if gateway.uplink.may_be_second(gateway, uid, &alert.uid, self.number) => return false,
            Some(name) => Caller::Named(name),
            None => Caller::Unnamed { likely: uid.clone(), others: gateway.handsets.uids() },
        };
        gateway.uplink.callers.claim(&alert.uid, caller, self.number);
        gateway.uplink.positions.hand_to(uid, &self.handset.notes);
        true
    }

    fn is_at_point(&self, uid: &str, alert: &Alert, time: Option<Timestamp>) -> bool {
        alert
            .position
            .is_some_and(|point| !self.gateway.histories.with(uid, |past| past.doubts(point, alert.is_rough, time)))
    }

    fn item(&self, item: Item) {
        let label = item.name.as_ref().map_or_else(|| item.kind.clone(), |name| format!("{name} ({})", item.kind));
        let why = match item.class {
            ItemClass::Marker if item.position.is_none() => "Its point is missing or can't be read.",
            ItemClass::Marker | ItemClass::Casevac => {
                let from = self.handset.sender.borrow().as_ref().and_then(|sender| sender.callsign.clone());
                return self.send(Errand::Report(item, from));
            }
            ItemClass::Other => {
                "The radio carries only your own position, emergencies, CASEVACs and markers placed by hand."
            }
        };
        self.handset.notes.refuse(&item.uid, &format!("{label}. {why}"));
    }

    fn chat(&self, room: &str, text: &str, mark: Mark, now: Timestamp, origin: Origin) {
        let unit = super::chat::addressee(self.gateway, room);
        let message = match unit.map(|to| Errand::Say(echelon_api::NewMessage { to, text: text.to_owned() })) {
            None if room != self.gateway.contact().uid => return self.handset.notes.say(words::NO_SUCH_ROOM),
            // An order names its issuer, so people answer it there too.
            message => message,
        };
        let own_chat = self.gateway.contact().callsign;
        if let Some(duty) = words::duty(text) {
            if let Some(message) = message {
                self.handset.notes.say(format!(
                    "SHIFT NOT CHANGED: that goes only as a message. Say it in the chat with {own_chat}."
                ));
                return self.send(message);
            }
            let subject = format!("{:?} shift", self.handset.uid());
            if self.is_overtaken(&subject, mark, now) {
                return self.post("NOT PASSED ON: word of your shift came late. Your newer one stands.".into());
            }
            self.gateway.marks.send_modify(|marks| marks.note(&subject, mark, now));
            return self.send_from(origin, Errand::SetDuty(duty));
        }
        let orders = self.gateway.feeds.orders.borrow();
        let (text, reason) = words::split_reason(text);
        let answer = match room == cot::write::Contact::everyone().uid {
            true => Err(format!("NOT PASSED ON from All Chat Rooms. Send it in the chat with {own_chat}.")),
            false => words::answer(text, &orders),
        };
        match answer {
            Ok((order, reply)) => {
                let subject = format!("{:?} {}", self.handset.uid(), order.id);
                if self.is_overtaken(&subject, mark, now) {
                    let number = words::number(order);
                    return self
                        .post(format!("NOT PASSED ON: an answer to order {number} came late. Your newer one stands."));
                }
                self.gateway.marks.send_modify(|marks| marks.note(&subject, mark, now));
                self.send_from(origin, Errand::Answer(order.clone(), reply, reason.map(str::to_owned)));
                message.into_iter().for_each(|message| self.send(message));
            }
            Err(refusal) => match message {
                Some(message) => {
                    if words::looks_like_answer(text) {
                        self.handset
                            .notes
                            .say(format!("NOT AN ANSWER: that goes only as a message. As an answer it is {refusal}"));
                    }
                    self.send(message);
                }
                None => self.handset.notes.say(refusal),
            },
        }
    }
}

/// For what goes to command before its sender's certificate has been checked.
fn mark_unchecked(message: &mut Message) {
    use words::UNCHECKED_MARK as MARK;
    match message {
        Message::Alert(alert) => alert.what = format!("{} {MARK}", alert.what),
        Message::Item(item) | Message::Unit(_, item) => {
            item.remarks = format!("{MARK} {}", item.remarks).trim_end().to_owned()
        }
        _ => {}
    }
}

/// Any web page can make a browser post an event to loopback, but only after the name of an HTTP method.
fn is_another_protocol(first_bytes: &[u8]) -> bool {
    let word = first_bytes.split(|&byte| byte == b' ').next().unwrap_or_default();
    word.first().is_some_and(|&byte| byte == TLS_HANDSHAKE || word.iter().all(u8::is_ascii_uppercase))
}
