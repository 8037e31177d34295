//! Changes the route of an evacuation that a step has given.

use echelon_api::{CommandKind, NewCommand, Position, Request};

use super::Conductor;
use super::writes::{Desk, Write};
use crate::Micros;

/// No rule depends on where it is.
const ZONE: Position = Position { lat: 39.8, lon: -121.5 };

/// A replacement that is yet to be given.
pub(super) struct RouteChange {
    pub(super) at: Micros,
    pub(super) by: Desk,
    /// It has no `replaces` until the old order has its id.
    pub(super) command: NewCommand,
    pub(super) label: Option<String>,
    pub(super) cancel: Option<(Micros, Desk)>,
}

impl RouteChange {
    pub(super) fn new(at: Micros, by: Desk, text: String, expires_s: u32, label: Option<&str>) -> Self {
        let command = NewCommand::new(CommandKind::Evacuate, "", text);
        let command = NewCommand { zone: Some(ZONE), expires_s: Some(expires_s), ..command };
        Self { at, by, command, label: label.map(|label| format!("{label}-changed")), cancel: None }
    }
}

impl Conductor {
    pub(super) fn change_route(&mut self, due: Micros, RouteChange { by, command, label, cancel, .. }: RouteChange) {
        let write = Write::Issue { cancel, changes: Vec::new(), watched_on: None, is_stolen: by.is_stolen };
        self.write(due, by, Request::Issue { command, key: None }, label, write);
    }
}
