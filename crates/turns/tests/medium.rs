//! The scheduler alone, on the model of a channel. Its letters are plain bytes.

use std::collections::VecDeque;

use echelon_incident::{NetSettings, NodeId, Role};
use echelon_radio::{Medium, NetConditions, RadioId, Tuning, Uplink};
use echelon_turns::{Access, Letter, Need, PARTS_MAX, Time};

const MS: Time = 1_000;
const SECOND: Time = 1_000 * MS;
const HEAD: usize = 0;
const STANDBY: usize = 1;
const STATIONS: usize = 12;

struct Station {
    radio: RadioId,
    access: Access,
    is_on: bool,
    /// Whether it fills every turn.
    is_busy: bool,
    /// It goes once, in so many copies.
    letter: Option<(Letter, usize)>,
    heard: Vec<(Time, usize, Vec<u8>)>,
}

struct Channel {
    medium: Medium,
    stations: Vec<Station>,
    arriving: VecDeque<(Time, usize, Vec<u8>)>,
    now: Time,
    has_two_incidents: bool,
}

impl Channel {
    /// Each net has a head, a standby and ten children, none of which hears another.
    fn new(nets: usize, loss: f64, jitter_ms: f64) -> Self {
        let mut conditions = NetConditions { hidden: 1.0, ..NetConditions::default() };
        (conditions.pair.loss, conditions.pair.jitter_ms) = (loss, jitter_ms);
        Self::on(nets, conditions)
    }

    /// The stations are told the usual settings, whatever the radios are like.
    fn on(nets: usize, conditions: NetConditions) -> Self {
        let mut medium = Medium::new(1, conditions);
        let station = |index: usize| {
            let role = [Role::Head, Role::Standby, Role::Child][(index % STATIONS).min(2)];
            let (radio, head) = (RadioId { station: index as u32, role }, (index - index % STATIONS) as u32);
            medium.tune(0, radio, Tuning { channel: 0, ..Tuning::to(head) });
            medium.set_access(0, radio, echelon_radio::Access { persistence: u8::MAX, slot: 0 });
            let (me, told) = (NodeId(radio.station), NetSettings::default());
            let access = Access::new(&told, me, role, NodeId(head), 3 * SECOND, index as u64, 0);
            Station { radio, access, is_on: true, is_busy: false, letter: None, heard: Vec::new() }
        };
        let stations = (0..nets * STATIONS).map(station).collect();
        let mut channel = Self { medium, stations, arriving: VecDeque::new(), now: 0, has_two_incidents: false };
        channel.run(40 * SECOND);
        channel
    }

    fn make_busy(&mut self) {
        self.stations.iter_mut().for_each(|station| station.is_busy = station.radio.role == Role::Child);
        self.run(20 * SECOND);
    }

    /// Returns the share of that time that was lost to collisions. Stations keep only what they heard in it.
    fn run(&mut self, span: Time) -> f64 {
        self.stations.iter_mut().for_each(|station| station.heard.clear());
        let collided = |it: &mut Self| it.medium.used(it.now as u64, it.stations[HEAD].radio).unwrap().collided;
        let before = collided(self);
        (0..span / MS).for_each(|_| self.step());
        (collided(self) - before) as f64 / span as f64
    }

    fn step(&mut self) {
        self.now += MS;
        let now = self.now;
        self.arriving
            .extend(self.medium.receptions(now as u64).map(|it| (it.at as Time, it.to.station as usize, it.bytes)));
        self.arriving.make_contiguous().sort();
        while let Some((_, to, bytes)) = self.arriving.pop_front_if(|(at, ..)| *at <= now) {
            let Some(station) = self.stations.get_mut(to).filter(|station| station.is_on) else { continue };
            let Some(heard) = station.access.hear(now, &bytes, |_| true, |_, _| false) else {
                assert!(self.has_two_incidents, "station {to} could not read {bytes:?}");
                continue;
            };
            station.heard.extend(heard.letters.into_iter().map(|letter| (now, heard.from.0 as usize, letter.bytes)));
        }
        for station in self.stations.iter_mut().filter(|station| station.is_on && station.access.due() <= now) {
            if let Some(mut grant) = station.access.grant(now) {
                if let Some((letter, copies)) = station.letter.take_if(|_| grant.load.frames_left() > 0) {
                    grant.load.add(letter, copies);
                    station.access.set_need(Need::None);
                }
                let to = Some(grant.caller);
                while station.is_busy && grant.load.frames_left() > 0 {
                    grant.load.add(Letter { to, bytes: vec![0; grant.load.room(to)] }, 1);
                }
                for frame in station.access.send(now, grant, station.is_busy) {
                    assert!(frame.len() >= 15 && frame[0] % 2 == 1, "a modem would drop or misread {frame:?}");
                    self.medium.send(now as u64, station.radio, frame, 0).unwrap();
                }
            }
            assert!(station.access.due() > now);
        }
    }

    fn post(&mut self, from: usize, to: Option<usize>, bytes: &[u8], need: Need, copies: usize) {
        let letter = Letter { to: to.map(|to| NodeId(to as u32)), bytes: bytes.to_vec() };
        self.stations[from].letter = Some((letter, copies));
        self.stations[from].access.set_need(need);
    }

    fn has(&self, station: usize, bytes: &[u8]) -> bool {
        self.stations[station].heard.iter().any(|(.., heard)| heard == bytes)
    }

    /// What a caller has had from the child of its net that it heard least.
    fn least_bytes(&self, caller: usize) -> usize {
        let of =
            |child| self.stations[caller].heard.iter().filter(|it| it.1 % STATIONS == child).map(|it| it.2.len()).sum();
        (2..STATIONS).map(of).min().unwrap()
    }
}

#[test]
fn hidden_newcomers_all_come_in_by_the_door_and_share_the_channel_without_colliding() {
    let mut channel = Channel::new(1, 0.3, 0.0);
    channel.make_busy();
    assert!(channel.run(60 * SECOND) < 0.01);
    assert!(channel.least_bytes(HEAD) > 60 * 80, "{}", channel.least_bytes(HEAD));
}

#[test]
fn guard_times_grow_to_stand_a_modem_s_jitter() {
    let mut channel = Channel::new(1, 0.3, 30.0);
    channel.make_busy();
    assert!(channel.run(60 * SECOND) < 0.02);
    assert!(channel.least_bytes(HEAD) > 60 * 60, "{}", channel.least_bytes(HEAD));
}

#[test]
fn an_order_waits_for_one_turn_and_not_for_the_round() {
    let mut channel = Channel::new(1, 0.0, 0.0);
    channel.make_busy();
    for order in 1..20 {
        channel.post(HEAD, None, &[order; 100], Need::Order, 5);
        channel.run(620 * MS);
        assert!((2..STATIONS).filter(|&child| channel.has(child, &[order; 100])).count() >= 9, "order {order}");
        channel.run(3 * SECOND + Time::from(order) * 37 * MS);
    }
}

#[test]
fn a_mayday_does_not_wait_for_a_routine_turn() {
    let mut channel = Channel::new(1, 0.0, 0.0);
    for child in 2..STATIONS {
        channel.post(child, Some(HEAD), b"mayday", Need::Urgent, 1);
        channel.run(1_500 * MS);
        assert!(channel.has(HEAD, b"mayday"), "child {child}");
    }
}

#[test]
fn a_long_letter_is_whole_from_whichever_parts_come() {
    let (mut channel, letter) =
        (Channel::new(1, 0.2, 0.0), Vec::from_iter((0..PARTS_MAX * 200).map(|at| (at % 251) as u8)));
    channel.post(HEAD, None, &letter, Need::Soon, 2);
    channel.run(6 * SECOND);
    assert!((1..STATIONS).all(|station| channel.has(station, &letter)));
}

#[test]
fn the_standby_calls_while_the_head_is_silent_and_stops_when_it_is_back() {
    let mut channel = Channel::new(1, 0.3, 0.0);
    channel.make_busy();
    for (is_on, caller, other) in [(false, STANDBY, HEAD), (true, HEAD, STANDBY)] {
        channel.stations[HEAD].is_on = is_on;
        channel.run(30 * SECOND);
        assert!(channel.run(30 * SECOND) < 0.01);
        assert!(channel.least_bytes(caller) > 0 && channel.stations[other].heard.is_empty());
    }
}

#[test]
fn two_heads_on_one_channel_take_turns() {
    let mut channel = Channel::new(2, 0.3, 0.0);
    channel.make_busy();
    assert!(channel.run(120 * SECOND) < 0.03);
    let least = [HEAD, STATIONS].map(|head| channel.least_bytes(head));
    assert!(least.iter().all(|&bytes| bytes > 120 * 30), "{least:?}");
}

#[test]
fn a_standby_with_no_net_is_silent_and_other_programs_frames_are_refused() {
    let mut access = Access::new(&NetSettings::default(), NodeId(1), Role::Standby, NodeId(1), SECOND, 0, 0);
    assert_eq!(access.due(), Time::MAX);
    assert!(
        [&b""[..], &[1], b"N0CALL>APRS:!4903.50N/07201.75W-"]
            .iter()
            .all(|bytes| access.hear(0, bytes, |_| true, |_, _| false).is_none())
    );
}

#[test]
fn children_of_a_dead_net_do_not_hold_each_other_from_a_live_one_on_their_channel() {
    let mut channel = Channel::on(2, NetConditions { hidden: 0.0, ..NetConditions::default() });
    [HEAD, STANDBY].into_iter().for_each(|caller| channel.stations[caller].is_on = false);
    (2..STATIONS).for_each(|child| channel.stations[child].access.set_lost(true));
    channel.run(15 * SECOND);
    let nets = Vec::from_iter((2..STATIONS).map(|child| channel.stations[child].access.net()));
    assert_eq!(nets, [NodeId(STATIONS as u32); STATIONS - 2]);
}

fn on_modems(framing_bytes: u8, delay_ms: f64, kbps: f64, loss: f64) -> Channel {
    let mut conditions = NetConditions { hidden: 1.0, framing_bytes, ..NetConditions::default() };
    (conditions.pair.delay_ms, conditions.pair.kbps, conditions.pair.loss) = (delay_ms, kbps, loss);
    Channel::on(1, conditions)
}

#[test]
fn modems_that_differ_steadily_from_their_settings_cost_little_more_air_than_they_take() {
    let carried = |framing_bytes, delay_ms, kbps| {
        let mut channel = on_modems(framing_bytes, delay_ms, kbps, 0.3);
        channel.make_busy();
        channel.run(200 * SECOND);
        channel.stations[HEAD].heard.iter().map(|it| it.2.len()).sum::<usize>() as f64
    };
    let exact = carried(28, 20.0, 20.0);
    let modems = [
        (4, 10.0, 20.0, 0.95),
        (28, 2.0, 20.0, 0.95),
        (28, 60.0, 20.0, 0.85),
        (40, 20.0, 20.0, 0.75),
        (28, 20.0, 19.0, 0.75),
    ];
    let shares =
        modems.map(|(framing_bytes, delay_ms, kbps, least)| (carried(framing_bytes, delay_ms, kbps) / exact, least));
    assert!(shares.iter().all(|(share, least)| share > least), "{shares:?}");
}

#[test]
fn two_incidents_whose_stations_have_the_same_ids_take_turns_and_keep_their_letters_apart() {
    let mut channel = Channel::new(2, 0.3, 0.0);
    channel.has_two_incidents = true;
    for (index, station) in channel.stations[STATIONS..].iter_mut().enumerate() {
        let (me, role, seed) = (NodeId(index as u32), station.radio.role, 100 + index as u64);
        station.access = Access::new(&NetSettings::default(), me, role, NodeId(0), 3 * SECOND, seed, channel.now);
        station.access.set_mark(40_000);
    }
    channel.make_busy();
    channel.run(20 * SECOND);
    channel.post(STATIONS, None, b"theirs", Need::Soon, 8);
    assert!(channel.run(120 * SECOND) < 0.03);
    let least = [HEAD, STATIONS].map(|head| channel.least_bytes(head));
    assert!(least.iter().all(|&bytes| bytes > 120 * 30), "{least:?}");
    assert!((2..STATIONS).all(|child| !channel.has(child, b"theirs") && channel.has(STATIONS + child, b"theirs")));
}

#[test]
fn a_lost_child_that_hears_only_its_crew_mates_joins_a_live_net_on_its_channel() {
    let mut channel = Channel::on(2, NetConditions { hidden: 0.0, ..NetConditions::default() });
    let uplink = Uplink { cut_up: true, cut_down: true, ..Uplink::default() };
    channel.medium.tune(channel.now as u64, channel.stations[2].radio, Tuning { channel: 0, uplink, ..Tuning::to(0) });
    channel.stations[STANDBY].is_on = false;
    channel.stations[2].access.set_lost(true);
    channel.make_busy();
    channel.run(20 * SECOND);
    assert_eq!(channel.stations[2].access.net(), NodeId(STATIONS as u32), "bug 2040");
}

#[test]
fn a_station_whose_fade_used_up_its_tries_has_a_turn_soon_after_that_ends() {
    let mut channel = Channel::new(1, 0.0, 0.0);
    channel.stations[2].is_on = false;
    while channel.stations[HEAD].access.misses(NodeId(2)).is_some() {
        channel.step();
    }
    channel.run(SECOND / 2);
    channel.stations[2].is_on = true;
    channel.post(2, Some(HEAD), b"here", Need::None, 1);
    channel.run(3 * SECOND / 2);
    assert!(!channel.stations[HEAD].heard.is_empty());
}

#[test]
fn a_station_that_has_missed_several_turns_has_room_to_answer_twice() {
    let mut channel = Channel::new(1, 0.0, 0.0);
    channel.stations[2].is_on = false;
    while channel.stations[HEAD].access.misses(NodeId(2)).unwrap() < 4 {
        channel.step();
    }
    channel.stations[2].is_on = true;
    channel.post(2, Some(HEAD), b"here", Need::None, 1);
    channel.run(2 * SECOND);
    assert_eq!(channel.stations[HEAD].heard.len(), 2);
}
