//! The rule of `safety.rs`, over all the routes of an evacuation.
//!
//! Good news counts only on the route that it was given for, and setbacks count on all. So once a radio has a setback, the versions
//! of its answers run on from route to route, and each answer names the setbacks of all.
//!
//! A first "accepted" has no version. On a route that this one replaces it counts as earlier than any answer here. On any other it is a
//! setback, under a start that is named after that route.

use std::borrow::Cow;

use echelon_incident::NodeId;

use super::{Account, Safe, Setback, Setbacks, Verdict};
use crate::{CommandId, IdSet, Incarnation, Receipts, Said, fingerprint};

fn start_of(route: CommandId) -> Incarnation {
    (fingerprint(&route) as u32).max(1).to_be_bytes()
}

struct OtherRoute<'a> {
    id: CommandId,
    /// `None` if it is earlier.
    start: Option<Incarnation>,
    receipts: &'a Receipts,
}

/// Up to records 6, each route had versions of its own, and no answer named another route's. These put such answers in order.
impl OtherRoute<'_> {
    /// Whether its setbacks came before this "safe". A later one by the same start would have a higher version than a first answer
    /// or a second can have, or else was given on both routes.
    fn was_before(&self, radio: NodeId, said: &Said) -> bool {
        let is_early = |it: &Setback| Some(it.start) == said.by.last() && it.last <= Said::HOLDERS_STEP;
        self.start.is_none() && said.safe().is_some() && self.receipts.setbacks(radio).0.iter().all(is_early)
    }

    /// Whether an account has the mark by which it named that route's "unable".
    fn is_marked_in(&self, radio: NodeId, account: &Account) -> bool {
        let [mark @ .., _, _] = fingerprint(&(self.id, radio, self.receipts.setbacks(radio))).to_be_bytes();
        account.follows.contains(&mark)
    }
}

/// The answers and accounts of an evacuation, as they count on one of its routes.
pub struct Answers<'a> {
    /// That route's.
    pub own: Cow<'a, Receipts>,
    others: Vec<OtherRoute<'a>>,
    /// The starts that are named after it, and after the routes that it replaces.
    earlier: Vec<Incarnation>,
    /// The radios that have a setback on another route.
    set_back_elsewhere: IdSet,
}

impl Receipts {
    /// The radios whose answers are more than places in sets.
    fn set_back(&self) -> IdSet {
        let later = self.later_answers().filter(|(_, said)| !said.is_plain_safe()).map(|(radio, _)| radio.0).collect();
        let on_ladder = self.ladder().filter(|&(rung, _)| rung > Self::ACCEPTED).map(|(_, radios)| radios);
        IdSet::union(on_ladder.chain([&later]))
    }

    fn version(&self, radio: NodeId) -> u32 {
        self.said(radio).map_or(0, |said| said.version)
    }

    /// Whether it has said "safe", whatever may have ended that.
    pub fn has_said_safe(&self, radio: NodeId) -> bool {
        self.has(Self::SAFE, radio) || self.said(radio).is_some_and(|said| said.safe().is_some())
    }
}

impl<'a> Answers<'a> {
    /// The route `id` replaces those of `replaces`.
    pub fn new(
        (id, own): (CommandId, Cow<'a, Receipts>),
        replaces: &[CommandId],
        others: impl Iterator<Item = (CommandId, &'a Receipts)>,
    ) -> Self {
        let earlier = Vec::from_iter(replaces.iter().copied().chain([id]).map(start_of));
        let route =
            |(id, receipts)| OtherRoute { id, start: Some(start_of(id)).filter(|it| !earlier.contains(it)), receipts };
        let others = Vec::from_iter(others.map(route));
        let accepted = others.iter().filter_map(|other| other.start.and(other.receipts.rung(Receipts::ACCEPTED)));
        let set_back = others.iter().map(|other| other.receipts.set_back());
        Self { set_back_elsewhere: IdSet::union(set_back.chain(accepted.cloned())), own, others, earlier }
    }

    fn routes(&self) -> impl Iterator<Item = &Receipts> {
        self.others.iter().map(|other| other.receipts).chain([&*self.own])
    }

    pub fn set_back_elsewhere(&self) -> &IdSet {
        &self.set_back_elsewhere
    }

    /// All that may have a setback, on any route.
    pub fn radios_set_back(&self) -> IdSet {
        IdSet::union([&self.own.set_back(), &self.set_back_elsewhere])
    }

    /// Of the routes that `count`.
    fn setbacks_elsewhere(&self, radio: NodeId, counts: impl Fn(&OtherRoute) -> bool) -> Setbacks {
        let mut all = Vec::new();
        for OtherRoute { start, receipts, .. } in self.others.iter().filter(|other| counts(other)) {
            all.extend(receipts.setbacks(radio).0.iter().filter(|it| !self.earlier.contains(&it.start)));
            let accepted = start.filter(|_| receipts.has(Receipts::ACCEPTED, radio));
            all.extend(accepted.map(|start| Setback { start, last: 1, last_unable: 0 }));
        }
        Setbacks::default().with(&all)
    }

    fn setbacks(&self, radio: NodeId, counts: impl Fn(&OtherRoute) -> bool) -> Setbacks {
        self.own.setbacks(radio).with(&self.setbacks_elsewhere(radio, counts).0)
    }

    fn may_be_later(&self, radio: NodeId, other: &OtherRoute) -> bool {
        self.own.said(radio).is_none_or(|said| !other.was_before(radio, said))
    }

    /// On any route.
    pub fn has_answered(&self, radio: NodeId) -> bool {
        self.routes().any(|route| route.verdict(radio).is_some())
    }

    /// The reason for an "unable" on another route, unless an answer on any has followed it.
    pub fn unable_elsewhere(&self, radio: NodeId) -> Option<&str> {
        let stands = |route: &&Receipts| {
            let has_followed = |later: &Receipts| {
                later.version(radio) > route.version(radio)
                    && route.setbacks(radio).has_no_unable_beyond(&later.setbacks(radio))
            };
            route.verdict(radio) == Some(Verdict::Unable) && !self.routes().any(has_followed)
        };
        let others = self.others.iter().filter(|other| self.may_be_later(radio, other));
        let last = others.map(|other| other.receipts).filter(stands).max_by_key(|it| it.version(radio))?;
        Some(last.said(radio).filter(|said| said.is_unable).map_or("", |said| &said.reason))
    }

    /// `None` if it has not answered this route, and is not unable on another.
    pub fn verdict(&self, radio: NodeId) -> Option<Verdict> {
        let is_known = || {
            let (bare, safe) = (Safe::default(), self.own.said(radio).and_then(Said::safe));
            self.setbacks(radio, |other| self.may_be_later(radio, other)).are_all_in(&safe.unwrap_or(&bare).knew)
        };
        match self.own.verdict(radio) {
            own if !self.set_back_elsewhere.contains(radio.0) => own,
            _ if self.unable_elsewhere(radio).is_some() => Some(Verdict::Unable),
            Some(Verdict::Safe | Verdict::SafeButCalling) if !is_known() => Some(Verdict::Accepted),
            own => own,
        }
    }

    /// Whether a first "accepted" here would seem to be earlier than its "safe" on another route.
    fn is_safe_on_a_later_route(&self, radio: NodeId) -> bool {
        self.others.iter().any(|other| other.start.is_some() && other.receipts.has_said_safe(radio))
    }

    /// Puts what [`Receipts::say`] has given after the radio's answers on the other routes. With no setback there, it stays as small.
    pub fn follow(&self, radio: NodeId, said: Said) -> Said {
        let is_set_back = self.others.iter().any(|other| !other.receipts.setbacks(radio).is_empty());
        let others = said.others.with(&self.setbacks_elsewhere(radio, |_| true).0);
        if !is_set_back && !self.is_safe_on_a_later_route(radio) {
            return Said { others, ..said };
        }
        let versions = self.routes().map(|route| route.version(radio)).chain(others.0.iter().map(|it| it.last));
        let next = versions.max().unwrap_or(0).saturating_add(Said::HOLDERS_STEP);
        Said { version: said.version.max(next), others, ..said }
    }

    /// On a radio whose last answer is the one on this route. Whether a lost disk's answer on another counts in its place.
    pub fn is_overruled(&self, radio: NodeId) -> bool {
        self.own.said(radio).is_some_and(|said| {
            self.verdict(radio) != self.own.verdict(radio) || (said.is_first() && self.is_safe_on_a_later_route(radio))
        })
    }

    /// For an account of a person who has had these radios.
    pub fn unables_of(&self, radios: impl Iterator<Item = NodeId>) -> impl Iterator<Item = (NodeId, Setbacks)> {
        let all = radios.map(|radio| (radio, self.setbacks(radio, |_| true)));
        all.filter(|(_, setbacks)| !setbacks.has_no_unable_beyond(&Setbacks::default()))
    }

    /// On all routes.
    pub fn removals(&self) -> impl Iterator<Item = &Account> {
        self.routes().flat_map(Receipts::accounts).map(|account| &**account).filter(|account| account.is_removal)
    }

    /// The latest account that holds for a person who has had these radios. `naming` is every account and removal that names one.
    pub fn account_for<'b>(&self, radios: &[NodeId], naming: &[&'b Account]) -> Option<&'b Account> {
        let holds = |account: &&Account| {
            let knew = |&radio: &NodeId| {
                let all = self.setbacks(radio, |other| !other.is_marked_in(radio, account));
                all.has_no_unable_beyond(account.knew_of(radio).unwrap_or(&Setbacks::default()))
            };
            let mut removals = naming.iter().filter(|it| it.is_removal);
            !account.is_removal && radios.iter().all(knew) && removals.all(|it| account.follows.contains(&it.id()))
        };
        naming.iter().copied().filter(holds).max_by_key(|account| (account.after_s, account.id()))
    }
}

/// Of an evacuation that has one route.
impl<'a> From<&'a Receipts> for Answers<'a> {
    fn from(own: &'a Receipts) -> Self {
        Self { own: Cow::Borrowed(own), others: Vec::new(), earlier: Vec::new(), set_back_elsewhere: IdSet::default() }
    }
}
