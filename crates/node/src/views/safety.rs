//! Sorts an evacuation's targets into those who are safe, those who are accounted for, and the rest.

use std::collections::BTreeMap;

use echelon_api::{Accounted, NotSafe, RollCall, SafeAnswer, WhyNotSafe};
use echelon_crdt::{Account, Area, CommandId, Entry, Ground, IdSet, Join, Receipts, SECOND, Said, Time, Verdict};
use echelon_incident::NodeId;
use serde::Serialize;

use super::View;
use crate::client::{Roll, Whereabout, position};

/// Each target is in exactly one of the first three.
#[derive(Default, Serialize)]
pub(super) struct Safety {
    pub safe: IdSet,
    pub accounted: IdSet,
    pub not_safe: IdSet,
    /// Of those who are not safe, the ones with a mayday open.
    calling: IdSet,
    /// And the ones that are below this node, and out of contact.
    silent: IdSet,
}

/// The rows of a roll call that say who is safe, as they are being named.
pub(super) struct SafetyRows {
    safety: Safety,
    /// Those who are unable, have the order, and have accepted it.
    roll: [IdSet; 3],
    area: Option<Ground>,
    shows_places: bool,
    accounted: Vec<Accounted>,
    not_safe: BTreeMap<(WhyNotSafe, String, NodeId), NotSafe>,
    /// `None` unless they were asked for.
    answers: Option<Vec<SafeAnswer>>,
}

impl SafetyRows {
    /// The devices that need a turn.
    pub fn devices(&self) -> &IdSet {
        &self.safety.not_safe
    }

    fn why(&self, view: &View, device: NodeId) -> WhyNotSafe {
        let [is_unable, has_order, has_accepted] = self.roll.each_ref().map(|list| list.contains(device.0));
        let is_inside = |area| view.is_below(device) && view.whereabout(device, area) == Whereabout::Inside;
        match () {
            () if self.safety.calling.contains(device.0) => WhyNotSafe::Mayday,
            () if is_unable => WhyNotSafe::Unable,
            () if !has_order => WhyNotSafe::LacksOrder,
            () if self.safety.silent.contains(device.0) => WhyNotSafe::Silent,
            () if self.area.as_ref().is_some_and(is_inside) => WhyNotSafe::Inside,
            () if !has_accepted => WhyNotSafe::NoAnswer,
            () => WhyNotSafe::OnTheWay,
        }
    }

    pub fn add(&mut self, view: &View, device: NodeId) {
        if !self.safety.not_safe.contains(device.0) {
            return;
        }
        let why = self.why(view, device);
        let since = self.safety.silent.contains(device.0).then(|| view.replica.silent_since(device)).flatten();
        let is_placed = self.shows_places && view.is_below(device);
        let (position, position_age_ms) = if is_placed { view.last_position(device) } else { (None, None) };
        for name in view.replica.names_on_roll(device) {
            let (crew, silent_ms) = (is_placed.then(|| view.name(view.replica.crew_of(device))), view.age_ms(since));
            let row = NotSafe { device: name.clone(), why, silent_ms, crew, position, position_age_ms };
            self.not_safe.insert((why, name, device), row);
        }
    }

    pub fn finish(self, call: RollCall) -> RollCall {
        let (safe, not_safe) = (Some(self.safety.safe.len()), Some(self.not_safe.into_values().collect()));
        RollCall { safe, accounted: Some(self.accounted), not_safe, safe_answers: self.answers, ..call }
    }
}

impl View<'_> {
    pub(super) fn is_below(&self, device: NodeId) -> bool {
        device == self.me || self.incident.tree.contains(self.me, self.replica.crew_of(device))
    }

    /// The radio whose answer counts for this one: itself, or the last before it to have answered.
    pub(super) fn answering_radio(&self, receipts: &Receipts, device: NodeId) -> Option<NodeId> {
        self.replica.amendments.with_replaced(device).filter(|&radio| receipts.answer(radio).is_some()).last()
    }

    /// For each of these devices that has one, the account that holds.
    fn accounts<'a>(&self, id: CommandId, receipts: &'a Receipts, devices: &IdSet) -> Vec<(NodeId, &'a Account)> {
        let (replica, mut naming) = (self.replica, BTreeMap::<NodeId, Vec<&Account>>::new());
        for account in receipts.accounts().iter().filter(|account| !replica.is_account_void(id, account)) {
            let named = replica.with_heirs(account.devices.clone()).intersection(devices);
            for device in named.iter().map(NodeId).filter(|&it| replica.may_account_for(account.unit, id, it)) {
                naming.entry(device).or_default().push(account);
            }
        }
        let entry = replica.commands().get(&id).filter(|_| !naming.is_empty());
        for unable in entry.map(|entry| replica.unable_before(id, entry)).unwrap_or_default() {
            let has_known = |account: &&Account| account.is_removal || account.follows.contains(&unable.mark);
            naming.entry(unable.device).and_modify(|all| all.retain(has_known));
        }
        let holding = |(device, naming): (NodeId, Vec<_>)| {
            let radios = Vec::from_iter(replica.amendments.with_replaced(device));
            Some((device, receipts.account_for(&radios, &naming)?))
        };
        naming.into_iter().filter_map(holding).collect()
    }

    /// `None` unless it is an evacuation.
    pub(super) fn safety(&self, id: CommandId, entry: &Entry, roll: &Roll) -> Option<Safety> {
        if !entry.is_evacuation() {
            return None;
        }
        let (replica, receipts) = (self.replica, self.replica.receipts_of(id).unwrap_or_default());
        let later = IdSet::from_iter(receipts.later_answers().map(|(device, _)| device.0));
        let mut said = receipts.rung(Receipts::SAFE).cloned().unwrap_or_default();
        said.join(&later);
        // A new radio is among the accepted by an earlier one's answer only where it can't give its own.
        let heirs = replica.amendments.successors_of(&said).minus(&said);
        let heirs = heirs.iter().filter_map(|heir| Some((heir, self.answering_radio(&receipts, NodeId(heir))?)));
        let (mut safe, mut calling) = (IdSet::default(), IdSet::default());
        for (device, radio) in said.iter().map(|device| (device, NodeId(device))).chain(heirs) {
            match receipts.verdict(radio) {
                Some(Verdict::Safe) => _ = safe.insert(device),
                Some(Verdict::SafeButCalling) if !self.is_below(NodeId(device)) => _ = calling.insert(device),
                _ => {}
            }
        }
        let callers = replica.maydays.callers();
        callers.for_each(|caller| _ = calling.insert(replica.amendments.current_radio(caller).0));
        // Either of two radios with one id could have given an answer, and an account would name both.
        let may_be_safe = roll.targets.minus(&calling).minus(&replica.amendments.contested());
        let safe = safe.intersection(&roll.accepted).intersection(&may_be_safe);
        let accounts = self.accounts(id, &receipts, &may_be_safe.minus(&safe));
        let accounted = IdSet::from_iter(accounts.iter().map(|(device, _)| device.0));
        let not_safe = roll.targets.minus(&safe).minus(&accounted);
        let silent = IdSet::union([&replica.absent_in(self.me), &roll.released]).intersection(&not_safe);
        let silent = silent.iter().filter(|&device| !replica.is_present(NodeId(device))).collect();
        Some(Safety { safe, accounted, calling: calling.intersection(&not_safe), silent, not_safe })
    }

    /// An answer is dated from the issue of one of the twins. The earliest makes none look fresher than it is.
    pub(super) fn safety_rows(
        &self,
        (id, entry): (CommandId, &Entry),
        roll: &Roll,
        safety: Safety,
        [shows_answers, shows_places]: [bool; 2],
    ) -> SafetyRows {
        let issues = self.replica.twins(id).map(|(_, twin)| twin).chain([entry]).map(|it| it.issued.known());
        let issued_at = issues.min().flatten();
        let mut rows = SafetyRows {
            safety,
            roll: [&roll.unable, &roll.applied, &roll.accepted].map(IdSet::clone),
            area: entry.area().map(Area::on_ground),
            shows_places,
            accounted: Vec::new(),
            not_safe: BTreeMap::new(),
            answers: None,
        };
        let receipts = self.replica.receipts_of(id).unwrap_or_default();
        let age_ms = |after_s: Option<u32>| self.age_ms(Some(self.now.min(issued_at? + Time::from(after_s?) * SECOND)));
        for (device, account) in self.accounts(id, &receipts, &rows.safety.accounted) {
            let (device, by, text) = (self.name(device), self.name(account.by()), account.text.clone());
            rows.accounted.push(Accounted { device, by, text, age_ms: age_ms(account.after_s) });
        }
        rows.accounted.sort_by(|a, b| a.device.cmp(&b.device));
        let answer = |device| {
            let said = receipts.said(self.answering_radio(&receipts, device).unwrap_or(device));
            let safe = said.and_then(Said::safe);
            SafeAnswer {
                device: self.name(device),
                text: said.map(|said| said.reason.to_string()).unwrap_or_default(),
                people: safe.and_then(|safe| safe.people),
                position: safe.and_then(|safe| safe.place.filter(|_| !safe.is_place_old)).map(position),
                age_ms: age_ms(safe.and_then(|safe| safe.after_s)),
            }
        };
        let mut answers = shows_answers.then(|| Vec::from_iter(rows.safety.safe.iter().map(NodeId).map(answer)));
        answers.iter_mut().for_each(|answers| answers.sort_by(|a, b| a.device.cmp(&b.device)));
        rows.answers = answers;
        rows
    }
}
