//! Starts a node of the fuzzers' incident, and calls it.

use std::sync::Arc;

use echelon_api::{CommandsQuery, CursorQuery, EventsQuery, Request, Stale, StateFilter, UnitQuery};
use echelon_incident::{Incident, NodeId};
use echelon_node::StartError;
use echelon_sim::{Image, Solo};

use crate::past::{CREW, PAST, device_writes, evacuation};

pub fn start(id: NodeId, image: Image, seed: u8) -> Result<Solo, StartError> {
    start_in(&PAST.incident, id, image, seed)
}

pub fn start_in(incident: &Arc<Incident>, id: NodeId, image: Image, seed: u8) -> Result<Solo, StartError> {
    Solo::start(incident.clone(), PAST.credentials[id.0 as usize].clone(), image, [seed; 32], 0)
}

/// Reads and writes of the main kinds. Any may be refused.
pub fn call_everything(solo: &mut Solo) {
    let stale = Some(Stale::Ok);
    let query = UnitQuery { unit: None, stale };
    let reads = [
        Request::Status,
        Request::Events(EventsQuery::default()),
        Request::Inbox(CursorQuery::default()),
        Request::Commands(CommandsQuery { unit: None, state: Some(StateFilter::All), stale }),
        Request::Roster(query.clone()),
        Request::Positions(query.clone()),
        Request::Summary(query),
        Request::Maydays(Default::default()),
        Request::Units,
        Request::Bans,
        Request::Messages(CursorQuery::default()),
        Request::Record(Default::default()),
    ];
    for (id, request) in (0..).zip(reads.into_iter().chain(device_writes()).chain([evacuation(CREW, None)])) {
        solo.node.handle_request(solo.now, id, request);
        solo.drain();
    }
}
