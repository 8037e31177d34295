//! Where devices last were, for lists that name them.

use anyhow::Result;
use echelon_api::{Position, Request, Stale, UnitQuery, Whereabouts};
use rustc_hash::FxHashMap;

use crate::output::{age, place, yes_or_no};
use crate::session::{Session, call};

pub struct LastSeen {
    all: Whereabouts,
    places: FxHashMap<String, usize>,
}

impl LastSeen {
    pub const HEAD: [&str; 5] = ["DEVICE", "CREW", "PRESENT", "LAST POSITION", "ITS AGE"];

    pub fn read(session: &Session) -> Result<Self> {
        let query = UnitQuery { unit: None, stale: Some(Stale::Ok) };
        let mut all = call!(session, Request::Whereabouts(query) => Whereabouts)?;
        Ok(Self { places: std::mem::take(&mut all.devices.name).into_iter().zip(0..).collect(), all })
    }

    /// Only the name, for a device that is not below the node.
    pub fn row(&self, device: &str) -> [String; 5] {
        let (devices, name) = (&self.all.devices, device.to_owned());
        let Some(&at) = self.places.get(device) else {
            return [name, String::new(), String::new(), String::new(), String::new()];
        };
        let (crew, present) = (self.all.units[devices.crew[at] as usize].name.clone(), yes_or_no(devices.present[at]));
        match devices.lat[at].zip(devices.lon[at]) {
            Some((lat, lon)) => [name, crew, present, place(Some(Position { lat, lon })), age(devices.age_ms[at])],
            None => [name, crew, present, "none".to_owned(), String::new()],
        }
    }
}
