//! What MeshCore's KISS firmware for LoRa boards adds to KISS. It holds one frame, and saves no tuning.

use std::collections::VecDeque;

use crate::{Frame, Micros};

/// The longest frame that it takes.
pub const PAYLOAD_BYTES_MAX: usize = 255;

const SET_RADIO: u8 = 0x09;
const SET_POWER: u8 = 0x0A;
const GET_RADIO: u8 = 0x0B;
const GET_POWER: u8 = 0x0C;
const PING: u8 = 0x17;
const RADIO: u8 = 0x8B;
const POWER: u8 = 0x8C;
const PONG: u8 = 0x97;
const DONE: u8 = 0xF0;
const ERROR: u8 = 0xF1;
const SENT: u8 = 0xF8;
const SIGNAL: u8 = 0xF9;
const BUSY: u8 = 0x07;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Radio {
    pub frequency_hz: u32,
    pub bandwidth_hz: u32,
    pub spreading_factor: u8,
    /// 5 stands for 4/5, and so on up to 8.
    pub coding_rate: u8,
}

impl Radio {
    fn after(self, code: u8) -> Vec<u8> {
        let (frequency, bandwidth) = (self.frequency_hz.to_le_bytes(), self.bandwidth_hz.to_le_bytes());
        [&[code][..], &frequency, &bandwidth, &[self.spreading_factor, self.coding_rate]].concat()
    }

    fn read(bytes: &[u8]) -> Option<Self> {
        let (&frequency, rest) = bytes.split_first_chunk()?;
        let (&bandwidth, rest) = rest.split_first_chunk()?;
        let &[spreading_factor, coding_rate] = rest.first_chunk()?;
        let (frequency_hz, bandwidth_hz) = (u32::from_le_bytes(frequency), u32::from_le_bytes(bandwidth));
        Some(Self { frequency_hz, bandwidth_hz, spreading_factor, coding_rate })
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tuning {
    pub radio: Radio,
    pub power_dbm: u8,
}

/// From the host.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Request {
    Ping,
    SetRadio(Radio),
    SetPower(u8),
    GetRadio,
    GetPower,
}

impl From<Request> for Frame {
    fn from(request: Request) -> Self {
        Self::Hardware(match request {
            Request::Ping => vec![PING],
            Request::SetRadio(radio) => radio.after(SET_RADIO),
            Request::SetPower(dbm) => vec![SET_POWER, dbm],
            Request::GetRadio => vec![GET_RADIO],
            Request::GetPower => vec![GET_POWER],
        })
    }
}

impl Request {
    pub fn read(bytes: &[u8]) -> Option<Self> {
        Some(match *bytes {
            [PING] => Self::Ping,
            [SET_RADIO, ref rest @ ..] => Self::SetRadio(Radio::read(rest)?),
            [SET_POWER, dbm] => Self::SetPower(dbm),
            [GET_RADIO] => Self::GetRadio,
            [GET_POWER] => Self::GetPower,
            _ => return None,
        })
    }
}

/// From the modem.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Report {
    Pong,
    /// It has obeyed a setting.
    Done,
    Radio(Radio),
    Power(u8),
    /// It is rid of its frame, and has room for the next.
    Sent,
    /// It has dropped a frame, as it still held another.
    Busy,
    /// How well it heard the last frame.
    Signal([u8; 2]),
}

impl From<Report> for Frame {
    fn from(report: Report) -> Self {
        Self::Hardware(match report {
            Report::Pong => vec![PONG],
            Report::Done => vec![DONE],
            Report::Radio(radio) => radio.after(RADIO),
            Report::Power(dbm) => vec![POWER, dbm],
            Report::Sent => vec![SENT, 1],
            Report::Busy => vec![ERROR, BUSY],
            Report::Signal([noise, strength]) => vec![SIGNAL, noise, strength],
        })
    }
}

impl Report {
    pub fn read(bytes: &[u8]) -> Option<Self> {
        Some(match *bytes {
            [PONG] => Self::Pong,
            [DONE] => Self::Done,
            [RADIO, ref rest @ ..] => Self::Radio(Radio::read(rest)?),
            [POWER, dbm] => Self::Power(dbm),
            [SENT, _] => Self::Sent,
            [ERROR, BUSY] => Self::Busy,
            [SIGNAL, noise, strength] => Self::Signal([noise, strength]),
            _ => return None,
        })
    }
}

/// The queue that the modem lacks.
#[derive(Debug)]
pub struct Queue {
    waiting: VecDeque<Vec<u8>>,
    /// Since when the modem has held a frame.
    held_since: Option<Micros>,
    patience: Micros,
    dropped: u64,
}

impl Queue {
    /// A node counts on a modem to take so much at once.
    const BYTES_MAX: usize = 1_500;

    /// The modem waits for a free channel for one and a half of its longest frames at most, and then sends.
    pub fn new(kbps: f64) -> Self {
        let patience = (3.0 * PAYLOAD_BYTES_MAX as f64 * 8e3 / kbps) as Micros + 500_000;
        Self { waiting: VecDeque::new(), held_since: None, patience, dropped: 0 }
    }

    /// A frame that finds the queue full is dropped. If a report is overdue, so are those that have waited for it.
    pub fn push(&mut self, now: Micros, frame: Vec<u8>) {
        if self.held_since.is_some_and(|since| now > since + self.patience) {
            self.clear();
        }
        if self.waiting.iter().chain([&frame]).map(Vec::len).sum::<usize>() <= Self::BYTES_MAX {
            self.waiting.push_back(frame);
        } else {
            self.dropped += 1;
        }
    }

    /// The frame to give to the modem now.
    pub fn pop(&mut self, now: Micros) -> Option<Vec<u8>> {
        self.waiting.pop_front_if(|_| self.held_since.is_none()).inspect(|_| self.held_since = Some(now))
    }

    pub fn note_sent(&mut self) {
        self.held_since = None;
    }

    pub fn note_busy(&mut self, now: Micros) {
        self.held_since.get_or_insert(now);
        self.dropped += 1;
    }

    pub fn clear(&mut self) {
        self.dropped += self.waiting.drain(..).count() as u64;
        self.held_since = None;
    }

    /// How many frames were dropped since this was last asked, here or by the modem.
    pub fn take_dropped(&mut self) -> u64 {
        std::mem::take(&mut self.dropped)
    }
}
