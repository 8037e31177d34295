//! What the replicator keeps, what it may touch, and what it does at each tick and each change.

use echelon_crdt::{IdSet, Incarnation, Time, TrackId};
use echelon_incident::{Incident, NodeId};
use ed25519_dalek::SigningKey;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::compact;
use super::comparison::Comparisons;
use super::custody::Custody;
use super::maydays::MaydayWatch;
use super::messages::Messages;
use super::orders::Orders;
use super::roll_calls::RollCalls;
use super::roster::Roster;
use super::telemetry::Telemetry;
use crate::change::{Change, Changes};
use crate::counters::Counters;
use crate::disk::Saver;
use crate::peer::{Exchange, Peers, Sessions};
use crate::recovery::Progress;
use crate::replica::Replica;
use crate::router::Route;
use crate::telemetry::Recent;
use crate::wire::Section;

pub struct Replicator {
    pub orders: Orders,
    pub roll_calls: RollCalls,
    pub maydays: MaydayWatch,
    pub(super) messages: Messages,
    pub roster: Roster,
    pub telemetry: Telemetry,
    pub(super) comparisons: Comparisons,
    pub(super) custody: Custody,
    pub(super) carried: super::gifts::Carried,
    pub(super) compact_at: Time,
    /// The leaders' calls and responses that have come since the last poll, each with its sender. They are no records, so the node takes them.
    pub hops: Vec<(NodeId, crate::wire::Hop)>,
}

impl Replicator {
    pub fn new(replica: &Replica, recent: Recent, random: &mut ChaCha8Rng, now: Time) -> Self {
        Self {
            orders: Orders::new(replica, now),
            roll_calls: RollCalls::new(replica),
            maydays: MaydayWatch::default(),
            messages: Messages::new(now),
            roster: Roster::default(),
            telemetry: Telemetry::new(recent),
            comparisons: Comparisons::default(),
            custody: Custody::default(),
            hops: Vec::new(),
            carried: Default::default(),
            compact_at: now + random.random_range(compact::PERIOD / 2..compact::PERIOD),
        }
    }

    pub fn custody(&self) -> &Custody {
        &self.custody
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
        self.state.telemetry.tick(self.now);
        self.state.orders.tick(self.now, self.replica.path_period);
        self.state.comparisons.tick();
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
        self.queue_cards_of_other_teams();
        self.confirm_tree_changes();
        self.review_departures();
        self.tell_issuers_of_returns();
        self.review_possible_targets();
        self.list_untold_retirees();
        self.list_unconfirmed_movers();
        self.release_held_answers();
        self.review_unconfirmed();
        self.review_criticals();
        self.review_maydays();
        self.review_messages();
        self.review_clashes();
        self.review_forgeries();
        self.page_out_starts();
        self.divert_queued_starts();
        self.retry_parked();
        self.compact();
    }

    pub fn after_batch(&mut self) {
        self.confirm_messages();
        self.confirm_tree_changes();
        self.page_out_starts();
        self.compact();
    }

    /// `last` is the exchange of the session that this one replaces.
    pub fn begin_session(&mut self, id: NodeId, last: Option<&Exchange>) {
        self.tell_revocations(Some(id));
        if self.peers[&id].is_upstream { self.turn_to(id) } else { self.pass_on_recent_commands(id, last) }
    }

    fn turn_to(&mut self, upstream: NodeId) {
        self.bring_own_clearings(upstream);
        self.introduce_to(upstream);
        self.offer_cards_of(&self.replica.unheard.radios());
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
                self.send_messages_after(departure);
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
                self.return_locations_to(id);
            }
            Change::Reached(id, ref before) => self.rush_evacuations(id, before),
            Change::Tree(ref reshaping) => {
                self.answer_all_as_crew();
                self.review_departures_after(&reshaping.change);
                reshaping.change.retirees().is_some().then(|| self.fetch_what_ic_alone_has());
            }
            Change::RetirementSaved => self.state.roll_calls.weigh_departures_again(),
            Change::Amendment(ref amendment) => {
                self.note_arrival_of(crate::peer::Key::Amendment(amendment.id()));
                self.tell_of_shut_out();
                (!amendment.retires().is_empty()).then(|| self.fetch_what_ic_alone_has());
                let home = amendment.newcomer().and_then(|newcomer| self.replica.tree().parent(newcomer.device));
                home.into_iter().for_each(|crew| self.add_unheard_newcomers(crew));
            }
            Change::Twin(id) => self.raise_clash(id),
            Change::Compared(Section::Orders, _) => {
                self.state.orders.note_compared();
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
                self.state.roll_calls.weigh_departures_again();
                self.answer_all_as_crew();
            }
            _ => {}
        }
    }
}
