//! A parent that has a new relay or address can't tell a child that it can't dial, such as a device or a unit behind NAT. So a node
//! whose way up ends short of its parent's parent asks other units what has become of that parent.
//!
//! A radio that a post serves from its own process lacks no unit, and no node stands between them that could refuse a thief. So it
//! asks all the time.

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::Tip;

use super::Routing;
use super::search::hails::{HAILS_AT_LEISURE, take_turn};
use crate::peer::share_net;
use crate::period::Timer;

const TIP_FOLLOWED_FOR: Timer = Timer::new(10 * SECOND, 6);
/// A new way can take several changes, and each takes a question and an answer that may both be lost.
const TIP_COPIES_MAX: u16 = 3;
const TIP_BYTES_IN_A_TICK: u16 = 600;
/// A round of the far units is spread over at least so many ticks, if there are as many.
const TICKS_IN_A_ROUND: usize = 10;

#[derive(Default)]
pub struct Enquiries {
    /// Where the next begin, among the near units and the far ones.
    next: [u32; 2],
    /// The last to come, with until when it is followed.
    tip: Option<(Tip, Time)>,
}

impl Routing<'_> {
    /// The unit in whose process the parent runs, if this node may be the last to hear of a change to it.
    fn unit_in_doubt(&self) -> Option<NodeId> {
        let tree = &self.incident.tree;
        let parent = self.replica.parent().filter(|&parent| !share_net(self.incident, self.me, parent));
        let mut serving = self.peers.live_upstreams().map(|(crew, _)| tree.host_of(crew));
        let post = serving.find(|&host| self.is_device && tree.is_post(host));
        let is_dead_end = |&host: &NodeId| {
            let root = self.present_root();
            !tree.is_post(root) && tree.tier(root) >= tree.tier(host) && self.has_root_settled()
        };
        let may_ask = !tree.is_hosted(self.me) && !self.replica.amendments.shut_out().contains(self.me.0);
        post.or_else(|| parent.map(|parent| tree.host_of(parent)).filter(is_dead_end)).filter(|_| may_ask)
    }

    /// At every tick. A tip may be forged, so the rounds go on at every other tick.
    pub(super) fn review_enquiries(&mut self) {
        let Some(unit) = self.unit_in_doubt() else { return };
        let (tree, me, now) = (&self.incident.tree, self.me, self.now);
        if let Some((tip, _)) =
            self.route.hosts.enquiries.tip.filter(|&(_, until)| now < until && now / SECOND % 2 == 0)
        {
            let copies = (TIP_BYTES_IN_A_TICK / tip.bytes.max(1)).clamp(1, TIP_COPIES_MAX);
            return self.endpoint.enquire(now, &vec![tip.from; copies.into()], unit, tip.bytes);
        }
        // A neighbour gives the news in its session, and so does a crew that a search finds.
        let is_searching = self.is_searching();
        let is_of_use = |&other: &NodeId| {
            let tells_anyway = self.peers.contains_key(&other) || (is_searching && tree.is_crew(other));
            let has_address = !tree.is_hosted(other) && !share_net(self.incident, me, other);
            has_address && !tells_anyway && ![me, unit].contains(&other)
        };
        let near = tree.chain_of_command(unit).chain(tree.ring_next(unit));
        let near: IdSet = near.filter(is_of_use).map(|unit| unit.0).collect();
        let far = tree.units_in(tree.top()).minus(tree.retired()).minus(&near);
        let most = if is_searching || self.seeks_post() { 1 } else { HAILS_AT_LEISURE };
        let count = (far.len() as usize).div_ceil(TICKS_IN_A_ROUND).min(most);
        let [mut next_near, mut next_far] = self.route.hosts.enquiries.next;
        let mut asked = take_turn(&near, &mut next_near, 1);
        asked.extend(take_turn(&far, &mut next_far, count).into_iter().filter(is_of_use));
        self.route.hosts.enquiries.next = [next_near, next_far];
        self.endpoint.enquire(now, &asked, unit, 0);
    }

    pub fn follow_tip(&mut self, tip: Tip) {
        if self.incident.tree.is_unit(tip.from) && tip.from != self.me {
            self.route.hosts.enquiries.tip = Some((tip, self.now + TIP_FOLLOWED_FOR.at(self.replica.path_period)));
        }
    }
}
