//! Saves a handset's answers to orders. The node refuses one that has been overtaken, by what the gateway tells it of the answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use echelon_api::{
    Answer, ApiError, Command, CommandsQuery, CursorQuery, ErrorCode, Given, NewAnswer, Request, RollCall,
    RollCallQuery, Stale, Tallies,
};
use echelon_daemon::CallError;
use tokio::sync::watch::Sender;
use tokio::time::sleep;

use super::errands::{Attempt, Origin, Waiting};
use crate::feeds::{or_pause, publish};
use crate::node::{HOLD_S, Node, ask};
use crate::server::Gateway;
use crate::words;

/// The revisions change with every position, so they are not read more often than this.
const PAUSE: Duration = Duration::from_millis(200);

/// What a handset's next answer comes after.
#[derive(Default)]
pub struct Known {
    /// By order, its `answer_mark` as last read.
    marks: Sender<BTreeMap<String, String>>,
    /// The keys of the last answers, with their handsets.
    keys: Sender<VecDeque<(Option<String>, String)>>,
}

impl Known {
    /// For an answer that has just come, and is to have this key.
    pub fn note(&self, order: &str, handset: &Option<String>, key: &str, origin: &mut Origin) {
        // One that was held up on its way may be older than what has been read.
        origin.seen = self.marks.borrow().get(order).filter(|_| !origin.was_held_up()).cloned();
        self.keys.send_modify(|keys| {
            origin.follows = keys.iter().filter(|(by, _)| by == handset).map(|(_, key)| key.clone()).collect();
            keys.push_front((handset.clone(), key.to_owned()));
            keys.truncate(Given::FOLLOWS_MAX);
        });
    }

    pub async fn follow(&self, gateway: &Gateway) {
        let (mut seen, mut after) = (None, None);
        while gateway.is_device() {
            let query = CursorQuery { after: after.take(), wait: Some(HOLD_S) };
            let revisions = ask!(gateway.node, Request::Revisions(query) => Revisions);
            let Some(revisions) = or_pause(revisions).await else { continue };
            let revision = Some((revisions.boot, revisions.roll_calls));
            if revision == seen || or_pause(self.read(gateway).await).await.is_some() {
                (seen, after) = (revision, Some(revisions.next));
            }
            sleep(PAUSE).await;
        }
    }

    async fn read(&self, gateway: &Gateway) -> Result<(), CallError> {
        let Tallies { tallies, duty_version, .. } = tallies(&gateway.node).await?;
        publish(&gateway.uplink.duty_version, duty_version);
        self.marks.send_replace(tallies.into_iter().filter_map(|it| Some((it.command.id, it.answer_mark?))).collect());
        Ok(())
    }
}

/// A clock that is slow looks the same as a delay, so only the arrival bounds the latest.
async fn given(node: &Node, waiting: &Waiting) -> Result<Given, CallError> {
    let (Waiting { heard_at, origin, .. }, least_age) = (waiting, waiting.heard_at.least_age());
    let uptime_ms = ask!(node, Request::Status => Status)?.uptime_ms;
    let most_age = heard_at.is_surely_within(Duration::MAX).then(|| heard_at.least_age() + origin.delay);
    let Origin { position, seen, follows, .. } = origin.clone();
    Ok(Given { waited: waiting.has_waited(), position, seen, follows, ..Given::dated(uptime_ms, least_age, most_age) })
}

pub async fn save(
    order: &Command,
    reply: Answer,
    reason: Option<String>,
    attempt: &Attempt<'_>,
) -> Result<(), CallError> {
    let (gateway, waiting, number) = (attempt.gateway, attempt.waiting, words::number(order));
    let (own, other, saved) = match reply {
        Answer::Accepted => ("ACCEPT", "UNABLE", "ACCEPTED"),
        Answer::Unable => ("UNABLE", "ACCEPTED", "UNABLE"),
        Answer::Safe => ("SAFE", "UNABLE", "SAFE"),
    };
    let refuse = |why: &str| {
        attempt.say(format!("NOT SENT: your {own} for order {number}: {why}."));
        Ok(())
    };
    let wait = |why| Err(CallError::Refused(ApiError::new(ErrorCode::CatchingUp, why)));
    if awaits_entry(gateway, &order.id).await? {
        return wait("the radio is still getting earlier orders");
    }
    if waiting.has_waited() {
        let is_stale = own_roll_call(order, &gateway.node).await?.stale;
        if gateway.uplink.errands.is_followed(waiting) {
            return Ok(());
        }
        // An old disk has yet to get its later answers back. But a radio that is cut off may stay stale, and those in reach must hear an UNABLE.
        if is_stale && waiting.is_from_disk && reply != Answer::Unable {
            return wait("the radio has yet to catch up");
        }
    }
    let (text, loss) = reason.map(super::shortened).unzip();
    let answer = NewAnswer { reply, text, people: None, given: Some(given(&gateway.node, waiting).await?) };
    let request = Request::Answer { id: order.id.clone(), answer, key: Some(waiting.key.clone()) };
    let answered = match ask!(gateway.node, request => Answered) {
        Err(CallError::Refused(refusal)) if refusal.code == ErrorCode::Overtaken => {
            return refuse(&words::with_numbers(&refusal.message, &gateway.feeds.orders.borrow()));
        }
        outcome => outcome?,
    };
    // Its key saves nothing if it was saved before, and it may have been replaced since.
    if waiting.has_waited() && is_contradicted(own_roll_call(order, &gateway.node).await?, reply, &attempt.device) {
        return refuse(&format!("it had to wait, and {other} stands, which may be newer. Answer again"));
    }
    let note = answered.note.map(|note| format!(" {}", words::with_numbers(&note, &gateway.feeds.orders.borrow())));
    let more = [loss.unwrap_or_default(), &note.unwrap_or_default()].concat();
    attempt.say(format!("Saved on the radio: {saved} for order {number}.{more}"));
    Ok(())
}

/// The node takes no answer to an evacuation that is only among its alerts.
async fn awaits_entry(gateway: &Gateway, id: &str) -> Result<bool, CallError> {
    let (is_early, after) = {
        let book = gateway.feeds.orders.borrow();
        (book.find(id).is_some_and(|order| order.is_early), book.after.clone())
    };
    let query = CursorQuery { after, wait: None };
    Ok(is_early && ask!(gateway.node, Request::Inbox(query) => Inbox)?.alerts.iter().any(|alert| alert.id == id))
}

pub async fn tallies(node: &Node) -> Result<Tallies, CallError> {
    let query = CommandsQuery { unit: None, state: None, stale: Some(Stale::Ok) };
    ask!(node, Request::Tallies(query) => Tallies)
}

async fn own_roll_call(order: &Command, node: &Node) -> Result<RollCall, CallError> {
    let query = RollCallQuery { names: Some(true), own: Some(true), ..RollCallQuery::default() };
    ask!(node, Request::RollCall { id: order.id.clone(), query } => RollCall)
}

fn is_contradicted(roll_call: RollCall, reply: Answer, device: &String) -> bool {
    match reply {
        Answer::Accepted | Answer::Safe => roll_call.unable.contains(device),
        Answer::Unable => roll_call.accepted_names.unwrap_or_default().contains(device),
    }
}
