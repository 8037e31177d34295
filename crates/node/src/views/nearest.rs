//! The devices that are nearest to a point.

use std::collections::BinaryHeap;

use echelon_api::{NEAREST_DEFAULT, NEAREST_MAX, Nearby, Nearest, NearestQuery, Partial, Position};
use echelon_crdt::Fix;
use echelon_incident::NodeId;
use geo::{Bearing, Distance, Haversine};

use super::View;
use crate::client::{Outcome, bad_request, parse_position, position};

impl View<'_> {
    /// A device has a crew-mate's from its crew, or from that mate's mayday.
    pub(super) fn last_fix(&self, device: NodeId) -> Option<Fix> {
        let held = self.replica.location(device).map(|sighting| sighting.fix);
        held.into_iter().chain(self.replicator.telemetry.mates.fix_of(device)).max_by_key(|fix| fix.at)
    }

    pub(super) fn nearest(&self, query: &NearestQuery) -> Outcome<Nearest> {
        self.require_ready(query.stale)?;
        let from = geo::Point::from(parse_position(Position { lat: query.lat, lon: query.lon })?);
        let limit = query.limit.unwrap_or(NEAREST_DEFAULT);
        if !(1..=NEAREST_MAX).contains(&limit) {
            return Err(bad_request(format!("limit is {limit}; give 1 to {NEAREST_MAX}")));
        }
        let wanted = self.parse_capabilities(&query.capability.iter().map(|name| (name.clone(), 1)).collect())?;
        let place = wanted.iter().next().map(|(place, _)| place);
        let amount = |device| place.map(|place| self.replica.capabilities(device).get(place).unwrap_or(0));

        let (unit, mut best, mut unlocated) = (self.replica.unit_of(self.me), BinaryHeap::new(), 0);
        for device in self.replica.members(unit).iter().map(NodeId).filter(|&device| amount(device) != Some(0)) {
            match self.last_fix(device) {
                Some(Fix { point, at }) => {
                    let found = (Haversine.distance(from, point.into()).round() as u32, device, point, at);
                    if best.len() < limit as usize {
                        best.push(found);
                    } else if let Some(mut farthest) = best.peek_mut().filter(|farthest| found < **farthest) {
                        *farthest = found;
                    }
                }
                None => unlocated += 1,
            }
        }
        let devices = best.into_sorted_vec().into_iter().map(|(distance_m, device, point, at)| Nearby {
            device: self.name(device),
            crew: self.name(self.replica.crew_of(device)),
            present: self.replica.is_present(device) && !self.replica.amendments.contested().contains(device.0),
            off_shift: self.is_off_shift(device),
            distance_m,
            bearing_deg: Haversine.bearing(from, point.into()).round() as u16 % 360,
            position: position(point),
            age_ms: self.age_ms(at),
            amount: amount(device).map(i64::from),
        });
        let (stale, unheard) = self.staleness(unit);
        let partial = Partial { whole_on: self.larger_host(unit), ..self.sight_of(&[unit]) }.if_any();
        Ok(Nearest { unit: self.name(unit), devices: devices.collect(), unlocated, stale, unheard, partial })
    }
}
