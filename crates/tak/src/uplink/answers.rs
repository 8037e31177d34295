//! Saves a handset's answers to orders.

use echelon_api::{Answer, ApiError, Command, ErrorCode, NewAnswer, Request, RollCallQuery};
use echelon_daemon::CallError;

use super::errands::Attempt;
use crate::node::ask;
use crate::words;

pub async fn save(order: &Command, reply: Answer, attempt: &Attempt<'_>) -> Result<(), CallError> {
    let (node, id, number) = (&attempt.gateway.node, order.id.clone(), words::number(order));
    // The gateway's disk may be a backup, and its ACCEPT older than an UNABLE that the node has or will get back.
    if attempt.waiting.is_from_disk && reply == Answer::Accepted {
        let roll_call = ask!(node, Request::RollCall { id: id.clone(), query: RollCallQuery::default() } => RollCall)?;
        if roll_call.unable.contains(&attempt.device) {
            attempt.say(format!(
                "NOT SENT: your ACCEPT for order {number} waited through a restart, and UNABLE stands. Answer again."
            ));
            return Ok(());
        }
        if roll_call.stale {
            return Err(CallError::Refused(ApiError::new(ErrorCode::CatchingUp, "the radio has yet to catch up")));
        }
    }
    node.call(Request::Answer { id, answer: NewAnswer { reply }, key: Some(attempt.waiting.key.clone()) }).await?;
    let word = if reply == Answer::Accepted { "ACCEPTED" } else { "UNABLE" };
    attempt.say(format!("Saved on the radio: {word} for order {number}."));
    Ok(())
}
