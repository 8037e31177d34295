//! Sorts an evacuation's targets into those who are safe, those who are accounted for, and the rest.

use std::collections::BTreeMap;

use echelon_api::{Accounted, NotSafe, RollCall, SafeAnswer, WhyNotSafe};
use echelon_crdt::{Account, Answers, Area, CommandId, Entry, Ground, IdSet, Join, Receipts, SECOND, Time, Verdict};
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
    /// The order and its twins.
    ids: Vec<CommandId>,
    /// The earliest of their issues, which makes no answer look fresher than it is.
    issued_at: Option<Time>,
    /// Those who are unable, have the order, and have accepted it.
    roll: [IdSet; 3],
    area: Option<Ground>,
    shows_places: bool,
    accounted: Vec<Accounted>,
    not_safe: Vec<NotSafe>,
    /// `None` unless they were asked for.
    answers: Option<Vec<SafeAnswer>>,
}

impl SafetyRows {
    /// The devices that need a turn.
    pub fn devices(&self) -> IdSet {
        IdSet::union(self.answers.iter().map(|_| &self.safety.safe).chain([&self.safety.not_safe]))
    }

    fn age_ms(&self, view: &View, after_s: Option<u32>) -> Option<u64> {
        view.age_ms(Some(view.now.min(self.issued_at? + Time::from(after_s?) * SECOND)))
    }

    /// It has no details if another answer has come since the read began.
    fn answer(&self, view: &View, device: NodeId) -> SafeAnswer {
        let of_twins = self.ids.iter().filter_map(|id| view.replica.receipts.get(id));
        let said = of_twins.filter_map(|all| all.said(device)).max();
        let (said, safe) = said.and_then(|said| Some((said, said.safe()?))).unzip();
        SafeAnswer {
            device: view.name(device),
            text: said.map(|said| said.reason.to_string()).unwrap_or_default(),
            people: safe.and_then(|safe| safe.people),
            position: safe.and_then(|safe| safe.place.filter(|_| !safe.is_place_old)).map(position),
            age_ms: self.age_ms(view, safe.and_then(|safe| safe.after_s)),
        }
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
            let answer =
                (self.answers.is_some() && self.safety.safe.contains(device.0)).then(|| self.answer(view, device));
            return self.answers.iter_mut().zip(answer).for_each(|(all, answer)| all.push(answer));
        }
        let why = self.why(view, device);
        let since = self.safety.silent.contains(device.0).then(|| view.replica.silent_since(device)).flatten();
        let is_placed = self.shows_places && view.is_below(device);
        let (position, position_age_ms) = if is_placed { view.last_position(device) } else { (None, None) };
        for name in view.replica.names_on_roll(device) {
            let (crew, silent_ms) = (is_placed.then(|| view.name(view.replica.crew_of(device))), view.age_ms(since));
            self.not_safe.push(NotSafe { device: name, why, silent_ms, crew, position, position_age_ms });
        }
    }

    pub fn finish(mut self, call: RollCall) -> RollCall {
        self.not_safe.sort_by(|a, b| (a.why, &a.device).cmp(&(b.why, &b.device)));
        self.accounted.sort_by(|a, b| a.device.cmp(&b.device));
        self.answers.iter_mut().for_each(|all| all.sort_by(|a, b| a.device.cmp(&b.device)));
        let (safe, not_safe) = (Some(self.safety.safe.len()), Some(self.not_safe));
        RollCall { safe, accounted: Some(self.accounted), not_safe, safe_answers: self.answers, ..call }
    }
}

impl View<'_> {
    pub(super) fn is_below(&self, device: NodeId) -> bool {
        device == self.me || self.incident.tree.contains(self.me, self.replica.crew_of(device))
    }

    /// For each of these devices that has one, the account that holds.
    pub(super) fn accounts<'a>(
        &self,
        id: CommandId,
        answers: &'a Answers,
        devices: &IdSet,
    ) -> Vec<(NodeId, &'a Account)> {
        let (replica, mut naming) = (self.replica, BTreeMap::<NodeId, Vec<&Account>>::new());
        let given = answers.own.accounts().iter().filter(|it| !it.is_removal && !replica.is_account_void(id, it));
        for account in given.map(|account| &**account).chain(answers.removals()) {
            let named = replica.with_heirs(account.devices.clone()).intersection(devices);
            let is_holders = |&device: &NodeId| account.is_removal || replica.names_holder_of(account, device);
            for device in named.iter().map(NodeId).filter(is_holders).filter(|&it| replica.counts_for(id, account, it))
            {
                naming.entry(device).or_default().push(account);
            }
        }
        let holding = |(device, naming): (NodeId, Vec<_>)| {
            let radios = Vec::from_iter(replica.amendments.with_replaced(device));
            Some((device, answers.account_for(&radios, &naming)?))
        };
        naming.into_iter().filter_map(holding).collect()
    }

    /// `None` unless it is an evacuation.
    pub(super) fn safety(&self, id: CommandId, entry: &Entry, roll: &Roll) -> Option<Safety> {
        if !entry.is_evacuation() {
            return None;
        }
        let (replica, answers) = (self.replica, self.replica.answers_of(id));
        let receipts = &*answers.own;
        let later = IdSet::from_iter(receipts.later_answers().map(|(device, _)| device.0));
        let mut said = receipts.rung(Receipts::SAFE).cloned().unwrap_or_default();
        said.join(&later);
        let area = entry.area().map(Area::on_ground);
        // Only the units above a radio follow its position.
        let is_back_inside = |radio| {
            let Some((area, said)) = area.as_ref().and_then(|area| Some((area, receipts.said(radio)?))) else {
                return false;
            };
            said.safe().is_some_and(|safe| replica.is_back_inside(radio, said.by.last(), safe, area))
                && self.is_below(radio)
        };
        // No new radio inherits "safe", as it could not withdraw that.
        let (mut safe, mut calling) = (IdSet::default(), IdSet::default());
        for radio in said.iter().map(NodeId) {
            match answers.verdict(radio) {
                Some(Verdict::Safe) if !is_back_inside(radio) => _ = safe.insert(radio.0),
                Some(Verdict::SafeButCalling) if !self.is_below(radio) => _ = calling.insert(radio.0),
                _ => {}
            }
        }
        let callers = replica.maydays.callers();
        callers.for_each(|caller| _ = calling.insert(replica.amendments.current_radio(caller).0));
        // Either of two radios with one id could have given an answer, and an account would name both.
        let may_be_safe = roll.targets.minus(&calling).minus(&replica.amendments.contested());
        let safe = safe.intersection(&roll.accepted).intersection(&may_be_safe);
        let accounts = self.accounts(id, &answers, &may_be_safe.minus(&safe));
        let accounted = IdSet::from_iter(accounts.iter().map(|(device, _)| device.0));
        let not_safe = roll.targets.minus(&safe).minus(&accounted);
        let gone = roll.released.iter().filter(|&radio| !replica.is_present(NodeId(radio))).collect();
        let silent = IdSet::union([replica.absent_in(self.me), gone]).intersection(&not_safe);
        Some(Safety { safe, accounted, calling: calling.intersection(&not_safe), silent, not_safe })
    }

    pub(super) fn safety_rows(
        &self,
        (id, entry): (CommandId, &Entry),
        roll: &Roll,
        safety: Safety,
        [shows_answers, shows_places]: [bool; 2],
    ) -> SafetyRows {
        let all = || self.replica.twins(id).chain([(id, entry)]);
        let mut rows = SafetyRows {
            safety,
            ids: all().map(|(id, _)| id).collect(),
            issued_at: all().map(|(_, entry)| entry.issued.known()).min().flatten(),
            roll: [&roll.unable, &roll.applied, &roll.accepted].map(IdSet::clone),
            area: entry.area().map(Area::on_ground),
            shows_places,
            accounted: Vec::new(),
            not_safe: Vec::new(),
            answers: shows_answers.then(Vec::new),
        };
        let answers = self.replica.answers_of(id);
        for (device, account) in self.accounts(id, &answers, &rows.safety.accounted) {
            let (device, by, text) = (self.name(device), self.name(account.by()), account.text.clone());
            rows.accounted.push(Accounted { device, by, text, age_ms: rows.age_ms(self, account.after_s) });
        }
        rows
    }
}
