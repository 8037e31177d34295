//! How far a reply sees: what this node does not hold, and whom it can't hear now.

use echelon_api::{Doubt, Partial};
use echelon_crdt::{CommandId, Entry, IdSet, Receipts, Time, fingerprint};
use echelon_incident::{NodeId, Tier};

use super::{Sources, View};
use crate::peer::Peer;

/// How many names a doubt's text gives.
const NAMES_IN_A_TEXT: usize = 5;

impl Sources<'_> {
    /// Changes whenever the units that are in reach, or behind, do.
    pub(super) fn horizon(&self) -> u64 {
        fingerprint(&(self.replica.reach(), &self.progress.caught_up, &self.progress.late_copies.below))
    }
}

impl View<'_> {
    /// Of `units`, the nearest that are in reach and have more on its way.
    fn behind(&self, units: &IdSet, caught_up: &IdSet) -> Vec<String> {
        let tree = &self.incident.tree;
        let all = units.intersection(self.replica.reach()).minus(caught_up);
        let own = self.replica.unit_of(self.me);
        let is_nearest =
            |&unit: &NodeId| tree.contains(unit, own) || tree.parent(unit).is_none_or(|parent| !all.contains(parent.0));
        all.iter().map(NodeId).filter(is_nearest).map(|unit| self.name(unit)).collect()
    }

    /// On a post, those whose orders and cancellations it withholds, as their running relay may be the stolen one.
    fn doubted_units(&self) -> IdSet {
        let tree = &self.incident.tree;
        let thefts =
            tree.changes().iter().map(|held| &held.change).filter(|it| it.by == self.me && it.tells_of_theft());
        thefts.filter(|it| tree.suspects_of(self.me, it.unit).next().is_some()).map(|it| it.unit.0).collect()
    }

    /// A doubted unit is unheard once something of it has been withheld, as this node then lacks what its neighbours hold.
    pub(super) fn staleness_of_commands(&self, node: NodeId) -> (bool, Vec<String>) {
        let (tree, unit, (mut stale, mut unheard)) =
            (&self.incident.tree, self.replica.unit_of(node), self.staleness(node));
        for issuer in self.replicator.roster.forgeries.withheld_issuers() {
            if tree.contains(unit, issuer) || tree.contains(issuer, unit) {
                stale = true;
                unheard.extend(Some(self.name(issuer)).filter(|name| !unheard.contains(name)));
            }
        }
        (stale, unheard)
    }

    /// Any unit above `unit` or in it may have given an order. A device's own orders come only from above it.
    pub(super) fn sight_of_commands(&self, node: NodeId) -> Option<Partial> {
        let (tree, unit) = (&self.incident.tree, self.replica.unit_of(node));
        let is_held = tree.contains(tree.team_of(self.replica.unit_of(self.me)), unit);
        let mut lost: Vec<NodeId> = tree.chain_of_command(unit).filter(|&above| self.is_out_of_reach(above)).collect();
        let mut issuers: IdSet = tree.chain_of_command(unit).map(|above| above.0).collect();
        if is_held {
            issuers.insert_all(&tree.units_in(unit));
            lost.extend(self.lost_within(unit));
        }
        let out_of_reach = lost.into_iter().map(|unit| self.name(unit)).collect();
        Partial {
            whole_on: (!is_held).then(|| self.name(unit)),
            out_of_reach,
            behind: self.behind(&issuers, &self.progress.caught_up.minus(&self.doubted_units())),
            absent: 0,
        }
        .if_any()
    }

    pub(super) fn doubts_of_commands(&self, node: NodeId) -> Vec<Doubt> {
        self.doubts_of_swept(node).into_iter().chain(self.doubts_of_refused_orders(node)).collect()
    }

    /// A list of commands no longer has the cancellations that were swept unconfirmed. The issuer's own list names every such radio.
    fn doubts_of_swept(&self, node: NodeId) -> Vec<Doubt> {
        let is_listed = |radio| node == self.me || self.incident.tree.contains(node, self.replica.crew_of(radio));
        let (counted, mut radios) = (&self.replica.notes.unconfirmed, self.replica.in_arrears());
        counted.keys().for_each(|radio| _ = radios.insert(radio.0));
        let count = |radio| counted.get(&radio).map_or("an unknown number".to_owned(), u32::to_string);
        let radios = radios.iter().map(NodeId).filter(|&radio| is_listed(radio));
        let counts = Vec::from_iter(radios.map(|radio| (self.name(radio), count(radio))));
        if counts.is_empty() {
            return Vec::new();
        }
        let mut told =
            Vec::from_iter(counts.iter().take(NAMES_IN_A_TEXT).map(|(name, count)| format!("{name} ({count})")));
        told.extend((counts.len() > told.len()).then(|| format!("{} more", counts.len() - told.len())));
        let text = format!(
            "These never confirmed cancellations that are no longer listed, and may still obey those orders: {}. Reach them \
             another way, or revoke their radios if they are lost.",
            told.join(", ")
        );
        vec![Doubt::new("may_still_obey", text).about(counts.into_iter().map(|(name, _)| name))]
    }

    /// The maydays of other crews come through `scope` and the units in it. A device stays present for a minute after it
    /// was last heard, but no mayday comes from it once its link is known to be down.
    pub(super) fn sight_of_maydays(&self, scope: NodeId) -> Option<Partial> {
        if self.incident.tree.is_device(scope) {
            return None;
        }
        let ground = self.replica.ground_of_unit(scope);
        let (lost, mut absent) = (self.hiding_radios_on(&ground), self.replica.absent_in(scope));
        let leaving = self.replica.leaving_in(scope);
        absent.insert_all(&leaving.iter().filter(|&radio| !self.replica.is_present(NodeId(radio))).collect());
        // A neighbour's report on its devices lapses now and then, so it is not asked for where there is a path.
        let own_crew = self.incident.tree.is_crew(self.me).then_some(&self.me);
        for &unit in lost.iter().chain(own_crew).filter(|_| !self.is_device) {
            absent.insert_all(&self.replica.members(unit).minus(self.presence.vouched()));
        }
        // The other post may serve radios that it has enrolled, and crews that it has added, unknown to this one.
        let other_post = self.incident.tree.other_post(self.me).filter(|_| self.incident.tree.is_post(scope));
        let silent_post = other_post.filter(|&post| self.is_out_of_reach(post));
        let out_of_reach = silent_post.into_iter().chain(lost).map(|unit| self.name(unit)).collect();
        let sources =
            IdSet::union([self.incident.tree.units_in(scope), other_post.iter().map(|post| post.0).collect()]);
        let mut behind = self.behind(&sources, &self.progress.caught_up);
        for (id, peer) in self.peers.holding_back(&self.incident.tree) {
            let (tree, unit) = (&self.incident.tree, self.replica.unit_of(id));
            let has_scope = peer.exchange.as_ref().is_some_and(|with| with.interest.touches(tree, scope));
            let name = self.name(if tree.is_repeater(unit) { self.beyond_repeater(peer, scope) } else { unit });
            if (peer.is_upstream || has_scope || tree.contains(scope, unit)) && !behind.contains(&name) {
                behind.push(name);
            }
        }
        // The maydays of a crew that is moving out go to its new chain.
        let tree = &self.incident.tree;
        let has_all = |&unit: &NodeId| ground.iter().all(|&it| tree.contains(unit, it) || self.has_gone_home(it));
        let above = tree.lineage(scope).find(has_all).filter(|&unit| tree.place(unit) != tree.place(scope));
        let whole_on = above.map(|unit| self.name(unit)).or_else(|| self.larger_host(scope));
        Partial { whole_on, out_of_reach, behind, absent: absent.len() }.if_any()
    }

    /// A repeater has no maydays of its own, so those that it holds back are named for where they come from.
    fn beyond_repeater(&self, peer: &Peer, scope: NodeId) -> NodeId {
        let (tree, Some(with)) = (&self.incident.tree, &peer.exchange) else { return scope };
        let mut units = with.root().filter(|_| peer.is_upstream).into_iter().chain(with.interest.places());
        units.find(|&unit| !tree.is_repeater(unit)).unwrap_or(scope)
    }

    fn unplaced_since(&self) -> Option<Time> {
        self.peers.unplaced_since(self.now, self.me, self.replica, self.endpoint)
    }

    /// The crews that have answered a command, or its cancellation.
    fn answered(&self, id: CommandId, entry: &Entry) -> IdSet {
        let receipts = self.replica.receipts_of(id);
        let others = receipts.as_deref().and_then(|all| all.rung(Receipts::crews_rung(entry))).cloned();
        IdSet::union(others.into_iter().chain(self.unplaced_since().is_none().then(|| IdSet::of(self.me.0))))
    }

    /// A roll call that is neither stale nor partial names everyone whom a crew of the target had heard join by this long ago.
    /// Each crew's answer is later than the issue, and each watermark follows the cards of its time. Only a post can bring another
    /// crew into the target, so its last word counts too.
    pub(super) fn targets_age_ms(&self, id: CommandId, entry: &Entry) -> Option<u64> {
        let (tree, mut units) = (&self.incident.tree, self.ground_with_twins(id, entry));
        units.retain(|&unit| !self.has_gone_home(unit));
        if units.is_empty() {
            return Some(0);
        }
        if units == [self.me] && tree.is_crew(self.me) {
            return self.unplaced_since().map_or(Some(0), |since| self.age_ms(Some(since)));
        }
        let crews = IdSet::union(units.iter().map(|&unit| tree.units_of_tier(unit, Tier::Crew)));
        let watermark = self.replica.watermarks.of_all(crews.intersection(self.replica.reach()));
        let of_crews = watermark.max(id.earliest(self.replica.commands(), self.now));
        let posts = if units.iter().all(|&unit| tree.is_crew(unit)) { IdSet::default() } else { tree.posts() };
        let others = posts.iter().map(NodeId).filter(|&post| post != self.me);
        self.age_ms(
            others.map(|post| self.replica.last_word_of(post, &self.progress.caught_up)).fold(of_crews, Option::min),
        )
    }

    /// An order to a name that several units have has one roll call for them all.
    fn ground_with_twins(&self, id: CommandId, entry: &Entry) -> Vec<NodeId> {
        let all = self.replica.twins(id).chain([(id, entry)]).flat_map(|(id, entry)| self.replica.ground_of(id, entry));
        IdSet::from_iter(all.map(|unit| unit.0)).iter().map(NodeId).collect()
    }

    /// A node that does not hold a roll call counts its own devices, which is everyone only if the order is for one of them.
    ///
    /// Any unit in the target may have a newcomer of which only it knows, and the issuer names those who have left. Only an
    /// order to one device and a reassignment can gain no one. A unit above the issuer has only a copy, which may be held up.
    pub(super) fn sight_of_roll_call(&self, id: CommandId, entry: &Entry) -> Option<Partial> {
        // A unit that is moved away takes the lists of its evacuation along, whoever gave the route.
        let (tree, is_from_outside) = (&self.incident.tree, self.replica.is_from_outside(id, entry));
        let issuer = if is_from_outside { entry.first_order(id) } else { id }.issuer();
        let target = self.replica.amendments.current_radio(entry.header.target);
        // A new radio's units lack the receipts of the last, which count unless the order binds the new one.
        let counts_itself = || target == entry.header.target || self.replica.binds(id, entry, target);
        let is_whole = self.replica.own_interest().holds_roll_call(self.replica, id)
            || (tree.is_device(target) && self.replica.members(self.me).contains(target.0) && counts_itself());
        if !is_whole || (is_from_outside && !tree.contains(self.me, self.replica.unit_of(target))) {
            return Some(Partial { whole_on: Some(self.name(issuer)), ..Partial::default() });
        }
        let (mut sources, mut lost, mut awaited) = (IdSet::default(), Vec::new(), Vec::new());
        // No one can leave the incident, so a post's order to everyone needs no word from that post.
        let needs_issuer =
            !(tree.is_top(target) && tree.is_post(self.me)) || entry.is_reassignment() || entry.list().is_some();
        if needs_issuer && (tree.is_unit(target) || tree.contains(self.me, issuer)) {
            sources.insert(issuer.0);
            lost.extend((self.is_out_of_reach(issuer) && !self.has_gone_home(issuer)).then_some(issuer));
        }
        if !self.awaiting_departure(id, entry).is_empty() {
            let posts = tree.posts().minus(&sources);
            lost.extend(posts.iter().map(NodeId).filter(|&post| self.is_out_of_reach(post)));
            sources.insert_all(&posts);
        }
        let ground = self.ground_with_twins(id, entry);
        lost.extend(self.hiding_radios_on(&ground).into_iter().filter(|&unit| unit != issuer));
        awaited.extend(self.yet_to_answer(&ground, &self.answered(id, entry)));
        // No one tells this node whether it has caught up with a crew that has gone elsewhere on paper, so its answer must do.
        let followed = ground.into_iter().filter(|&unit| tree.contains(self.me, unit) && !self.has_gone_home(unit));
        followed.for_each(|unit| _ = sources.insert_all(&tree.units_in(unit)));
        let out_of_reach = lost.into_iter().map(|unit| self.name(unit)).collect();
        let mut behind = self.behind(&sources, self.progress.caught_up_for(self.replica, id));
        awaited.extend(self.posts_with_additions(|| !self.replica.later_departures(id).is_empty()));
        // A list can overtake the enrolment of a radio that it names.
        let is_unknown = |radio| tree.is_device(radio) && self.replica.lacks_name(radio);
        let mut serving = entry.targets().filter(|radio| !self.replica.amendments.retired().contains(radio.0));
        awaited.extend((issuer != self.me && serving.any(is_unknown)).then_some(issuer));
        let unnamed = self.replica.followed(id).minus(self.replica.amendments.retired());
        let is_coming = !tree.may_name_void_changes() && unnamed.iter().map(NodeId).any(is_unknown);
        awaited.extend(is_coming.then(|| tree.top()));
        awaited.extend(self.doubted_units().contains(issuer.0).then_some(issuer));
        awaited.extend(self.progress.late_copies.below.contains(issuer.0).then_some(issuer));
        for name in awaited.into_iter().map(|unit| self.name(unit)) {
            if !behind.contains(&name) {
                behind.push(name);
            }
        }
        Partial { out_of_reach, behind, ..Partial::default() }.if_any()
    }
}
