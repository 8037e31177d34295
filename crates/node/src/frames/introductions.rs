//! A relay starts a hosted unit only once it has that unit's addition. If it is cut off from the post, or has lost its disk, the only
//! node in reach that has the addition may be the one that dials that unit. So that node hands it to the host.

use echelon_crdt::SECOND;

use super::Framing;
use crate::period::Timer;

const INTRODUCTION_PERIOD: Timer = Timer::new(3 * SECOND, 3);

impl Framing<'_> {
    /// At every tick.
    pub fn introduce_silent_parent(&mut self) {
        let tree = &self.incident.tree;
        let is_due = self.now / SECOND % (INTRODUCTION_PERIOD.at(self.replica.path_period) / SECOND) == 0;
        let Some(parent) = self.replica.parent().filter(|&parent| is_due && tree.is_hosted(parent)) else { return };
        let session = self.endpoint.session(parent).filter(|session| session.has_heard());
        let confirmed_at = session.map(|session| session.confirmed_at());
        if tree.is_hosted(self.me) || self.peers.get(&parent).is_none_or(|peer| peer.is_up(self.now, confirmed_at)) {
            return;
        }
        let hosted = tree.up_to_host(parent).filter(|&unit| tree.is_hosted(unit));
        for addition in hosted.flat_map(|unit| tree.changes_of(unit)).filter(|change| change.name().is_some()) {
            for change in tree.keys_of_signer(addition).chain([&**addition]) {
                let news = postcard::to_stdvec(change).expect("a change serialises");
                self.endpoint.summon(tree.host_of(parent), &news).into_iter().for_each(|piece| self.transmit(piece));
            }
        }
    }
}
