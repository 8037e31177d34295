//! What a node knows, and what follows from it: who is where and present, and the totals of its units.

mod accounts;
mod amendments;
mod berths;
mod borders;
mod callers;
mod check;
mod commands;
mod contest;
mod gone;
mod interest;
mod issuer_notes;
pub mod limits;
mod mayday_text;
mod maydays;
mod messages;
mod outsiders;
mod past;
pub(crate) mod repack;
mod resting;
mod retree;
mod returns;
mod silences;
mod start_order;
mod summary;
mod targets;
mod tree;
mod unheard;
mod wards;
mod watermarks;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::period::Period;
pub use accounts::ACCOUNTS_MAX;
use amendments::Amendments;
pub use amendments::NAME_WAIT;
use borders::Borders;
pub use check::{Breach, Checked, Invariant};
pub use commands::Finding;
use echelon_crdt::{
    Card, CommandId, CommandLog, Gaps, IdSet, Join, Member, PackedMap, Receipts, Rollup, SECOND, Snapshot, Sweeps,
    Time, Track, TrackId, Values,
};
use echelon_incident::{DepartureId, Incident, NodeId, Tier, Topology, TreeChangeId};
pub use gone::Gone;
pub use interest::{Guests, Interest, Part, gap_of_list, names_radio, signed_part};
use issuer_notes::IssuerNotes;
pub use mayday_text::{cleared_by, clearing_in, clearing_text, is_mayday, parse_clearing};
pub use maydays::{Call, Cleared, Maydays, is_sound_clearing};
pub use messages::{Filed, LogPoint, Messages, OPEN_MESSAGES_MAX};
use outsiders::Outsiders;
pub use past::{FEW_STARTS, Hashing, Past, Sum, Unfolding, hash_of_latest, replaced};
pub use resting::{Rest, Resting};
pub use silences::Silences;
use start_order::StartsHeard;
use std::cell::RefCell;
pub use summary::Published;
pub use tree::Nearness;
pub use wards::HiddenSpan;
pub use watermarks::Watermark;
use watermarks::Watermarks;

/// A device that shows as present was heard at most this long ago.
pub const PRESENCE_LAG: Time = 60 * SECOND;

/// When a device came to its present crew. No disk keeps this.
#[derive(Clone, Copy)]
pub struct LastMove {
    /// It had joined that crew by then.
    pub by: Time,
    /// Whether that is the time of the move, but for the delays of links. A restart on the way loses that.
    pub is_exact: bool,
    /// The most that those delays can be, if so.
    pub slack: Time,
}

impl LastMove {
    pub fn by(by: Time) -> Self {
        Self { by, is_exact: false, slack: 0 }
    }

    pub fn earliest(self) -> Option<Time> {
        self.is_exact.then_some(self.by - self.slack)
    }
}

pub struct Replica {
    /// With the tree as this node knows it. Only `set_tree` replaces it.
    pub incident: Arc<Incident>,
    me: NodeId,
    /// On a unit, the earliest that each change can have been made, where this start knows.
    pub tree_changed_at: BTreeMap<TreeChangeId, Time>,
    /// When each departure that was not on the disk first came here.
    pub departures_came_at: BTreeMap<DepartureId, Time>,
    /// On a crew, whether it has yet to depart since it ran a release that had no departures.
    pub predates_departures: bool,
    taken_along: commands::TakenAlong,
    replacements: echelon_crdt::Replacements,
    evacuations: echelon_crdt::Evacuations,
    /// The routes that were cancelled in favour of others.
    withdrawn: BTreeSet<CommandId>,
    pub unheard: unheard::Unheard,
    pub amendments: Amendments,
    cards: PackedMap<Card>,
    /// The crews of the devices that are not in their home crew.
    away: BTreeMap<NodeId, NodeId>,
    /// The devices whose cards name crews that they have left.
    travelled: IdSet,
    /// Those whose cards say so.
    off_shift: IdSet,
    /// For the moves that it has heard of since the start.
    last_moves: BTreeMap<NodeId, LastMove>,
    pub started_at: Time,
    /// When a post's revocation last took anything back, or else the start.
    voided_at: Time,
    /// When this start last learned that a post's key is distrusted.
    pub post_distrusted_at: Option<Time>,
    /// Counts changes of crew, and of who is on the roster.
    pub moves: u64,
    borders: Borders,
    /// The units that this node has a path to, as far as its view goes.
    reach: IdSet,
    /// The sum of the nets' periods on the longest path through this node.
    pub path_period: Period,
    /// When the links were last checked. Presence is known as of then, even if the process has since been paused.
    reviewed_at: Time,
    present: IdSet,
    pub silences: Silences,
    pub notes: IssuerNotes,
    tracks: BTreeMap<TrackId, Track>,
    /// Boxed, as a start adds them in order, which leaves half of the map's places empty.
    pasts: BTreeMap<NodeId, Box<Past>>,
    pub starts_heard: StartsHeard,
    /// The devices whose tracks are all on disk alone.
    dropped: IdSet,
    pub resting: Resting,
    /// The visitors whose cards an earlier start had dropped, until they come again.
    pub past_visitors: IdSet,
    pub maydays: Maydays,
    pub messages: Messages,
    pub watermarks: Watermarks,
    pub summaries: BTreeMap<NodeId, Published>,
    /// A read may have to work its extremes out again.
    rollup: RefCell<Rollup>,
    /// While a start reads its disk. It works the totals out once, afterwards.
    pub is_loading: bool,

    commands: CommandLog,
    /// On a unit, those that it has only from a device or as hearsay. A restart does not make them its own.
    pub secondhand: BTreeSet<CommandId>,
    sweeps: Sweeps,
    pub receipts: BTreeMap<CommandId, Receipts>,
    /// Counts changes to the answers and accounts in those.
    pub answers_heard: u64,
    outsiders: Outsiders,
    pub gaps: Gaps,
    /// The standing commands by target, each with the unit in whose digest it counts.
    standing: BTreeMap<(NodeId, CommandId), Option<NodeId>>,
    /// The latest that each command can have been issued, where this start knows.
    pub issued_by: BTreeMap<CommandId, Time>,
    /// The same without expired copies, for the evacuations that have had one. Answers and accounts are dated by it.
    surely_issued_by: BTreeMap<CommandId, Time>,
    /// With when this start learned of each cancellation.
    cancelled: BTreeMap<CommandId, Time>,
    expiries: BTreeSet<(Time, CommandId)>,
}

impl Replica {
    pub fn new(incident: Arc<Incident>, me: NodeId, now: Time) -> Self {
        let mut replica = Self {
            rollup: RefCell::new(Rollup::new(&incident, me)),
            incident,
            me,
            tree_changed_at: BTreeMap::new(),
            departures_came_at: BTreeMap::new(),
            predates_departures: false,
            taken_along: Default::default(),
            replacements: Default::default(),
            evacuations: Default::default(),
            withdrawn: BTreeSet::new(),
            unheard: Default::default(),
            amendments: Amendments::default(),
            cards: PackedMap::default(),
            away: BTreeMap::new(),
            travelled: IdSet::default(),
            off_shift: IdSet::default(),
            last_moves: BTreeMap::new(),
            started_at: now,
            voided_at: now,
            post_distrusted_at: None,
            moves: 0,
            borders: Borders::default(),
            path_period: Period::NONE,
            reach: IdSet::default(),
            reviewed_at: now,
            maydays: Maydays::default(),
            messages: Messages::default(),
            watermarks: Watermarks::default(),
            present: IdSet::default(),
            silences: Silences::new(),
            notes: IssuerNotes::default(),
            tracks: BTreeMap::new(),
            summaries: BTreeMap::new(),
            pasts: BTreeMap::new(),
            starts_heard: StartsHeard::new(now),
            dropped: IdSet::default(),
            resting: Resting::default(),
            is_loading: false,
            past_visitors: IdSet::default(),
            sweeps: Sweeps::new(),
            commands: CommandLog::new(),
            secondhand: BTreeSet::new(),
            receipts: BTreeMap::new(),
            answers_heard: 0,
            outsiders: Outsiders::default(),
            gaps: Gaps::default(),
            standing: BTreeMap::new(),
            cancelled: BTreeMap::new(),
            issued_by: BTreeMap::new(),
            surely_issued_by: BTreeMap::new(),
            expiries: BTreeSet::new(),
        };
        replica.amendments.follow_tree(&replica.incident.tree);
        replica.borders = replica.recount_borders();
        replica.tree().listed_in(me).iter().for_each(|device| replica.recount(NodeId(device)));
        replica
    }

    pub fn tree(&self) -> &Topology {
        &self.incident.tree
    }

    pub fn cards(&self) -> &PackedMap<Card> {
        &self.cards
    }

    pub fn card(&self, device: NodeId) -> Card {
        self.cards
            .get(&device)
            .unwrap_or_else(|| Card::at_home(self.home_crew(device), self.listed_capabilities(device)))
    }

    fn listed_capabilities(&self, device: NodeId) -> Values {
        self.listing(device).map(|listing| listing.capabilities.into()).unwrap_or_default()
    }

    fn home_crew(&self, device: NodeId) -> NodeId {
        self.tree().parent(device).expect("a device has a home crew")
    }

    pub fn crew_of(&self, device: NodeId) -> NodeId {
        self.away.get(&device).copied().unwrap_or_else(|| self.home_crew(device))
    }

    pub fn last_move(&self, device: NodeId) -> LastMove {
        self.last_moves.get(&device).copied().unwrap_or(LastMove::by(self.started_at))
    }

    /// The crew that a device's last move took it from, if that and the time are known.
    pub fn came_from(&self, device: NodeId) -> Option<NodeId> {
        let last = self.cards.get(&device)?.past.visits.0.first().copied()?;
        (self.last_move(device).is_exact && last.is_exact && last.before_s == 0).then_some(last.crew)
    }

    pub fn off_shift(&self) -> &IdSet {
        &self.off_shift
    }

    pub fn travelled(&self) -> &IdSet {
        &self.travelled
    }

    pub fn note_move(&mut self, device: NodeId, moved: LastMove) {
        self.last_moves.insert(device, moved);
    }

    /// A unit itself, or a device's crew.
    pub fn unit_of(&self, node: NodeId) -> NodeId {
        if self.tree().is_unit(node) { node } else { self.crew_of(node) }
    }

    pub fn parent_of(&self, node: NodeId) -> Option<NodeId> {
        if self.tree().is_unit(node) { self.tree().parent(node) } else { Some(self.crew_of(node)) }
    }

    pub fn parent(&self) -> Option<NodeId> {
        self.parent_of(self.me)
    }

    pub fn units_above(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.parent().into_iter().flat_map(|parent| self.tree().lineage(parent))
    }

    /// Those, and the deputy. On a post, it is the other one.
    pub fn superiors(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.units_above().chain(self.tree().deputy().filter(|&deputy| deputy != self.me))
    }

    /// This node's child units, or on a crew its present-day devices.
    pub fn children(&self) -> IdSet {
        self.children_of(self.me)
    }

    pub fn children_of(&self, unit: NodeId) -> IdSet {
        if self.tree().is_crew(unit) { self.members(unit) } else { self.tree().serving_children(unit) }
    }

    /// Its members, and the retired radios that were last there, whose events still belong to it.
    pub fn placed_in(&self, node: NodeId) -> IdSet {
        let tree = self.tree();
        if !tree.is_unit(node) {
            return IdSet::of(node.0);
        }
        let (crews, listed, spare) = (tree.units_of_tier(node, Tier::Crew), tree.listed_in(node), tree.spares_in(node));
        let mut devices = spare.intersection(self.amendments.enrolled());
        devices.join(&listed);
        for (device, crew) in self.away.iter().filter(|_| !tree.is_post(node)) {
            match (listed.contains(device.0) || spare.contains(device.0), crews.contains(crew.0)) {
                (true, false) => devices.remove(device.0),
                (false, true) => _ = devices.insert(device.0),
                _ => {}
            }
        }
        devices
    }

    pub fn join_card(&mut self, device: NodeId, card: &Card) -> bool {
        let mut joined = self.card(device);
        let changed = joined.join(card);
        if changed {
            self.replace_card(device, Some(joined));
        }
        changed
    }

    pub fn replace_card(&mut self, device: NodeId, card: Option<Card>) {
        let (from, home) = (self.crew_of(device), self.home_crew(device));
        let to = card.as_ref().map_or(home, |card| card.crew.value);
        self.cards.set(device, card.as_ref());
        if card.as_ref().is_some_and(|card| !card.past.visits.0.is_empty()) {
            self.travelled.insert(device.0);
        } else {
            self.travelled.remove(device.0);
        }
        if card.as_ref().is_some_and(|card| card.past.duty.shift() == echelon_crdt::Shift::Off) {
            self.off_shift.insert(device.0);
        } else {
            self.off_shift.remove(device.0);
        }
        if card.is_none() {
            self.last_moves.remove(&device);
        }
        if to != from {
            if to == home {
                self.away.remove(&device)
            } else {
                self.away.insert(device, to)
            };
            self.moves += 1;
            if !self.amendments.retired().contains(device.0) {
                self.borders.follow_move(&self.incident.tree, device, [from, to]);
            }
            self.recount_commands_for(device);
        }
        self.recount(device);
    }

    pub fn reach(&self) -> &IdSet {
        &self.reach
    }

    pub fn set_reach(&mut self, reach: IdSet) {
        self.note_lost_crews(&reach);
        self.note_lost_posts(&reach);
        self.reach = reach;
    }

    pub fn absent_in(&self, node: NodeId) -> IdSet {
        self.members(node).minus(&self.present).minus(&IdSet::of(self.me.0))
    }

    pub fn is_present(&self, device: NodeId) -> bool {
        device == self.me || self.present.contains(device.0)
    }

    /// Returns whether any was absent.
    pub fn add_present(&mut self, devices: &IdSet) -> bool {
        let new = devices.minus(&self.present);
        self.present.join(&new);
        self.note_returned_outsiders(&new);
        new.iter().for_each(|device| self.recount(NodeId(device)));
        !new.is_empty()
    }

    /// Takes all whose presence has run out by `now`. Returns whether there are any.
    pub fn drop_present(&mut self, now: Time, devices: &IdSet) -> bool {
        self.present = self.present.minus(devices);
        devices.iter().for_each(|device| self.recount(NodeId(device)));
        self.reviewed_at = now;
        self.review_returned_outsiders();
        !devices.is_empty()
    }

    pub fn tracks(&self) -> &BTreeMap<TrackId, Track> {
        &self.tracks
    }

    /// Changes the sets of events held, which no total depends on.
    pub fn holdings_mut(&mut self, id: TrackId) -> (&mut IdSet, &mut IdSet) {
        let track = self.tracks.entry(id).or_default();
        (&mut track.whole, &mut track.criticals)
    }

    pub fn join_track(&mut self, id: TrackId, track: &Track) -> bool {
        let changed = !self.tracks.contains_key(&id) | self.tracks.entry(id).or_default().join(track);
        if changed {
            self.recount(id.device);
        }
        changed
    }

    /// A device's tally of events and its newest values, over all its starts.
    pub fn latest(&self, device: NodeId) -> (u64, Snapshot) {
        let all = self.all_starts(device);
        let later_tries = self.cards.get(&device).map_or(0, |card| card.past.later_tries);
        (all.events.saturating_sub(later_tries.into()), all.latest)
    }

    fn all_starts(&self, device: NodeId) -> Past {
        let mut all = self.folded_past(device);
        self.tracks_in_order(device).into_iter().for_each(|(_, track)| all.add(track));
        all
    }

    /// How many records of each kind are in memory.
    pub fn sizes(&self) -> [(&'static str, usize); 9] {
        [
            ("held_amendments", self.amendments.records().len()),
            ("held_tree_changes", self.tree().all_changes().count()),
            ("held_departures", self.tree().departures().len()),
            ("held_cards", self.cards.len()),
            ("held_tracks", self.tracks.len()),
            ("held_maydays", self.maydays.open().len() + self.maydays.unsaved().len()),
            ("held_commands", self.commands.len()),
            ("held_receipts", self.receipts.len()),
            ("held_sweeps", self.sweeps.len()),
        ]
    }

    /// Those that count in summaries and digests.
    pub fn sure_capabilities(&self, device: NodeId) -> Values {
        self.cards.get(&device).map_or_else(|| self.listed_capabilities(device), |card| card.sure_capabilities())
    }

    pub fn capabilities(&self, device: NodeId) -> Values {
        self.cards.get(&device).map_or_else(|| self.listed_capabilities(device), |card| card.capabilities.value)
    }

    /// Brings one device's part in the totals up to date.
    fn recount(&mut self, device: NodeId) {
        if self.is_loading {
            return;
        }
        let row = self.row(device, &self.rollup.borrow());
        match row {
            Some(member) => self.rollup.get_mut().set(&self.incident.tree, device, member),
            None => self.rollup.get_mut().remove(&self.incident.tree, device),
        }
    }

    /// A device's part in the totals, if it has one. Only when it was last heard depends on the rows `before`.
    fn row(&self, device: NodeId, before: &Rollup) -> Option<Member> {
        let crew = self.is_on_roster(device).then(|| self.crew_of(device))?;
        // Until the additions of its crew's whole chain have come, a post counts it in the top alone.
        let crew = if self.tree().is_post(self.me) && !self.tree().is_placed(crew) { self.tree().top() } else { crew };
        if !self.tree().contains(self.me, crew) {
            return None;
        }
        let old = before.member(device).map(|old| (old.present, old.heard));
        let present = self.is_present(device);
        let (events, Snapshot { at, readings, .. }) = self.latest(device);
        let last_present =
            old.filter(|&(was_present, _)| was_present && !present).map(|_| self.reviewed_at - PRESENCE_LAG);
        let heard = at.max(last_present).max(old.and_then(|(_, heard)| heard));
        Some(Member { crew, present, capabilities: self.sure_capabilities(device), events, readings, heard })
    }

    /// Whether this device is now in another strike team than that crew's.
    pub fn has_left_team_of(&self, crew: NodeId) -> bool {
        self.tree().team_of(self.crew_of(self.me)) != self.tree().team_of(crew)
    }

    /// What this node needs by its place in the tree, whoever it carries.
    pub fn own_interest(&self) -> Interest {
        Interest::of_bystander(self.me, self.unit_of(self.me))
    }
}
