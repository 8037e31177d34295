//! In a backlog, each item is mostly like the one before it in the frame, and says only what differs. That takes a
//! command's header from 18 bytes to 8, and a few receipts from 12 to 4. A mayday leaves out its caller's card and position.

use echelon_crdt::{Detail, Header, IdSet, Incarnation, Point, Said, Values, Witness};
use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use super::{Age, Item, Signed};

/// Longer receipts shorten nothing after them, or four bytes could set the receiver a great deal of work.
const RUNS_MAX: usize = 16;

/// It is of the stream or track of the item before. A `step` is the distance from that item's number.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NextItem {
    /// Its step is 1.
    Command {
        target: NodeId,
        younger_by: Age,
        slack: Age,
        signed: Signed,
    },
    Receipts {
        step: i32,
        rung: u8,
        devices: IdSet,
    },
    /// From the same devices.
    SameReceipts {
        step: i32,
        rung: u8,
    },
    Critical {
        step: i32,
        sample: Vec<u8>,
    },
    Mayday {
        step: i32,
        sample: Vec<u8>,
        witness: Option<Witness>,
    },
    /// The same answer from another device. Its step is between the devices.
    Answer {
        step: i32,
        start: Incarnation,
    },
    /// Likewise, a "safe" with details of its own.
    Safe(NextSafe),
    SafeWithText(NextSafe, Box<str>),
}

/// About 11 B, where the whole answer takes 35 B and its text.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextSafe {
    step: i32,
    start: Incarnation,
    north: i32,
    east: i32,
    later_s: i32,
    /// Or 0.
    people: u32,
}

impl NextSafe {
    /// Returns the step to its device. `None` unless the answer before was a "safe" too.
    fn apply_to(self, said: &mut Said) -> Option<i32> {
        give_by(said, self.start);
        let Detail::Safe(safe) = &mut said.detail else { return None };
        let moved = |Point { lat, lon }| Point { lat: lat.wrapping_add(self.north), lon: lon.wrapping_add(self.east) };
        safe.place = safe.place.map(moved);
        safe.after_s = safe.after_s.map(|after_s| after_s.wrapping_add_signed(self.later_s));
        safe.people = (self.people > 0).then_some(self.people);
        Some(self.step)
    }
}

/// Puts another start in the place of the one that gave an answer.
fn give_by(said: &mut Said, start: Incarnation) {
    let last = said.by.last();
    let knew = if let Detail::Safe(safe) = &mut said.detail { &mut safe.knew.0[..] } else { &mut [] };
    let of_setbacks = knew.iter_mut().chain(&mut said.others.0).map(|setback| &mut setback.start);
    of_setbacks.chain(&mut said.by.starts).filter(|it| Some(**it) == last).for_each(|it| *it = start);
}

/// A card that is like the one before it but for its capabilities and who set them. From its high bits down, its number has the step
/// to its device, one bit for the step to its crew, and the two last bits of which of those setters it keeps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextCard(u16, Values, Vec<Incarnation>);

pub struct LastItem(Item);

impl LastItem {
    /// `None` if no item can be shortened after this one.
    pub fn of(item: &Item) -> Option<Self> {
        let may_lead = match item {
            Item::Receipts { devices, .. } => devices.runs().len() <= RUNS_MAX,
            Item::Answer { said, .. } => said.by.starts.len() + said.others.0.len() <= RUNS_MAX,
            other => {
                matches!(other, Item::Card { .. } | Item::Command { .. } | Item::Critical { .. } | Item::Mayday { .. })
            }
        };
        may_lead.then(|| Self(item.clone()))
    }

    /// `None` unless it expands to the very same item.
    pub fn shorten(&self, item: &Item) -> Option<Item> {
        let step = |from: u32, to: u32| to.wrapping_sub(from).cast_signed();
        if let (Item::Card { device: last, card: before, .. }, Item::Card { device, card, .. }) = (&self.0, item) {
            let steps = 2 * i64::from(step(last.0, device.0)) + i64::from(card.crew.value != before.crew.value);
            let number = steps << 2 | i64::from(card.past.set_by.keeping & 3);
            let next =
                NextCard(number.try_into().ok()?, card.capabilities.value.clone(), card.past.set_by.starts.clone());
            return (self.expand_card(next.clone()).as_ref() == Some(item)).then_some(Item::NextCard(next));
        }
        let next = match (&self.0, item) {
            (Item::Command { age: last, .. }, Item::Command { header, age, slack, signed, .. }) => {
                let younger_by = Age::at_most(last.span() - age.span());
                NextItem::Command { target: header.target, younger_by, slack: *slack, signed: signed.clone() }
            }
            (Item::Receipts { id: last, devices: same, .. }, &Item::Receipts { id, rung, ref devices }) => {
                let step = step(last.number, id.number);
                match devices == same {
                    true => NextItem::SameReceipts { step, rung },
                    false => NextItem::Receipts { step, rung, devices: devices.clone() },
                }
            }
            (Item::Critical { number: last, .. }, Item::Critical { number, sample, .. }) => {
                NextItem::Critical { step: step(*last, *number), sample: sample.clone() }
            }
            (Item::Mayday { id: last, .. }, Item::Mayday { id, sample, witness, .. }) => NextItem::Mayday {
                step: step(last.number, id.number),
                sample: sample.clone(),
                witness: witness.clone(),
            },
            (Item::Answer { device: last, said: before, .. }, Item::Answer { device, said, .. }) => {
                let (to_device, start) = (step(last.0, device.0), said.by.last()?);
                match before.safe().zip(said.safe()) {
                    None => NextItem::Answer { step: to_device, start },
                    Some((was, safe)) => {
                        let [from, to] = [was, safe].map(|safe| safe.place.unwrap_or_default());
                        let next = NextSafe {
                            step: to_device,
                            start,
                            north: to.lat.wrapping_sub(from.lat),
                            east: to.lon.wrapping_sub(from.lon),
                            later_s: step(was.after_s.unwrap_or(0), safe.after_s.unwrap_or(0)),
                            people: safe.people.unwrap_or(0),
                        };
                        if said.reason == before.reason {
                            NextItem::Safe(next)
                        } else {
                            NextItem::SafeWithText(next, said.reason.clone())
                        }
                    }
                }
            }
            _ => return None,
        };
        (self.expand(next.clone()).as_ref() == Some(item)).then_some(Item::NextItem(next))
    }

    pub fn expand_card(&self, NextCard(number, capabilities, set_by): NextCard) -> Option<Item> {
        let mut item = self.0.clone();
        let Item::Card { device, card, .. } = &mut item else { return None };
        let steps = number >> 2;
        card.past.set_by.keeping = card.past.set_by.keeping & !3 | number as u8 & 3;
        device.0 = device.0.wrapping_add((steps / 2).into());
        card.crew.value.0 = card.crew.value.0.wrapping_add((steps % 2).into());
        (card.capabilities.value, card.past.set_by.starts) = (capabilities, set_by);
        Some(item)
    }

    /// `None` if the two are of different kinds.
    pub fn expand(&self, next: NextItem) -> Option<Item> {
        let mut item = self.0.clone();
        let (number, step) = match (&mut item, next) {
            (
                Item::Command { id, header, age, slack, signed, .. },
                NextItem::Command { target, younger_by, slack: next_slack, signed: next_signed },
            ) => {
                *header = Header { target, expires_s: header.expires_s, after: Box::default() };
                (*age, *slack, *signed) = (Age::at_most(age.span() - younger_by.span()), next_slack, next_signed);
                (&mut id.number, 1)
            }
            (Item::Receipts { id, rung, devices }, NextItem::Receipts { step, rung: next_rung, devices: next }) => {
                (*rung, *devices) = (next_rung, next);
                (&mut id.number, step)
            }
            (Item::Receipts { id, rung, .. }, NextItem::SameReceipts { step, rung: next }) => {
                *rung = next;
                (&mut id.number, step)
            }
            (Item::Critical { number, sample, .. }, NextItem::Critical { step, sample: next }) => {
                *sample = next;
                (number, step)
            }
            (Item::Mayday { id, sample, witness, .. }, NextItem::Mayday { step, sample: next, witness: by }) => {
                (*sample, *witness) = (next, by);
                (&mut id.number, step)
            }
            (Item::Answer { device, said, .. }, NextItem::Answer { step, start }) => {
                give_by(said, start);
                (&mut device.0, step)
            }
            (Item::Answer { device, said, .. }, NextItem::Safe(next)) => (&mut device.0, next.apply_to(said)?),
            (Item::Answer { device, said, .. }, NextItem::SafeWithText(next, reason)) => {
                said.reason = reason;
                (&mut device.0, next.apply_to(said)?)
            }
            _ => return None,
        };
        *number = number.wrapping_add_signed(step);
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use echelon_crdt::{StreamId, TrackId};

    use super::*;

    fn receipts(issuer: u32, number: u32, rung: u8, device: u32) -> Item {
        let stream = StreamId { issuer: NodeId(issuer), epoch: 1, incarnation: [7; 4] };
        Item::Receipts { id: stream.command(number), rung, devices: IdSet::of(device) }
    }

    fn critical(device: u32, number: u32) -> Item {
        Item::Critical { track: TrackId { device: NodeId(device), incarnation: [7; 4] }, number, sample: Vec::new() }
    }

    fn bytes_after(before: &Item, item: &Item) -> Option<usize> {
        Some(postcard::to_stdvec(&LastItem::of(before)?.shorten(item)?).unwrap().len())
    }

    fn safe(device: u32, lat: i32, text: &str) -> Item {
        let Item::Receipts { id, .. } = receipts(1, 9, 0, device) else { unreachable!() };
        let place = Some(Point { lat, lon: -12_000_000 });
        let safe = echelon_crdt::Safe { people: Some(4), place, after_s: Some(600), ..Default::default() };
        let said = echelon_crdt::Receipts::default().say(NodeId(device), false, [device as u8; 4], &[]);
        Item::Answer { id, device: NodeId(device), said: said.because(text).with(Detail::Safe(safe.into())) }
    }

    #[test]
    fn a_crew_mates_safe_takes_a_third_of_the_bytes() {
        let first = safe(50, 3_900_000, "Zone 3");
        assert!(postcard::to_stdvec(&first).unwrap().len() > 40);
        assert_eq!(bytes_after(&first, &safe(51, 3_900_100, "Zone 3")), Some(12));
        assert_eq!(bytes_after(&first, &safe(51, 3_900_100, "Zone 4")), Some(19));
    }

    #[test]
    fn an_item_is_shortened_only_after_one_of_its_own_stream_or_track() {
        assert_eq!(bytes_after(&receipts(1, 9, 0, 50), &receipts(1, 12, 32, 50)), Some(4));
        assert_eq!(bytes_after(&receipts(1, 9, 0, 50), &receipts(1, 2, 0, 51)), Some(7));
        assert_eq!(bytes_after(&receipts(1, 9, 0, 50), &receipts(2, 10, 0, 50)), None);
        assert_eq!(bytes_after(&critical(50, 300), &critical(50, 299)), Some(4));
        assert_eq!(bytes_after(&critical(50, 300), &critical(51, 301)), None);
        assert_eq!(bytes_after(&critical(50, 300), &receipts(1, 9, 0, 50)), None);
    }
}
