//! Who is a command's target, and in which list. No name is ever dropped: one that moves away has left, and one that is revoked is released.

use echelon_crdt::{CommandId, Entry, IdSet, Join, Receipts};
use echelon_incident::NodeId;
use serde::Serialize;

use super::Lookup;

#[derive(Default, Serialize)]
pub struct Roll {
    pub applied: IdSet,
    pub accepted: IdSet,
    pub unable: IdSet,
    pub pending: IdSet,
    pub left: IdSet,
    /// All of them, and those who have saved its cancellation.
    pub targets: IdSet,
    /// The targets that have been revoked, or have saved their retirement. They are in the other lists too, but never pending.
    pub released: IdSet,
    /// Those who have moved away, and may have been targets. They are in no other list.
    pub maybe_left: IdSet,
    /// Those who are in the target of an expired command, and may have come too late. They are in no other list.
    pub maybe_targets: IdSet,
    /// Of the pending and those who have left, the ones whose radios showed the command while their disks failed.
    pub shown_unsaved: IdSet,
    /// Those whose claim that they are outside its area still holds. They are in no other list.
    pub outside: IdSet,
    /// Those who were outside it when they were released, and are no longer heard. They are in no other list.
    pub were_outside: IdSet,
}

impl Roll {
    fn answered(&mut self, device: NodeId, is_unable: bool) {
        let (now, before) = match is_unable {
            true => (&mut self.unable, &mut self.accepted),
            false => (&mut self.accepted, &mut self.unable),
        };
        now.insert(device.0);
        before.remove(device.0);
    }

    fn keep_only(&mut self, devices: &IdSet) {
        let Self {
            applied,
            accepted,
            unable,
            pending,
            left,
            targets,
            released,
            maybe_left,
            maybe_targets,
            shown_unsaved,
            outside,
            were_outside,
        } = self;
        for list in [
            applied,
            accepted,
            unable,
            pending,
            left,
            targets,
            released,
            maybe_left,
            maybe_targets,
            shown_unsaved,
            outside,
            were_outside,
        ] {
            *list = list.intersection(devices);
        }
    }
}

impl Lookup<'_> {
    /// Below its target, a node answers for its own devices only.
    pub fn roll(&self, id: CommandId, entry: &Entry) -> Roll {
        let (replica, tree, answers) = (&self.replica, &self.incident.tree, self.replica.answers_of(id));
        let (receipts, of_other_routes) = (&*answers.own, replica.roll_of_other_routes(id, entry));
        let released = IdSet::union([receipts, &of_other_routes].map(|all| self.released(entry, all)));
        // A route by which the evacuation goes on has the roll call of one that stands.
        let is_cancelled = entry.cancel.is_some() && !replica.is_in_force(id, entry);
        let mut roll = Roll { released, ..Roll::default() };
        roll.released.join(&self.shut_out_with_another(id));
        let under_twins = IdSet::union(replica.twins(id).map(|(id, twin)| replica.leaving_under(id, twin)));
        roll.released.join(&IdSet::union([&replica.leaving_under(id, entry), &under_twins]));
        let taken_retirees = IdSet::union(replica.retirees_taken_along(id).into_iter().map(|(_, radios)| radios));
        if !entry.is_dead() {
            roll.released.join(&replica.yet_to_apply(id, &taken_retirees));
        }
        // A retirement can overtake an enrolment, and no radio is named before that has come.
        let unnamed = roll.released.intersection(tree.retired());
        roll.released =
            roll.released.minus(&unnamed.iter().filter(|&radio| replica.lacks_enrolment(NodeId(radio))).collect());
        let released = roll.released.clone();
        let on_roll = |devices: &IdSet| IdSet::union([replica.on_roster(devices), released.intersection(devices)]);
        let safe = receipts.rung(Receipts::SAFE).map(|devices| (Receipts::ACCEPTED, devices));
        for (rung, devices) in safe.into_iter().chain(receipts.ladder()) {
            // Either of two radios with one id could have given its receipt.
            let devices = &on_roll(devices).minus(&replica.amendments.contested());
            roll.applied.join(devices);
            match Receipts::answer_on(rung) {
                Some(false) => (_, roll.unable) = (roll.accepted.join(devices), roll.unable.minus(devices)),
                Some(true) => (_, roll.accepted) = (roll.unable.join(devices), roll.accepted.minus(devices)),
                None => {}
            }
        }
        let later = receipts.later_answers().map(|(device, _)| device).filter(|it| roll.applied.contains(it.0));
        let (unable, accepted): (Vec<_>, _) = later.partition(|&device| receipts.answer(device) == Some(true));
        let [unable, accepted] = [unable, accepted].map(|all| IdSet::from_iter(all.iter().map(|it| it.0)));
        roll.unable = IdSet::union([&roll.unable.minus(&accepted), &unable]);
        roll.accepted = IdSet::union([roll.accepted.minus(&unable), accepted]);
        roll.applied = roll.applied.minus(&replica.with_only_expired_twins(id));
        let rung = |rung| IdSet::union([receipts, &of_other_routes].into_iter().filter_map(|all| all.rung(rung)));
        let target = replica.amendments.current_radio(entry.header.target);
        // A reassignment may follow a device out of its target, but only the nodes that hold that device's card can tell.
        let mut bound = replica.bound_by(id, entry).intersection(&replica.on_the_ground_in(target));
        bound.join(&replica.on_roster(&replica.followed(id)));
        bound.join(&released.iter().filter(|&radio| replica.binds(id, entry, NodeId(radio))).collect());
        bound.join(&under_twins);
        bound.join(&self.awaiting_departure(id, entry));
        replica.targets_of(entry).for_each(|target| _ = bound.join(&replica.members_of_rivals(target)));
        let listed = rung(Receipts::LISTED);
        let mut named = match tree.is_device(target) {
            true => IdSet::union([&replica.members(target), &released]),
            false => on_roll(&IdSet::union([replica.amendments.successors_of(&listed), listed])),
        };
        // While it catches up, a device's old moves can reach the issuer before the latest, so it leaves no one out.
        let possible = replica.possible_targets(id).map(|all| replica.on_roster(&all)).unwrap_or_default();
        if !possible.is_empty() && (is_cancelled || self.staleness_of_order(id, entry).0) {
            bound.join(&possible.minus(&named));
        }
        // An earlier radio's receipt and answer stand for its call sign, unless the new one can give its own.
        let confirmed = rung(Receipts::APPLIED).minus(&replica.amendments.contested());
        let (heirs, late) = (replica.amendments.successors_of(&confirmed), rung(Receipts::LATE));
        if entry.expired && !is_cancelled && !late.is_empty() {
            bound = bound.minus(&self.latecomers(id, entry, &late, &named, &confirmed));
        }
        // An order that has ended follows no one, but a move is no answer to it.
        let taken = if entry.is_dead() { replica.yet_to_apply(id, &replica.taken_along(id)) } else { IdSet::default() };
        bound.join(&taken.intersection(&named));
        let maybe = IdSet::union([rung(Receipts::MAYBE), taken]).minus(&late);
        let maybe = on_roll(&IdSet::union([replica.amendments.successors_of(&maybe), maybe]));
        if is_cancelled {
            bound.join(&maybe.minus(&heirs));
        } else if entry.expired {
            roll.maybe_targets = maybe.intersection(&bound).minus(&IdSet::union([&named, &roll.applied, &heirs]));
            let undated = rung(Receipts::UNDATED);
            let undated = IdSet::union([replica.amendments.successors_of(&undated.minus(&confirmed)), undated]);
            roll.maybe_targets.join(&undated.intersection(&bound).minus(&roll.applied));
            [bound, named] = [bound, named].map(|devices| devices.minus(&roll.maybe_targets));
        }
        let inherited = on_roll(&heirs).minus(&bound).minus(&roll.applied).minus(&roll.maybe_targets);
        for heir in inherited.iter().map(NodeId) {
            let answer = replica.amendments.with_replaced(heir).filter_map(|radio| receipts.answer(radio)).last();
            answer.into_iter().for_each(|is_unable| roll.answered(heir, is_unable));
        }
        if entry.area().is_some() {
            // No position takes off the roll someone who has been told to leave.
            let holders = match replica.speaks_for_evacuation(id) {
                true => replica.with_heirs(replica.holders(id)),
                false => IdSet::default(),
            };
            let unshown = bound.minus(&roll.applied).minus(&rung(Receipts::SHOWN)).minus(&holders);
            let said = rung(Receipts::OUTSIDE).intersection(&unshown);
            // Before the expiry, only a release gives that rung, and one that a thief made is undone.
            let stayed = rung(Receipts::STAYED_OUTSIDE);
            let stayed = if entry.expired { stayed } else { stayed.intersection(replica.amendments.retired()) };
            let stayed = IdSet::union([stayed, replica.confirmed_retirees(&said)]).minus(&replica.staying_on());
            roll.outside = match is_cancelled {
                // Until it has the cancellation, even a released radio may go in and be shown the order.
                true => said.intersection(&rung(Receipts::ENDED)).minus(&replica.amendments.contested()),
                false => replica.still_outside(entry, &said, &stayed),
            };
            (bound, named) = (bound.minus(&roll.outside), named.minus(&roll.outside));
        }
        let own_targets = IdSet::union([&bound, &named, &roll.applied]);
        roll.applied.join(&inherited);
        roll.targets = IdSet::union([&own_targets, &inherited]);
        // A retirement on paper takes no one off the ground.
        // Only some nodes know that one has joined a serving crew, so that counts only where an evacuation or a cancellation awaits it.
        let confirming = if is_cancelled { &rung(Receipts::ENDED) } else { &roll.applied };
        let waits_for_retirees = entry.is_evacuation() || is_cancelled;
        let unconfirmed = if waits_for_retirees { bound.minus(confirming) } else { IdSet::default() };
        let elsewhere = replica.staying_on().minus(&unconfirmed).minus(tree.leaving());
        let taken_on = taken_retirees.intersection(&bound).minus(confirming);
        let released = released.minus(&replica.leaving().minus(&elsewhere)).minus(&taken_on);
        // To have a reassignment is not to have moved. A device that can't tell whether it should is still awaited.
        let asked = if entry.asks_outcome() {
            roll.applied.clone()
        } else {
            roll.applied.intersection(&rung(Receipts::DOUBTED))
        };
        let unmoved = asked.minus(&rung(Receipts::MOVED));
        let undecided = unmoved.minus(&rung(Receipts::OVERRULED)).minus(&inherited);
        let undecided = IdSet::from_iter(undecided.iter().filter(|&it| self.may_yet_obey(id, entry, NodeId(it))));
        if is_cancelled {
            let ended = rung(Receipts::ENDED).minus(&replica.amendments.contested());
            roll.pending = own_targets.minus(&ended.minus(&replica.yet_to_end_a_rival(id))).minus(&released);
            roll.shown_unsaved = rung(Receipts::SHOWN).intersection(&roll.pending).minus(&roll.applied);
        } else {
            let gone = named.minus(&bound).minus(&roll.applied);
            let obeyed: IdSet =
                gone.iter().filter(|&device| self.is_about_to_confirm(id, entry, NodeId(device))).collect();
            let awaited = IdSet::union([&bound.minus(&roll.applied), &undecided, &obeyed]);
            roll.pending = awaited.minus(&released);
            roll.left = IdSet::union([&gone, &unmoved, &awaited]).minus(&roll.pending);
            let shown = rung(Receipts::SHOWN);
            let heirs = replica.amendments.successors_of(&shown).intersection(&roll.left);
            roll.shown_unsaved = IdSet::union([shown, heirs]).intersection(&roll.targets).minus(&roll.applied);
        }
        let unable = IdSet::from_iter(replica.unable_elsewhere(&answers).map(|(device, _)| device.0));
        roll.unable.join(&unable.intersection(&roll.targets));
        roll.accepted = roll.accepted.minus(&unable);
        roll.applied = roll.applied.minus(&unmoved);
        roll.released = released.intersection(&roll.targets);
        roll.maybe_left =
            IdSet::union([maybe, possible]).minus(&roll.targets).minus(&roll.maybe_targets).minus(&roll.outside);
        if !is_cancelled && roll.outside.meets(&released) {
            let heard = replica.still_outside(entry, &roll.outside, &IdSet::default());
            roll.were_outside = roll.outside.intersection(&released).minus(&heard);
            roll.outside = roll.outside.minus(&roll.were_outside);
        }
        if !replica.own_interest().holds_roll_call(replica, id) {
            roll.keep_only(&replica.placed_in(self.me));
        }
        roll
    }

    /// The radios whose crews' departures may be on their way. Every departure goes to the posts, and comes from there.
    pub fn awaiting_departure(&self, id: CommandId, entry: &Entry) -> IdSet {
        let heard = self.replica.reach().intersection(&self.progress.caught_up);
        let has_all = self.incident.tree.posts().minus(&heard).iter().all(|post| post == self.me.0);
        if has_all { IdSet::default() } else { self.replica.gone_without_departure(id, entry) }
    }

    /// Those who came after the expiry, and are not awaited for an earlier stay, nor for a radio before them that was awaited.
    fn latecomers(&self, id: CommandId, entry: &Entry, late: &IdSet, named: &IdSet, confirmed: &IdSet) -> IdSet {
        let (replica, target) = (self.replica, self.replica.amendments.current_radio(entry.header.target));
        // One that has been outside the target came back for itself, and not in the last radio's place.
        let has_stayed = |&heir: &u32| {
            let visits = replica.card(NodeId(heir)).past.visits.0;
            visits.iter().all(|visit| replica.binds_in(id, entry, NodeId(heir), visit.crew))
        };
        let replacing = replica.amendments.successors_of(&replica.placed_in(target).minus(late));
        let replacing: IdSet = replacing.iter().filter(has_stayed).collect();
        let is_paid = |&heir: &u32| {
            let radios = replica.amendments.with_predecessors(NodeId(heir));
            let last = radios.filter(|radio| !late.contains(radio.0)).last();
            last.is_some_and(|radio| confirmed.contains(radio.0) || !replica.binds_where_left(id, entry, radio))
        };
        let paid: IdSet =
            replica.amendments.successors_of(confirmed).intersection(late).iter().filter(is_paid).collect();
        late.minus(&IdSet::union([named, &replacing]).minus(&paid))
    }

    /// For one that has a reassignment, and has not said what became of it. It drops the order once its unit has left the issuer's.
    fn may_yet_obey(&self, id: CommandId, entry: &Entry, device: NodeId) -> bool {
        let (tree, crew) = (&self.incident.tree, self.replica.crew_of(device));
        let has_left = !tree.may_contain(id.issuer(), crew) && tree.has_ever_held(id.issuer(), crew);
        !has_left || self.is_about_to_confirm(id, entry, device)
    }

    /// For one that has left a reassignment's target. Its card can overtake its receipt, and one whose disk fails moves before it can
    /// confirm. But a restart may lose an unsaved entry, and the order then comes again only within its issuer's unit.
    fn is_about_to_confirm(&self, id: CommandId, entry: &Entry, device: NodeId) -> bool {
        let replica = self.replica;
        let was_unsaved = |radio| replica.has_receipt(id, Receipts::SHOWN, radio);
        entry.is_reassignment()
            && replica.card_in_contest(device).past.order == Some(id.mark())
            && (self.incident.tree.contains(id.issuer(), replica.crew_of(device))
                || !replica.amendments.with_predecessors(device).any(was_unsaved))
    }

    /// The last radios of the revoked call signs that have been listed, or have had the command.
    fn released(&self, entry: &Entry, receipts: &Receipts) -> IdSet {
        let amendments = &self.replica.amendments;
        let may_have = |&(rung, _): &(u8, &IdSet)| {
            rung < Receipts::LADDER
                || rung == Receipts::OUTSIDE
                || Receipts::MAY_HAVE.contains(&rung)
                || (rung == Receipts::WENT_HOME && entry.is_evacuation())
        };
        let retired = receipts.rungs().filter(may_have).map(|(_, radios)| radios.intersection(amendments.retired()));
        let retired = IdSet::union(retired);
        let last = retired.iter().map(|radio| amendments.current_radio(NodeId(radio)));
        last.filter(|&radio| amendments.is_released(radio)).map(|radio| radio.0).collect()
    }

    /// A shared id has one heir, so its other name would drop out. That is awaited for every order until it is settled.
    fn shut_out_with_another(&self, id: CommandId) -> IdSet {
        let replica = self.replica;
        let may_have = |&radio: &u32| {
            !replica.unsettled_names(NodeId(radio)).is_empty()
                || Receipts::MAY_HAVE.iter().any(|&rung| replica.has_receipt(id, rung, NodeId(radio)))
        };
        replica.shut_out_with_another().iter().filter(may_have).collect()
    }
}
