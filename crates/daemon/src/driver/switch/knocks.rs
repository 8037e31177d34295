//! Lets a link open when only its upper end can dial.
//!
//! The lower end always sends the hello. A unit that waits for one *knocks* at the caller's address, which opens the unit's own NAT
//! to that caller. The caller then also dials where the knock came from. A knock can be recorded and sent again, so it proves nothing:
//! it takes no address away, and earns only a few bytes in return.

use std::collections::VecDeque;
use std::net::SocketAddr;

use echelon_incident::NodeId;
use echelon_node::Micros;

pub const KNOCK_EVERY: Micros = 5_000_000;
/// No packet of a link begins with this.
const KNOCK: u8 = 0xfe;
const BYTES: usize = 160;
/// Enough for a new relay's proof and its hello.
const EARNED_BYTES: usize = 3 * BYTES;
/// A unit dials three others, or six while it moves.
const LEADS_MAX: usize = 32;

struct Lead {
    unit: NodeId,
    from: SocketAddr,
    bytes_left: usize,
}

#[derive(Default)]
pub struct Leads(VecDeque<Lead>);

/// Its padding tells it from noise, and from a knock for another unit or incident.
pub fn knock(fingerprint: &[u8; 32], from: NodeId, to: NodeId) -> Vec<u8> {
    let ([from, to], mut padding) = ([from, to].map(|unit| unit.0.to_be_bytes()), [0; BYTES - 5]);
    blake3::Hasher::new_keyed(fingerprint).update(&from).update(&to).finalize_xof().fill(&mut padding);
    [&[KNOCK][..], &from, &padding].concat()
}

/// Who has knocked, if that is what these bytes are.
pub fn knocker(fingerprint: &[u8; 32], me: NodeId, bytes: &[u8]) -> Option<NodeId> {
    let unit = NodeId(u32::from_be_bytes(*bytes.strip_prefix(&[KNOCK])?.first_chunk()?));
    (bytes == knock(fingerprint, unit, me)).then_some(unit)
}

impl Leads {
    pub fn note(&mut self, unit: NodeId, from: SocketAddr) {
        self.0.retain(|lead| (lead.unit, lead.from) != (unit, from));
        self.0.truncate(LEADS_MAX - 1);
        self.0.push_front(Lead { unit, from, bytes_left: EARNED_BYTES });
    }

    /// Where the unit's knocks have earned a datagram of this length.
    pub fn spend(&mut self, unit: NodeId, bytes: usize) -> Vec<SocketAddr> {
        let spend = |lead: &mut Lead| {
            lead.bytes_left = lead.bytes_left.checked_sub(bytes)?;
            Some(lead.from)
        };
        self.0.iter_mut().filter(|lead| lead.unit == unit).filter_map(spend).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPPER: NodeId = NodeId(1);
    const LOWER: NodeId = NodeId(2);

    #[test]
    fn a_knock_counts_only_whole_and_at_its_own_door() {
        let bytes = knock(&[1; 32], UPPER, LOWER);
        assert_eq!(knocker(&[1; 32], LOWER, &bytes), Some(UPPER));
        assert_eq!(knocker(&[2; 32], LOWER, &bytes), None);
        assert_eq!(knocker(&[1; 32], NodeId(3), &bytes), None);
        assert!((0..BYTES).all(|length| knocker(&[1; 32], LOWER, &bytes[..length]).is_none()));
    }

    #[test]
    fn knocks_earn_little_and_only_the_latest_are_kept() {
        let (mut leads, at) = (Leads::default(), |port| SocketAddr::from(([192, 0, 2, 1], port)));
        (0..10).for_each(|_| leads.note(UPPER, at(1)));
        assert_eq!(leads.spend(LOWER, 1), []);
        assert_eq!((0..10).flat_map(|_| leads.spend(UPPER, BYTES)).count(), 3);
        (1..=1000).for_each(|port| leads.note(UPPER, at(port)));
        let found = leads.spend(UPPER, BYTES);
        assert_eq!((found.len(), found[0]), (LEADS_MAX, at(1000)));
    }

    #[test]
    #[should_panic(expected = "bug 2038")]
    fn open_copies_of_a_knock_do_not_crowd_out_the_true_one() {
        let (mut leads, at) = (Leads::default(), |port| SocketAddr::from(([192, 0, 2, 1], port)));
        (1..=1000).for_each(|port| leads.note(UPPER, at(port)));
        assert!(leads.spend(UPPER, BYTES).contains(&at(1)), "bug 2038");
    }
}
