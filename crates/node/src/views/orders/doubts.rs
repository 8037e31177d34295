//! What a node says when it can't tell whether an order has ended. Each doubt lasts only until it can.

use echelon_api::Doubt;
use echelon_crdt::{CommandId, Entry, IdSet, Receipts};
use echelon_incident::NodeId;

use super::Listed;
use crate::disk::{InboxLine, LineKind};
use crate::views::{Sources, View};

/// The most evacuations that a status spells out.
const WITHHELD_MAX: usize = 8;

fn maybe_unseen() -> Doubt {
    let text = "This order has been cancelled. The radio may have shown it before it last started. \
                If you never saw this order, ignore this.";
    Doubt::new("maybe_unseen", text)
}

impl Sources<'_> {
    /// Those that are for this device, and that it keeps out of its inbox as no one in reach can vouch for them.
    pub(in crate::views) fn withheld_evacuations(&self) -> impl Iterator<Item = Listed<'_>> {
        let held =
            self.replicator.orders.hearsay().withheld(self.now).filter(|&id| self.is_device && !self.own.inbox.has(id));
        held.filter_map(|id| self.in_full(id)).filter(|&(id, entry, body)| {
            body.action.is_evacuation()
                && !entry.is_dead()
                && self.replica.binds(id, entry, self.me)
                && !self.own.is_spared(id, entry)
        })
    }
}

impl View<'_> {
    pub(super) fn doubts_of_order(&self, id: CommandId, entry: &Entry) -> Vec<Doubt> {
        let is_cancelled_alone = self.own.has_cancellation(id) && !self.own.inbox.has(id) && !self.own.was_alerted(id);
        let unseen = is_cancelled_alone.then(maybe_unseen);
        [
            self.doubt_of_theft(id, entry),
            self.doubt_of_route(id, entry).or_else(|| self.route_changing(id)),
            self.maybe_expired(id, entry),
            self.expiry_unconfirmed(id),
            self.unconfirmed(id, entry),
            self.maybe_ended(id, entry),
            self.maybe_late(id),
            self.maybe_outside(id, entry),
            self.not_sent_to_namesake(id, entry),
            self.left_behind(id, entry),
            unseen,
        ]
        .into_iter()
        .flatten()
        .collect()
    }

    pub(in crate::views) fn doubts_of_entry(&self, line: &InboxLine) -> Vec<Doubt> {
        match self.replica.commands().get(&line.id) {
            _ if line.kind == LineKind::CancelledAlone => vec![maybe_unseen()],
            Some(entry) if line.kind.is_order() => self.doubts_of_order(line.id, entry),
            None if line.kind.is_order() => Vec::from_iter(self.maybe_late(line.id)),
            entry => Vec::from_iter(entry.and_then(|entry| self.doubt_of_theft(line.id, entry))),
        }
    }

    /// For a device's status.
    pub(in crate::views) fn doubts_of_inbox(&self) -> impl Iterator<Item = Doubt> {
        let mut withheld: Vec<Listed> = self.withheld_evacuations().collect();
        if withheld.len() > 1 {
            self.sort_newest_first(&mut withheld);
        }
        withheld.into_iter().take(WITHHELD_MAX).map(|(id, _, body)| {
            let text = format!(
                "This radio holds an evacuation from {} that no one in reach can vouch for: \"{}\". It may have been \
                 cancelled while the radio was away. Ask your crew boss now, and act on it if you can't.",
                self.name(id.issuer()),
                body.text
            );
            Doubt::new("withheld_evacuation", text).about([self.command_name(id)])
        })
    }

    fn route_changing(&self, id: CommandId) -> Option<Doubt> {
        let text = "This route has been changed, and this radio is about to show the new one. Go on leaving.";
        let next = || self.command_names(self.replica.routes().in_force(id));
        self.shows_old_route(id).then(|| Doubt::new("route_changing", text).about(next()))
    }

    /// No wall clock ends an order, so one of unknown age stands until its whole time has passed in this start.
    fn maybe_expired(&self, id: CommandId, entry: &Entry) -> Option<Doubt> {
        let seconds = entry.header.expires_s.filter(|_| !entry.is_dead())?;
        entry.may_have_expired(self.now).then(|| {
            let advice = match self.is_device {
                true => format!("Act on it until {} says otherwise.", self.name(id.issuer())),
                false => "It stands meanwhile, and can be cancelled if it is over.".to_owned(),
            };
            let text = format!(
                "This order may have expired. It was to stand for {seconds} s, and no node in reach knows its age. {advice}"
            );
            Doubt::new("maybe_expired", text)
        })
    }

    /// Its issuer knew of only one radio of that name. A node below the issuer can't tell, as it may not be sent the twin.
    fn not_sent_to_namesake(&self, id: CommandId, entry: &Entry) -> Option<Doubt> {
        let replica = self.replica;
        let radio = |entry: &Entry| replica.amendments.current_radio(entry.header.target);
        let can_tell = !self.is_device && self.incident.tree.may_command(self.me, id.issuer());
        let is_missed = |rival| replica.twins(id).all(|(_, twin)| radio(twin).0 != rival);
        (can_tell && !entry.is_dead() && replica.rivals(radio(entry)).iter().any(is_missed)).then(|| {
            let name = self.name(entry.header.target);
            let text = format!(
                "This order goes to only one of the radios that are named {name}, and will never reach another. \
                 Give it again, from a unit above them all."
            );
            Doubt::new("not_sent_to_namesake", text).about([name])
        })
    }

    /// A reassignment moves only those whom its issuer listed, and news of an earlier move into its target may have come after that.
    fn left_behind(&self, id: CommandId, entry: &Entry) -> Option<Doubt> {
        let (replica, target) = (self.replica, entry.header.target);
        let can_have = entry.is_reassignment() && !entry.is_dead() && !self.is_device;
        let radios = replica.receipts.get(&id).filter(|_| can_have)?.rung(Receipts::LEFT_BEHIND)?;
        let radios =
            radios.iter().filter(|&radio| !replica.has_receipt(id, Receipts::RULED_OUT, NodeId(radio))).collect();
        let radios = IdSet::union([replica.amendments.successors_of(&radios), radios]);
        let names = self.sorted_names(&replica.members(target).intersection(&radios));
        let text = format!(
            "This order does not move {}. They are in {}, and may have been there before it was given, unknown to {}. Reassign them too \
             if they should go.",
            names.join(", "),
            self.name(target),
            self.name(id.issuer())
        );
        (!names.is_empty()).then(|| Doubt::new("left_behind", text).about(names))
    }

    fn expiry_unconfirmed(&self, id: CommandId) -> Option<Doubt> {
        let text = "This order may have expired, or may still stand. The units have lost it, and only a radio says that \
                    it has expired. It is sent to no one meanwhile, so give it again if it should stand.";
        self.replica.is_only_said_expired(id).then(|| Doubt::new("expiry_unconfirmed", text))
    }

    fn maybe_outside(&self, id: CommandId, entry: &Entry) -> Option<Doubt> {
        let text = "This order is for an area, and this radio has no good fix from the last minute, so it can't tell where you are. \
                    Act on it unless you are sure that you are outside.";
        let is_blind = entry.area().is_some() && !entry.is_dead() && !self.own.has_recent_fix(self.now);
        (is_blind && self.own.inbox.has(id)).then(|| Doubt::new("maybe_outside", text))
    }

    fn maybe_late(&self, id: CommandId) -> Option<Doubt> {
        let text = "This order may have ended before it was shown, as the radio stopped just after saving it. \
                    Act on it unless it is marked as cancelled or expired.";
        self.own.late.has(id).then(|| Doubt::new("maybe_late", text))
    }

    /// Where a device would still be, had it not obeyed such an order.
    pub(in crate::views) fn crew_before_late_move(&self) -> Option<NodeId> {
        self.own.late.crew_left(&self.replica.cards().get(&self.me)?)
    }

    /// A move leaves copies behind to which no cancellation is sent.
    fn maybe_ended(&self, id: CommandId, entry: &Entry) -> Option<Doubt> {
        let is_told = self.own.inbox.has(id) || self.route.interest.wants_cancel(self.replica, id, entry);
        (!entry.is_dead() && !is_told).then(|| {
            let text = format!(
                "This order may have been cancelled. It is no longer for anyone here, so this node would not be told. Ask {}.",
                self.name(id.issuer())
            );
            Doubt::new("maybe_ended", text)
        })
    }

    fn unconfirmed(&self, id: CommandId, entry: &Entry) -> Option<Doubt> {
        (!entry.is_dead() && self.replica.secondhand.contains(&id)).then(|| {
            let issuer = self.name(id.issuer());
            let text = format!(
                "Act on it, but it may have been cancelled. It has come by way of an old copy, and no unit in reach \
                 has confirmed it. Ask {issuer} when you can."
            );
            Doubt::new("unconfirmed", text)
        })
    }
}
