//! Feeds a node its datagrams, calls, commits and time, and carries out what it asks.

mod equipment;
mod hosting;
mod modems;
mod radio;
mod room;
mod socket;
mod switch;

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use echelon_api::{Reply, Request, Status};
use echelon_incident::{Incident, NodeId};
use echelon_node::{Address, Disk, DiskError, Micros, Node, Output, RadioId, RequestId};
use echelon_store::StoreError;
use equipment::Equipment;
pub use hosting::Hosting;
pub use modems::{ModemAddress, ModemAddresses, Modems};
pub use radio::{Radio, is_not_up};
pub use room::Room;
pub use switch::Switch;
use switch::{KNOCK_EVERY, Sought, To};
use tokio::sync::mpsc::UnboundedReceiver;
use tracing::{info, warn};

use crate::alarm;
use crate::boot::Opened;
use crate::clock::{Timer, now, with_wall_clock};
use crate::folder::AddressBook;
use crate::handle::{Message, Responder};
use crate::monitor::{self, MismatchLog, Monitor};
use crate::reader::time_reads;
use crate::writer::{Losses, News, Storage};

/// Clients' requests are numbered from zero.
const MONITORS_REQUEST: RequestId = RequestId::MAX;

pub struct Driver {
    switch: Switch,
    /// On a node that may have to host units.
    pub hosting: Option<Hosting>,
    modems: Modems,
    /// Told where the radio listens, if it begins to only later, or the disk begins to take writes.
    announce: Box<dyn Fn(SocketAddr)>,
    incident: Arc<Incident>,
    addresses: AddressBook,
    messages: UnboundedReceiver<Message>,
    timer: Timer,
    monitor: Monitor,
    pub room: Room,
    pub alarm_fault: alarm::Fault,
    equipment: Equipment,
    mismatches: MismatchLog,
    waiting: HashMap<RequestId, Responder>,
    knock_at: Micros,
    unsent: u64,
    commits: u64,
    commits_failed: u64,
    disk_failing: bool,
    is_stopping: bool,
    losses: Losses,
}

impl Driver {
    pub fn new(
        switch: Switch,
        modems: Modems,
        announce: Box<dyn Fn(SocketAddr)>,
        incident: Arc<Incident>,
        addresses: AddressBook,
        messages: UnboundedReceiver<Message>,
    ) -> io::Result<Self> {
        Ok(Self {
            switch,
            hosting: None,
            modems,
            announce,
            incident,
            addresses,
            messages,
            timer: Timer::new()?,
            monitor: Monitor::new(now()),
            room: Room::default(),
            alarm_fault: alarm::Fault::default(),
            equipment: Equipment::default(),
            mismatches: MismatchLog::default(),
            waiting: HashMap::new(),
            knock_at: 0,
            unsent: 0,
            commits: 0,
            commits_failed: 0,
            disk_failing: false,
            is_stopping: false,
            losses: Losses::default(),
        })
    }

    /// Runs until it is told to stop or the store proves damaged, and returns any damage. The store is closed by then.
    pub async fn drive(&mut self, mut node: Node, mut storage: Storage) -> io::Result<Option<String>> {
        self.count_losses(&storage);
        time_reads(&mut node)?;
        self.modems.roles().for_each(|role| node.attach_radio(role));
        // `Reader::open_alone` says why this is kept.
        let mut _first_reader;
        let mut buffer = vec![0; usize::from(u16::MAX)];
        loop {
            self.room.look_if_due(now());
            if self.monitor.wants_status(now()) {
                node.handle_request(now(), MONITORS_REQUEST, Request::Status);
            }
            self.review_addresses_if_due(&node);
            if self.switch.retry(now()) {
                self.switch.address().into_iter().for_each(&self.announce);
            }
            let is_last_turn = self.is_stopping && node.save_all(now());
            self.carry_out(&mut node, &storage);
            if is_last_turn {
                return Ok(None);
            }
            self.modems.flush(now());
            self.modems.key_ups().for_each(|(role, for_each_frame)| node.set_key_ups(role, for_each_frame));
            if let Some(hosting) = &mut self.hosting {
                hosting.follow(node.tree(), &self.switch, &self.addresses)?;
            }
            let timeout = node.poll_timeout();
            tokio::select! {
                () = poll_fn(|context| {
                    let mut log_mismatch = |node: &mut Node| {
                        if let Some(found) = node.take_mismatch() {
                            self.mismatches.log(now(), &self.incident, found);
                            self.equipment.note(now(), node.tree(), found);
                        }
                    };
                    let links = self.switch.poll_receive(context, &mut buffer, |from, bytes| {
                        node.handle_datagram(now(), Address::udp(RadioId::FIRST, from), bytes);
                        log_mismatch(&mut node);
                    });
                    let nets = self.modems.poll_receive(context, |role, bytes| {
                        node.handle_frame(now(), role, bytes);
                        log_mismatch(&mut node);
                    });
                    if links.is_ready() { links } else { nets }
                }) => {}
                Some(message) = self.messages.recv() => {
                    node.set_store_unchecked(storage.is_unchecked());
                    self.handle_message(&mut node, message);
                }
                news = storage.news() => match news {
                    News::Committed(Err(StoreError::Damaged(damage))) => {
                        self.waiting.clear();
                        return Ok(Some(damage));
                    }
                    News::Committed(Err(StoreError::Unsure(cause))) => {
                        let error = DiskError(cause);
                        self.count_commit(Some(&error));
                        node.handle_unsure(now(), error);
                    }
                    News::Committed(result) => {
                        self.finish_batch(&mut node, result.map_err(|error| DiskError(error.to_string())));
                    }
                    News::Opened(opened) => {
                        (storage, _first_reader) = self.take_store(&mut node, *opened);
                        time_reads(&mut node)?;
                    }
                },
                fired = self.timer.sleep_until(timeout) => fired?,
            }
        }
    }

    /// Gives back what the node has read from until now.
    fn take_store(&mut self, node: &mut Node, opened: Opened) -> (Storage, Box<dyn Disk>) {
        let (former, storage) = (node.replace_disk(Box::new(opened.reader)), Storage::Open(opened.writer));
        if let Some(successor) = opened.successor {
            warn!("the store has opened; starting again on it");
            self.waiting.clear();
            *node = successor;
            self.modems.roles().for_each(|role| node.attach_radio(role));
        }
        self.count_losses(&storage);
        self.switch.address().into_iter().for_each(&self.announce);
        (storage, former)
    }

    fn count_losses(&mut self, storage: &Storage) {
        if let Storage::Open(writer) = storage {
            self.losses.salvages += writer.losses.salvages;
            self.losses.commits += writer.losses.commits;
        }
    }

    fn finish_batch(&mut self, node: &mut Node, result: Result<(), DiskError>) {
        self.count_commit(result.as_ref().err());
        node.handle_persisted(now(), result);
    }

    fn handle_message(&mut self, node: &mut Node, message: Message) {
        match message {
            Message::Call(id, request, responder) => {
                self.waiting.insert(id, responder);
                node.handle_request(now(), id, *request);
            }
            Message::Stop => self.is_stopping = true,
            Message::Forget(id) => {
                if self.waiting.remove(&id).is_some() {
                    node.forget_request(id);
                }
            }
        }
    }

    /// Logs only the changes, as the log may be on the disk that is full.
    fn count_commit(&mut self, error: Option<&DiskError>) {
        match error {
            Some(error) if !self.disk_failing => warn!(%error, "writes are refused"),
            None if self.disk_failing => info!("writes are saved again"),
            _ => {}
        }
        self.disk_failing = error.is_some();
        self.commits += 1;
        self.commits_failed += u64::from(error.is_some());
    }

    fn carry_out(&mut self, node: &mut Node, storage: &Storage) {
        let (at, unix_us) = with_wall_clock();
        node.set_wall_clock(at, unix_us);
        while let Some(output) = node.poll_output(now()) {
            match output {
                Output::Send { peer, heard_at, bytes } => self.send(node, peer, heard_at.map(Address::socket), bytes),
                Output::Frame { role, bytes } => self.modems.queue(role, bytes),
                Output::Persist(batch) => {
                    if let Err(refusal) = storage.submit(batch) {
                        self.finish_batch(node, Err(refusal));
                    }
                }
                Output::Reply(MONITORS_REQUEST, Ok(Reply::Status(mut status))) => {
                    self.describe_equipment(&mut status);
                    node.set_faults(|me| self.equipment.look(now(), me, &status));
                    self.monitor.look(status);
                }
                Output::Reply(id, mut reply) => {
                    if let Ok(Reply::Status(status)) = &mut reply {
                        self.describe_equipment(status);
                        status.counters.extend(
                            self.counters()
                                .into_iter()
                                .chain(self.modems.counters())
                                .map(|(name, count)| (name.to_owned(), count)),
                        );
                    }
                    reply.iter_mut().for_each(|reply| storage.doubt_if_unchecked(reply));
                    reply.iter().for_each(monitor::log_reply);
                    if let Some(responder) = self.waiting.remove(&id) {
                        // The client may have gone.
                        let _ = responder.send(reply);
                    }
                }
            }
        }
    }

    fn describe_equipment(&self, status: &mut Status) {
        self.modems.describe(status);
        status.doubts.extend(self.room.doubt().into_iter().chain(self.alarm_fault.doubt()));
    }

    /// It has no timer of its own, as the node wakes every second anyway.
    fn review_addresses_if_due(&mut self, node: &Node) {
        if self.knock_at <= now() {
            self.knock_at = now() + KNOCK_EVERY;
            for unit in node.silent_callers() {
                self.switch.knock(unit, self.addresses.to_dial(node.tree(), unit));
            }
            self.switch.follow(node.tree(), &self.addresses);
        }
    }

    /// A datagram that can't leave is, to the node, one more that the radio lost.
    fn send(&mut self, node: &Node, peer: NodeId, heard_at: Option<SocketAddr>, bytes: Vec<u8>) {
        let tree = node.tree();
        let sought = || Sought {
            host: tree.host_of(peer),
            listed: self.addresses.to_dial(tree, peer),
            last_heard_at: node.last_heard_at(peer).map(Address::socket),
        };
        let to = heard_at.map_or_else(|| To::Dial(sought()), To::Answer);
        if let Err(error) = self.switch.send(tree, peer, to, bytes) {
            self.unsent += 1;
            if self.unsent.is_power_of_two() {
                let unit = tree.is_unit(peer).then(|| tree.name(peer));
                warn!(%error, unit, count = self.unsent, "datagrams could not be sent");
            }
        }
    }

    fn counters(&self) -> [(&'static str, u64); 5] {
        [
            ("udp_unsent", self.unsent),
            ("store_commits", self.commits),
            ("store_commits_failed", self.commits_failed),
            ("store_commits_lost", self.losses.commits),
            ("store_salvages", self.losses.salvages),
        ]
    }
}
