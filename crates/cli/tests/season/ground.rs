//! An incident whose units listen where they are dialled, and whose devices report all the time.

use std::fs;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde_json::Value;

pub use crate::common::host;
use crate::common::{Incident, eventually};

pub struct Ground {
    incident: Incident,
    /// How many reports the devices have saved.
    pub reports: Arc<AtomicU64>,
}

/// Sorted, with spaces between. Each is an entry of the list, or its `field`.
pub fn names(list: &Value, field: &str) -> String {
    let entries = list.as_array().into_iter().flatten();
    let mut names = Vec::from_iter(entries.map(|entry| entry.get(field).unwrap_or(entry).as_str().unwrap()));
    names.sort_unstable();
    names.join(" ")
}

impl Ground {
    /// Two strike teams, all running. Units have capitals, and devices have none. Each test gives a `port` of its own.
    pub fn new(port: u16) -> Self {
        let units = [",,", "Alpha,,", "Alpha,T1,", "Alpha,T2,", "Alpha,T1,Ash", "Alpha,T2,Birch"];
        let mut ground = Self::made(port, &units, "Alpha,T1,Ash,a1,-,\nAlpha,T1,Ash,a2,-,\nAlpha,T2,Birch,b1,-,", "");
        ground.start("ic Alpha T1 T2 Ash Birch a1 a2 b1");
        ground.until("summary", |summary| summary["present"] == 3 && summary["stale"] != true);
        ground
    }

    /// Nothing runs yet. Each of the `units` is the start of its relay's row.
    pub fn made(port: u16, units: &[&str], devices: &str, options: &str) -> Self {
        let ground = Self { incident: Incident::empty(), reports: Arc::default() };
        let relay = |(unit, port)| format!("{unit},,relay,{}:{port}\n", host());
        ground.write_roster(&(String::from_iter(units.iter().zip(port..).map(relay)) + devices));
        ground.ok(format!("init --roster roster.csv --kbps 1000 {options}").trim());
        ground
    }

    pub fn write_roster(&self, rows: &str) {
        fs::write(self.path("roster.csv"), format!("division,strike team,crew,device,kind,address\n{rows}\n")).unwrap();
    }

    pub fn start(&mut self, nodes: &str) {
        for name in nodes.split(' ') {
            let is_device = !name.starts_with("ic") && name.starts_with(char::is_lowercase);
            let listen = if is_device { " --listen 127.0.0.1:0" } else { "" };
            let command = self.command(&format!("node incident/nodes/{name} --api 127.0.0.1:0{listen}"));
            self.incident.start_with(name, command);
            if is_device {
                self.keep_reporting(name);
            }
        }
    }

    fn keep_reporting(&self, device: &str) {
        let (folder, reports) = (self.folder(device), Arc::downgrade(&self.reports));
        let url = format!("http://{}/v1/events", folder.api().unwrap());
        let bearer = format!("Bearer {}", folder.token().unwrap());
        let agent = ureq::config::Config::builder().proxy(None).build().new_agent();
        let report = r#"{"class": "telemetry", "position": {"lat": 39.1, "lon": -120.1}}"#;
        std::thread::spawn(move || {
            while let Some(reports) = reports.upgrade() {
                let saved = agent.post(&url).header("authorization", &bearer).send(report);
                reports.fetch_add(saved.is_ok().into(), Ordering::Relaxed);
                drop(reports);
                std::thread::sleep(Duration::from_millis(100));
            }
        });
    }

    pub fn evacuate(&self, unit: &str) -> String {
        self.json(&format!("order evacuate {unit} Leave"))["id"].as_str().unwrap().to_owned()
    }

    /// Waits until the roll call has just these names.
    #[track_caller]
    pub fn roll_call(&self, id: &str, applied: &str, pending: &str) -> Value {
        let mut last = None;
        eventually(|| {
            let mut reply = self.http("ic", &format!("GET /v1/commands/{id}?names=true"), &[], "");
            let roll: Value = serde_json::from_str(&reply.body_mut().read_to_string().unwrap()).unwrap();
            let lists = ["applied_names", "pending"].map(|list| names(&roll[list], ""));
            if last.replace(lists.clone()).as_ref() != Some(&lists) {
                println!("{id}: {lists:?}");
            }
            (lists == [applied, pending]).then_some(roll)
        })
    }

    /// An evacuation of the unit is for these devices and no others, and each confirms it and shows it.
    #[track_caller]
    pub fn assert_evacuates(&self, unit: &str, devices: &str) {
        let id = self.evacuate(unit);
        let roll = self.roll_call(&id, devices, "");
        assert_eq!(roll["targets"], devices.split(' ').count(), "{roll:#}");
        devices.split(' ').for_each(|device| assert!(self.shows(device, &id), "{device} lacks {id}"));
        self.ok(&format!("cancel {id} --wait --timeout 120"));
    }

    pub fn shows(&self, device: &str, id: &str) -> bool {
        self.json(&format!("inbox --node {device}")).to_string().contains(&format!("{id:?}"))
    }
}

impl Deref for Ground {
    type Target = Incident;

    fn deref(&self) -> &Incident {
        &self.incident
    }
}

impl DerefMut for Ground {
    fn deref_mut(&mut self) -> &mut Incident {
        &mut self.incident
    }
}
