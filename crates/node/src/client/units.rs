//! Units by their names, and what people are told of changes to the tree that need their attention.

use std::collections::BTreeMap;

use echelon_api::{ApiError, Doubt, ErrorCode, Unit, Units};
use echelon_crdt::IdSet;
use echelon_incident::{Act, NodeId, Topology, TreeChange, name};

use super::{Lookup, Outcome, bad_request};

/// How many names a doubt's text gives.
const NAMES_IN_A_TEXT: usize = 5;

/// Why no device can be in a repeater.
pub const NO_MEMBERS: &str = "has no members; name a crew";

fn first_few(names: &[String]) -> String {
    match names.split_at_checked(NAMES_IN_A_TEXT) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

impl Lookup<'_> {
    pub fn find_unit(&self, name: &str) -> Outcome<NodeId> {
        let (tree, unit) = (&self.incident.tree, self.find(name)?);
        if !tree.is_unit(unit) {
            return Err(bad_request(format!("{} is a device, and not a unit", self.name(unit))));
        }
        let namesakes = Vec::from_iter(self.replica.rival_units(unit).chain([unit]));
        if namesakes.len() > 1 && tree.find_code(name) != Some(unit) {
            return Err(self.shared_name(name, &namesakes));
        }
        Ok(unit)
    }

    /// One by which [`Self::find_unit`] finds it, even if another unit has its name.
    pub fn sure_name(&self, unit: NodeId) -> String {
        if self.replica.rival_units(unit).next().is_some() { self.incident.tree.code(unit) } else { self.name(unit) }
    }

    pub fn find_serving_unit(&self, name: &str) -> Outcome<NodeId> {
        let unit = self.find_unit(name)?;
        let message =
            || format!("{} has been retired; name another unit, or add a new one of that name", self.name(unit));
        if self.incident.tree.is_retired(unit) { Err(ApiError::new(ErrorCode::NotFound, message())) } else { Ok(unit) }
    }

    /// `why` goes on from "which".
    pub fn refuse_repeater(&self, node: NodeId, why: &str) -> Outcome<()> {
        let message = || format!("{} is a repeater, which {why}", self.name(node));
        if self.incident.tree.is_repeater(node) { Err(bad_request(message())) } else { Ok(()) }
    }

    pub fn unit_row(&self, tree: &Topology, unit: NodeId) -> Unit {
        Unit {
            name: self.name(unit),
            tier: tree.tier_name(unit).to_owned(),
            parent: tree.parent(unit).filter(|_| !tree.is_post(unit)).map(|parent| self.name(tree.host_of(parent))),
            code: tree.is_added(unit).then(|| tree.code(unit)),
            relays: tree.serving_replacements(unit).filter_map(|it| Some(hex::encode(&it.key()?[..8]))).collect(),
            address: tree.address(unit).map(str::to_owned),
            kbps: self.incident.settings.kbps_of(tree, unit),
            leaders: self.leader_names(&self.incident.settings.leaders_of(tree, unit)),
            also_under: tree.also_under(unit).map(|parent| self.name(parent)).collect(),
        }
    }

    pub fn units(&self) -> Units {
        let tree = &self.incident.tree;
        let placed = IdSet::union([tree.units_in(tree.top()), tree.posts(), tree.repeaters()]);
        let named = IdSet::union([
            (0..tree.first_units()).into(),
            tree.added_names().map(|(unit, _)| unit.0).collect::<IdSet>(),
        ]);
        // A move can overtake the addition of its new parent. Until that comes, the unit is shown where it was.
        let mut adrift = Vec::from_iter(named.minus(&placed).minus(tree.retired()).iter().map(NodeId));
        adrift.sort_by_key(|&unit| tree.tier(unit));
        let mut last_parents = BTreeMap::new();
        for unit in adrift {
            let last =
                tree.parents_ever(unit).find(|parent| placed.contains(parent.0) || last_parents.contains_key(parent));
            last_parents.extend(last.map(|parent| (unit, parent)));
        }
        let all = IdSet::union([placed.minus(tree.retired()), last_parents.keys().map(|unit| unit.0).collect()]);
        let row = |unit| match last_parents.get(&unit) {
            Some(&parent) => {
                Unit { parent: Some(self.name(parent)), also_under: Vec::new(), ..self.unit_row(tree, unit) }
            }
            None => self.unit_row(tree, unit),
        };
        let mut units = Vec::from_iter(all.iter().map(NodeId).filter(|&unit| !tree.is_hosted(unit)));
        units.sort_by_key(|&unit| (tree.is_repeater(unit), tree.rank(unit)));
        let mut lingering = BTreeMap::<_, Vec<_>>::new();
        for radio in self.replica.leaving().intersection(&self.replica.placed_in(self.me)).iter().map(NodeId) {
            lingering.entry(tree.host_of(self.replica.crew_of(radio))).or_default().push(self.name(radio));
        }
        lingering.retain(|&crew, _| tree.is_retired(crew));
        Units {
            lingering: lingering.into_iter().map(|(crew, radios)| (self.sole_name(crew), radios)).collect(),
            units: units.into_iter().map(row).collect(),
            stale: !last_parents.is_empty()
                || self.staleness(self.me).0
                || !(self.progress.has_whole_tree || tree.is_post(self.me)),
            doubts: self.doubts_of_tree(),
        }
    }

    /// Those that concern this node, a unit above it, or anyone below it.
    pub fn doubts_of_tree(&self) -> Vec<Doubt> {
        let (tree, own) = (&self.incident.tree, self.replica.unit_of(self.me));
        if tree.changes().is_empty() {
            return Vec::new();
        }
        let is_ours = |&unit: &NodeId| tree.contains(self.me, unit) || tree.contains(unit, own);
        let exists = |unit| !tree.is_added(unit) || tree.is_placed(unit);
        let lost = tree
            .losers()
            .filter(|lost| is_ours(&lost.unit) && exists(lost.unit))
            .filter_map(|lost| self.doubt_of_loser(lost));
        let ours = self.replica.placed_in(self.me);
        let staying = self.replica.staying_on().intersection(&ours);
        let untold = self.replica.leaving().intersection(&ours).minus(&staying).minus(&IdSet::of(self.me.0));
        let crews = IdSet::from_iter(untold.iter().map(|radio| self.replica.crew_of(NodeId(radio)).0));
        let to_retire_again = format!(
            "They may still be on the ground, so evacuations wait for them. If their radios are off, retire their unit again as \
             gone: {}.",
            first_few(&self.names_to_act_on(&crews))
        );
        let lists = [
            (
                "needs_crew",
                self.replica.left_behind_in(self.me),
                "These are in crews that were retired without them",
                "They stay on the roster. Move each to another crew.",
            ),
            (
                "needs_crew",
                self.replica.in_void_units(),
                "These are in crews that have no place in the tree, as a revoked post added them or a unit above them",
                "Only an order to everyone, or to one of these by name, binds them. Move each to another crew.",
            ),
            (
                "needs_parent",
                tree.stranded().filter(is_ours).map(|unit| unit.0).collect(),
                "These are under units that were retired without them",
                "They go on serving. Move each under another unit.",
            ),
            (
                "retired_in_serving_crew",
                staying.clone(),
                "These were retired, but have joined crews that are serving",
                "They are off the roster, but evacuations reach them and wait for them. Replace the radio of each, or revoke it.",
            ),
            (
                "retired",
                tree.retired().intersection(&IdSet::of(self.me.0)).minus(&staying),
                "This node has been retired from the incident",
                "No new evacuation waits for a retired radio, or is shown on one. If you are still on the line, tell command by voice.",
            ),
            ("may_not_know_retired", untold, "These have not confirmed their retirement", &to_retire_again),
            (
                "relay_may_not_know_retired",
                self.silent_retired_relays(),
                "The relays of these are out of reach, and have not confirmed their retirement",
                "They may still be serving radios, so no roll call above them is whole. If a relay is off, retire its unit again as gone.",
            ),
        ];
        let lists = lists.into_iter().filter(|(_, nodes, ..)| !nodes.is_empty()).map(|(code, nodes, what, advice)| {
            let names = self.names_to_act_on(&nodes);
            Doubt::new(code, format!("{what}: {}. {advice}", first_few(&names))).about(names)
        });
        lost.chain(self.doubts_of_clashing_units(is_ours)).chain(lists).chain(self.doubt_of_unknown_strays()).collect()
    }

    fn doubt_of_unknown_strays(&self) -> Option<Doubt> {
        let text = "Some radios are in crews that have no place in the tree, as a revoked post added them or a unit above them. \
                    They may be working with this unit. The status of a command post names them.";
        let is_unknown = u64::from(self.replica.counted_in_void_units()) > self.replica.in_void_units().len();
        (is_unknown && !self.is_device && !self.incident.tree.is_crew(self.me)).then(|| Doubt::new("needs_crew", text))
    }

    /// A retired unit whose name has been given again has its code.
    fn names_to_act_on(&self, nodes: &IdSet) -> Vec<String> {
        let is_retired_unit = |node| self.incident.tree.is_unit(node) && self.incident.tree.is_retired(node);
        let name = |node| if is_retired_unit(node) { self.sole_name(node) } else { self.name(node) };
        nodes.iter().map(NodeId).map(name).collect()
    }

    fn doubt_of_loser(&self, lost: &TreeChange) -> Option<Doubt> {
        let (tree, [post, unit]) = (&self.incident.tree, [lost.by, lost.unit].map(|node| self.name(node)));
        let (what, outcome) = match &lost.act {
            Act::Move { parent, .. } => {
                let outcome = match tree.is_retired(lost.unit) {
                    true => "It is retired. Retire it again to confirm that, or add it anew".to_owned(),
                    false => format!(
                        "It is under {}. Move it again, there or elsewhere, to settle this",
                        self.name(tree.parent(lost.unit)?)
                    ),
                };
                (format!("moved {unit} under {}", self.name(*parent)), outcome)
            }
            Act::Address(address) => (
                format!("gave {unit} the address {address}"),
                format!("It is dialled at {}. Give its address again to settle this", tree.address(lost.unit)?),
            ),
            Act::Rate { .. } => (
                format!("gave the uplink of {unit} {} kbps", lost.act.kbps()?),
                format!("It has {} kbps. Give its rate again to settle this", tree.given_kbps(lost.unit)?),
            ),
            Act::Leaders(radios) => {
                let names = |radios| Some(self.leader_names(radios).join(", ")).filter(|all| !all.is_empty());
                let [named, present] = [&radios[..], tree.given_leaders(lost.unit)?].map(|all| names(all).unwrap_or("no one".into()));
                (format!("named {named} to lead {unit}"), format!("It is led by {present}. Name its leaders again to settle this"))
            }
            Act::Replace { .. } if tree.serving_replacements(lost.unit).count() > 1 => {
                let text = format!(
                    "{unit} has been given two new relays, by changes that had not seen each other. Start only one. Either works, \
                     and it then shuts the other out."
                );
                return Some(Doubt::new("change_lost", text).about([unit]));
            }
            Act::Replace { after_theft: true, .. } => (
                format!("gave {unit} a new relay in place of a stolen one"),
                "That relay is shut out, as the other is running. Make sure that the other is not the stolen one, and if it is, \
                 replace it as stolen"
                    .to_owned(),
            ),
            Act::Replace { .. } => (
                format!("gave {unit} a new relay"),
                "That relay is shut out. Use the other one, or replace it again to settle this".to_owned(),
            ),
            _ => return None,
        };
        let text = format!("{post} {what}, but that has lost to a change which {post} had not seen. {outcome}.");
        Some(Doubt::new("change_lost", text).about([unit]))
    }

    fn doubts_of_clashing_units(&self, is_ours: impl Fn(&NodeId) -> bool) -> Vec<Doubt> {
        let tree = &self.incident.tree;
        let added = Vec::from_iter(tree.added_names().filter(|(unit, _)| !tree.is_retired(*unit) && is_ours(unit)));
        let mut doubts = Vec::new();
        for twins in added.chunk_by(|one, next| one.0 == next.0).filter(|twins| twins.len() > 1) {
            let names = Vec::from_iter(twins.iter().map(|(_, name)| (*name).to_owned()));
            let text = format!(
                "{} were added under one id, so they count as one unit, and either relay may cut the other off. Add a new unit \
                 for each, move all that is below them there, and retire this one.",
                names.join(" and ")
            );
            doubts.push(Doubt::new("one_id_two_units", text).about(names));
        }
        let mut by_name: BTreeMap<String, IdSet> = BTreeMap::new();
        added.iter().for_each(|(unit, name)| _ = by_name.entry(name::fold(name)).or_default().insert(unit.0));
        for units in by_name.into_values().filter(|units| units.len() > 1) {
            let units = Vec::from_iter(units.iter().map(NodeId));
            let name = self.name(units[0]);
            let text = format!(
                "The name {name} was given to more than one unit: {}. Each gets an order of its own when you give one to that \
                 name. Use their codes to move everyone into one of them, and retire the other.",
                self.codes_and_places(&units)
            );
            doubts.push(Doubt::new("one_name_two_units", text).about([name]));
        }
        doubts
    }
}
