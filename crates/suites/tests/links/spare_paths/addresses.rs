//! What a node asks of its driver when an address fails. A cluster gives each node only one, so these carry the datagrams themselves.

use echelon_incident::NodeId;
use echelon_node::Output;
use echelon_sim::{Cluster, Image, MILLISECOND, Micros, SECOND, Solo, address};

const IC: NodeId = NodeId(0);
const D1: NodeId = NodeId(1);
const D2: NodeId = NodeId(2);

/// A post and two divisions, on links that lose nothing.
struct Units([Solo; 3]);

impl Units {
    fn linked() -> Self {
        let cluster = Cluster::ready("2x1x1x1", 1);
        let mut units = Self([IC, D1, D2].map(|id| {
            let credentials = cluster.authority().credentials(id);
            Solo::start(cluster.incident().clone(), credentials, Image::default(), [id.0 as u8; 32], 0).unwrap()
        }));
        units.run_for(90 * SECOND, |_, _, _| true);
        units
    }

    /// `arrives` gets the sender, the receiver, and whether the datagram goes to all of the receiver's addresses.
    fn run_for(&mut self, span: Micros, mut arrives: impl FnMut(NodeId, NodeId, bool) -> bool) {
        const STEP: Micros = 20 * MILLISECOND;
        for _ in 0..span / STEP {
            self.0.iter_mut().for_each(|solo| solo.now += STEP);
            for from in [IC, D1, D2] {
                for output in self.0[from.0 as usize].drain() {
                    if let Output::Send { peer, heard_at, bytes } = output
                        && let Some(to) = self.0.get_mut(peer.0 as usize)
                        && arrives(from, peer, heard_at.is_none())
                    {
                        to.node.handle_datagram(to.now, address(from), &bytes);
                    }
                }
            }
        }
    }
}

#[test]
fn a_unit_that_is_heard_and_acknowledges_nothing_is_sought_at_all_its_addresses() {
    let (mut units, mut is_sought) = (Units::linked(), false);
    units.run_for(15 * SECOND, |from, to, goes_to_all| {
        is_sought |= (from, to) == (D1, IC) && goes_to_all;
        (from, to) != (D1, IC)
    });
    assert!(is_sought, "bug 2025");
}

#[test]
fn a_unit_knocks_once_a_spare_link_has_missed_its_probe() {
    let mut units = Units::linked();
    let is_knocked_at = |units: &Units| units.0[D2.0 as usize].node.silent_callers().contains(&D1);
    for _ in 0..60 {
        units.run_for(SECOND, |_, _, _| true);
        assert!(!is_knocked_at(&units));
    }
    units.run_for(36 * SECOND, |from, to, _| (from, to) != (D1, D2));
    assert!(is_knocked_at(&units), "bug 2027");
}
