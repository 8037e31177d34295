//! Every modem, and the medium between them.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::sync::Arc;

use echelon_incident::NodeId;
use echelon_kiss::meshcore::{self, Report, Request};
use echelon_kiss::{Frame, TIME_UNIT_US};
use echelon_radio::{Access, HEADER_BYTES, Medium, Micros, NetConditions, RadioId, Reception, Tuning};
use echelon_scenario::NetReading;
use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::socket::{setsockopt, sockopt};

use super::client::Client;
use crate::emulator::port::Buffers;
use crate::{Addresses, EmulatorStats, Stopwatch};

/// What MeshCore's modem reports of each frame: 5 dB above the noise, at -86 dBm.
const SIGNAL: [u8; 2] = [20, 170];

/// A radio is a box of its own, so its settings and its queue outlive its clients.
struct Modem {
    radio: RadioId,
    access: Access,
    /// What MeshCore's modem has been set to. The scenario sets the channel.
    tuning: meshcore::Tuning,
    listener: TcpListener,
    /// The latest to dial. A restarted node may dial before its old connection is seen to end.
    client: Option<Client>,
}

/// A frame from a client, with its time and its modem's place.
type Written = (Micros, usize, Frame);

pub(in crate::emulator) struct Bank {
    addresses: Addresses,
    clock: Stopwatch,
    /// An event has its modem's place, for the listener and the client alike.
    epoll: Arc<Epoll>,
    modems: Vec<Modem>,
    places: HashMap<RadioId, usize>,
    medium: Medium,
    /// How far the medium has run.
    now: Micros,
    /// By time of arrival, then in the medium's order.
    due: BTreeMap<(Micros, u64), Reception>,
    sequence: u64,
    /// Room for an event from every socket.
    events: Vec<EpollEvent>,
    buffers: Buffers,
    pub(super) stats: EmulatorStats,
}

fn answer(tuning: &mut meshcore::Tuning, request: Request) -> Report {
    match request {
        Request::Ping => return Report::Pong,
        Request::GetRadio => return Report::Radio(tuning.radio),
        Request::GetPower => return Report::Power(tuning.power_dbm),
        Request::SetRadio(radio) => tuning.radio = radio,
        Request::SetPower(dbm) => tuning.power_dbm = dbm,
    }
    Report::Done
}

impl Bank {
    pub(super) fn new(
        addresses: Addresses,
        clock: Stopwatch,
        epoll: Arc<Epoll>,
        seed: u64,
        conditions: NetConditions,
    ) -> Self {
        let (modems, places, now, due, sequence, buffers, stats) = Default::default();
        let (medium, events) = (Medium::new(seed, conditions), vec![EpollEvent::empty()]);
        Self { addresses, clock, epoll, modems, places, medium, now, due, sequence, events, buffers, stats }
    }

    /// Opens the radio's port if it has none yet.
    pub fn tune(&mut self, radio: RadioId, tuning: Tuning) -> io::Result<()> {
        if !self.places.contains_key(&radio) {
            let (listener, place) = (TcpListener::bind(self.addresses.modem(radio))?, self.modems.len());
            listener.set_nonblocking(true)?;
            // Its connections inherit this.
            setsockopt(&listener, sockopt::ReceiveTimestampns, &true)?;
            self.epoll.add(&listener, EpollEvent::new(EpollFlags::EPOLLIN, place as u64))?;
            self.modems.push(Modem {
                radio,
                access: Access::default(),
                tuning: Default::default(),
                listener,
                client: None,
            });
            self.places.insert(radio, place);
            self.events.resize(2 * self.modems.len(), EpollEvent::empty());
        }
        self.medium.tune(self.now, radio, tuning);
        Ok(())
    }

    pub fn reading(&mut self, node: NodeId) -> NetReading {
        NetReading::take(&mut self.medium, self.now, node)
    }

    /// When to serve again, if no client does anything first.
    pub(super) fn next_due(&self) -> Option<Micros> {
        // The medium runs only what is before the time that it is given.
        let event = self.medium.next_event().map(|at| at + 1);
        self.due.keys().next().map(|&(at, _)| at).into_iter().chain(event).min()
    }

    /// Takes in what clients have written, runs the medium up to the present, and hands over what is due.
    pub(super) fn serve(&mut self) -> io::Result<()> {
        let began = self.clock.now();
        let ready = match self.epoll.wait(&mut self.events, EpollTimeout::ZERO) {
            Err(Errno::EINTR) => 0,
            ready => ready?,
        };
        let mut written = Vec::new();
        for event in 0..ready {
            self.attend(self.events[event].data() as usize, &mut written)?;
        }
        written.sort_by_key(|&(at, ..)| at);
        written.into_iter().for_each(|written| self.obey(written));
        self.now = self.now.max(began);
        for reception in self.medium.receptions(self.now) {
            self.sequence += 1;
            self.due.insert((reception.at, self.sequence), reception);
        }
        for radio in self.medium.emptied(self.now) {
            self.report(self.places[&radio], Report::Sent);
        }
        self.hand_over_due();
        Ok(())
    }

    /// Gives a modem's client one read, so that a flood holds up no other, and answers a new one that has dialled.
    fn attend(&mut self, place: usize, written: &mut Vec<Written>) -> io::Result<()> {
        let (modem, stats) = (&mut self.modems[place], &mut self.stats.modems);
        let mut has_hung_up = false;
        if let Some(client) = &mut modem.client {
            client.flush();
            match client.read(&self.clock, &mut self.buffers) {
                Some((at, frames)) => written.extend(frames.into_iter().map(|frame| (at, place, frame))),
                None => has_hung_up = true,
            }
            stats.dropped = stats.dropped + client.decoder.take_dropped();
        }
        let newcomer = match modem.listener.accept() {
            Ok((stream, _)) => {
                let payload_max = usize::from(self.medium.conditions().pair.mtu) - HEADER_BYTES;
                Some(Client::new(stream, self.epoll.clone(), place as u64, payload_max)?)
            }
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::ConnectionAborted) => None,
            Err(error) => return Err(error),
        };
        if has_hung_up || newcomer.is_some() {
            stats.dials += u64::from(newcomer.is_some());
            if let Some(old) = std::mem::replace(&mut modem.client, newcomer) {
                stats.dropped = stats.dropped + old.close()?;
            }
        }
        Ok(())
    }

    fn obey(&mut self, (at, place, frame): Written) {
        self.now = self.now.max(at);
        let (Modem { radio, access, tuning, .. }, mut report) = (&mut self.modems[place], None);
        match frame {
            Frame::Data(bytes) => match self.medium.send(self.now, *radio, bytes, 0) {
                Ok(()) => self.stats.modems.queued += 1,
                Err(_) => {
                    self.stats.modems.refused += 1;
                    report = Some(Report::Busy);
                }
            },
            Frame::Persistence(persistence) => access.persistence = persistence,
            Frame::SlotTime(units) => access.slot = Micros::from(units) * TIME_UNIT_US,
            // The scenario sets the key-up.
            Frame::KeyUp(_) | Frame::Tail(_) | Frame::Detect(_) => {}
            Frame::Hardware(bytes) => report = Request::read(&bytes).map(|request| answer(tuning, request)),
        }
        self.medium.set_access(self.now, *radio, *access);
        report.into_iter().for_each(|report| self.report(place, report));
    }

    /// A plain modem makes no reports.
    fn report(&mut self, place: usize, report: Report) {
        let reports = self.medium.conditions().modem == echelon_radio::Modem::MeshCore;
        if let Some(client) = self.modems[place].client.as_mut().filter(|_| reports) {
            client.write(&report.into());
        }
    }

    fn hand_over_due(&mut self) {
        while let Some(due) = self.due.first_entry().filter(|first| first.key().0 <= self.now) {
            let Reception { at, to, bytes, .. } = due.remove();
            let client = self.modems[self.places[&to]].client.as_mut();
            if client.is_some_and(|client| client.write(&Frame::Data(bytes))) {
                self.report(self.places[&to], Report::Signal(SIGNAL));
                self.stats.lateness_us.saturating_record(self.clock.now().saturating_sub(at));
            } else {
                self.stats.modems.unread += 1;
            }
        }
    }
}
