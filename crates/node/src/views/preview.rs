//! Whom an order would be for, before it is given.

use echelon_api::{CommandKind, NewCommand, Preview, Reply};
use echelon_crdt::{Action, Body, Entry, Ground, Header, IdSet, IssuedAt, StreamId};
use echelon_incident::NodeId;

use super::View;
use super::listing::{Lane, Read, Rows};
use crate::client::{Outcome, Whereabout};

struct PreviewRows {
    preview: Preview,
    in_target: IdSet,
    area: Option<Ground>,
}

impl Rows for PreviewRows {
    fn add(&mut self, view: &View, device: NodeId) {
        let whereabout = self.area.as_ref().map_or(Whereabout::Inside, |area| view.whereabout(device, area));
        match (self.in_target.contains(device.0), whereabout) {
            (true, Whereabout::Inside) => self.preview.inside.push(view.name(device)),
            (true, Whereabout::Unknown) => self.preview.maybe_inside.push(view.name(device)),
            (true, Whereabout::Outside) => self.preview.outside += 1,
            (false, Whereabout::Inside) => self.preview.others_inside.push(view.name(device)),
            (false, _) => {}
        }
    }

    fn finish(mut self: Box<Self>) -> Reply {
        let Preview { devices, inside, maybe_inside, others_inside, .. } = &mut self.preview;
        *devices = (inside.len() + maybe_inside.len()) as u64;
        [inside, maybe_inside, others_inside].into_iter().for_each(|names| names.sort());
        Reply::Preview(self.preview)
    }
}

impl View<'_> {
    /// Like an order, it does not wait for the node to be ready.
    pub(super) fn preview(&self, command: &NewCommand) -> Outcome<Read> {
        if !self.units_led().is_empty() {
            // The command line tells names from text by this refusal.
            Some(&command.target).filter(|name| !name.is_empty()).map(|name| self.find_target(name)).transpose()?;
            let message = "a leader's radio has no preview, as it lacks the unit's positions; ask the relay";
            return Err(echelon_api::ApiError::new(echelon_api::ErrorCode::Forbidden, message));
        }
        let (target, action) = self.addressees(command)?.pop().expect("an order has a target");
        let plain = if command.kind == CommandKind::Evacuate { Action::Evacuate } else { Action::Notice };
        let action = action.unwrap_or(plain);
        let departures = self.replica.departures_to_sign(target, &action);
        let body = Body {
            action,
            text: String::new(),
            token: None,
            shuts_out: [].into(),
            departures,
            signature: [0; 64].into(),
        };
        let header = Header { target, expires_s: None, after: Box::default() };
        let entry = Entry { body: Some(body.into()), ..Entry::new(header, IssuedAt::Known(self.now)) };
        let id = StreamId { issuer: self.me, epoch: 0, incarnation: self.incarnation }.command(0);

        let (in_target, area) = (self.replica.addressed_by(id, &entry), entry.area().map(|area| area.on_ground()));
        let others = area.as_ref().map(|_| self.replica.members(self.me));
        let devices = IdSet::union(others.iter().chain([&in_target]));
        let (stale, unheard) = self.staleness_of_order(id, &entry);
        let partial = self.sight_of(&self.replica.ground_of(id, &entry)).if_any();
        let preview = Preview { stale, unheard, partial, ..Preview::default() };
        Ok(Read::listing(Lane::RollCall, devices, PreviewRows { preview, in_target, area }))
    }
}
