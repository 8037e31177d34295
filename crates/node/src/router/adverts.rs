//! What neighbours tell each other of their paths up, and of the units on their side.

use echelon_crdt::IdSet;
use echelon_incident::NodeId;
use echelon_link::Greeting;

use super::Routing;
use crate::change::Change;
use crate::peer::{Class, Key};
use crate::replica::{Guests, Interest};
use crate::wire::Readiness;
use crate::wire::Word;
use crate::wire::{Advert, Attachment, Beyond};

impl Routing<'_> {
    /// Puts this start, and a device's crew, in the handshakes to come.
    pub fn greet(&mut self) {
        let crew = self.is_device.then(|| self.replica.crew_of(self.me));
        self.endpoint.set_greeting(Greeting { start: self.incarnation, crew });
    }

    /// `words` has what to say to each neighbour, in the order of their ids.
    pub fn advertise(&mut self, readiness: Readiness, words: Vec<Word>) {
        self.greet();
        let (tree, me) = (&self.incident.tree, self.me);
        let is_device = self.is_device;
        let above = self.peers.live_upstreams().find_map(|(_, peer)| peer.advert());
        self.route.has_named_roster |=
            !self.incident.has_unnamed_capabilities || above.is_some_and(|advert| advert.has_named_roster);
        let mut path = above.map(|advert| advert.path.clone()).unwrap_or_default();
        let leads_down = path.first().is_some_and(|&root| tree.rank(root) > tree.rank(me));
        if path.contains(&me) || path.len() >= Advert::PATH_MAX || leads_down {
            path.clear();
        }
        path.push(me);
        self.route.is_poor = self.has_poor_upstream();
        self.route.has_maydays = self.has_maydays();
        let has_maydays = self.route.has_maydays && !tree.is_top(path[0]);
        let asked = self.summaries_to_ask_for();
        let [period_above, period_below] = self.periods_above_and_below();
        self.replica.path_period = period_above + period_below;

        for ((&id, peer), word) in self.peers.iter_mut().zip(words) {
            let is_attached = peer.is_attached();
            let Some(exchange) = &mut peer.exchange else { continue };
            let mut view = IdSet::default();
            for place in exchange.interest.places().filter(|_| is_attached) {
                view.insert_all(&tree.posts());
                view.insert_all(&tree.units_in(tree.division_of(place)));
                view.insert_all(&self.replica.crews_moving_out_of(tree.division_of(place)));
            }
            // A repeater calls to those who are missing.
            if is_attached && tree.is_repeater(id) {
                view.insert_all(&tree.units_in(tree.top()));
            }
            // Its own word, echoed back, could outlast what it has seen since.
            if let Some(attachment) = exchange.advert().and_then(|advert| advert.attachment.as_ref()) {
                view = view.minus(&attachment.below);
            }
            let word = exchange.vouch(word);
            let has_given_all = !word.in_touch.is_empty();
            let attachment = peer.is_upstream.then(|| Attachment { below: self.route.below.clone(), has_given_all });
            let told = match (is_device, tree.is_device(id)) {
                (true, _) => &[],
                (false, true) => &path[..1],
                (false, false) => &path[..],
            };
            let advert = Advert {
                path: told.to_vec(),
                beyond: Beyond {
                    is_poor: self.route.is_poor && !peer.is_upstream && !is_device,
                    period: match () {
                        () if peer.is_upstream => period_below,
                        () if is_attached && tree.is_device(id) => period_above.roughly(exchange.ours.1.beyond.period),
                        () if is_attached => period_above,
                        () => Default::default(),
                    },
                },
                has_maydays: has_maydays && tree.is_device(id),
                has_named_roster: self.route.has_named_roster && is_attached,
                crew: self.endpoint.greeting().crew,
                attachment,
                readiness: if is_attached { readiness } else { Readiness::default() },
                reach: self.replica.reach().intersection(&view),
                word: if is_device { word.of_device() } else { word },
                guests: if peer.is_upstream { self.route.interest.guests().clone() } else { Guests::new() },
                summaries: asked.iter().filter(|&&(_, via)| via == id).map(|(unit, _)| unit.0).collect(),
            };
            if advert.crew != exchange.ours.1.crew {
                exchange.moved_at = Some(self.now);
            }
            if exchange.ours.0 == 0 || advert != exchange.ours.1 {
                exchange.ours = (exchange.ours.0 + 1, advert);
                exchange.outbox.mark(Class::Roster, Key::Advert);
                peer.wake();
            }
        }
    }

    /// For the crew that a device names in this version of its advert. Its hello counts as version 0.
    pub fn receive_crew(&mut self, id: NodeId, version: u32, crew: Option<NodeId>) {
        let Some(peer) = self.peers.get_mut(&id).filter(|_| self.incident.tree.is_device(id)) else { return };
        if peer.named_version() < version {
            peer.name_crew(self.now, id, self.me, self.replica, (version, crew));
        }
    }

    pub fn receive_advert(&mut self, id: NodeId, version: u32, advert: Advert) {
        self.receive_crew(id, version, advert.crew);
        let is_passer_by = advert.attachment.is_some() && self.is_passer_by(id);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (was_attached, is_upstream) = (peer.is_attached(), peer.is_upstream);
        if peer.exchange.as_ref().and_then(|with| with.theirs.as_ref()).is_some_and(|(known, _)| *known >= version) {
            return;
        }
        let Some(exchange) = &mut peer.exchange else { return };
        let tree = &self.incident.tree;
        let (is_attached, before) = (advert.attachment.is_some(), exchange.interest.clone());
        let unit = advert.crew.filter(|_| tree.is_device(id)).unwrap_or_else(|| self.replica.unit_of(id));
        match &advert.attachment {
            None => exchange.interest = Interest::of_bystander(id, unit),
            Some(_) if tree.is_device(id) => exchange.interest = Interest::of_device(id, unit),
            Some(Attachment { below, .. }) => {
                let tops = Interest::tops_of(tree, below);
                if !was_attached || tops != exchange.interest.tops() {
                    exchange.interest = Interest::of_units(self.replica, tops);
                }
                exchange.interest.set_guests(advert.guests.clone());
            }
        }
        if was_attached && !is_attached && !is_upstream {
            exchange.drop_records();
        }
        if is_attached {
            exchange.spare_until = None;
        }
        let is_new_side = is_attached && (!was_attached || exchange.interest != before);
        exchange.theirs = Some((version, advert));
        if is_new_side {
            self.changes.push_back(Change::Side(id));
            let before = if was_attached { Some(before) } else { is_passer_by.then(Interest::default) };
            self.changes.extend(before.map(|before| Change::Reached(id, Box::new(before))));
        }

        self.route.is_stale = true;
    }
}
