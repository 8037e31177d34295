//! The nets that this node belongs on. Whatever drives it adds the state of each radio.

use std::cmp::Ordering;

use echelon_api::{Doubt, NetStatus};
use echelon_incident::{NodeId, Role};

use super::Sources;
use crate::peer::DEAD_AFTER;

impl Sources<'_> {
    pub(super) fn nets(&self) -> Vec<NetStatus> {
        let net = |role: Role| {
            let head = self.name(self.head_of(role)?);
            let heard = self
                .peers
                .keys()
                .filter(|&&id| self.is_on_net(id, role) && self.is_heard(id) && !self.incident.tree.is_hosted(id));
            let (channel, heard) =
                (self.channel_of(&head).map(str::to_owned), heard.map(|&id| self.name(id)).collect());
            Some(NetStatus { role: role.to_string(), head, channel, heard, ..NetStatus::default() })
        };
        Role::ALL.into_iter().filter_map(net).collect()
    }

    /// A radio does not say what channel it is on.
    pub(super) fn doubts_of_channels(&self) -> impl Iterator<Item = Doubt> {
        let wait = DEAD_AFTER.at(self.replica.path_period);
        let doubt = move |role: Role| {
            let head = self.head_of(role).filter(|_| self.now - self.started_at > wait)?;
            let is_unheard = match role {
                Role::Child => !self.is_heard(head),
                // It may have a private link to that head.
                Role::Standby => self.now > self.peers.nets.as_ref()?.get(role)?.access.leaves_at() + wait,
                Role::Head => false,
            };
            let name = Some(self.name(head)).filter(|_| is_unheard)?;
            let (radio, unit) =
                if self.is_device { ("This".to_owned(), "crew") } else { (format!("The {role}"), "unit") };
            let channel = self
                .channel_of(&name)
                .map_or_else(|| format!("that {unit}'s channel"), |label| format!("channel {label}"));
            Some(Doubt::new(
                "maybe_wrong_channel",
                format!("{radio} radio can't hear {name}. Check that it is on {channel}."),
            ))
        };
        Role::ALL.into_iter().filter_map(doubt)
    }

    fn head_of(&self, role: Role) -> Option<NodeId> {
        let head = self.incident.settings.net_of(&self.incident.tree, self.me, role)?;
        let head = if role == Role::Child { self.replica.parent() } else { Some(head) };
        head.filter(|&head| !self.incident.tree.is_hosted(head))
    }

    fn channel_of(&self, head: &str) -> Option<&str> {
        self.incident.settings.net.as_ref()?.channels.label(head)
    }

    fn is_heard(&self, id: NodeId) -> bool {
        let confirmed_at = self.endpoint.session(id).filter(|session| session.has_heard()).map(|it| it.confirmed_at());
        self.peers.get(&id).is_some_and(|peer| peer.is_up(self.now, confirmed_at))
    }

    fn is_on_net(&self, id: NodeId, role: Role) -> bool {
        let (tree, stood_by) = (&self.incident.tree, self.head_of(Role::Standby));
        role == match tree.tier(id).cmp(&tree.tier(self.me)) {
            Ordering::Less => Role::Child,
            Ordering::Equal if Some(id) == stood_by => Role::Standby,
            Ordering::Greater if self.replica.parent_of(id) == stood_by => Role::Standby,
            _ => Role::Head,
        }
    }
}
