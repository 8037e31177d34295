//! A unit's roster, and where its devices are.

use std::collections::BTreeMap;

use echelon_api::{self as api, Feature, Positions, Reply, Roster, Sighting, UnitQuery};
use echelon_crdt::{Duty, Fix, IdSet, Member, Shift, Values};
use echelon_incident::{NodeId, Tier};

use super::View;
use super::listing::{Lane, Read, Rows};
use crate::client::Outcome;
use crate::client::{digest, position};

struct RosterRows {
    unit: NodeId,
    name: String,
    staleness: (bool, Vec<String>),
    partial: Option<api::Partial>,
    digest: u64,
    doubts: Vec<api::Doubt>,
    /// By name, which spreads the sorting over the slices.
    members: BTreeMap<(String, NodeId), api::Member>,
}

impl Rows for RosterRows {
    fn add(&mut self, view: &View, device: NodeId) {
        let crew = view.replica.crew_of(device);
        // It may have left since the read began.
        if view.incident.tree.contains(self.unit, crew) {
            let (present, card) = (view.replica.is_present(device), view.replica.card(device));
            self.digest = self.digest.wrapping_add(Member::digest(device, crew, present, &card.sure_capabilities()));
            let (crew, capabilities) = (view.name(crew), view.capabilities(&card.capabilities.value));
            let radio = view.incident.tree.is_spare(device).then(|| view.incident.tree.code(device));
            // Either of two radios with one id may be the one that answers.
            let present = present && !view.replica.amendments.contested().contains(device.0);
            let doubts =
                [card.past.maybe_set.map(|other| view.doubt_of_capabilities(&other)), doubt_of_shift(card.past.duty)];
            let member = api::Member {
                device: String::new(),
                crew,
                present,
                radio,
                off_shift: view.is_off_shift(device),
                kind: None,
                capabilities,
                doubts: doubts.into_iter().flatten().collect(),
            };
            for name in view.replica.names(device) {
                let kind = view.replica.listing_as(device, &name).map(|listing| listing.kind.to_owned());
                let kind = kind.filter(|kind| !kind.is_empty());
                self.members.insert((name, device), api::Member { kind, ..member.clone() });
            }
        }
    }

    fn finish(self: Box<Self>) -> Reply {
        let member = |((device, _), member)| api::Member { device, ..member };
        let members = self.members.into_iter().map(member).collect();
        let (stale, unheard) = self.staleness;
        Reply::Roster(Roster {
            unit: self.name,
            digest: digest(self.digest),
            members,
            stale,
            unheard,
            partial: self.partial,
            doubts: self.doubts,
        })
    }
}

impl Rows for Positions {
    fn add(&mut self, view: &View, device: NodeId) {
        let (_, latest) = view.replica.latest(device);
        let is_mate = view.is_device && device != view.me;
        let Some(fix) = (if is_mate { view.last_fix(device) } else { latest.fix }) else { return };
        let api::Position { lat, lon } = position(fix.point);
        let properties = Sighting {
            device: view.name(device),
            age_ms: view.age_ms(fix.at),
            readings: view.readings(&latest.readings),
            off_shift: view.is_off_shift(device),
            doubts: view.doubt_of_position(device, fix).into_iter().collect(),
        };
        self.features.push(Feature { geometry: api::Point { coordinates: [lon, lat] }, properties });
    }

    fn finish(self: Box<Self>) -> Reply {
        Reply::Positions(*self)
    }
}

pub(super) fn doubt_of_shift(duty: Duty) -> Option<api::Doubt> {
    let text = "This radio has run on two disks, and can't tell whether it last went on shift or off. It counts as on shift \
        until its holder says which.";
    (duty.shift() == Shift::Unsure).then(|| api::Doubt::new("maybe_off_shift", text))
}

impl View<'_> {
    /// The report of one of two radios with one id or name must not pass for the other's. Nor may the last report of one that has
    /// left the division, as its next won't come here.
    pub(super) fn is_off_shift(&self, device: NodeId) -> bool {
        self.replica.off_shift().contains(device.0)
            && self.replica.is_only_bearer(device)
            && self.route.interest.is_near(&self.incident.tree, device, self.replica.crew_of(device))
    }

    pub(super) fn doubt_of_position(&self, device: NodeId, fix: Fix) -> Option<api::Doubt> {
        let text = "This radio has run on disks that can't be put in order, so it may have reported another position after this one. \
            Ask where it is.";
        self.replica.may_have_later_fix(device, fix, self.now).then(|| api::Doubt::new("maybe_elsewhere", text))
    }

    fn doubt_of_capabilities(&self, other: &Values) -> api::Doubt {
        let amounts = Vec::from_iter(self.capabilities(other).iter().map(|(name, amount)| format!("{name}={amount}")));
        let other = if amounts.is_empty() { "none".to_owned() } else { amounts.join(", ") };
        let text = format!(
            "Its capabilities may be {other} instead, as it is not known which were set last. Summaries count only what both \
             have. Ask its holder to set them again."
        );
        api::Doubt::new("maybe_capabilities", text)
    }

    pub(super) fn roster(&self, query: &UnitQuery) -> Outcome<Read> {
        self.require_ready(query.stale)?;
        let tree = &self.incident.tree;
        let widest = tree.division_of(self.replica.unit_of(self.me));
        let unit = self.widest_in_view(query.unit.as_deref(), "the roster of its own division only", |unit| {
            tree.contains(widest, unit)
        })?;
        let (stale, mut unheard) = self.staleness(unit);
        for name in self.progress.heard.with_cards_to_come(self.replica, unit).into_iter().map(|it| self.name(it)) {
            if !unheard.contains(&name) {
                unheard.push(name);
            }
        }
        let rows = RosterRows {
            unit,
            name: self.name(unit),
            staleness: (stale || !unheard.is_empty(), unheard),
            partial: api::Partial { whole_on: self.larger_host(unit), ..Default::default() }.if_any(),
            digest: 0,
            doubts: self.doubts_of_roster(unit).chain(self.clash_doubts(&self.replica.placed_in(unit))).collect(),
            members: BTreeMap::new(),
        };
        Ok(Read::listing(Lane::Picture, self.replica.members(unit), rows))
    }

    pub(super) fn positions(&self, query: &UnitQuery) -> Outcome<Read> {
        self.require_ready(query.stale)?;
        let (node, mates) = match self.replica.parent().filter(|_| self.is_own_crew(query.unit.as_deref())) {
            Some(crew) => (self.me, self.replica.members(crew)),
            None => (self.own_or_below(query.unit.as_deref(), "positions")?, IdSet::default()),
        };
        let (devices, (stale, unheard)) = (IdSet::union([self.replica.members(node), mates]), self.staleness(node));
        Ok(Read::listing(Lane::Picture, devices, Positions { features: Vec::new(), stale, unheard }))
    }
}

impl View<'_> {
    /// They hold for the unit's summary too.
    pub(super) fn doubts_of_roster(&self, unit: NodeId) -> impl Iterator<Item = api::Doubt> {
        self.doubt_of_roster_names().into_iter().chain(self.doubt_of_empty_crews(unit))
    }

    /// A cut-off crew shows as such by its absent devices, or by keeping the reply stale. An empty one does neither, though
    /// someone may have joined it there.
    fn doubt_of_empty_crews(&self, unit: NodeId) -> Option<api::Doubt> {
        let tree = &self.incident.tree;
        let own = self.replica.unit_of(self.me);
        let [listed, team, division] =
            [unit, tree.team_of(own), tree.division_of(own)].map(|unit| tree.units_of_tier(unit, Tier::Crew));
        // It is told who is in reach throughout its division, and whom it has caught up with only in its team.
        let unseen = IdSet::union([team.minus(&self.progress.caught_up), division.minus(self.replica.reach())]);
        let unseen = unseen.intersection(&listed).minus(tree.retired());
        let is_taken_for_empty =
            |&crew: &NodeId| crew != self.me && self.progress.heard.has(crew) && self.replica.members(crew).is_empty();
        let names = Vec::from_iter(unseen.iter().map(NodeId).filter(is_taken_for_empty).map(|crew| self.name(crew)));
        let crews = match names.as_slice() {
            [] => return None,
            [only] => only.clone(),
            [first, others @ ..] => format!("{first} and {} more", others.len()),
        };
        let text = format!(
            "No one is listed in {crews}, but there is no fresh word from there. Anyone who has joined there since is still \
             listed in their old crew. Ask after those who are absent."
        );
        Some(api::Doubt::new(api::Doubt::MAYBE_MANNED, text).about(names))
    }

    fn doubt_of_roster_names(&self) -> Option<api::Doubt> {
        let text = "An earlier release made this roster, and the names of its capabilities come from today's catalogue. \
                    Check them against your own roster, and then run `echelon confirm-capabilities` on ic's folder.";
        (self.incident.has_unnamed_capabilities && !self.route.has_named_roster)
            .then(|| api::Doubt::new("capabilities_unchecked", text))
    }
}
