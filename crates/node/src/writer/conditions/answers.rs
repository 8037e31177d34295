//! Puts an answer that may have waited in order with what the radio has said.
//!
//! It is the later if its giver had seen what stands, gave that too, or answered at a later time. Where nothing tells, only an
//! "unable" is taken.

use std::cell::RefCell;
use std::collections::BTreeMap;

use echelon_api::{Answer, Answered, ApiError, CommandState, ErrorCode, Given, NewAnswer, Reply};
use echelon_crdt::{Area, CommandId, MILLISECOND, SECOND, Safe, Time, Verdict};

use super::overtaken;
use crate::client::{Outcome, OwnAnswers, parse_position};
use crate::disk::Table;
use crate::writer::draft::hash_of;
use crate::writer::{Draft, Drafting};

/// A first try that is no older than this counts as new. A client's reckoning of the node's uptime can be as far out.
const PROMPT: Time = 2 * SECOND;

/// When something was said.
#[derive(Clone, Copy)]
struct Span {
    /// `None` is unknown, and so before any other time.
    earliest: Option<Time>,
    latest: Time,
}

impl Span {
    fn is_after(self, other: Self) -> bool {
        self.earliest > Some(other.latest)
    }
}

/// By first order, when the last of the answers that this start has taken was given, and the mark that they left.
#[derive(Default)]
pub struct Spoken(RefCell<BTreeMap<CommandId, (Span, Option<String>)>>);

impl Drafting<'_> {
    fn span_of(&self, given: &Given) -> Span {
        let at = |ms: i64| self.started_at.saturating_add(ms.saturating_mul(MILLISECOND));
        // A time that is yet to come is by the uptime of an earlier start.
        let earliest = given.earliest_ms.map(at).filter(|&it| it <= self.now + PROMPT).map(|it| it.min(self.now));
        let latest = given.latest_ms.map(at).filter(|&it| Some(it) >= earliest).unwrap_or(self.now);
        Span { earliest, latest: latest.min(self.now) }
    }

    /// `None` for an answer that counts as new.
    fn waited<'a>(&self, draft: &'a Draft) -> Option<(&'a Given, Span)> {
        let given = draft.condition.given.as_ref()?;
        let span = self.span_of(given);
        (given.waited || span.earliest < Some(self.now - PROMPT)).then_some((given, span))
    }

    fn span_of_standing(&self, answers: &OwnAnswers) -> Span {
        let is_of_this_start =
            answers.all.values().any(|(_, said)| said.is_some_and(|said| said.by.last() == Some(self.incarnation)));
        match self.own.spoken.0.borrow().get(&answers.first) {
            Some((span, mark)) if *mark == answers.mark() => *span,
            _ => Span { earliest: None, latest: if is_of_this_start { self.now } else { self.started_at } },
        }
    }

    /// Whether the answers that stand are as one of these keys left them.
    fn was_left_by(&self, keys: &[String], mark: &Option<String>) -> bool {
        let reply_to = |key: &String| {
            let row = Table::Replies.key(&hash_of(key));
            serde_json::from_str(&self.saver.get::<(u64, String)>(&row).ok()??.1).ok()
        };
        let mut replies = keys.iter().filter_map(reply_to);
        replies.any(|reply| matches!(reply, Reply::Answered(Answered { answer_mark, .. }) if answer_mark == *mark))
    }

    pub(super) fn check_answer(&self, draft: &Draft, id: CommandId, answer: &NewAnswer) -> Outcome<()> {
        let Some(given) = &draft.condition.given else { return Ok(()) };
        if given.follows.len() > Given::FOLLOWS_MAX {
            let message = format!("`follows` has {}; give the last {}", given.follows.len(), Given::FOLLOWS_MAX);
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        let is_safe = answer.reply == Answer::Safe;
        if let Some(routes) = self.routes_in_place_of(id).filter(|_| is_safe) {
            return Err(overtaken(format!(
                "the route has changed, so \"safe\" on the old one would count for nothing, and was not saved; if you are safe, \
                 say so on {routes}"
            )));
        }
        let Some((given, span)) = self.waited(draft) else { return Ok(()) };
        let since = (self.later_answer(draft, id, answer, given, span)).or_else(|| {
            (answer.reply != Answer::Unable && self.may_have_called_since(span)).then(|| "a MAYDAY is open".into())
        });
        let since = since.or_else(|| is_safe.then(|| self.later_unable_elsewhere(draft, id, span)).flatten());
        let why = match since {
            Some(what) => format!("the radio has said something else since, or may have: {what}"),
            None if is_safe && self.may_have_gone_in_since(draft, id, span) => {
                "the radio has been seen in the area, perhaps since".into()
            }
            None => return Ok(()),
        };
        Err(overtaken(format!("this answer had to wait, and {why}. It was not saved; answer again if it still holds")))
    }

    /// What stands, if this answer must not replace it.
    fn later_answer(
        &self,
        draft: &Draft,
        id: CommandId,
        answer: &NewAnswer,
        given: &Given,
        span: Span,
    ) -> Option<String> {
        let answers = self.own_answers(id, &draft.receipts);
        let (mark, standing) = (answers.mark(), self.span_of_standing(&answers));
        let unable = || answers.all.values().rfind(|(verdict, _)| *verdict == Verdict::Unable);
        let &(verdict, said) = answers.all.get(&id).or_else(unable).or(answers.all.values().next_back())?;
        let (reply, word) = match verdict {
            Verdict::Unable => (Answer::Unable, "UNABLE"),
            Verdict::Accepted => (Answer::Accepted, "ACCEPTED"),
            Verdict::Safe | Verdict::SafeButCalling => (Answer::Safe, "SAFE"),
        };
        let reason = said.map_or("", |said| &said.reason);
        let is_repeat = answers.all.len() == 1
            && reply != Answer::Safe
            && (reply, reason) == (answer.reply, answer.text.as_deref().unwrap_or_default());
        let may_follow =
            answer.reply == Answer::Unable || span.is_after(standing) || self.was_left_by(&given.follows, &mark);
        let is_in_order = is_repeat || given.seen == mark || (may_follow && !standing.is_after(span));
        let reason = if reason.is_empty() { String::new() } else { format!(", with the reason \"{reason}\"") };
        (!is_in_order).then(|| format!("{word} stands{reason}"))
    }

    /// An "unable" to any evacuation ends a "safe" that was given before it.
    fn later_unable_elsewhere(&self, draft: &Draft, id: CommandId, span: Span) -> Option<String> {
        let first = self.own_answers(id, &draft.receipts).first;
        let may_be_later = |&other: &CommandId| {
            let answers = self.own_answers(other, &draft.receipts);
            answers.first != first
                && answers.all.values().any(|(verdict, _)| *verdict == Verdict::Unable)
                && !span.is_after(self.span_of_standing(&answers))
        };
        let other = self.replica.evacuations_in_force().map(|(other, _)| other).find(may_be_later)?;
        Some(format!("UNABLE stands for {}", self.command_name(other)))
    }

    fn may_have_called_since(&self, span: Span) -> bool {
        let maydays = &self.replica.maydays;
        let called_at = |call| match maydays.open().get(&call).and_then(|open| open.at) {
            Some(at) if call.track == self.own_track => at,
            _ if call.track == self.own_track => self.now,
            _ => self.started_at,
        };
        maydays.open_of(self.me).any(|call: echelon_crdt::EventId| span.earliest <= Some(called_at(call)))
    }

    /// The fixes that come after a "safe" is saved take it back. These are the ones that came while it waited.
    fn may_have_gone_in_since(&self, draft: &Draft, id: CommandId, span: Span) -> bool {
        let Some(area) = self.replica.commands().get(&id).and_then(|entry| entry.area()) else { return false };
        let (area, safe) = (Area::on_ground(area), self.safe_as_given(draft, Safe::default()));
        let last = self.last_fix(draft).filter(|fix| fix.at.is_none() || fix.at > span.earliest);
        last.is_some_and(|fix| safe.is_belied_by(fix.point, &area))
            || (span.latest < self.started_at && self.own.fixes.trail.may_belie(&safe, &area))
    }

    fn last_fix(&self, draft: &Draft) -> Option<echelon_crdt::Fix> {
        draft.track.as_ref().and_then(|track| track.snapshot.fix).or(self.replica.latest(self.me).1.fix)
    }

    /// `here` is as of now. One that has waited gets the place and the time at which it was given.
    pub(in crate::writer) fn safe_as_given(&self, draft: &Draft, here: Safe) -> Safe {
        let Some((given, span)) = self.waited(draft) else { return here };
        let told = given.position.and_then(|at| parse_position(at).ok());
        let earlier = self.last_fix(draft).filter(|fix| fix.at.is_some() && fix.at <= span.earliest);
        let waited_s = span.earliest.and_then(|at| u32::try_from(self.now.saturating_sub(at) / SECOND + 1).ok());
        Safe {
            place: told.or(earlier.map(|fix| fix.point)),
            is_place_old: told.is_none() && earlier.is_some_and(|fix| fix.at < Some(span.latest - Area::FIX_LASTS)),
            after_s: here.after_s.zip(waited_s).map(|(after_s, waited_s)| after_s.saturating_sub(waited_s)),
            ..here
        }
    }

    /// For an answer that has just been drafted. Returns the mark that it leaves.
    pub(super) fn note_answer(&self, draft: &Draft, id: CommandId) -> Option<String> {
        let answers = self.own_answers(id, &draft.receipts);
        let now = Span { earliest: Some(self.now), latest: self.now };
        let new = draft.condition.given.as_ref().map_or(now, |given| self.span_of(given));
        let mut spoken = self.own.spoken.0.borrow_mut();
        let old = spoken.get(&answers.first).map_or(new, |&(span, _)| span);
        spoken.retain(|first, _| self.replica.commands().contains_key(first));
        let span = Span { earliest: old.earliest.max(new.earliest), latest: old.latest.max(new.latest) };
        spoken.insert(answers.first, (span, answers.mark()));
        answers.mark()
    }

    /// The routes that this radio shows instead, if the order has ended and its evacuation goes on.
    fn routes_in_place_of(&self, id: CommandId) -> Option<String> {
        let in_force = Vec::from_iter(self.replica.routes().in_force(id));
        let shown = self.command_names(in_force.iter().copied().filter(|&route| self.own.inbox.has(route)));
        (!shown.is_empty() && !in_force.contains(&id)).then(|| shown.join(" or "))
    }

    pub(super) fn note_of_end(&self, id: CommandId) -> Option<String> {
        if let Some(routes) = self.routes_in_place_of(id) {
            return Some(format!("The route has changed. Follow {routes}, and answer that too."));
        }
        let (id, entry, body) = self.in_full(id)?;
        let note = match self.describe(id, entry, body).state {
            CommandState::Standing => return None,
            CommandState::Cancelled => "This order has been cancelled.",
            CommandState::Expired => "This order has expired.",
            CommandState::Replaced => "The route has changed. Answer the new one too when it reaches this radio.",
        };
        Some(note.to_owned())
    }
}
