//! A command post's changes to the tree. A batch holds those of one request at most, so each is checked against all before it.

mod hosting;
mod repeaters;
mod warrants;

use std::sync::Arc;

use echelon_api::{ApiError, Doubt, ErrorCode, NewUnit, Reply, Request, Unit, UnitAdded, UnitChange, UnitRetired};
use echelon_crdt::{IdSet, Receipts};
use echelon_incident::{Act, DEPUTY_NAME, NodeId, REPEATER, Retirees, Tier, Topology, TreeChange, address, name};

use self::hosting::Berth;
use super::enrol::{conflict, tidy};
use super::relays::stand_in;
use super::{Draft, Drafting};
use crate::client::{Outcome, bad_request};
use crate::disk::{Effect, Row, put};

pub(super) fn noun(tier: Tier) -> &'static str {
    ["command post", "division", "strike team", "crew", "device"][tier as usize]
}

pub(super) fn read_address(text: &str) -> Outcome<String> {
    let address = text.trim().parse::<address::Addresses>().map(|address| address.to_string());
    address.map_err(|problem| bad_request(format!("{text:?} is no address of a relay; {problem}")))
}

impl Draft {
    fn add_tree_change(&mut self, change: &Arc<TreeChange>) {
        self.own.writes.push(put(Row::TreeChange(change.id()).key(), &(change, IdSet::default())));
        self.own.effects.push(Effect::TreeChange(change.clone()));
        self.amends = true;
    }
}

impl Drafting<'_> {
    fn require_post(&self) -> Outcome<()> {
        if !self.incident.tree.is_post(self.me) {
            return Err(ApiError::new(ErrorCode::WrongTier, "only a command post changes the tree; call `ic`"));
        }
        self.require_caught_up()
    }

    pub(super) fn draft_tree_change(&self, draft: &mut Draft, unit: NodeId, act: Act) -> Arc<TreeChange> {
        let change = Arc::new(TreeChange::sign(&self.incident.tree, unit, act, self.credentials, &draft.mark));
        draft.add_tree_change(&change);
        change
    }

    pub(super) fn draft_addition(&self, draft: &mut Draft, new: &NewUnit) -> Outcome<UnitAdded> {
        self.require_post()?;
        let (tree, name) = (&self.incident.tree, tidy("name", &new.unit)?);
        if new.replace || new.stolen {
            return self.draft_replacement(draft, &name, new);
        }
        self.require_free_name(&name)?;
        if new.repeater {
            return self.draft_repeater(draft, &name, new);
        }
        let parent = new
            .parent
            .as_deref()
            .ok_or_else(|| bad_request("a new unit needs a parent; name the unit that it is under"))?;
        let parent = self.find_parent(parent)?;
        let Some(tier) = tree.tier(parent).below().filter(|&tier| tier != Tier::Device) else {
            return Err(bad_request(format!(
                "{} is a crew, and only devices are below a crew; enrol {name:?} in it",
                self.name(parent)
            )));
        };
        let address = new.address.as_deref().map(read_address).transpose()?;
        let next = |tier: &Tier| tier.below().filter(|&tier| tier != Tier::Device);
        let tiers = Vec::from_iter(std::iter::successors(Some(tier), next));
        let Some(&tier) = tiers.iter().find(|tier| new.tier.as_ref().is_none_or(|wanted| wanted == tier.name())) else {
            let tiers = Vec::from_iter(tiers.iter().map(|tier| tier.name())).join(" or ");
            return Err(bad_request(format!("the tier of a unit under {} must be {tiers}", self.name(parent))));
        };
        let rate = self.read_rate(new.kbps, &name, tier, Some(parent))?;
        let berth = self.find_berth(parent, tier.above().expect("it is below its parent's"), |_| true)?;
        let unit = self.free_unit_id(tier)?;
        let (act, _) = self.credentials.for_new_unit(unit, berth.unit, &name, address);
        let tree = self.draft_berth(draft, &berth);
        let addition = self.draft_tree_change(draft, unit, act);
        let tree = tree.with_changes(rate.map(|rate| self.draft_tree_change(draft, unit, rate)));
        Ok(self.added_in(&tree, &addition).expect("it is an addition"))
    }

    /// For the unit with this name and tier, which people know to be under `parent`.
    pub(super) fn read_rate(
        &self,
        kbps: Option<f64>,
        name: &str,
        tier: Tier,
        parent: Option<NodeId>,
    ) -> Outcome<Option<Act>> {
        let is_direct = parent.map(|parent| self.incident.tree.tier(parent)) != tier.above();
        let read = |kbps| self.incident.settings.check_private_uplink(name, tier, is_direct).and(Act::rate(kbps));
        kbps.map(read).transpose().map_err(|problem| bad_request(problem.0))
    }

    /// That of a retired unit, or of a revoked radio, may be used again.
    fn require_free_name(&self, name: &str) -> Outcome<()> {
        let tree = &self.incident.tree;
        match self.replica.find(name).filter(|&node| self.replica.is_serving(node)) {
            _ if name.is_empty() => Err(bad_request("the name is empty; give the new unit's name")),
            Some(node) => {
                let kind = if tree.is_repeater(node) { REPEATER } else { noun(tree.tier(node)) };
                Err(conflict(format!("{name:?} is the name of a {kind} already; choose another")))
            }
            None if name::fold(name) == DEPUTY_NAME => {
                Err(conflict(format!("{name:?} is kept for the deputy; choose another name")))
            }
            None => self.require_no_lingering_radio(name),
        }
    }

    /// The reply to an addition that this post has signed.
    fn added_by(&self, change: &Arc<TreeChange>) -> Option<UnitAdded> {
        self.added_in(&self.incident.tree, change)
    }

    fn added_in(&self, tree: &Topology, change: &Arc<TreeChange>) -> Option<UnitAdded> {
        let Act::Add { parent, name, address, .. } = &change.act else { return None };
        let tree = tree.with_changes([change.clone()]);
        let (_, credentials) = self.credentials.for_new_unit(change.unit, *parent, name, None);
        let no_address = format!(
            "{name} has no address, so it has links only to the units that it can dial, and no device can dial it."
        );
        Some(UnitAdded {
            unit: name.clone(),
            tier: tree.tier_name(change.unit).to_owned(),
            parent: tree.name(*parent),
            key: credentials.to_start_in(&tree).to_text(),
            doubts: address.is_none().then(|| Doubt::new("no_address", no_address)).into_iter().collect(),
        })
    }

    /// For a repeat, whose reply the disk has kept with the unit's id in place of its key.
    pub(super) fn added_again(&self, UnitAdded { unit: name, key, .. }: &UnitAdded) -> Outcome<UnitAdded> {
        self.require_caught_up()?;
        let tree = &self.incident.tree;
        if let Some(change) =
            tree.changes().iter().map(|it| &it.change).find(|it| it.is_replacement() && stand_in(it) == *key)
        {
            return self.replaced_by(tree, change);
        }
        let mut changes = key.parse().into_iter().flat_map(|unit| tree.changes_of(NodeId(unit)));
        let change = changes.find(|change| change.name() == Some(name) && !tree.is_retired(change.unit));
        change.and_then(|change| self.added_by(change)).ok_or_else(|| {
            conflict(format!("{name:?} was added by this request, but is no longer in the tree; nothing was changed"))
        })
    }

    /// What an earlier try was told, if its change has come back after the loss of a disk.
    pub(super) fn recall_tree_change(&self, request: &Request, name: &str, mark: &[u8]) -> Option<Reply> {
        let (tree, mut units) = (&self.incident.tree, self.replica.namesakes(&name::tidy(name)));
        units.extend(self.replica.find(name).filter(|_| units.is_empty()));
        let mut changes = units.iter().flat_map(|&unit| tree.changes_of(unit));
        let is_main = |change: &TreeChange| change.key().is_some() || !matches!(request, Request::AddUnit { .. });
        let change = changes.find(|change| is_main(change) && change.has_mark(self.credentials, mark))?;
        Some(match request {
            _ if change.is_replacement() => {
                Reply::UnitAdded(UnitAdded { key: stand_in(change), ..UnitAdded::default() })
            }
            Request::AddUnit { .. } => {
                Reply::UnitAdded(UnitAdded { key: change.unit.0.to_string(), ..self.added_by(change)? })
            }
            Request::RetireUnit { .. } => Reply::UnitRetired(self.retired(change.unit, change.retirees()?)),
            _ => Reply::Unit(self.unit_row(tree, change.unit)),
        })
    }

    /// It signs even what seems to be so already, as that may conflict with a change which this post has not seen.
    pub(super) fn draft_unit_change(&self, draft: &mut Draft, name: &str, wanted: &UnitChange) -> Outcome<Unit> {
        self.require_post()?;
        let (tree, unit) = (&self.incident.tree, self.find_serving_unit(name)?);
        if *wanted == (UnitChange { direct: wanted.direct, ..UnitChange::default() }) {
            return Err(bad_request(
                "there is nothing to change; give the unit's new `parent`, `address`, `kbps` or `leaders`",
            ));
        }
        let berth =
            wanted.parent.as_deref().map(|parent| self.find_new_parent(unit, parent, wanted.direct)).transpose()?;
        let address = wanted.address.as_deref().map(read_address).transpose()?;
        let parent = berth.as_ref().map(|berth| berth.named).or(tree.named_parent(unit));
        let rate = self.read_rate(wanted.kbps, &self.name(unit), tree.tier(unit), parent)?;
        if wanted.leaders.is_some() {
            self.refuse_repeater(unit, "gives no orders, so it has no leaders")?;
        }
        let leaders = wanted.leaders.as_deref().map(|names| self.read_leaders(unit, names)).transpose()?;
        if tree.is_post(unit) && unit != self.me {
            let message = format!("neither post can give the other's address or rate; call {}", self.name(unit));
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        let tree = berth.as_ref().map_or_else(|| tree.clone(), |berth| self.draft_berth(draft, berth));
        let acts = berth.map(|berth| tree.act_to_move(unit, berth.unit)).into_iter().chain(address.map(Act::Address));
        let changes =
            Vec::from_iter(acts.chain(rate).chain(leaders).map(|act| self.draft_tree_change(draft, unit, act)));
        Ok(self.unit_row(&tree.with_changes(changes), unit))
    }

    fn find_parent(&self, name: &str) -> Outcome<NodeId> {
        let parent = self.incident.tree.place(self.find_serving_unit(name)?);
        self.refuse_repeater(parent, "has no units under it; name another parent").map(|()| parent)
    }

    fn find_new_parent(&self, unit: NodeId, name: &str, is_direct: bool) -> Outcome<Berth> {
        let tree = &self.incident.tree;
        let (parent, tier) = (self.find_parent(name)?, tree.tier(unit));
        self.refuse_repeater(unit, "is under no unit, and serves them all")?;
        let [unit_name, parent_name] = [unit, parent].map(|node| self.name(node));
        let is_like_old = tree.parent(unit).is_some_and(|old| tree.tier(tree.host_of(old)) == tree.tier(parent));
        let advice = if tree.tier(parent) < tier { "; if it is to work directly for that, say `direct`" } else { "" };
        match tier.above() {
            None => Err(bad_request(format!("{unit_name} is a command post, and is under no unit"))),
            Some(above) if above == tree.tier(parent) || (above > tree.tier(parent) && (is_direct || is_like_old)) => {
                self.find_berth(parent, above, |_| true)
            }
            Some(above) => Err(bad_request(format!(
                "{unit_name} is a {}, so it must be under a {}, and {parent_name} is a {}{advice}",
                noun(tier),
                noun(above),
                noun(tree.tier(parent))
            ))),
        }
    }

    /// To retire a unit again takes whoever has turned up in it since. To say that it has gone takes no one more.
    pub(super) fn draft_retirement(&self, draft: &mut Draft, name: &str, gone: bool) -> Outcome<UnitRetired> {
        self.require_post()?;
        let (tree, unit) = (&self.incident.tree, self.find_sole_unit(name)?);
        if tree.is_post(unit) {
            return Err(bad_request(format!("{} is a command post, which can't be retired", self.name(unit))));
        }
        // No one is on the ground with a repeater.
        let gone = gone || tree.is_repeater(unit);
        let (mut units, mut devices) = (tree.units_in(unit), self.replica.members(unit));
        devices = devices.minus(&self.reassigned_out_of(unit, &devices));
        if gone && tree.is_retired(unit) {
            (units, devices) = (units.intersection(tree.retired()), IdSet::default());
        }
        let earlier =
            units.iter().flat_map(|unit| tree.changes_of(NodeId(unit))).filter_map(|change| change.retirees());
        earlier.for_each(|retirees| _ = devices.insert_all(&retirees.devices));
        devices.insert_all(&self.replica.placed_in(unit).intersection(tree.retired()));
        let all = IdSet::union([&units, &devices]);
        let reply =
            self.retired(unit, &Retirees { units: units.clone(), devices: devices.clone(), ..Retirees::default() });
        // What another relay has signed may yet be voided as a thief's.
        let is_own = |change: &Arc<TreeChange>| {
            change.retirees().is_some_and(|it| it.gone || !gone) && change.is_under(&self.credentials.public_key())
        };
        if !all.minus(tree.retired()).is_empty()
            || !tree.retirements_of(unit).any(is_own)
            || (gone && all.meets(tree.leaving()))
            || tree.losers().any(|lost| units.contains(lost.unit.0))
        {
            self.keep_on_roll_calls(draft, &devices);
            self.draft_tree_change(draft, unit, tree.act_to_retire(units, devices, gone));
        }
        Ok(reply)
    }

    /// A receipt can overtake the card that says where its device has gone. If the order has not moved it after all, it stays on the
    /// roster and needs a crew.
    fn reassigned_out_of(&self, unit: NodeId, members: &IdSet) -> IdSet {
        let (replica, mut gone) = (self.replica, IdSet::default());
        for (&id, entry) in replica.commands().iter() {
            let to = entry.body.as_ref().and_then(|body| body.action.destination());
            if to.is_none_or(|to| self.incident.tree.contains(unit, to)) {
                continue;
            }
            for device in members.iter().map(NodeId) {
                let has = |rung| replica.has_receipt(id, rung, device);
                let is_ahead_of_card = || {
                    let (card, order) = (replica.card(device), replica.move_for(id, entry, device));
                    order.is_some_and(|order| order.version >= card.crew.version && !card.is_decided_by(id, &order))
                };
                let has_it = [Receipts::APPLIED, Receipts::SHOWN, Receipts::MOVED].into_iter().any(has);
                if has_it && !has(Receipts::OVERRULED) && is_ahead_of_card() {
                    gone.insert(device.0);
                }
            }
        }
        gone
    }

    fn retired(&self, unit: NodeId, Retirees { units, devices, .. }: &Retirees) -> UnitRetired {
        let names = |nodes: &IdSet| {
            let named = nodes.iter().map(NodeId).filter(|&node| !self.incident.tree.is_hosted(node));
            named.flat_map(|node| self.replica.names(node)).collect()
        };
        UnitRetired { unit: self.name(unit), units: names(units), devices: names(devices) }
    }
}
