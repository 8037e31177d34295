//! The node's end of one connection to a modem. It finds out what the modem is, keeps it set, and gives it frames as it can take them.
//!
//! Modems agree on little but data. An RNode reads KISS's slot time as its power, and the TX tail as its spreading factor, so those two
//! wait until the modem has been asked whether it is one. A NinoTNC reads a hardware frame as a change of its mode, so only a modem
//! that is given a tuning is asked whether it is MeshCore's. Any other shows that by its first report.

use crate::meshcore::{Queue, Report, Request, Tuning};
use crate::{Dropped, Frame, Micros};

const RNODE_QUESTION: u8 = 0x73;
const RNODE_ANSWER: u8 = 0x46;
const ASKS_EVERY: Micros = 1_000_000;
/// Opening its port restarts many a board, which takes about two seconds.
const QUESTIONS: u8 = 4;
/// A modem that restarts forgets its settings. On a socket they also show whether the cable is still in.
const SETTINGS_EVERY: Micros = 5_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Plain,
    MeshCore,
    RNode,
}

#[derive(Debug)]
pub struct Host {
    key_up_units: u8,
    tuning: Option<Tuning>,
    /// `None` while it is being asked.
    kind: Option<Kind>,
    questions_left: u8,
    /// Whether a modem that seemed plain has been asked afresh, as it said something strange.
    has_asked_again: bool,
    asks_at: Micros,
    sets_at: Micros,
    /// How many parts of the tuning the modem has yet to confirm, and whether they are to be sent now.
    unconfirmed: u8,
    tunes_now: bool,
    queue: Queue,
}

impl Host {
    const TUNING_PARTS: u8 = 2;

    /// With a `tuning`, the modem must be MeshCore's, and sends nothing until it has taken that.
    pub fn new(kbps: f64, key_up_units: u8, tuning: Option<Tuning>) -> Self {
        Self {
            key_up_units,
            tuning,
            kind: None,
            questions_left: QUESTIONS,
            has_asked_again: false,
            asks_at: 0,
            sets_at: 0,
            unconfirmed: tuning.map_or(0, |_| Self::TUNING_PARTS),
            tunes_now: false,
            queue: Queue::new(kbps),
        }
    }

    pub fn kind(&self) -> Option<Kind> {
        self.kind
    }

    /// Whether the modem has had the time to take its tuning, and has not.
    pub fn lacks_tuning(&self) -> bool {
        self.unconfirmed > 0 && self.questions_left == 0
    }

    /// How many frames of data were dropped since this was last asked.
    pub fn take_unsent(&mut self) -> u64 {
        self.queue.take_dropped()
    }

    /// For a connection that has ended: the frames that were dropped, with those that were still waiting.
    pub fn finish(mut self) -> u64 {
        self.queue.clear();
        self.take_unsent()
    }

    /// What to write now, given these frames for the air. Call it after each read, and at least once a second.
    pub fn write(&mut self, now: Micros, data: Vec<Vec<u8>>) -> Vec<Frame> {
        let mut frames = self.questions(now);
        if let Some(Tuning { radio, power_dbm }) = self.tuning.filter(|_| std::mem::take(&mut self.tunes_now)) {
            frames.extend([Request::SetRadio(radio), Request::SetPower(power_dbm)].map(Frame::from));
        }
        if now >= self.sets_at {
            self.sets_at = now + SETTINGS_EVERY;
            frames.extend(self.settings());
        }
        if self.kind != Some(Kind::MeshCore) && self.tuning.is_none() {
            frames.extend(data.into_iter().map(Frame::Data));
            return frames;
        }
        data.into_iter().for_each(|frame| self.queue.push(now, frame));
        // The tuning that it boots with may be another country's.
        if self.unconfirmed > 0 {
            self.queue.clear();
        }
        frames.extend(self.queue.pop(now).map(Frame::Data));
        frames
    }

    fn questions(&mut self, now: Micros) -> Vec<Frame> {
        if now < self.asks_at {
            return Vec::new();
        }
        self.asks_at = now + ASKS_EVERY;
        if self.kind.is_none() && self.questions_left == 0 {
            self.recognise(Kind::Plain);
        }
        self.questions_left = self.questions_left.saturating_sub(1);
        let requests: &[Request] = match self.tuning {
            Some(_) if self.kind == Some(Kind::RNode) => &[],
            Some(_) if self.unconfirmed > 0 => &[Request::Ping],
            // Only this shows that it has restarted behind a line that stayed open.
            Some(_) => &[Request::GetRadio, Request::GetPower],
            None => &[],
        };
        let is_rnode = self.kind.is_none().then_some(Frame::Detect(RNODE_QUESTION));
        is_rnode.into_iter().chain(requests.iter().copied().map(Frame::from)).collect()
    }

    /// The modem must not wait by chance, and its usual tail would cover the next station's turn.
    fn settings(&self) -> Vec<Frame> {
        let (at_once, key_up) = (Frame::Persistence(u8::MAX), Frame::KeyUp(self.key_up_units));
        match self.kind {
            // An RNode ignores these two, as its commands of those numbers take four bytes.
            None => vec![at_once, key_up],
            Some(Kind::Plain) => vec![at_once, Frame::SlotTime(0), key_up, Frame::Tail(1)],
            // Its TX delay is only a silent wait, which every frame would pay.
            Some(Kind::MeshCore) => vec![at_once, Frame::SlotTime(0), Frame::KeyUp(0), Frame::Tail(0)],
            Some(Kind::RNode) => vec![Frame::Detect(RNODE_QUESTION)],
        }
    }

    fn recognise(&mut self, kind: Kind) {
        if self.kind.replace(kind) != Some(kind) {
            self.sets_at = 0;
        }
    }

    /// Takes the frames of one read, and what the decoder dropped of it. Returns those that were heard on the air, and how many were
    /// neither that nor a modem's report.
    pub fn read(&mut self, now: Micros, frames: Vec<Frame>, dropped: Dropped) -> (Vec<Vec<u8>>, u64) {
        let (mut heard, mut strange) = (Vec::new(), dropped.other_port + dropped.other_command);
        for frame in frames {
            match frame {
                Frame::Data(bytes) => heard.push(bytes),
                Frame::Detect(RNODE_ANSWER) => self.recognise(Kind::RNode),
                Frame::Hardware(bytes) => Report::read(&bytes).into_iter().for_each(|it| self.take_report(now, it)),
                _ => strange += 1,
            }
        }
        // It may be an RNode that was switched on after its line was opened.
        if strange > 0 && self.kind == Some(Kind::Plain) && !std::mem::replace(&mut self.has_asked_again, true) {
            (self.kind, self.questions_left, self.asks_at) = (None, QUESTIONS, now);
        }
        (heard, dropped.garbled + dropped.too_long + if self.kind == Some(Kind::RNode) { 0 } else { strange })
    }

    fn take_report(&mut self, now: Micros, report: Report) {
        if self.kind == Some(Kind::RNode) {
            return;
        }
        self.recognise(Kind::MeshCore);
        let mut must_tune = false;
        match report {
            Report::Sent => self.queue.note_sent(),
            Report::Busy => self.queue.note_busy(now),
            Report::Done => self.unconfirmed = self.unconfirmed.saturating_sub(1),
            Report::Pong => must_tune = self.unconfirmed > 0,
            Report::Radio(radio) => must_tune = self.tuning.is_some_and(|it| it.radio != radio),
            Report::Power(dbm) => {
                must_tune = self.unconfirmed == 0 && self.tuning.is_some_and(|it| it.power_dbm != dbm);
            }
            Report::Signal(_) => {}
        }
        if must_tune {
            (self.unconfirmed, self.tunes_now, self.sets_at) = (Self::TUNING_PARTS, true, 0);
        }
    }
}
