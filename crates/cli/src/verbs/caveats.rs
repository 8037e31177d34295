//! What a reader must know before trusting what a node has said.

use anyhow::Result;
use echelon_api::{NodeState, Partial, Status};

use crate::output::{command, line};

pub const ORDERS_MAY_BE_MISSING: &str = ", so the newest orders and cancellations may be missing.";

pub fn warn_if_stale(stale: bool, unheard: &[String]) -> Result<()> {
    if stale || !unheard.is_empty() {
        line(format_args!("STALE: {}, so its picture may be old or incomplete.", why_stale(unheard)))?;
    }
    Ok(())
}

/// For the logs, whose pages don't say so themselves.
pub fn warn_if_node_is_stale(status: &Status) -> Result<()> {
    warn_if_stale(status.state == NodeState::CatchingUp, &status.unheard)
}

/// Says what a list of `things` may lack. `status` has named the units above that are out of reach.
pub fn warn_if_partial(partial: Option<&Partial>, things: &str, status: Option<&Status>) -> Result<()> {
    let Some(Partial { whole_on, out_of_reach, behind, absent }) = partial else { return Ok(()) };
    if let Some(unit) = whole_on {
        line(format_args!("PARTIAL: this node holds only some of these {things}; ask {unit}."))?;
    }
    let is_new = |unit: &&str| !status.is_some_and(|status| unreached(status).any(|above| above == *unit));
    let units = Vec::from_iter(out_of_reach.iter().map(String::as_str).filter(is_new));
    if !units.is_empty() {
        line(format_args!(
            "PARTIAL: this node can't reach {}, whose newest {things} would not be here.",
            units.join(", ")
        ))?;
    }
    if !behind.is_empty() {
        line(format_args!(
            "PARTIAL: this node is still catching up with {}, so more {things} may come.",
            behind.join(", ")
        ))?;
    }
    if *absent > 0 {
        line(format_args!("Devices out of contact, whose newest {things} would not be here: {absent}."))?;
    }
    Ok(())
}

/// The words that limit a sentence to the unit that a reply names, if that is not the whole incident.
pub fn within(word: &str, unit: &str) -> String {
    if unit == "ic" { String::new() } else { format!(" {word} {unit}") }
}

pub fn warn_if_rewound(is_rewound: bool) -> Result<()> {
    if is_rewound {
        line(
            "REWOUND: this node has an older or a new disk, so the list goes back, and may repeat what you have seen.",
        )?;
    }
    Ok(())
}

pub fn why_stale(unheard: &[String]) -> String {
    match unheard {
        [] => "this node is still catching up".to_owned(),
        _ => format!("this node has not heard from {} since it started", unheard.join(", ")),
    }
}

/// Whether news from some unit above can't reach the node, nor its own get there.
fn is_isolated(status: &Status) -> bool {
    status.revoked || unreached(status).next().is_some()
}

/// `meaning` ends the sentence: what follows for the reader.
pub fn warn_if_isolated(status: &Status, meaning: &str) -> Result<()> {
    if status.cannot_save {
        line("DISK FAILING: this node may refuse any write, even a mayday. It shows orders, but confirms none.")?;
    }
    if status.revoked {
        line("REVOKED: this radio has been revoked or replaced. It can't send a mayday or get an order; use another.")
    } else if is_isolated(status) {
        line(format_args!("CUT OFF from {}{meaning}", Vec::from_iter(unreached(status)).join(", ")))
    } else {
        Ok(())
    }
}

fn unreached(status: &Status) -> impl Iterator<Item = &str> {
    status.chain.iter().filter(|above| !above.in_reach).map(|above| &*above.unit)
}

/// A post says so itself, in a doubt.
pub fn warn_of_silent_post(status: &Status) -> Result<()> {
    let post = |in_reach| status.posts.iter().find(|post| post.in_reach == in_reach && post.unit != status.node);
    let (Some(silent), Some(other)) = (post(false), post(true)) else { return Ok(()) };
    line(format_args!("ONE POST: {} is silent, and {} is in reach.", silent.unit, other.unit))
}

pub fn warn_of_stranger(status: &Status) -> Result<()> {
    let (Some(own), Some(other)) = (&status.parent, &status.stranger) else { return Ok(()) };
    let join = command(&["move", other, "--node", &status.node])?;
    line(format_args!("OTHER CREW: this radio can't hear {own}, only {other}. If you have joined them: {join}"))
}

pub fn ask_holder(status: &Status) -> Result<()> {
    if let (Some(own), Some(other)) = (&status.parent, &status.maybe_crew) {
        let [stay, join] = [own, other].map(|crew| command(&["move", crew, "--node", &status.node]));
        let doubt = format!("this radio can't tell whether its last move was to {own} or to {other}");
        line(format_args!("WHICH CREW: {doubt}. Ask your crew boss, then run {} or {}", stay?, join?))?;
    }
    if status.maybe_capabilities.is_some() {
        line("CHECK CAPABILITIES: this radio can't tell which of two lists was set last. Set them again.")?;
    }
    Ok(())
}

pub fn warn_of_clashes(status: &Status) -> Result<()> {
    status.clashes.iter().try_for_each(|name| {
        line(format_args!(
            "ALARM: {name} runs on two radios at once, so its position and answers may be either one's. \
             Switch one off, and give it a name of its own with `echelon enrol`."
        ))
    })
}
