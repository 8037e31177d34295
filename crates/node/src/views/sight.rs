//! How far a reply sees: what this node does not hold, and whom it can't hear now.

use echelon_api::{Doubt, Partial};
use echelon_crdt::{CommandId, Entry, IdSet, Receipts, Time, fingerprint};
use echelon_incident::{NodeId, Tier};

use super::{Sources, View};

/// How many names a doubt's text gives.
const NAMES_IN_A_TEXT: usize = 5;

impl Sources<'_> {
    /// Changes whenever the units that are in reach, or behind, do.
    pub(super) fn horizon(&self) -> u64 {
        fingerprint(&(self.replica.reach(), &self.progress.caught_up, &self.progress.late_copies.below))
    }
}

impl View<'_> {
    fn is_out_of_reach(&self, unit: NodeId) -> bool {
        unit != self.me && (self.is_revoked() || !self.replica.reach().contains(unit.0))
    }

    /// As the way to those in it, for which either post will do.
    fn is_cut_off(&self, unit: NodeId) -> bool {
        self.is_out_of_reach(unit) && self.incident.tree.other_post(unit).is_none_or(|post| self.is_out_of_reach(post))
    }

    /// Only a crew can take in a radio. But a unit that has ever had one may have given orders.
    fn may_be_manned(&self, unit: NodeId) -> bool {
        let tree = &self.incident.tree;
        let is_open = |crew: u32| self.replica.is_in_picture(NodeId(crew)) || tree.leaving().contains(crew);
        let is_former_parent =
            |unit| tree.changes().iter().any(|held| held.change.parents().skip(1).any(|it| it == unit));
        tree.units_of_tier(unit, Tier::Crew).iter().any(is_open)
            || !tree.is_retired(unit)
                && (!tree.began_empty(unit) || tree.units_in(unit).iter().map(NodeId).any(is_former_parent))
    }

    fn has_gone_home(&self, unit: NodeId) -> bool {
        let tree = &self.incident.tree;
        tree.is_retired(unit) && !tree.leaving().contains(unit.0) && !self.may_be_manned(unit)
    }

    /// The units in which a command would bind a newcomer. Of one that has been moved away from its issuer, or from the rest of
    /// its list, that leaves the crews that have yet to save the move. No other crew there is sent the command.
    fn open_targets(&self, id: CommandId, entry: &Entry) -> Vec<NodeId> {
        let (tree, issuer, target) = (&self.incident.tree, id.issuer(), entry.header.target);
        let is_under_another =
            |unit| entry.list().is_some_and(|all| tree.lineage(unit).skip(1).any(|it| all.contains(it.0)));
        let is_open = |&unit: &NodeId| !entry.is_reassignment() && !is_under_another(unit) && !self.has_gone_home(unit);
        let is_bound = |&crew: &NodeId| tree.may_contain(target, crew) && tree.may_contain_by(issuer, target, crew);
        let parts = |unit| match tree.may_command(issuer, target) && tree.contains(target, unit) {
            true => vec![unit],
            false => tree.units_of_tier(unit, Tier::Crew).iter().map(NodeId).filter(is_bound).collect(),
        };
        self.replica.units_named_by(entry).filter(is_open).flat_map(parts).collect()
    }

    /// The nearest units within `unit` to which there is no path.
    fn lost_within(&self, unit: NodeId) -> Vec<NodeId> {
        let tree = &self.incident.tree;
        let is_nearest = |&other: &NodeId| {
            other != unit && other != self.me && tree.parent(other).is_some_and(|parent| !self.is_cut_off(parent))
        };
        tree.units_in(unit)
            .minus(self.replica.reach())
            .iter()
            .map(NodeId)
            .filter(is_nearest)
            .filter(|&other| self.may_be_manned(other))
            .collect()
    }

    /// Those of them that may hide a radio. A unit that began empty, has no one on the roster, and has not been seen to run, can hold only
    /// those who have walked there. The whole incident has their names anyway, unless the other post has enrolled more.
    /// So may a disk that this post has lost, and only the unit's division can rule that out.
    fn hiding_radios_within(&self, unit: NodeId) -> Vec<NodeId> {
        let (replica, tree, mut lost) = (self.replica, &self.incident.tree, self.lost_within(unit));
        if tree.is_post(unit) && !tree.posts().iter().any(|post| self.is_out_of_reach(NodeId(post))) {
            let is_unborn = |unit| tree.began_empty(unit) && replica.watermarks.of(unit).is_none();
            lost.retain(|&other| {
                let has_witness = tree.tier(other) != Tier::Division || self.progress.heard.added.contains(other.0);
                !(has_witness
                    && tree.units_in(other).iter().map(NodeId).all(is_unborn)
                    && replica.placed_in(other).is_empty())
            });
        }
        lost
    }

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
        for issuer in self.replicator.forgeries.withheld_issuers() {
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
            whole_on: if is_held { self.larger_host(unit) } else { Some(self.name(unit)) },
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
        let lost = if self.is_cut_off(scope) { vec![scope] } else { self.hiding_radios_within(scope) };
        let mut absent = self.replica.absent_in(scope);
        // A neighbour's word on its devices lapses now and then, so it is not asked for where there is a path.
        let own_crew = self.incident.tree.is_crew(self.me).then_some(&self.me);
        for &unit in lost.iter().chain(own_crew).filter(|_| !self.is_device) {
            absent.insert_all(&self.replica.members(unit).minus(self.presence.vouched()));
        }
        let out_of_reach = lost.into_iter().map(|unit| self.name(unit)).collect();
        let mut behind = self.behind(&self.incident.tree.units_in(scope), &self.progress.caught_up);
        for (id, peer) in self.peers.holding_back(&self.incident.tree) {
            let (tree, unit) = (&self.incident.tree, self.replica.unit_of(id));
            let has_scope = peer.exchange.as_ref().is_some_and(|with| with.interest.touches(tree, scope));
            if (peer.is_upstream || has_scope || tree.contains(scope, unit)) && !behind.contains(&self.name(unit)) {
                behind.push(self.name(unit));
            }
        }
        Partial { whole_on: self.larger_host(scope), out_of_reach, behind, absent: absent.len() }.if_any()
    }

    /// A hosted unit goes by the name of its host, so its lists are only a part of that one's.
    fn larger_host(&self, unit: NodeId) -> Option<String> {
        let tree = &self.incident.tree;
        let (host, crews) = (tree.host_of(unit), |unit| tree.units_of_tier(unit, Tier::Crew));
        (host != unit && crews(host) != crews(unit)).then(|| self.name(host))
    }

    fn unplaced_since(&self) -> Option<Time> {
        self.peers.unplaced_since(self.now, self.me, self.replica, self.endpoint)
    }

    /// The crews of `target` that seem to be in reach, but have not answered a command, or its cancellation. A unit stands
    /// for its crews if that is true of them all.
    fn yet_to_answer(&self, id: CommandId, entry: &Entry, target: NodeId) -> Vec<NodeId> {
        let (tree, receipts) = (&self.incident.tree, self.replica.receipts_of(id));
        let crews = |unit| tree.units_of_tier(unit, Tier::Crew);
        let mut awaited = crews(target).intersection(self.replica.reach());
        if let Some(answered) = receipts.as_deref().and_then(|all| all.rung(Receipts::crews_rung(entry))) {
            awaited = awaited.minus(answered);
        }
        if self.unplaced_since().is_none() {
            awaited.remove(self.me.0);
        }
        let (mut named, mut next) = (Vec::new(), vec![target]);
        while let Some(unit) = next.pop() {
            match crews(unit) {
                all if !all.meets(&awaited) => {}
                all if (unit != self.me || tree.is_crew(unit)) && all.minus(&awaited).is_empty() => named.push(unit),
                _ => next.extend(tree.children(unit)),
            }
        }
        named.sort();
        named
    }

    /// A roll call that is neither stale nor partial names everyone whom a crew of the target had heard join by this long ago.
    /// Each crew's answer is later than the issue, and each watermark follows the cards of its time.
    pub(super) fn targets_age_ms(&self, id: CommandId, entry: &Entry) -> Option<u64> {
        let (tree, units) = (&self.incident.tree, self.open_targets(id, entry));
        if units.is_empty() {
            return Some(0);
        }
        if units == [self.me] && tree.is_crew(self.me) {
            return self.unplaced_since().map_or(Some(0), |since| self.age_ms(Some(since)));
        }
        let crews = IdSet::union(units.into_iter().map(|unit| tree.units_of_tier(unit, Tier::Crew)));
        let watermark = self.replica.watermarks.of_all(crews.intersection(self.replica.reach()));
        self.age_ms(watermark.max(id.earliest(self.replica.commands(), self.now)))
    }

    /// A node that does not hold a roll call counts its own devices, which is everyone only if the order is for one of them.
    ///
    /// Any unit in the target may have a newcomer of which only it knows, and the issuer names those who have left. Only an
    /// order to one device and a reassignment can gain no one. A unit above the issuer has only a copy, which may be held up.
    pub(super) fn sight_of_roll_call(&self, id: CommandId, entry: &Entry) -> Option<Partial> {
        let (tree, issuer) = (&self.incident.tree, id.issuer());
        let target = self.replica.amendments.current_radio(entry.header.target);
        let is_whole = self.replica.own_interest().holds_roll_call(self.replica, id)
            || (tree.is_device(target) && self.replica.members(self.me).contains(target.0));
        if !is_whole {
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
        for unit in self.open_targets(id, entry) {
            sources.insert_all(&tree.units_in(unit));
            lost.extend((unit != issuer && self.is_cut_off(unit)).then_some(unit));
            lost.extend(self.hiding_radios_within(unit));
            awaited.extend(self.yet_to_answer(id, entry, unit));
        }
        let out_of_reach = lost.into_iter().map(|unit| self.name(unit)).collect();
        let mut behind = self.behind(&sources, self.progress.caught_up_for(self.replica, id));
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
