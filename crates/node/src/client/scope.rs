//! Which reads a node may answer: none while it catches up, and only of the units in its view.
//!
//! A hosted unit goes by its host's name, though it may be only a part of that unit. So the node names what a reply covers, and says
//! if that is only a part ([`Lookup::larger_host`]). No client works either out from the chain of command.

use echelon_api::{ApiError, Doubt, ErrorCode, Request, Stale};
use echelon_crdt::{CommandId, Entry, IdSet};
use echelon_incident::{NodeId, Tier};

use super::Lookup;
use super::{Outcome, bad_request};

impl Lookup<'_> {
    /// A departure can overtake the radios that a post has added to it. So a reply that `follows_any` awaits the posts that are in reach
    /// and have more on its way.
    pub fn posts_with_additions(&self, follows_any: impl FnOnce() -> bool) -> Vec<NodeId> {
        let posts = self.incident.tree.posts().intersection(self.replica.reach()).minus(&self.progress.caught_up);
        let behind = Vec::from_iter(posts.iter().map(NodeId).filter(|&post| post != self.me));
        if !behind.is_empty() && follows_any() { behind } else { Vec::new() }
    }

    pub fn require_ready(&self, stale: Option<Stale>) -> Outcome<()> {
        if self.progress.ready || stale.is_some() {
            return Ok(());
        }
        let message =
            "this node is catching up with its neighbours; try again shortly, or add stale=ok to see what it has";
        Err(ApiError::new(ErrorCode::CatchingUp, message))
    }

    /// For a write whose right depends on the roster, from a node that is catching up or stale.
    pub fn cannot_tell(&self, what: &str, otherwise: &str) -> ApiError {
        let why = match self.unheard(self.me) {
            _ if self.saver.unread.is_some() => "can't open its store".to_owned(),
            unheard if self.progress.ready => format!("has not heard from {} since it started", unheard.join(", ")),
            _ => "is catching up".to_owned(),
        };
        let message =
            format!("{} {why}, and can't tell yet {what}; try again later, or {otherwise}", self.name(self.me));
        ApiError::new(ErrorCode::CatchingUp, message)
    }

    /// The units that a read of this node's picture of `unit` has yet to hear from.
    pub fn unheard(&self, unit: NodeId) -> Vec<String> {
        let unheard = self.progress.heard.unheard(self.replica, self.replica.unit_of(unit));
        self.names_of_relays(&unheard)
    }

    /// A hosted unit has its host's name, which is given once.
    pub(super) fn names_of_relays(&self, units: &[NodeId]) -> Vec<String> {
        let mut named = IdSet::default();
        units
            .iter()
            .filter(|&&unit| named.insert(self.incident.tree.host_of(unit).0))
            .map(|&unit| self.name(unit))
            .collect()
    }

    /// A reply's `stale` and `unheard`.
    pub fn staleness(&self, unit: NodeId) -> (bool, Vec<String>) {
        let unheard = self.unheard(unit);
        (!self.progress.ready || !unheard.is_empty() || self.lacks_records_of(self.replica.unit_of(unit)), unheard)
    }

    /// Whether this node knows that it lacks something which bears on the unit.
    fn lacks_records_of(&self, unit: NodeId) -> bool {
        let tree = &self.incident.tree;
        let may_lack_radios = || !tree.is_post(unit) && !tree.is_crew(unit) && self.replica.has_radios_in_void_units();
        self.saver.unread.is_some() || tree.lacks_a_move_in(unit) || may_lack_radios()
    }

    fn units_of_order(&self, id: CommandId, entry: &Entry) -> IdSet {
        let scope = |target| {
            let unit = self.replica.unit_of(target);
            if self.incident.tree.may_command(id.issuer(), unit) { unit.0 } else { id.issuer().0 }
        };
        self.replica.targets_of(entry).map(scope).collect()
    }

    /// Whether it can give a command's roll call. That of a new order may come before the node is ready.
    pub fn is_ready_for(&self, id: CommandId, entry: &Entry) -> bool {
        self.units_of_order(id, entry).iter().all(|unit| self.progress.is_ready_for(self.replica, id, NodeId(unit)))
    }

    /// A reply's `stale` and `unheard`, over all that an order names.
    pub fn staleness_of_order(&self, id: CommandId, entry: &Entry) -> (bool, Vec<String>) {
        let (heard, mut unheard) = (self.progress.heard_for(self.replica, id), Vec::new());
        for unit in self.units_of_order(id, entry).iter() {
            let mut units = heard.unheard(self.replica, NodeId(unit));
            units.retain(|unit| !unheard.contains(unit));
            unheard.extend(units);
        }
        let lacks_any = self.units_of_order(id, entry).iter().any(|unit| self.lacks_records_of(NodeId(unit)));
        let is_current = self.is_ready_for(id, entry) && unheard.is_empty() && !lacks_any;
        (!is_current, self.names_of_relays(&unheard))
    }

    /// For the replies that have no `stale`, and for the maydays.
    pub fn doubts_of_store(&self) -> Vec<Doubt> {
        let text = |cause| {
            format!(
                "This node can't open its store ({cause}), so it runs as on an empty disk. Whatever only that store holds, \
                 such as a mayday that had yet to leave, is missing until it can. Check the disk."
            )
        };
        self.saver.unread.iter().map(|cause| Doubt::new("store_unread", text(cause))).collect()
    }

    /// The unit that a query names, if `is_in_view`. `what` says what the view is.
    pub fn unit_in_view(&self, name: Option<&str>, what: &str, is_in_view: impl Fn(NodeId) -> bool) -> Outcome<NodeId> {
        let unit = name.map_or(Ok(self.replica.unit_of(self.me)), |name| self.find_near(name))?;
        let unit = self.incident.tree.place(unit);
        if !self.incident.tree.is_unit(unit) {
            return Err(bad_request(format!("{} is a device; name a crew or a unit above one", self.name(unit))));
        }
        if unit != self.me {
            self.refuse_repeater(unit, "has no members; name another unit")?;
        }
        name.filter(|name| self.sole_near_namesake(name).is_none()).map(|name| self.find_unit(name)).transpose()?;
        let message = || format!("{} holds {what}; ask {} or a unit above it", self.name(self.me), self.name(unit));
        // A unit whose only child is hosted has no more in it than that.
        let tree = &self.incident.tree;
        let same =
            |&unit: &NodeId| tree.children(unit).find(|&it| tree.is_hosted(it) && tree.child_set(unit).len() == 1);
        let found = std::iter::successors(Some(unit), same).find(|&unit| is_in_view(unit));
        found.ok_or_else(|| ApiError::new(ErrorCode::OutOfView, message()))
    }

    /// As [`Self::unit_in_view`]. By default it is as much as is in view of the unit that rosters give as this node's.
    pub fn widest_in_view(
        &self,
        name: Option<&str>,
        what: &str,
        is_in_view: impl Fn(NodeId) -> bool,
    ) -> Outcome<NodeId> {
        let own = self.incident.tree.up_to_host(self.replica.unit_of(self.me)).take_while(|_| name.is_none());
        match own.filter(|&unit| is_in_view(unit)).last() {
            Some(unit) => Ok(self.incident.tree.place(unit)),
            None => self.unit_in_view(name, what, is_in_view),
        }
    }

    /// The unit whose name this one goes by, if that has crews which this one lacks.
    pub fn larger_host(&self, unit: NodeId) -> Option<String> {
        let tree = &self.incident.tree;
        let (host, crews) = (tree.host_of(unit), |unit| tree.units_of_tier(unit, Tier::Crew));
        (host != unit && crews(host) != crews(unit)).then(|| self.name(host))
    }

    /// On a device, whether a query names its crew, as one does by default.
    pub fn is_own_crew(&self, name: Option<&str>) -> bool {
        self.is_device
            && name.is_none_or(|name| name != self.name(self.me) && self.find_near(name).ok() == self.replica.parent())
    }

    /// Whether a read has the positions of this device's crew-mates.
    pub fn shows_mates(&self, request: &Request) -> bool {
        match request {
            Request::Positions(query) => self.is_own_crew(query.unit.as_deref()),
            Request::Nearest(_) => self.is_device,
            _ => false,
        }
    }

    /// This node itself, or the unit below it that a query names. `what` is the kind of record that is asked for.
    pub fn own_or_below(&self, name: Option<&str>, what: &str) -> Outcome<NodeId> {
        match name.filter(|&name| name != self.name(self.me)) {
            None => Ok(self.me),
            name => self.unit_in_view(name, &format!("only its own and its descendants' {what}"), |unit| {
                self.incident.tree.contains(self.me, unit)
            }),
        }
    }
}
