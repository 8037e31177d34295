//! Who is sent what.
//!
//! There is no queue of messages. Any delta that a node holds may reach its neighbour at any step, or wait for as long
//! as anything else can happen, and that covers loss, delay and reordering.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, Entry, Gap, IssuedAt, Join, Receipts, Time};

use crate::bugs::Bug;
use crate::places::{OUTSIDE, concerns, follows, reaches};
use crate::rules::Rules;
use crate::store::{Delta, Part};
use crate::world::World;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Link {
    IssuerToRelay,
    RelayToIssuer,
    RelayToDevice,
    DeviceToRelay,
}

/// How far off a command's age can be when it reaches the device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Dating {
    /// As early as a known time can be.
    Early,
    /// Its frame may have been held up for minutes.
    Loose,
    Unknown,
}

impl Link {
    pub const ALL: [Self; 4] = [Self::IssuerToRelay, Self::RelayToIssuer, Self::RelayToDevice, Self::DeviceToRelay];
}

impl Dating {
    pub const ALL: [Self; 3] = [Self::Early, Self::Loose, Self::Unknown];

    /// `None` unless the delta has a known time to spoil.
    pub fn spoil(self, delta: &Delta, now: Time, bug: Option<Bug>) -> Option<Delta> {
        let &Delta::Command { id, part, ref entry, .. } = delta else { return None };
        let at = entry.issued.known()?;
        let issued = match self {
            Self::Early => IssuedAt::Known(at - IssuedAt::ERROR_MAX),
            Self::Loose if bug == Some(Bug::TakesALooseAgeForAClose) => IssuedAt::Known(now),
            Self::Loose => IssuedAt::Between(at - 3 * IssuedAt::ERROR_MAX, now),
            Self::Unknown => IssuedAt::Before(now),
        };
        let issued_by = (self == Self::Early).then_some(at);
        Some(Delta::Command { id, part, entry: Entry { issued, ..entry.clone() }, issued_by })
    }
}

impl World {
    /// What would be news at the link's far end.
    pub fn news(&self, rules: &Rules, link: Link) -> Vec<Delta> {
        let (issuer, relay, device) = (&self.issuer.store, &**self.relay, &*self.device);
        let is_shared = |delta: &Delta| rules.issuer_needs(delta);
        match link {
            Link::IssuerToRelay => issuer.deltas().filter(|delta| is_shared(delta) && relay.is_news(delta)).collect(),
            Link::RelayToIssuer => {
                // An issuer takes no unsigned word of a command that it does not know.
                let is_trusted = |delta: &Delta| !matches!(delta, Delta::Command { id, part: Part::Header, .. } if !issuer.log.contains_key(id));
                relay.deltas().filter(|delta| is_shared(delta) && is_trusted(delta) && issuer.is_news(delta)).collect()
            }
            Link::RelayToDevice => {
                let wanted = relay.deltas().filter(|delta| self.device_wants(delta, rules.bug));
                wanted.chain(self.gaps(rules.bug)).filter(|delta| device.is_news(delta)).collect()
            }
            Link::DeviceToRelay => {
                let believed = device.store.deltas().filter_map(|delta| match delta {
                    Delta::Command { part: Part::Header, .. } => None,
                    Delta::Command { id, part, entry, .. } => {
                        let entry = Entry { issued: IssuedAt::Before(self.now), expired: false, ..entry };
                        Some(Delta::Command { id, part, entry, issued_by: None })
                    }
                    other => Some(other),
                });
                believed.filter(|delta| relay.is_news(delta)).collect()
            }
        }
    }

    fn device_wants(&self, delta: &Delta, bug: Option<Bug>) -> bool {
        let &Delta::Command { id, part, .. } = delta else { return true };
        let has = |rung| self.relay.has_receipt(id, rung) && bug != Some(Bug::CancellationsStayInTheUnit);
        let was_a_target =
            || has(Receipts::APPLIED) || (has(Receipts::LISTED) && bug != Some(Bug::CancellationsSkipTheListed));
        match part {
            Part::Header => self.device_wants_header(id),
            Part::Body => self.device_wants_body(id),
            Part::Cancel => self.device_wants_body(id) || was_a_target(),
        }
    }

    fn device_wants_body(&self, id: CommandId) -> bool {
        let entry = &self.relay.log[&id];
        reaches(&entry.header, self.device.crew()) || follows(entry, &self.relay.place.card.crew)
    }

    fn device_wants_header(&self, id: CommandId) -> bool {
        self.device_wants_body(id) || (id.number == 1 && self.device.crew() != OUTSIDE)
    }

    /// One for each command that the device has no need of, and each stream's joined, as when they wait on a link.
    fn gaps(&self, bug: Option<Bug>) -> Vec<Delta> {
        let crew = self.device.crew();
        let (mut gaps, mut joined) = (Vec::new(), BTreeMap::<_, Gap>::new());
        for (&id, entry) in self.relay.log.iter().filter(|_| crew != OUTSIDE && bug != Some(Bug::SendsNoGaps)) {
            if !self.device_wants_header(id) {
                let gap = Gap::of(id.number, entry.header.target);
                joined.entry(id.stream).or_default().join(&gap);
                gaps.push((id.stream, gap));
            }
        }
        gaps.extend(joined.into_iter().filter(|(_, gap)| gap.numbers.len() > 1));
        gaps.into_iter().map(|(stream, gap)| Delta::Gap(stream, gap.shortened(|| concerns(crew)))).collect()
    }
}
