//! A radio dials only a repeater that it knows of. One that was cut off before the repeater was added does not, and nor does one that
//! has lost its disk. So a new repeater sends such radios the signed changes that give its key and address.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Role};
use echelon_link::{Address, RadioId};
use echelon_turns::{Letter, Overheard};

use super::Framing;

/// At 20 kbps. Two copies then take about 4% of the channel.
const ANNOUNCED_EVERY: Time = 4 * SECOND;
const COPIES: usize = 2;

impl Framing<'_> {
    /// For an absent radio, with where a post says that it was last heard.
    pub fn summon_to_repeater(&mut self, radio: NodeId, address: &str) -> Option<()> {
        self.peers.get(&radio).is_none_or(|peer| !peer.is_alive).then_some(())?;
        let address = Address::udp(RadioId::FIRST, address.parse().ok()?);
        for news in Vec::from_iter(self.proofs().flat_map(postcard::to_stdvec)) {
            self.transmit(self.endpoint.summon_at(radio, address, &news));
        }
        Some(())
    }

    /// At every tick. On a net it speaks only while it hears a radio that seems to have no way up.
    pub fn announce_new_repeater(&mut self) -> Option<()> {
        let (tree, me, now, reach) = (&self.incident.tree, self.me, self.now, self.replica.reach());
        let access = &mut self.peers.nets.as_mut().filter(|_| tree.is_repeater(me))?.get_mut(Role::Head)?.access;
        (now / SECOND % (ANNOUNCED_EVERY * access.second() / SECOND / SECOND).max(1) == 0).then_some(())?;
        let overheard = access.take_overheard();
        let may_need_us = |(&radio, it): (&NodeId, &Overheard)| {
            tree.is_device(radio)
                && self.peers.get(&radio).is_none_or(|peer| !peer.is_alive)
                && (it.is_in_need || !reach.contains(it.net.0))
        };
        let is_new = self.replica.new_repeaters().any(|repeater| repeater == me);
        (is_new && self.peers.live_upstreams().next().is_some() && overheard.iter().any(may_need_us)).then_some(())?;
        for bytes in Vec::from_iter(self.proofs().flat_map(postcard::to_stdvec)) {
            let access = &mut self.peers.nets.as_mut()?.get_mut(Role::Head)?.access;
            let frames = access.say_to_mates(now, Letter { to: Some(me), bytes }, COPIES);
            self.put_on_air(Role::Head, frames);
        }
        Some(())
    }
}
