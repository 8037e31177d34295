//! A device and its crew on one radio link, each with its own clock, and a record of all that really happened.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use echelon_incident::{Authority, Incident, NodeId, Settings, Tree};
use echelon_link::{Address, Ask, Endpoint, Fate, Frame, Incoming, RadioId, Refusal, Session, Time};
use echelon_radio::{Direction, HEADER_BYTES, Link, LinkConditions, Loss};

pub const MILLISECOND: Time = 1_000;
pub const SECOND: Time = 1_000 * MILLISECOND;
pub const MINUTE: Time = 60 * SECOND;
pub const HOUR: Time = 60 * MINUTE;

/// Places in [`Pair::sides`]. The device dials.
pub const DEVICE: usize = 0;
pub const CREW: usize = 1;
pub const NODES: [NodeId; 2] = [NodeId(5), NodeId(3)];
const DIRECTIONS: [Direction; 2] = [Direction::Up, Direction::Down];
const REDIAL_AFTER: Time = 500 * MILLISECOND;

pub fn authority() -> Authority {
    Authority::from_seed([1; 32])
}

pub fn incident(authority: &Authority, shape: &str, settings: Settings) -> Arc<Incident> {
    Arc::new(Incident::new(Tree::from_shape(shape.parse().unwrap()), settings, authority).unwrap())
}

pub const SHAPE: &str = "1x1x2x2";

/// A frame's token is its number.
pub fn endpoint(node: NodeId, seed: u8) -> Endpoint<u64> {
    Endpoint::new(incident(&authority(), SHAPE, Settings::default()), &authority().credentials(node), [seed; 32])
}

/// Only a label: no socket is opened.
pub fn address(side: usize) -> Address {
    Address::udp(RadioId::FIRST, (Ipv4Addr::LOCALHOST, 7_000 + side as u16).into())
}

pub fn clear() -> LinkConditions {
    LinkConditions { loss: 0.0, ..LinkConditions::default() }
}

/// 30% loss, with packets overtaken, doubled and damaged.
pub fn unkind() -> LinkConditions {
    LinkConditions { jitter_ms: 600.0, duplicate: 0.1, corrupt: 0.05, ..LinkConditions::default() }
}

/// What a side sends unprompted. With `every` at 0, it sends as fast as the channel lets it.
#[derive(Clone, Copy)]
pub struct Talk {
    pub every: Time,
    pub bytes: usize,
    pub ask: Ask,
}

pub const CHATTER: Talk = Talk { every: 250 * MILLISECOND, bytes: 20, ask: Ask::Soon };

/// Times are true ones.
pub struct Sent {
    pub at: Time,
    pub ask: Ask,
    pub payload: Vec<u8>,
    pub packet: Vec<u8>,
    /// How long it waited in the radio's queue, jitter included.
    pub waited: Result<Time, Loss>,
}

pub struct Side {
    pub endpoint: Endpoint<u64>,
    /// Its clock's reading at true time 0.
    pub origin: Time,
    pub talk: Option<Talk>,
    /// How long after they are due its timers fire.
    pub lateness: Time,
    /// Until then it does nothing, and packets wait in its socket. Its clock runs on.
    pub paused_until: Time,
    pub dial_at: Option<Time>,
    pub sessions_opened: u32,
    /// Of the present session, by number.
    pub sent: Vec<Sent>,
    pub received: Vec<Frame>,
    pub fates: Vec<Fate<u64>>,
    pub refusals: Vec<Refusal>,
    talk_at: Time,
    peer: NodeId,
}

impl Side {
    fn new(side: usize, seed: u8, origin: Time) -> Self {
        Self {
            endpoint: endpoint(NODES[side], seed),
            origin,
            talk: Some(CHATTER),
            lateness: 0,
            paused_until: 0,
            dial_at: (side == DEVICE).then_some(0),
            sessions_opened: 0,
            sent: Vec::new(),
            received: Vec::new(),
            fates: Vec::new(),
            refusals: Vec::new(),
            talk_at: 0,
            peer: NODES[1 - side],
        }
    }

    pub fn session(&mut self) -> &mut Session<u64> {
        self.endpoint.session_mut(self.peer).expect("a session is open")
    }

    pub fn seal(&mut self, now: Time, payload: &[u8], ask: Ask, token: u64) -> Vec<u8> {
        self.endpoint.seal(now, self.peer, payload, ask, token).expect("a session is open").bytes
    }

    fn send_due(&self) -> Option<Time> {
        let (session, grant) = self.endpoint.session(self.peer).zip(self.endpoint.grant(self.peer))?;
        let wanted = [self.talk.map(|_| self.talk_at), session.ack_due().map(|due| due - self.origin)];
        Some(wanted.into_iter().flatten().min()?.max(grant.free_at.saturating_sub(self.origin)) + self.lateness)
    }

    fn due(&self) -> Option<Time> {
        let fate_due = self.endpoint.session(self.peer).and_then(Session::fate_due).map(|due| due - self.origin);
        Some([self.dial_at, self.send_due(), fate_due].into_iter().flatten().min()?.max(self.paused_until))
    }

    fn open(&mut self) {
        self.sessions_opened += 1;
        (self.dial_at, self.sent, self.received, self.fates) = (None, Vec::new(), Vec::new(), Vec::new());
    }
}

pub struct Pair {
    pub now: Time,
    pub conditions: LinkConditions,
    pub sides: [Side; 2],
    pub hellos: Vec<Vec<u8>>,
    /// A damaged packet after a silence draws a reset, and a new session would start the record afresh.
    pub heeds_resets: bool,
    /// If there are any, the crew is handed them all after each hello that it answers, and that hello joins them.
    pub replays: Option<Vec<Vec<u8>>>,
    link: Link,
    /// Packets on their way to each side, by arrival and then by order of sending.
    coming: [BTreeMap<(Time, u64), Vec<u8>>; 2],
    packets: u64,
}

impl Pair {
    /// Both are told of the default radio, whatever `conditions` say.
    pub fn new(seed: u8, conditions: LinkConditions) -> Self {
        let origins = if seed.is_multiple_of(2) { [0, 2_000 * HOUR] } else { [2_000 * HOUR, -HOUR] };
        Self {
            now: 0,
            conditions,
            sides: [Side::new(DEVICE, seed, origins[DEVICE]), Side::new(CREW, !seed, origins[CREW])],
            hellos: Vec::new(),
            heeds_resets: true,
            replays: None,
            link: Link::new(seed.into()),
            coming: Default::default(),
            packets: 0,
        }
    }

    /// Runs until each has had a frame from the other.
    pub fn connected(seed: u8, conditions: LinkConditions) -> Self {
        let mut pair = Self::new(seed, conditions);
        while pair.sides.iter().any(|side| side.received.is_empty()) {
            assert!(pair.now < 30 * SECOND, "no session with seed {seed}");
            pair.run_for(100 * MILLISECOND);
        }
        pair
    }

    pub fn restart(&mut self, side: usize, seed: u8) {
        self.sides[side] = Side::new(side, seed, -self.now);
    }

    pub fn set_cut(&mut self, from: usize, cut: bool) {
        self.link.set_cut(DIRECTIONS[from], cut);
    }

    pub fn clock(&self, side: usize) -> Time {
        self.now + self.sides[side].origin
    }

    /// Hands a packet to a side, as if from its peer, and leaves the outcome to the caller.
    pub fn hand(&mut self, side: usize, packet: &[u8]) -> Incoming {
        let now = self.clock(side);
        self.sides[side].endpoint.receive(now, address(1 - side), packet)
    }

    pub fn run_for(&mut self, span: Time) {
        let end = self.now + span;
        while let Some((at, side)) =
            [DEVICE, CREW].into_iter().filter_map(|side| Some((self.due(side)?, side))).min().filter(|due| due.0 <= end)
        {
            self.now = self.now.max(at);
            // One packet a turn, so that a side that wakes from a pause answers old packets before it sees new ones.
            if let Some(packet) = self.coming[side].first_entry().filter(|first| first.key().0 <= self.now) {
                let packet = packet.remove();
                self.receive(side, &packet);
            }
            self.act(side);
        }
        self.now = end;
    }

    fn due(&self, side: usize) -> Option<Time> {
        let arrival = self.coming[side].keys().next().map(|&(at, _)| at.max(self.sides[side].paused_until));
        arrival.into_iter().chain(self.sides[side].due()).min()
    }

    pub fn receive(&mut self, side: usize, packet: &[u8]) {
        let incoming = self.hand(side, packet);
        let me = &mut self.sides[side];
        match incoming {
            Incoming::Frame { peer, opened, frame, .. } => {
                assert_eq!(peer, me.peer);
                if opened {
                    me.open();
                }
                me.received.push(frame);
            }
            Incoming::Opened(_) => me.open(),
            Incoming::Answer(welcome) => {
                _ = self.transmit(side, welcome.bytes);
                if let Some(mut recorded) = self.replays.take() {
                    recorded.iter().for_each(|hello| _ = self.hand(side, hello));
                    recorded.push(packet.to_vec());
                    self.replays = Some(recorded);
                }
            }
            Incoming::WornOut(_) if side == DEVICE => me.dial_at = Some(self.now),
            Incoming::Reset(_) if side == DEVICE && self.heeds_resets => _ = me.dial_at.get_or_insert(self.now),
            Incoming::Refused(refusal, hint) => {
                me.refusals.push(refusal);
                hint.into_iter().for_each(|hint| _ = self.transmit(side, hint.bytes));
            }
            _ => {}
        }
    }

    fn act(&mut self, side: usize) {
        let (now, clock) = (self.now, self.clock(side));
        let me = &mut self.sides[side];
        while let Some(fate) = me.endpoint.session_mut(me.peer).and_then(|session| session.poll_fate(clock)) {
            me.fates.push(fate);
        }
        if me.dial_at.is_some_and(|at| at <= now) {
            me.dial_at = Some(now + REDIAL_AFTER);
            let (hello, _) = me.endpoint.dial(clock, me.peer).expect("the crew is a unit");
            self.hellos.push(hello.bytes.clone());
            _ = self.transmit(side, hello.bytes);
        } else if me.send_due().is_some_and(|due| due <= now) {
            let talk = me.talk.filter(|_| me.talk_at <= now).inspect(|talk| me.talk_at = now + talk.every);
            let (bytes, ask) = talk.map_or((0, Ask::Never), |talk| (talk.bytes, talk.ask));
            let payload: Vec<u8> = now.to_le_bytes().into_iter().cycle().take(bytes).collect();
            let number = me.session().next_number();
            let packet = me.seal(clock, &payload, ask, number);
            let overhead = usize::from(Settings::default().radio.mtu) - me.endpoint.grant(me.peer).unwrap().room_bytes;
            assert!(packet.len() + HEADER_BYTES <= bytes + overhead);
            let waited = self.transmit(side, packet.clone());
            self.sides[side].sent.push(Sent { at: now, ask, payload, packet, waited });
        }
    }

    fn transmit(&mut self, from: usize, packet: Vec<u8>) -> Result<Time, Loss> {
        let LinkConditions { kbps, delay_ms, .. } = self.conditions;
        let crossing = ((packet.len() + HEADER_BYTES) as f64 * 8e3 / kbps + delay_ms * 1e3).ceil() as Time;
        let mut waited = 0;
        for arrival in self.link.send(&self.conditions, DIRECTIONS[from], self.now as u64, packet)? {
            self.packets += 1;
            self.coming[1 - from].insert((arrival.at as Time, self.packets), arrival.bytes);
            waited = arrival.at as Time - self.now - crossing;
        }
        Ok(waited)
    }

    /// Whether frames cross both ways within the next ten seconds.
    pub fn is_working(&mut self) -> bool {
        let since = [DEVICE, CREW].map(|side| self.clock(side));
        self.run_for(10 * SECOND);
        self.sides.iter_mut().zip(since).all(|(side, since)| side.session().confirmed_at() > since)
    }

    pub fn sessions_opened(&self) -> [u32; 2] {
        [DEVICE, CREW].map(|side| self.sides[side].sessions_opened)
    }
}

pub fn flips(packet: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..8 * packet.len()).map(|bit| {
        let mut flipped = packet.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        flipped
    })
}
