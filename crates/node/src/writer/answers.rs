//! A person's answer to a command, and the radio's own corrections to "safe".

use std::collections::BTreeSet;

use echelon_api::{Answer, Answered, ApiError, ErrorCode, MESSAGE_BYTES_MAX, NewAnswer, PEOPLE_MAX};
use echelon_crdt::{Area, CommandId, Detail, GivenFix, IdSet, IssuedAt, Receipts, SECOND, Safe, Said, Verdict};

use super::{Draft, Drafting, Writing};
use crate::client::{Outcome, bad_request, check_length};
use crate::disk::{Effect, put_receipts};

impl Drafting<'_> {
    pub(super) fn draft_answer(&self, draft: &mut Draft, name: &str, answer: &NewAnswer) -> Outcome<Answered> {
        self.require_device("answers commands")?;
        let NewAnswer { reply, text, people, .. } = answer;
        check_length("text", text.as_deref().unwrap_or_default(), MESSAGE_BYTES_MAX)?;
        if people.is_some() && *reply != Answer::Safe {
            return Err(bad_request("only `safe` takes a count of people; leave it out"));
        }
        if let Some(people) = people.filter(|people| !(1..=PEOPLE_MAX).contains(people)) {
            return Err(bad_request(format!("people is {people}; give 1 to {PEOPLE_MAX}, or leave it out")));
        }
        let id = self
            .parse_command_id(name)
            .filter(|&id| self.own.inbox.has(id) && self.replica.commands().contains_key(&id));
        let id = id.ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("this device's inbox has no command {name:?}"))
        })?;
        if *reply == Answer::Safe && !self.replica.commands()[&id].is_evacuation() {
            return Err(bad_request(format!(
                "{name} is no evacuation, so it takes no `safe`; answer `accepted` or `unable`"
            )));
        }
        let twins = self.replica.twins(id).map(|(twin, _)| twin).filter(|&twin| self.own.inbox.has(twin));
        let orders = Vec::from_iter(twins.chain([id]));
        orders.iter().for_each(|&id| self.draft_said(draft, id, answer));
        if *reply == Answer::Unable && self.replica.commands()[&id].is_evacuation() {
            self.draft_end_of_safe_elsewhere(draft, &orders, answer);
        }
        Ok(Answered::new(self.command_name(id), *reply))
    }

    /// Someone who can't leave by one evacuation is not safe from any other. Only their radio knows which answer came last.
    fn draft_end_of_safe_elsewhere(&self, draft: &mut Draft, answered: &[CommandId], unable: &NewAnswer) {
        let is_safe = |&id: &CommandId| {
            let verdict = self.replica.answers_with(id, &draft.receipts).verdict(self.me);
            !answered.contains(&id) && matches!(verdict, Some(Verdict::Safe | Verdict::SafeButCalling))
        };
        let safe = Vec::from_iter(self.replica.evacuations_in_force().map(|(id, _)| id).filter(is_safe));
        safe.into_iter().for_each(|id| self.draft_said(draft, id, unable));
    }

    /// At least, so that nothing that is dated by it looks fresher than it is. `None` if this node does not know the order's age.
    pub(super) fn seconds_since_issue(&self, id: CommandId) -> Option<u32> {
        let earliest = self.replica.commands().get(&id)?.issued.known()?;
        let latest = self.replica.surely_issued_by(id, self.now).min(earliest + IssuedAt::ERROR_MAX);
        ((self.now - latest).max(0) / SECOND).try_into().ok()
    }

    fn safe_here(&self, draft: &Draft, id: CommandId, people: Option<u32>) -> Safe {
        let fix = draft.track.as_ref().and_then(|track| track.snapshot.fix).or(self.replica.latest(self.me).1.fix);
        let is_calling = draft.own.effects.iter().any(|effect| matches!(effect, Effect::Mayday(..)));
        Safe {
            knew: Default::default(),
            has_mayday: is_calling || self.replica.is_calling(self.me),
            people,
            place: fix.map(|fix| fix.point),
            is_place_old: fix.is_some_and(|fix| fix.at < Some(self.now - Area::FIX_LASTS)),
            after_s: self.seconds_since_issue(id),
        }
    }

    fn draft_said(&self, draft: &mut Draft, id: CommandId, answer: &NewAnswer) {
        let (is_unable, reason) = (answer.reply == Answer::Unable, answer.text.clone().unwrap_or_default());
        let detail = match answer.reply {
            Answer::Safe => Detail::Safe(self.safe_as_given(draft, self.safe_here(draft, id, answer.people)).into()),
            Answer::Accepted | Answer::Unable => Detail::None,
        };
        let mut receipts = draft.receipts.get(&id).or(self.replica.receipts.get(&id)).cloned().unwrap_or_default();
        // An entry that was shown unsaved gets its receipt with this batch.
        receipts.add(Receipts::APPLIED, &IdSet::of(self.me.0));
        let said = receipts.say(self.me, is_unable, self.incarnation, &self.replica.earlier_starts(self.own_track));
        let said = self.replica.answers_with(id, &draft.receipts).follow(self.me, said);
        let said = said.because(&reason).with(detail.clone());
        said.place_in_set().into_iter().for_each(|rung| _ = receipts.add(rung, &IdSet::of(self.me.0)));
        receipts.record(self.me, said);
        draft.own.writes.push(put_receipts(id, &receipts));
        draft.receipts.insert(id, receipts);
        draft.own.effects.push(Effect::Answer(id, is_unable, reason, detail));
    }
}

impl Writing<'_> {
    /// The orders in force to which this device's last answer is "safe".
    fn said_safe(&self) -> impl Iterator<Item = (CommandId, &Said, &Safe)> {
        let (replica, me) = (&*self.sync.replica, self.sync.me);
        self.sync.is_device.then(|| replica.evacuations_in_force()).into_iter().flatten().filter_map(move |(id, _)| {
            let said = replica.receipts.get(&id)?.said(me)?;
            Some((id, said, said.safe()?))
        })
    }

    /// The orders to areas on which a "safe" of this device's may count, now or once a replacement has proved void. One that an answer to
    /// another route has ended needs no withdrawal, which would pass for a later answer.
    fn routes_to_keep_out_of(&self) -> Vec<CommandId> {
        let (replica, me) = (&*self.sync.replica, self.sync.me);
        let has_said_safe = |id| replica.receipts.get(&id).is_some_and(|all| all.has_said_safe(me));
        let is_unended = |id| {
            let answers = replica.answers_of(id);
            answers.verdict(me) == answers.own.verdict(me)
        };
        let may_return = |id| {
            let is_safe = |route| replica.answers_of(route).verdict(me) == Some(Verdict::Safe);
            replica.routes().goes_on(id) && !replica.routes().in_force(id).any(is_safe)
        };
        let all = replica.orders_to_areas().filter(|&(id, ..)| self.sync.is_device && has_said_safe(id));
        let all = all.filter(|&(id, entry, _)| replica.is_in_force(id, entry) || may_return(id));
        all.map(|(id, ..)| id).filter(|&id| is_unended(id)).collect()
    }

    /// For each new measured fix, and at every tick, as a lost disk's "safe" may have come back since the last fix. The withdrawal does
    /// not wait for the disk, as it is the safe side.
    pub(super) fn withdraw_safe_if_belied(&mut self, fix: Option<&GivenFix>) {
        let routes = self.routes_to_keep_out_of();
        let (replica, me, fixes) = (&*self.sync.replica, self.sync.me, &mut self.own.fixes);
        let (bare, mut belied, mut judged) = (Safe::default(), Vec::new(), BTreeSet::new());
        for (id, entry) in routes.into_iter().map(|id| (id, &replica.commands()[&id])) {
            let Some((area, receipts)) = entry.area().zip(replica.receipts.get(&id)) else { continue };
            let said = receipts.said(me).filter(|said| !said.is_first());
            // Its details may have been lost with the disk, and a start that is ready has had all that there are.
            let is_bare = || said.is_none() && receipts.has(Receipts::SAFE, me) && self.sync.progress.ready;
            let Some(safe) = said.and_then(Said::safe).or(is_bare().then_some(&bare)) else { continue };
            let (area, by) = (area.on_ground(), said.and_then(|said| said.by.last()));
            judged.insert((id, by));
            let was_belied = || {
                (!fixes.judged.contains(&(id, by)) && fixes.trail.may_belie(safe, &area))
                    || replica.is_back_inside(me, by, safe, &area)
            };
            let fix = fix.filter(|fix| by != Some(self.sync.incarnation) || !fixes.is_from_before(fix, entry, safe));
            if fix.is_some_and(|fix| safe.is_belied_by(fix.point, &area))
                || (by != Some(self.sync.incarnation) && was_belied())
            {
                belied.push(id);
            }
        }
        fixes.judged = judged;
        for id in belied {
            self.sync.give_own_answer(id, false, "", Detail::Withdrawn);
            self.sync.saver.save_soon(self.sync.now);
        }
    }

    /// Until it has caught up, a start may lack a mayday that is still open.
    pub(super) fn tell_of_mayday_in_safe(&mut self) {
        let has_mayday = self.sync.replica.is_calling(self.sync.me);
        let is_sure = has_mayday || self.sync.progress.ready;
        let wrong = self.said_safe().filter(|(.., safe)| is_sure && safe.has_mayday != has_mayday);
        for (id, again) in Vec::from_iter(wrong.map(|(id, said, _)| (id, said.with_mayday(has_mayday)))) {
            self.sync.put_own_answer(id, again);
        }
    }
}
