//! How long the post in charge took to show a device that came back.

use std::collections::HashMap;

use echelon_incident::NodeId;

use crate::facts::Read;
use crate::history::Micros;
use crate::report::Spread;
use crate::spans::NEVER;
use crate::time::GRACE;
use crate::truth::Truth;
use crate::waits::{Waits, wait};

#[derive(Clone, Copy)]
pub enum Part {
    /// Presence and capabilities.
    Row,
    Position,
}

#[derive(Clone)]
struct Return {
    /// The path to the post lasted from the one to the other.
    at: Micros,
    until: Micros,
    /// When the post first showed each part, or [`NEVER`].
    shown: [Micros; 2],
}

#[derive(Clone)]
pub struct Returns<'a> {
    truth: &'a Truth<'a>,
    devices: HashMap<NodeId, Vec<Return>>,
}

impl<'a> Returns<'a> {
    pub fn new(truth: &'a Truth<'a>) -> Self {
        let returns = |device| {
            let mut samples = truth.facts.events.of(device).all();
            let located = samples.find(|sample| sample.spot().is_some()).map_or(NEVER, |sample| sample.done());
            let path = truth.path_to_command(device);
            let returns = path.iter().filter(|span| span.0 > truth.facts.load);
            returns
                .map(|(at, until)| Return { at, until, shown: [NEVER, if located < at { NEVER } else { at }] })
                .collect::<Vec<_>>()
        };
        let devices =
            truth.devices().map(|device| (device, returns(device))).filter(|(_, returns)| !returns.is_empty());
        Self { truth, devices: devices.collect() }
    }

    /// Notes a read of a device. `is_current` says whether what it showed is as new as the return at the time given.
    pub fn show(&mut self, device: NodeId, read: Read, part: Part, is_current: impl FnOnce(Micros) -> bool) {
        let returns = self.devices.get_mut(&device).filter(|_| read.node == self.truth.post_in_charge(read.at));
        let open = returns.and_then(|returns| returns.iter_mut().find(|open| (open.at..open.until).contains(&read.at)));
        if let Some(open) = open.filter(|open| open.shown[part as usize] == NEVER && is_current(open.at)) {
            open.shown[part as usize] = read.at;
        }
    }

    /// Takes in what a copy has been shown.
    pub fn join(mut self, copy: &Self) -> Self {
        for (device, returns) in &mut self.devices {
            for (open, other) in returns.iter_mut().zip(&copy.devices[device]) {
                open.shown = [0, 1].map(|part| open.shown[part].min(other.shown[part]));
            }
        }
        self
    }

    pub fn spread(self) -> Spread {
        let returns = self.devices.values().flatten().map(|open| (open, open.shown[0].max(open.shown[1])));
        let measured =
            returns.filter(|(open, shown)| *shown != NEVER || open.at + GRACE <= open.until.min(self.truth.facts.now));
        measured.map(|(open, shown)| wait(open.at, shown)).collect::<Waits>().spread()
    }
}
