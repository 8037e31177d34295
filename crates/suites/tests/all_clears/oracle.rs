//! What the manual says of one person in an evacuation, after each step. It knows nothing of the node.

use std::collections::BTreeSet;

/// Where a story begins. In all but the last, the person's radio has every route.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Start {
    /// A division has evacuated an area.
    OneOrder,
    /// A strike team has evacuated itself, and its division has changed the route.
    ChangedRoute,
    /// A division has evacuated an area, and both posts have changed the route.
    Rivals,
    /// A division has evacuated, by name, a visitor from another.
    Visitor,
    /// A division has evacuated itself. The radio is out of range until a step needs it.
    Unreached,
}

impl Start {
    pub const ALL: [Self; 5] = [Self::OneOrder, Self::ChangedRoute, Self::Rivals, Self::Visitor, Self::Unreached];

    pub fn has_area(self) -> bool {
        matches!(self, Self::OneOrder | Self::Rivals)
    }
}

/// Each is by `ic` or the person, for the newest route in force, unless it says otherwise. Its news reaches everyone in reach before the next.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// One route takes the place of all that are in force.
    Change,
    /// Of the oldest route in force.
    Cancel,
    /// Of the oldest order, which may have been replaced.
    Expiry,
    /// The deputy was cut off during the last step, and changes the route. So too in the next two.
    DeputyChanges,
    DeputyCancels,
    DeputyAccounts,
    /// It is said outside the area.
    Safe,
    Accepted,
    Unable,
    AcceptedOnRival,
    UnableOnRival,
    /// The radio has been out of range since its last step. It is said on the route that the radio then had.
    UnableOutOfRange,
    Account,
    CrewAccounts,
    CrewRemoves,
    Mayday,
    Clearing,
    FixInside,
    /// To the other division's crew, or back.
    RadioMoves,
    /// The crew goes to the other division. If the team gave the order, that goes as a whole.
    UnitMoves,
    /// It is switched on outside the area.
    NewRadio,
    Revocation,
    /// The relay of the person's crew is replaced as stolen.
    Theft,
    /// The radio's disk goes back to when it had only the first order.
    OldDisk,
    EmptyDisk,
    /// The posts and the divisions restart, the first division on an empty disk.
    Restarts,
    Compaction,
    Sweep,
}

use Step::*;

impl Step {
    #[rustfmt::skip]
    pub const ALL: [Self; 28] = [
        Change, Cancel, Expiry, DeputyChanges, DeputyCancels, DeputyAccounts, Safe, Accepted, Unable, AcceptedOnRival, UnableOnRival,
        UnableOutOfRange, Account, CrewAccounts, CrewRemoves, Mayday, Clearing, FixInside, RadioMoves, UnitMoves, NewRadio, Revocation,
        Theft, OldDisk, EmptyDisk, Restarts, Compaction, Sweep,
    ];

    pub fn is_deputys(self) -> bool {
        matches!(self, DeputyChanges | DeputyCancels | DeputyAccounts)
    }

    /// Whether the radio must be in range by its end.
    pub fn needs_radio(self) -> bool {
        self.is_answer() || matches!(self, Mayday | FixInside | RadioMoves)
    }

    pub fn starts_radio(self) -> bool {
        matches!(self, NewRadio | OldDisk | EmptyDisk)
    }

    fn is_answer(self) -> bool {
        matches!(self, Safe | Accepted | Unable | AcceptedOnRival | UnableOnRival | UnableOutOfRange)
    }
}

/// Routes are numbered in the order in which they were given.
pub type Route = usize;

#[derive(Debug, Clone, Default)]
struct Routes {
    count: usize,
    replaced: BTreeSet<Route>,
    /// Cancelled by someone who saw another stand.
    withdrawn: BTreeSet<Route>,
    called_off: BTreeSet<Route>,
    /// So many of the oldest have expired.
    expired: usize,
}

impl Routes {
    /// Those that have not ended, though they may be withdrawn.
    fn left(&self) -> Vec<Route> {
        let is_left = |route: &Route| !self.replaced.contains(route) && !self.called_off.contains(route);
        (self.expired..self.count).filter(is_left).collect()
    }

    fn standing(&self) -> Vec<Route> {
        self.left().into_iter().filter(|route| !self.withdrawn.contains(route)).collect()
    }

    /// If two were each withdrawn for the other, both are.
    fn in_force(&self) -> Vec<Route> {
        let (standing, left) = (self.standing(), self.left());
        let last = |route: &Route| !self.replaced.contains(route);
        let are_crossed = left.len() > 1 && left == Vec::from_iter((0..self.count).filter(last));
        if standing.is_empty() && are_crossed { left } else { standing }
    }
}

#[derive(Debug, Clone)]
struct Voucher {
    route: Route,
    /// Which of the two crews gave it, if one did.
    crew: Option<bool>,
}

/// What a roll call must say of the person.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    NotSafe,
    /// Safe or accounted for.
    Out,
    /// There is good news, but a node may be unable to prove that it is the latest.
    Either,
}

#[derive(Debug, Clone)]
pub struct Oracle {
    start: Start,
    routes: Routes,
    /// What the deputy knows, if it has missed the last step.
    routes_before: Routes,
    last: Option<Step>,
    /// The routes on which this radio has said `safe`, with no other kind of answer or fix in the area since. The newest is last.
    safe_on: Vec<Route>,
    /// Those that have not ended.
    accounts: Vec<Voucher>,
    answers: usize,
    has_lost_disk: bool,
    has_had_mayday: bool,
    pub has_mayday: bool,
    pub is_revoked: bool,
    pub is_in_second_crew: bool,
    has_unit_moved: bool,
    is_outside: bool,
    /// Whether the radio's disk has a route.
    has_shown: bool,
    /// Whether it had none at its last step.
    is_blank: bool,
    has_new_radio: bool,
    pub has_moved: bool,
    pub is_unreached: bool,
}

impl Oracle {
    pub fn new(start: Start) -> Self {
        let count = match start {
            Start::OneOrder | Start::Visitor | Start::Unreached => 1,
            Start::ChangedRoute => 2,
            Start::Rivals => 3,
        };
        let routes = Routes { count, replaced: (0..1).filter(|_| count > 1).collect(), ..Routes::default() };
        Self {
            start,
            routes_before: routes.clone(),
            routes,
            last: None,
            safe_on: Vec::new(),
            accounts: Vec::new(),
            answers: 0,
            has_lost_disk: false,
            has_had_mayday: false,
            has_mayday: false,
            is_revoked: false,
            is_in_second_crew: false,
            has_unit_moved: false,
            is_outside: false,
            has_shown: start != Start::Unreached,
            is_blank: start == Start::Unreached,
            has_new_radio: false,
            has_moved: false,
            is_unreached: start == Start::Unreached,
        }
    }

    pub fn in_force(&self) -> Vec<Route> {
        self.routes.in_force()
    }

    pub fn was_deputys(&self) -> bool {
        self.last.is_some_and(Step::is_deputys)
    }

    pub fn are_all_withdrawn(&self) -> bool {
        self.routes.standing().is_empty() && !self.in_force().is_empty()
    }

    pub fn is_called_off(&self) -> bool {
        self.routes.expired == 0 && self.routes.left().is_empty()
    }

    /// The routes that a step is about.
    pub fn routes_of(&self, step: Step) -> Vec<Route> {
        let known = if step.is_deputys() { self.routes_before.in_force() } else { self.in_force() };
        match step {
            Change => known,
            Expiry => vec![self.routes.expired],
            Cancel | AcceptedOnRival | UnableOnRival => known.first().copied().into_iter().collect(),
            _ => known.last().copied().into_iter().collect(),
        }
    }

    /// Whether the step can be taken now, and is not just another.
    pub fn allows(&self, step: Step) -> bool {
        let is_news = |last: Step| !last.is_deputys() && ![Expiry, Restarts, Compaction, Sweep].contains(&last);
        let has_radio = !self.is_revoked || !(step.needs_radio() || [OldDisk, EmptyDisk, Revocation].contains(&step));
        let is_possible = match step {
            DeputyChanges | DeputyCancels | DeputyAccounts => self.last.is_some_and(is_news),
            AcceptedOnRival | UnableOnRival => self.in_force().len() > 1,
            UnableOutOfRange => !self.is_blank && self.last.is_some_and(|last| !last.needs_radio()),
            CrewRemoves => self.accounts.iter().any(|account| self.routes_of(step) == [account.route]),
            OldDisk => !self.has_new_radio && self.start != Start::Unreached,
            EmptyDisk => !self.is_unreached,
            Mayday => !self.has_mayday,
            Clearing => self.has_mayday,
            FixInside => self.start.has_area(),
            UnitMoves => !self.has_unit_moved && !self.is_in_second_crew,
            Sweep => self.routes.in_force().len() < self.routes.count,
            _ => true,
        };
        let is_in_force = !self.routes_of(if step == Expiry { Cancel } else { step }).is_empty();
        is_in_force && has_radio && is_possible && (self.has_shown || self.is_unreached || !step.is_answer())
    }

    /// The evacuation has followed a radio that lacked it, wherever its crew has gone.
    pub fn reach_radio(&mut self) {
        (self.is_unreached, self.has_shown) = (false, true);
    }

    pub fn take(&mut self, step: Step) {
        if self.is_unreached && step.needs_radio() {
            self.reach_radio();
        }
        let (routes, before) = (self.routes_of(step), self.routes.clone());
        let route = routes[0];
        match step {
            Change | DeputyChanges => {
                // A route also takes the place of those that its issuer saw withdrawn.
                let seen = if step == Change { &before } else { &self.routes_before };
                let withdrawn = seen.withdrawn.clone();
                self.routes.replaced.extend(routes.into_iter().chain(withdrawn));
                self.routes.count += 1;
            }
            Cancel | DeputyCancels => {
                let seen = if step == Cancel { &before } else { &self.routes_before };
                match seen.standing().len() {
                    0 | 1 => self.routes.called_off.extend(seen.left()),
                    _ => _ = self.routes.withdrawn.insert(route),
                }
            }
            Expiry => self.routes.expired += 1,
            Safe => {
                self.safe_on.push(route);
                self.is_outside = true;
            }
            Accepted | AcceptedOnRival => self.safe_on.clear(),
            Unable | UnableOnRival | UnableOutOfRange => {
                self.safe_on.clear();
                self.accounts.clear();
            }
            DeputyAccounts if matches!(self.last, Some(Unable | UnableOnRival | UnableOutOfRange | CrewRemoves)) => {}
            Account | DeputyAccounts => self.accounts.push(Voucher { route, crew: None }),
            CrewAccounts => self.accounts.push(Voucher { route, crew: Some(self.is_in_second_crew) }),
            CrewRemoves => self.accounts.clear(),
            Mayday => (self.has_mayday, self.has_had_mayday) = (true, true),
            Clearing => self.has_mayday = false,
            FixInside => {
                self.safe_on.clear();
                self.is_outside = false;
            }
            RadioMoves => self.is_in_second_crew ^= true,
            UnitMoves => self.has_unit_moved = true,
            NewRadio => {
                self.safe_on.clear();
                (self.is_revoked, self.is_outside, self.has_shown) = (false, true, false);
                (self.has_new_radio, self.is_unreached) = (true, false);
            }
            Revocation => self.is_revoked = true,
            Theft => self.accounts.retain(|account| account.crew != Some(self.is_in_second_crew)),
            EmptyDisk => self.has_shown = false,
            OldDisk | Restarts | Compaction | Sweep => {}
        }
        self.answers += usize::from(step.is_answer());
        self.has_moved |= matches!(step, RadioMoves | UnitMoves);
        if step.needs_radio() || step.starts_radio() {
            self.is_blank = matches!(step, NewRadio | EmptyDisk);
        }
        self.has_lost_disk |= step.starts_radio();
        self.has_shown |= self.is_in_target() && !self.is_unreached;
        (self.routes_before, self.last) = (before, Some(step));
    }

    fn is_in_target(&self) -> bool {
        let is_in_unit = !self.is_in_second_crew && (!self.has_unit_moved || self.start == Start::ChangedRoute);
        is_in_unit && !(self.start.has_area() && self.is_outside)
    }

    /// Whether the radio must show each route in force.
    pub fn is_bound(&self) -> bool {
        !self.is_revoked && self.has_shown
    }

    /// The person was on the first order's roll, and so is on that of every route.
    pub fn verdict(&self, route: Route) -> Verdict {
        match self.has_mayday {
            true => Verdict::NotSafe,
            false => self.verdict_but_for_mayday(route),
        }
    }

    pub fn verdict_but_for_mayday(&self, route: Route) -> Verdict {
        let is_in_doubt = (self.has_lost_disk && self.answers > 1)
            || (self.has_had_mayday && (self.has_lost_disk || self.is_revoked))
            || self.safe_on.last() != Some(&route);
        match (self.accounts.iter().any(|account| account.route == route), self.safe_on.contains(&route)) {
            (false, false) => Verdict::NotSafe,
            (false, true) if is_in_doubt => Verdict::Either,
            _ => Verdict::Out,
        }
    }
}

/// Every story of this many steps, and each shorter one that can't go on.
pub fn stories(start: Start, length: usize) -> Vec<Vec<Step>> {
    fn extend(oracle: &Oracle, story: &mut Vec<Step>, length: usize, all: &mut Vec<Vec<Step>>) {
        let before = all.len();
        for step in Step::ALL.into_iter().filter(|&step| oracle.allows(step)).take_while(|_| length > 0) {
            let mut next = oracle.clone();
            next.take(step);
            story.push(step);
            extend(&next, story, length - 1, all);
            story.pop();
        }
        if all.len() == before {
            all.push(story.clone());
        }
    }
    let mut all = Vec::new();
    extend(&Oracle::new(start), &mut Vec::new(), length, &mut all);
    all
}
