//! Where the node last heard that each device was.

use std::collections::BTreeMap;
use std::time::Duration;

use echelon_api::{Feature, Position, Positions, Request, UnitQuery};
use tokio::sync::watch::Sender;
use tokio::time::sleep;

use super::or_pause;
use crate::moment::Moment;
use crate::node::{Node, ask};

/// The pause between reads, and what each device adds to it: 12 s in all at 40,000, about as often as news of one comes.
const PAUSE: Duration = Duration::from_secs(2);
const PAUSE_PER_DEVICE: Duration = Duration::from_micros(250);
/// Two reads of one fix date it this far apart at most, unless the machine is overloaded.
const SAME_FIX: Duration = Duration::from_secs(1);

pub struct Marker {
    pub device: String,
    pub position: Position,
    pub battery_pct: Option<f64>,
    pub is_off_shift: bool,
    /// The generation in which it last changed.
    pub generation: u64,
    asked_at: Moment,
    age_then: Option<Duration>,
}

impl Marker {
    pub fn age(&self) -> Option<Duration> {
        self.age_then.map(|age| age.saturating_add(self.asked_at.least_age()))
    }

    fn is_same_fix(&self, other: &Self) -> bool {
        self.position == other.position
            && match (self.age(), other.age()) {
                (Some(one), Some(other)) => one.abs_diff(other) < SAME_FIX,
                (one, other) => one == other,
            }
    }
}

#[derive(Default)]
pub struct Markers {
    /// By name. Those who share one each have a number after it.
    pub by_device: BTreeMap<String, Marker>,
    /// Counts the reads.
    pub generation: u64,
}

impl Markers {
    fn update(&mut self, positions: Positions, asked_at: Moment) {
        self.generation += 1;
        let mut before = std::mem::take(&mut self.by_device);
        let mut bearers = BTreeMap::<String, (u32, u32)>::new();
        for feature in &positions.features {
            bearers.entry(feature.properties.device.clone()).or_default().0 += 1;
        }
        for Feature { geometry, properties } in positions.features {
            let (count, seen) = bearers.get_mut(&properties.device).expect("it has been counted");
            *seen += 1;
            let key = if *count == 1 { properties.device.clone() } else { format!("{}#{seen}", properties.device) };
            let [lon, lat] = geometry.coordinates;
            let marker = Marker {
                device: properties.device,
                position: Position { lat, lon },
                battery_pct: properties.readings.get("battery_pct").copied(),
                is_off_shift: properties.off_shift,
                generation: self.generation,
                asked_at,
                age_then: properties.age_ms.map(Duration::from_millis),
            };
            let unchanged =
                before.remove(&key).filter(|old| old.is_same_fix(&marker) && old.is_off_shift == marker.is_off_shift);
            self.by_device.insert(key, unchanged.unwrap_or(marker));
        }
    }
}

pub async fn follow(node: &Node, unit: Option<String>, out: &Sender<Markers>) {
    loop {
        if out.receiver_count() > 0 {
            let (asked_at, query) = (Moment::now(), UnitQuery { unit: unit.clone(), stale: None });
            if let Some(positions) = or_pause(ask!(node, Request::Positions(query) => Positions)).await {
                out.send_modify(|markers| markers.update(positions, asked_at));
            }
        }
        let count = out.borrow().by_device.len() as u32;
        sleep(PAUSE + PAUSE_PER_DEVICE * count).await;
    }
}
