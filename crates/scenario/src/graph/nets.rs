//! Where a net takes the place of links: how each radio is tuned, and which pairs of its stations a path may join.
//!
//! A path crosses a net between a child and its head or standby, or between those two. Siblings may overhear each other, but
//! no promise needs them to.

use echelon_incident::NodeId;
use echelon_radio::{LinkOverride, RadioId, Role, Tuning, Uplink, Voice};

use super::{Ground, LinkGraph};
use crate::{Fault, LinkEnds, LinkState, Nets};

fn radio(node: NodeId, role: Role) -> RadioId {
    RadioId { station: node.0, role }
}

impl LinkGraph {
    /// Whether a pair has no link of its own, so that a net carries whatever passes between them.
    pub fn is_on_net(&self, ends: LinkEnds) -> bool {
        self.is_child_on_net(ends.lower)
    }

    pub(crate) fn is_child_on_net(&self, node: NodeId) -> bool {
        self.net_of(node).is_some()
    }

    /// The radios that have appeared or been retuned since the last call.
    pub fn retunings(&mut self) -> Vec<(RadioId, Tuning)> {
        std::mem::take(&mut self.retuned)
    }

    /// Gives out a node's radio on its parent's net, and the head's and the standby's on its own.
    pub(super) fn retune(&mut self, node: NodeId) {
        let Some(nets) = self.nets.as_ref().filter(|_| self.tree().exists(node)) else { return };
        let below = self.net_of(node).map(|head| (radio(node, Role::Child), head));
        let head = nets.runs(self.whereabouts.tree().tier(node)).then_some(node);
        let standby = head.and_then(|head| self.standby_of(head)).map(|next| (radio(next, Role::Standby), node));
        for (id, head) in below.into_iter().chain(head.map(|head| (radio(head, Role::Head), head))).chain(standby) {
            self.give_tuning(id, self.tuning(id, head));
        }
    }

    pub(super) fn give_tuning(&mut self, id: RadioId, tuning: Tuning) {
        let old = self.tunings.insert(id, tuning);
        if old != Some(tuning) {
            self.retuned.push((id, tuning));
            let channels @ [left, joined] = [old.unwrap_or(tuning).channel, tuning.channel];
            self.tuned_radios.entry(left).or_default().remove(&id);
            self.tuned_radios.entry(joined).or_default().insert(id);
            self.stirred_channels.extend(channels);
        }
    }

    pub(crate) fn is_stray(&self, device: NodeId) -> bool {
        self.faults(device).any(|fault| fault == Fault::Stray {})
    }

    /// What a net makes of the link that a pair would otherwise have. `None` if that link stays.
    pub(super) fn state_on_net(&self, lower: NodeId, upper: NodeId, as_link: LinkState) -> Option<LinkState> {
        let (nets, head) = (self.nets.as_ref()?, self.net_of(lower)?);
        let stands_by = |head| self.standby_of(head) == Some(upper);
        let is_hidden = || nets.conditions.is_hidden(self.seed, radio(lower, Role::Child), radio(upper, Role::Standby));
        let net = if (upper == head || stands_by(head) && !is_hidden()) && !self.is_stray(lower) {
            head
        } else if nets.runs(self.whereabouts.tree().tier(lower)) && stands_by(lower) {
            lower
        } else {
            return Some(LinkState { cut_up: true, cut_down: true, ..LinkState::whole(nets.as_link(None)) });
        };
        let Uplink { loss, fade_ms, .. } = if upper == head { self.uplink(lower, head) } else { Uplink::default() };
        let conditions = nets.as_link(self.voice(net)).with(&LinkOverride { loss, fade_ms, ..LinkOverride::default() });
        Some(LinkState { conditions, ..as_link })
    }

    /// The head of the net on which a node is a child. A device that stays keeps its radio on its old crew's.
    pub(super) fn net_of(&self, node: NodeId) -> Option<NodeId> {
        let is_carried = |nets: &&Nets| nets.carries(self.whereabouts.tree().tier(node));
        self.nets.as_ref().filter(is_carried).and(self.stays_beside(node).or(self.whereabouts.parent(node)))
    }

    pub(super) fn standby_of(&self, head: NodeId) -> Option<NodeId> {
        self.whereabouts.tree().ring_next(head).filter(|_| self.neighbours)
    }

    fn tuning(&self, id: RadioId, head: NodeId) -> Tuning {
        let node = NodeId(id.station);
        let Ground { cut, sides } = self.ground_of(node);
        Tuning {
            net: head.0,
            channel: self.sharers(head).into_iter().min().unwrap_or(head).0,
            ridge: cut.map(|cut| cut.0),
            sides,
            uplink: if id.role == Role::Child { self.uplink(node, head) } else { Uplink::default() },
            voice: self.voice(head),
            is_stray: self.is_stray(node),
            is_repeater: false,
            bridges: self.repeaters_over(node),
        }
    }

    /// The faults of an uplink follow a device's crew, and not a net on which it has stayed behind.
    fn uplink(&self, child: NodeId, head: NodeId) -> Uplink {
        let faults = self.faults(child).filter(|_| self.whereabouts.parent(child) == Some(head));
        faults.fold(Uplink::default(), |uplink, fault| match fault {
            Fault::CutUplink { direction } => Uplink {
                cut_up: uplink.cut_up || direction.cuts_up(),
                cut_down: uplink.cut_down || direction.cuts_down(),
                ..uplink
            },
            Fault::Link(LinkOverride { loss, fade_ms, .. }) => {
                Uplink { loss: loss.or(uplink.loss), fade_ms: fade_ms.or(uplink.fade_ms), ..uplink }
            }
            _ => uplink,
        })
    }

    /// A head, and the others whose nets are on its channel. Steps that share a net share one channel.
    fn sharers(&self, head: NodeId) -> Vec<NodeId> {
        let (mut heads, mut next) = (vec![head], 0);
        while let Some(&one) = heads.get(next) {
            let steps = self.faults[one.0 as usize].iter().filter_map(|(id, _)| self.shared_channels.get(id));
            for &other in steps.flatten() {
                if !heads.contains(&other) {
                    heads.push(other);
                }
            }
            next += 1;
        }
        heads
    }

    /// Of the voices on a net's channel, the one that began last.
    fn voice(&self, head: NodeId) -> Option<Voice> {
        let faults = self.sharers(head).into_iter().flat_map(|head| &self.faults[head.0 as usize]);
        let voices =
            faults.filter_map(|&(id, fault)| if let Fault::Busy(voice) = fault { Some((id, voice)) } else { None });
        voices.max_by_key(|&(id, _)| id).map(|(_, voice)| voice)
    }
}
