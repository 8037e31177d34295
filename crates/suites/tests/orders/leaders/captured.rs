//! What a captured radio or relay can do with leaders' calls.

use echelon_node::wire::{Call, CallProof, Hop, Item, Lane, Leg, RelayTime, Remark, Statement};

use super::*;

/// It has linked to its crew, and learned the time of the relay of `d1` if that tells it.
struct Radio {
    captured: Captured,
    serial: u32,
}

impl Radio {
    fn take(cluster: &mut Cluster, name: &str) -> Self {
        let mut captured = Captured::take(cluster, name);
        captured.link(cluster, CREW);
        Self { captured, serial: 0 }
    }

    /// Signed with its own key, in the name of `leader`.
    fn call(&mut self, cluster: &Cluster, leader: &str, deadline: Option<RelayTime>, request: &Request) -> Hop {
        self.serial += 1;
        let (leader, id, request) = (cluster.id(leader), [self.serial as u8; 8], serde_json::to_vec(request).unwrap());
        // Each is later than all before it, so no turn refuses one.
        let turn = self.serial.into();
        let call = Call { leader, unit: cluster.id("d1"), id, key: None, deadline, turn, request };
        let proof = CallProof::WithKey(Statement::Call(call.bytes()).sign_as_radio(&self.captured.credentials).into());
        Hop { path: vec![leader], lane: Lane::Orders, leg: Leg::Out(call, proof) }
    }

    /// Returns the relay's time, if it responds.
    fn send(&mut self, cluster: &mut Cluster, to: &str, hop: Hop) -> Option<RelayTime> {
        self.serial += 1;
        self.captured.heard.clear();
        self.captured.say(cluster, to, &[Item::Remark { serial: self.serial, remark: Remark::Leader(hop.into()) }]);
        self.captured.run_for(cluster, 10 * SECOND);
        self.captured.heard.iter().find_map(|(_, item)| match item {
            Item::Remark { remark: Remark::Leader(hop), .. } if let Leg::Back(response, _) = &hop.leg => {
                Some(response.now)
            }
            _ => None,
        })
    }

    fn ask(
        &mut self,
        cluster: &mut Cluster,
        leader: &str,
        deadline: Option<RelayTime>,
        request: &Request,
    ) -> Option<RelayTime> {
        let hop = self.call(cluster, leader, deadline, request);
        self.send(cluster, CREW, hop)
    }
}

fn in_a_minute(now: Option<RelayTime>) -> Option<RelayTime> {
    now.map(|now| RelayTime { uptime_s: now.uptime_s + 60, ..now })
}

#[test]
fn a_captured_leader_can_do_only_what_a_leader_can_and_its_mate_nothing() {
    let mut cluster = led("d1");
    let mut leader = Radio::take(&mut cluster, DEVICE);
    let mut now = leader.ask(&mut cluster, DEVICE, None, &Request::Status);
    let mayday = cluster.at(FAR).emit(critical("mayday", "Trapped"));
    for request in [issue(evacuation("d2")), issue(reassignment(FAR, CREW)), clearing(&mayday)] {
        now = leader.ask(&mut cluster, DEVICE, in_a_minute(now), &request);
    }
    let mut mate = Radio::take(&mut cluster, MATE);
    for name in [MATE, DEVICE] {
        assert_eq!(mate.ask(&mut cluster, name, in_a_minute(now), &issue(evacuation("d1"))), None);
    }
    assert_eq!((orders_at(&mut cluster, "ic"), list(&mut cluster, "ic").total), (0, 1));
    leader.captured.link(&mut cluster, CREW);
    now = leader.ask(&mut cluster, DEVICE, None, &Request::Status);
    leader.ask(&mut cluster, DEVICE, in_a_minute(now), &issue(evacuation("d1")));
    assert_eq!(orders_at(&mut cluster, "d1"), 1);
}

#[test]
fn a_captured_relay_can_neither_forge_a_call_nor_keep_one_for_later() {
    let mut cluster = led("d1");
    let mut leader = Radio::take(&mut cluster, DEVICE);
    let now = leader.ask(&mut cluster, DEVICE, None, &Request::Status);
    let mut mate = Radio { captured: Captured::take(&mut cluster, MATE), serial: 100 };
    let mut relay = Radio { captured: Captured::take(&mut cluster, STRIKE), serial: 0 };
    relay.captured.link(&mut cluster, "d1");
    let (order, later) = (issue(evacuation("d1")), in_a_minute(in_a_minute(now)));
    let mut altered = leader.call(&cluster, DEVICE, later, &issue(notice("d1")));
    let Leg::Out(call, _) = &mut altered.leg else { unreachable!() };
    call.request = serde_json::to_vec(&order).unwrap();
    let forged = [altered, mate.call(&cluster, DEVICE, later, &order), mate.call(&cluster, MATE, later, &order)];
    let [true_one, kept] = [(); 2].map(|()| leader.call(&cluster, DEVICE, later, &order));
    let mut pass_on = |cluster: &mut Cluster, mut hop: Hop| {
        hop.path.push(cluster.id(STRIKE));
        relay.send(cluster, "d1", hop);
        orders_at(cluster, "d1")
    };
    assert_eq!(forged.map(|hop| pass_on(&mut cluster, hop)), [0; 3]);
    assert_eq!([(); 12].map(|()| pass_on(&mut cluster, true_one.clone())), [1; 12]);
    assert_eq!(pass_on(&mut cluster, kept), 1, "its deadline has passed");
}
