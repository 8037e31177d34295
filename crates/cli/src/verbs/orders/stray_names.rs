//! An order's words need no quotes, so a target that lacks its `--and` would pass for them, and be left out.

use anyhow::{Result, bail};
use echelon_api::{CommandKind, ErrorCode, NewCommand, Request};
use echelon_daemon::CallError;
use echelon_incident::name;

use crate::session::Session;

/// No failure to find out holds up an order.
fn is_name(session: &Session, word: &str) -> bool {
    match session.try_call(Request::Preview(NewCommand::new(CommandKind::Notice, word, String::new()))) {
        Ok(_) => true,
        Err(CallError::Refused(refusal)) => matches!(refusal.code, ErrorCode::Forbidden | ErrorCode::Conflict),
        Err(_) => false,
    }
}

fn pieces_of(words: &[String]) -> Vec<&str> {
    let pieces = words.iter().flat_map(|word| word.split(',')).map(str::trim);
    pieces.filter(|&piece| is_piece(piece)).collect()
}

fn is_piece(piece: &str) -> bool {
    !piece.is_empty() && piece != "and"
}

/// `words` are the arguments of which the command's text was made.
pub fn refuse(session: &Session, command: &NewCommand, words: &[String]) -> Result<()> {
    let is_name = |word: &&str| is_name(session, word);
    let pieces = pieces_of(words);
    let Some(&first) = pieces.first() else { return Ok(()) };
    let has_quotes = words.iter().any(|word| word.contains(' '));
    // A name may have spaces.
    let beginnings = (1..=pieces.len()).map(|count| pieces[..count].join(" "));
    let beginnings = Vec::from_iter(beginnings.take_while(|words| words.len() <= name::BYTES_MAX));
    let stray = if pieces.iter().all(is_name) {
        Some(first)
    } else if let [quoted] = words {
        let mut parts = quoted.split([' ', ',']).filter(|&part| is_piece(part));
        parts.clone().next().filter(|_| parts.all(|part| is_name(&part)))
    } else if has_quotes {
        words
            .iter()
            .map(|word| pieces_of(std::slice::from_ref(word)))
            .find(|pieces| !pieces.is_empty() && pieces.iter().all(is_name))
            .map(|pieces| pieces[0])
    } else {
        beginnings.iter().map(String::as_str).chain([command.text.as_str()]).find(is_name)
    };
    let Some(name) = stray else { return Ok(()) };
    bail!(
        "no order was given, as {name:?} is the name of a unit or a device. If the order is for it too, write --and {name:?}. \
         If it is part of what the order says, put all the words in one pair of quotes, and end them with a full stop"
    )
}
