//! Saves a handset's answers to orders.

use echelon_api::{Answer, ApiError, Command, ErrorCode, NewAnswer, Request, RollCallQuery};
use echelon_daemon::CallError;

use super::errands::Attempt;
use crate::node::ask;
use crate::words;

pub async fn save(order: &Command, reply: Answer, attempt: &Attempt<'_>) -> Result<(), CallError> {
    let (node, id, number) = (&attempt.gateway.node, order.id.clone(), words::number(order));
    // Nothing dates the node's answer. It may have been given while the gateway was down, or after a backup of the gateway's disk.
    if attempt.waiting.is_from_disk {
        if attempt.gateway.uplink.errands.is_followed(attempt.waiting) {
            return Ok(());
        }
        let query = RollCallQuery { names: Some(true), ..RollCallQuery::default() };
        let roll_call = ask!(node, Request::RollCall { id: id.clone(), query } => RollCall)?;
        let (own, other, those_who_differ) = match reply {
            Answer::Accepted => ("ACCEPT", "UNABLE", roll_call.unable),
            Answer::Unable => ("UNABLE", "ACCEPTED", roll_call.accepted_names.unwrap_or_default()),
        };
        if those_who_differ.contains(&attempt.device) {
            attempt.say(format!(
                "NOT SENT: your {own} for order {number} waited through a restart, and {other} stands. Answer again."
            ));
            return Ok(());
        }
        // A radio that is cut off may stay stale, and those in reach must hear an UNABLE.
        if roll_call.stale && reply == Answer::Accepted {
            return Err(CallError::Refused(ApiError::new(ErrorCode::CatchingUp, "the radio has yet to catch up")));
        }
    }
    node.call(Request::Answer { id, answer: NewAnswer { reply }, key: Some(attempt.waiting.key.clone()) }).await?;
    let word = if reply == Answer::Accepted { "ACCEPTED" } else { "UNABLE" };
    attempt.say(format!("Saved on the radio: {word} for order {number}."));
    Ok(())
}
