//! Saves a handset's answers to orders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use echelon_api::{
    Answer, ApiError, Command, CommandsQuery, CursorQuery, ErrorCode, NewAnswer, Request, RollCallQuery, Stale,
    Tallies, Tally,
};
use echelon_daemon::CallError;
use tokio::sync::watch::Sender;
use tokio::time::sleep;

use super::errands::Attempt;
use crate::feeds::{or_pause, publish};
use crate::node::{HOLD_S, Node, ask};
use crate::server::Gateway;
use crate::words;

/// The revisions change with every position, so they are not read more often than this.
const PAUSE: Duration = Duration::from_millis(200);

/// The orders that the device was last known to have accepted, through whichever interface. Nothing dates the node's answer, so
/// only this shows that an UNABLE on the gateway's disk was given after it.
/// With them are the versions of those answers, where this run has read one since it last saved an answer.
pub struct Accepted(pub Sender<BTreeSet<String>>, pub Sender<BTreeMap<String, u32>>);

impl Accepted {
    pub fn version(&self, order: &str) -> Option<u32> {
        self.1.borrow().get(order).copied()
    }

    pub async fn follow(&self, gateway: &Gateway) {
        let (mut seen, mut after) = (None, None);
        while gateway.is_device() {
            let query = CursorQuery { after: after.take(), wait: Some(HOLD_S) };
            let revisions = ask!(gateway.node, Request::Revisions(query) => Revisions);
            let Some(revisions) = or_pause(revisions).await else { continue };
            let revision = Some((revisions.boot, revisions.roll_calls));
            if revision == seen || or_pause(self.read(gateway).await).await == Some(true) {
                (seen, after) = (revision, Some(revisions.next));
            }
            sleep(PAUSE).await;
        }
    }

    /// Returns false if the gateway saved an answer meanwhile, which the list may lack.
    async fn read(&self, gateway: &Gateway) -> Result<bool, CallError> {
        let changes = self.0.subscribe();
        let Tallies { tallies, stale, duty_version, .. } = tallies(&gateway.node).await?;
        publish(&gateway.uplink.duty_version, duty_version);
        if changes.has_changed().unwrap_or(true) {
            return Ok(false);
        }
        let versions = tallies.iter().filter_map(|tally| Some((tally.command.id.clone(), tally.answer_version?)));
        // An old disk has yet to get its later answers back, which would pass for new ones.
        self.1.send_replace(versions.filter(|_| !stale).collect());
        let mut known = self.0.borrow().clone();
        known.retain(|id| gateway.feeds.orders.borrow().find(id).is_some());
        for Tally { command, accepted, unable, .. } in tallies {
            if accepted > 0 {
                known.insert(command.id);
            } else if unable > 0 {
                known.remove(&command.id);
            }
        }
        publish(&self.0, known);
        Ok(true)
    }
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
        Answer::Safe => ("SAFE", "another answer", "SAFE"),
    };
    let refuse = || {
        attempt.say(format!(
            "NOT SENT: your {own} for order {number} had to wait, and {other} stands, which may be newer. Answer again."
        ));
        Ok(())
    };
    if awaits_entry(gateway, &order.id).await? {
        return Err(CallError::Refused(ApiError::new(
            ErrorCode::CatchingUp,
            "the radio is still getting earlier orders",
        )));
    }
    let (text, loss) = reason.map(super::shortened).unzip();
    // The node's answer may have been given while this one waited, or after a backup of the gateway's disk.
    if waiting.has_waited() {
        let AtNode { differs, is_less_than_safe, is_stale, reason } = at_node(order, reply, attempt).await?;
        if gateway.uplink.errands.is_followed(waiting) {
            return Ok(());
        }
        let differs = differs || (reply == Answer::Safe && is_less_than_safe);
        if differs && !is_newer_than_other(order, reply, attempt).await? {
            return refuse();
        }
        if !differs
            && let Some(reason) = reason.filter(|reason| Some(reason.trim()) != text.as_deref().map(str::trim))
            && !is_unchanged(versions(order, attempt).await?)
        {
            attempt.say(format!(
                "NOT SENT: your {own} for order {number} had to wait. The same answer stands, with a reason that may be newer: \
                 \"{reason}\". To change that, answer again."
            ));
            return Ok(());
        }
        // A radio that is cut off may stay stale, and those in reach must hear an UNABLE.
        if is_stale && waiting.is_from_disk && reply != Answer::Unable {
            return Err(CallError::Refused(ApiError::new(ErrorCode::CatchingUp, "the radio has yet to catch up")));
        }
    }
    let (id, key) = (order.id.clone(), Some(waiting.key.clone()));
    gateway
        .node
        .call(Request::Answer { id, answer: NewAnswer { reply, text, people: None, given: None }, key })
        .await?;
    // Its key saves nothing if it was saved before, and has been replaced.
    if waiting.has_waited() && at_node(order, reply, attempt).await?.differs {
        return refuse();
    }
    gateway.uplink.accepted.0.send_modify(|accepted| {
        _ = if reply == Answer::Unable { accepted.remove(&order.id) } else { accepted.insert(order.id.clone()) }
    });
    gateway.uplink.accepted.1.send_modify(|versions| _ = versions.remove(&order.id));
    // An UNABLE may follow at once, and needs this answer's version. If the read fails, it goes without.
    _ = gateway.uplink.accepted.read(gateway).await;
    attempt.say(format!("Saved on the radio: {saved} for order {number}.{}", loss.unwrap_or_default()));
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

/// That of the node's answer when this one came, and now.
async fn versions(order: &Command, attempt: &Attempt<'_>) -> Result<Option<(u32, u32)>, CallError> {
    let tally = tallies(&attempt.gateway.node).await?.tallies.into_iter().find(|tally| tally.command.id == order.id);
    Ok(attempt.waiting.follows_version.zip(tally.and_then(|tally| tally.answer_version)))
}

fn is_unchanged(versions: Option<(u32, u32)>) -> bool {
    versions.is_some_and(|(then, now)| then == now)
}

/// Whether an answer that has waited was given after the other one, which stands at the node. In doubt, command must not count on
/// a crew that may be unable.
async fn is_newer_than_other(order: &Command, reply: Answer, attempt: &Attempt<'_>) -> Result<bool, CallError> {
    let (waiting, versions) = (attempt.waiting, versions(order, attempt).await?);
    Ok(match reply {
        Answer::Accepted | Answer::Safe => !waiting.is_from_disk && is_unchanged(versions),
        // One step is no new answer, as a radio takes that by itself to overrule a lost disk.
        Answer::Unable => waiting.follows_accept && versions.is_none_or(|(then, now)| now.saturating_sub(then) < 2),
    })
}

/// What stands at the node.
struct AtNode {
    /// Whether that is the other answer.
    differs: bool,
    /// Whether its holder has accepted the order, and does not count as safe.
    is_less_than_safe: bool,
    reason: Option<String>,
    is_stale: bool,
}

async fn at_node(order: &Command, reply: Answer, attempt: &Attempt<'_>) -> Result<AtNode, CallError> {
    let query = RollCallQuery { names: Some(true), own: Some(true), ..RollCallQuery::default() };
    let roll_call = ask!(attempt.gateway.node, Request::RollCall { id: order.id.clone(), query } => RollCall)?;
    let is_less_than_safe = roll_call.accepted > roll_call.safe.unwrap_or(0);
    let those_who_differ = match reply {
        Answer::Accepted | Answer::Safe => roll_call.unable,
        Answer::Unable => roll_call.accepted_names.unwrap_or_default(),
    };
    let reason = roll_call.reasons.get(&attempt.device).cloned();
    Ok(AtNode {
        differs: those_who_differ.contains(&attempt.device),
        is_less_than_safe,
        reason,
        is_stale: roll_call.stale,
    })
}
