//! On a net, a crew hears a radio knock long before that has a session, or has said in an old one where it now belongs. In a crowd
//! the turns for that can take a minute. It is unplaced from the first frame.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, Time};
use echelon_incident::{NodeId, Role};

use crate::peer::{DEAD_AFTER, Net, Peer, Peers};
use crate::period::Period;
use crate::replica::Replica;

/// Anyone can claim any name in a knock, and a radio may never hear its calls. So each counts only until it has been given this
/// many turns. It needs three.
const TURNS_MAX: u8 = 30;

struct Newcomer {
    since: Time,
    heard_at: Time,
    turns: u8,
}

/// The radios of other crews that a crew has heard on its own net, until it can place them.
#[derive(Default)]
pub struct Knocking {
    radios: BTreeMap<NodeId, Newcomer>,
    /// Those that were first heard lately, each with when, and the crew that its card then named.
    arrivals: BTreeMap<NodeId, (Time, NodeId)>,
    /// When the first newcomer was heard on a crowded net, while others may still be outside. Knocks that collide are not heard at
    /// all, so one radio can be all that is heard of a crowd. Time shows nothing, and only doors that go by free and unused end this.
    crowd_since: Option<Time>,
}

impl Net {
    /// For each call.
    pub fn note_called(&mut self, now: Time, called: &[NodeId]) {
        let remembered_for = 2 * DEAD_AFTER.at(Period::at_least(self.access.period()));
        self.knocking.radios.retain(|id, newcomer| {
            newcomer.turns = newcomer.turns.saturating_add(called.contains(id).into());
            now - newcomer.heard_at < remembered_for
        });
        self.knocking.arrivals.retain(|_, &mut (at, _)| now - at < remembered_for);
        let Knocking { arrivals, crowd_since, .. } = &mut self.knocking;
        if self.access.has_heard_all_newcomers() {
            *crowd_since = None;
        } else if crowd_since.is_none() && self.access.is_crowded() {
            *crowd_since = arrivals.values().map(|&(at, _)| at).min();
        }
    }

    /// The radios that have lately come to this net, each with the crew that it came from.
    pub fn arrivals(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.knocking.arrivals.iter().map(|(&radio, &(_, crew))| (radio, crew))
    }
}

impl Peer {
    /// Whether a frame of its session has come on our own net, so that the crew which it names is its present one.
    fn has_introduced_itself(&self) -> bool {
        let heard_on = self.exchange.as_ref().and_then(|with| with.on_net.as_ref()?.heard_on);
        self.is_alive && heard_on == Some(Role::Head) && self.named_crew().is_some()
    }
}

impl Peers {
    fn awaits_word_of(&self, id: NodeId, me: NodeId, replica: &Replica) -> bool {
        replica.tree().is_device(id)
            && replica.crew_of(id) != me
            && self.get(&id).is_none_or(|peer| !peer.has_introduced_itself() || peer.is_unplaced(id, me, replica))
            && replica.on_roster(&IdSet::of(id.0)).contains(id.0)
    }

    /// After each frame that our own net's radio hears.
    pub fn note_station(&mut self, now: Time, id: NodeId, me: NodeId, replica: &Replica) {
        let is_awaited = replica.tree().is_crew(me) && self.awaits_word_of(id, me, replica);
        let Some(net) = self.nets.as_mut().and_then(|nets| nets.get_mut(Role::Head)) else { return };
        if is_awaited && net.access.misses(id).is_some() {
            let Knocking { radios, arrivals, crowd_since } = &mut net.knocking;
            let since = crowd_since.unwrap_or(now);
            let newcomer = radios.entry(id).or_insert_with(|| {
                arrivals.insert(id, (now, replica.crew_of(id)));
                Newcomer { since, heard_at: now, turns: 0 }
            });
            newcomer.heard_at = now;
        } else {
            net.knocking.radios.remove(&id);
        }
    }

    /// When the first was heard of those that still seem to be there.
    pub(super) fn knocking_since(&self, me: NodeId, replica: &Replica) -> Option<Time> {
        let net = self.nets.as_ref()?.get(Role::Head)?;
        let counts = |&(&id, newcomer): &(&NodeId, &Newcomer)| {
            newcomer.turns < TURNS_MAX && net.access.misses(id).is_some() && self.awaits_word_of(id, me, replica)
        };
        net.knocking
            .radios
            .iter()
            .filter(counts)
            .map(|(_, newcomer)| newcomer.since)
            .chain(net.knocking.crowd_since)
            .min()
    }
}
