//! What the replicator keeps, what it may touch, and what it does at each tick and each change.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{CommandId, IdSet, Time};
use echelon_incident::{Incident, NodeId};
use ed25519_dalek::SigningKey;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::allowance::UnfoundedReceipts;
use super::arrival::Arrival;
use super::clashes::Clashes;
use super::compact;
use super::custody::Custody;
use super::early_cards::EarlyCards;
use super::floods::Floods;
use super::hearsay::Hearsay;
use super::listed::Contacts;
use super::maydays::MaydayWatch;
use super::missing::{Missing, WordsAsked};
use super::outstanding::Outstanding;
use super::parked::Parked;
use super::reopening::RecentCommands;
use super::starts::Crowded;
use crate::change::{Change, Changes};
use crate::counters::Counters;
use crate::disk::Saver;
use crate::peer::{Exchange, Key, Peers, Sessions};
use crate::recovery::Progress;
use crate::replica::Replica;
use crate::router::Route;
use crate::telemetry::Recent;
use crate::wire::Section;
use echelon_crdt::Incarnation;
use echelon_crdt::TrackId;

pub struct Replicator {
    pub forgeries: super::thefts::Forgeries,
    pub post_starts: super::post_starts::Inquiries,
    pub(super) shut_out_by: super::just_shut_out::HeardBy,
    /// Whether the clearings that it holds have been checked against every theft that it knows of.
    pub(super) has_weighed_thefts: bool,
    // Commands.
    pub(super) recent_commands: RecentCommands,
    pub(super) unfounded: UnfoundedReceipts,
    pub(super) missing: Missing,
    pub(super) words_asked: WordsAsked,
    pub(super) arrival: Option<Arrival>,
    pub(super) hearsay: Hearsay,
    pub(super) outstanding: Outstanding,
    /// When each loosely dated command stops waiting for a closer date.
    pub(super) dates_due_at: BTreeMap<CommandId, Time>,
    pub(super) possible_contacts: Contacts,
    pub(super) mover_contacts: Contacts,
    /// Against every evacuation, since a radio last went home or joined a moved crew.
    pub(super) are_departures_weighed: bool,
    /// On a crew. Each is with when its link was found dead, and the version of the card that was held then.
    pub(super) lost_newcomers: BTreeMap<NodeId, (Time, u64)>,
    /// On a crew, its own receipts that wait for a newcomer's card, by command and rung. Each is with since when.
    pub(super) held_answers: BTreeMap<(CommandId, u8), Time>,
    /// The last command that this start has issued.
    pub(super) last_issued: Option<CommandId>,
    /// The commands of its own that its disk held at the start.
    pub(super) issued_on_disk: BTreeSet<CommandId>,

    // Events.
    pub(super) recent: Recent,
    pub(super) floods: Floods,
    pub mates: super::mates::Mates,
    /// The devices that have had a keyed critical event since their later tries were counted.
    pub(super) tries_to_count: BTreeSet<NodeId>,
    pub(super) crowded: Crowded,
    pub(super) parked: Parked,
    pub(super) clashes: Clashes,
    pub(super) mayday_watch: MaydayWatch,
    /// Until the next tick, the clearings that were last listed from the disk, with their device and digest.
    pub(super) listed_clearings: Option<((NodeId, u64), Vec<Key>)>,

    pub(super) early_cards: EarlyCards,
    /// How many records had been refused when the tree last changed.
    pub(super) refusals_before_tree: u64,
    pub(super) custody: Custody,
    pub(super) memos_review_at: Time,
    pub(super) compact_at: Time,
}

impl Replicator {
    pub fn new(replica: &Replica, recent: Recent, random: &mut ChaCha8Rng, now: Time) -> Self {
        Self {
            recent_commands: RecentCommands::default(),
            unfounded: UnfoundedReceipts::recount(replica),
            missing: Missing::default(),
            words_asked: Default::default(),
            arrival: None,
            forgeries: Default::default(),
            post_starts: Default::default(),
            shut_out_by: Default::default(),
            has_weighed_thefts: false,
            hearsay: Hearsay::of_disk(replica, now),
            outstanding: Outstanding::default(),
            dates_due_at: BTreeMap::new(),
            possible_contacts: Contacts::default(),
            mover_contacts: Contacts::default(),
            are_departures_weighed: false,
            lost_newcomers: BTreeMap::new(),
            held_answers: BTreeMap::new(),
            last_issued: None,
            issued_on_disk: replica.own_commands().map(|(&id, _)| id).collect(),
            recent,
            floods: Floods::default(),
            mates: Default::default(),
            tries_to_count: BTreeSet::new(),
            crowded: Crowded::default(),
            parked: Parked::default(),
            clashes: Clashes::default(),
            mayday_watch: MaydayWatch::default(),
            listed_clearings: None,
            early_cards: EarlyCards::default(),
            refusals_before_tree: 0,
            custody: Custody::default(),
            memos_review_at: now,
            compact_at: now + random.random_range(compact::PERIOD / 2..compact::PERIOD),
        }
    }

    /// Whether this device has joined another strike team, and has yet to compare commands there.
    pub fn is_arriving(&self) -> bool {
        self.arrival.is_some()
    }

    pub fn recent(&self) -> &Recent {
        &self.recent
    }

    pub fn custody(&self) -> &Custody {
        &self.custody
    }

    pub fn clashes(&self) -> &Clashes {
        &self.clashes
    }

    pub fn mayday_watch(&self) -> &MaydayWatch {
        &self.mayday_watch
    }
}

/// The replicator at work, with all that it may touch. Only it merges records into the replica.
pub struct Replicating<'a> {
    pub state: &'a mut Replicator,
    pub replica: &'a mut Replica,
    pub saver: &'a mut Saver,
    pub peers: &'a mut Peers,
    pub random: &'a mut ChaCha8Rng,
    pub counters: &'a mut Counters,
    pub changes: &'a mut Changes,
    pub route: &'a Route,
    pub progress: &'a Progress,
    pub endpoint: &'a Sessions,
    pub signing_key: &'a SigningKey,
    pub incident: &'a Incident,
    pub me: NodeId,
    pub is_device: bool,
    pub incarnation: Incarnation,
    pub own_track: TrackId,
    pub started_at: Time,
    pub now: Time,
}

impl Replicating<'_> {
    /// At every tick, before the router acts on what it has found.
    pub fn review_upstreams(&mut self) {
        self.review_custody();
        for peer in self.peers.values_mut().filter(|peer| peer.is_upstream) {
            peer.exchange.iter_mut().for_each(|exchange| exchange.outbox.release_receipts());
            // Rounds of resync also start from a link's turn.
            peer.wake();
        }
    }

    pub fn tick(&mut self) {
        self.state.recent.drop_old(self.now);
        self.state.recent_commands.drop_old(self.now, self.replica.path_period);
        self.state.listed_clearings = None;
        self.expire_commands();
        self.ask_for_awaited();
        self.ask_for_words();
        self.review_hearsay();
        self.review_dates();
        if self.progress.ready {
            self.mend_own_tracks();
        }
        self.rank_running_starts();
        self.list_lost_newcomers();
        self.publish_summaries();
        self.review_names();
        self.review_just_shut_out();
        self.review_early_cards();
        self.confirm_tree_changes();
        self.review_departures();
        self.review_possible_targets();
        self.list_untold_retirees();
        self.list_unconfirmed_movers();
        self.release_held_answers();
        self.review_unconfirmed();
        self.review_criticals();
        self.review_maydays();
        self.review_memos();
        self.review_clashes();
        self.review_forgeries();
        self.page_out_starts();
        self.divert_queued_starts();
        self.retry_parked();
        self.compact();
    }

    pub fn after_batch(&mut self) {
        self.confirm_memos();
        self.confirm_tree_changes();
        self.page_out_starts();
        self.compact();
    }

    /// `last` is the exchange of the session that this one replaces.
    pub fn begin_session(&mut self, id: NodeId, last: Option<&Exchange>) {
        if self.peers[&id].is_upstream { self.turn_to(id) } else { self.pass_on_recent_commands(id, last) }
    }

    fn turn_to(&mut self, upstream: NodeId) {
        self.bring_own_clearings(upstream);
        self.introduce_to(upstream);
    }

    pub fn note(&mut self, change: &Change) {
        if matches!(change, Change::Tree(_)) {
            self.review_early_cards();
            self.compare_for_refused();
        }
        if let Change::Tree(reshaping) = change {
            self.note_theft(&reshaping.change);
        }
        match *change {
            Change::Departure(ref departure) => {
                self.follow_departure(departure);
                self.send_memos_after(departure);
            }
            Change::Placed(device) => {
                self.follow_move(device);
                self.send_inherited_maydays(device);
                self.review_departures_of_crew_of(device);
            }
            Change::OwnMove { from, ref bound_before } if self.replica.has_left_team_of(from) => {
                self.arrive(from);
                self.doubt_after_move(bound_before);
            }
            Change::OwnMove { ref bound_before, .. } => self.doubt_notices_after_move(bound_before),
            Change::Upstream(id) => self.turn_to(id),
            Change::Side(id) => {
                self.introduce_gaps(id);
                self.introduce_to_deputy(id);
            }
            Change::Tree(ref reshaping) => {
                self.answer_all_as_crew();
                self.review_departures_after(&reshaping.change);
            }
            Change::RetirementSaved => self.state.are_departures_weighed = false,
            Change::Amendment(ref amendment) => {
                self.note_arrival_of(crate::peer::Key::Amendment(amendment.id()));
                self.tell_of_shut_out();
                let home = amendment.newcomer().and_then(|newcomer| self.replica.tree().parent(newcomer.device));
                home.into_iter().for_each(|crew| self.add_unheard_newcomers(crew));
            }
            Change::Twin(id) => self.raise_clash(id),
            Change::Compared(Section::Orders, _) => {
                self.state.arrival = None;
                self.ask_about_hearsay_afresh();
                self.report_orders_of_void_relays();
                self.answer_all_as_crew();
            }
            Change::Readiness | Change::Link => self.ask_about_hearsay(),
            Change::Compared(Section::History, id) => self.survey_stray_criticals(id),
            Change::Card => self.release_held_answers(),
            Change::Heard => self.list_heard_targets(),
            Change::Ready => {
                self.recall_uncounted_criticals();
                let crews = IdSet::from_iter(self.replica.tree().departures().iter().map(|it| it.crew.0));
                crews.iter().for_each(|crew| self.add_unheard_newcomers(NodeId(crew)));
                self.state.are_departures_weighed = false;
                self.answer_all_as_crew();
            }
            _ => {}
        }
    }
}
