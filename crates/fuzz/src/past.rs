//! A small incident that has been run for a while, so that every input starts from disks with records of every kind.

use std::sync::{Arc, LazyLock};

use echelon_api::{Answer, NewAnswer, Reply, Request};
use echelon_incident::{Credentials, Incident, NodeId};
use echelon_sim::{Cluster, Image, SECOND, StartDisk};
use serde_json::{from_value, json};

use crate::calls::{SOUND_CALLS, request};

pub const DEVICE: &str = "d1-s1-c1-u1";
pub const CREW: &str = "d1-s1-c1";

pub struct Past {
    pub incident: Arc<Incident>,
    /// By node id.
    pub credentials: Vec<Credentials>,
    /// Of a device, its crew and `ic`.
    disks: [(NodeId, Image); 3],
}

impl Past {
    pub fn choose(&self, choice: u8) -> &(NodeId, Image) {
        &self.disks[usize::from(choice) % self.disks.len()]
    }
}

pub static PAST: LazyLock<Past> = LazyLock::new(|| {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    for _ in 0..2 {
        ["ic", DEVICE].iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        let [order, doomed] = [None, Some(600)].map(|expires_s| issue(&mut cluster, expires_s));
        cluster.run_for(30 * SECOND);
        cluster.call("ic", Request::Cancel { id: doomed, key: None }).expect("the order stands");
        let answer = Request::Answer {
            id: order,
            answer: NewAnswer { reply: Answer::Unable, text: None, people: None, given: None },
            key: None,
        };
        for request in device_writes().into_iter().chain([answer]) {
            cluster.call(DEVICE, request).expect("the device takes it");
        }
    }
    for call in SOUND_CALLS {
        let node = if call.starts_with('s') { DEVICE } else { "ic" };
        cluster.call(node, request(call.as_bytes()).expect(call)).expect(call);
    }
    cluster.run_for(40 * SECOND);
    let incident = cluster.incident().clone();
    let credentials = incident.founding.nodes().map(|node| cluster.authority().credentials(node)).collect();
    Past { disks: [DEVICE, CREW, "ic"].map(|name| (cluster.id(name), cluster.disk(name))), incident, credentials }
});

fn issue(cluster: &mut Cluster, expires_s: Option<u32>) -> String {
    let Ok(Reply::Issued(issued)) = cluster.call("ic", evacuation("ic", expires_s)) else { panic!("ic refused") };
    issued.id
}

pub fn evacuation(target: &str, expires_s: Option<u32>) -> Request {
    let command = json!({ "kind": "evacuate", "target": target, "text": "go", "expires_s": expires_s });
    Request::Issue { command: from_value(command).expect("it is a command"), key: None }
}

pub fn device_writes() -> [Request; 3] {
    let emit = |class: &str, key: Option<&str>| {
        let event = json!({ "class": class, "position": { "lat": 34, "lon": -112 }, "readings": { "wind_kph": 30 } });
        Request::Emit { event: from_value(event).expect("it is an event"), key: key.map(str::to_owned) }
    };
    [emit("telemetry", Some("key")), emit("critical", None), Request::SetCapabilities([("medic".into(), 1)].into())]
}
