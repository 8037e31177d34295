//! An order's words need no quotes, so a target that lacks its `--and` would pass for them, and be left out.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use echelon_api::{CommandKind, ErrorCode, NewCommand, Request};
use echelon_daemon::CallError;
use echelon_incident::name;

use crate::parse::TEXT_ID;
use crate::session::Session;

/// Whether an option stands among the words. It adds no argument, and must be read before the words are taken.
pub struct Layout {
    is_split: bool,
}

impl clap::FromArgMatches for Layout {
    fn from_arg_matches(matches: &clap::ArgMatches) -> Result<Self, clap::Error> {
        let places = Vec::from_iter(matches.indices_of(TEXT_ID).into_iter().flatten());
        Ok(Self { is_split: places.windows(2).any(|pair| pair[0] + 1 != pair[1]) })
    }

    fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|layout| *self = layout)
    }
}

impl clap::Args for Layout {
    fn augment_args(verb: clap::Command) -> clap::Command {
        verb
    }

    fn augment_args_for_update(verb: clap::Command) -> clap::Command {
        verb
    }
}

/// A word processor makes dashes of an option's hyphens.
fn pasted_option(word: &str) -> Option<&str> {
    let name = word.trim_start_matches(|sign| matches!(sign, '-' | '\u{2010}'..='\u{2015}' | '\u{2212}'));
    let has_dash = !word[..word.len() - name.len()].is_ascii();
    (has_dash && name.starts_with(char::is_alphabetic) && !name.contains(' ')).then_some(name)
}

/// For words that were probably meant as part of an option, whether or not the node knows them as names.
pub fn refuse_misplaced(layout: &Layout, words: &[String]) -> Result<()> {
    if layout.is_split {
        bail!(
            "no order was given, as an option stands in the middle of its words. If the later ones are targets, \
             write --and before each. If they are part of what the order says, put all the words in one pair of quotes"
        );
    }
    let Some(name) = words.iter().find_map(|word| pasted_option(word)) else { return Ok(()) };
    bail!(
        "no order was given, as {name:?} has a dash before it. If it is an option, write --{name}. \
         If it is part of what the order says, put a space after the dash"
    )
}

/// A shell makes several words of `--area zones/*.geojson`, and all but the first would pass for the order's.
pub fn refuse_more_areas(words: &[String]) -> Result<()> {
    let is_file = |word: &&String| {
        let path = std::path::Path::new(word);
        let is_named_so = |end: &std::ffi::OsStr| ["geojson", "json"].iter().any(|it| end.eq_ignore_ascii_case(it));
        path.is_file() || (!word.contains(' ') && path.extension().is_some_and(is_named_so))
    };
    let Some(file) = words.iter().find(is_file) else { return Ok(()) };
    bail!(
        "no order was given, as {file:?} looks like another file, and --area takes one. Give an order for each, or put the zones in one \
         file. If it is part of what the order says, put all the words in one pair of quotes, and end them with a full stop"
    )
}

/// No failure to find out holds up an order.
fn is_name(session: &Session, word: &str) -> bool {
    match session.try_call(Request::Preview(NewCommand::new(CommandKind::Notice, word, String::new()))) {
        Ok(_) => true,
        Err(CallError::Refused(refusal)) => matches!(refusal.code, ErrorCode::Forbidden | ErrorCode::Conflict),
        Err(_) => false,
    }
}

fn pieces_of(words: &[String]) -> Vec<&str> {
    let pieces = words.iter().flat_map(|word| word.split([',', ';'])).map(str::trim);
    pieces.filter(|&piece| is_piece(piece)).collect()
}

fn is_piece(piece: &str) -> bool {
    !["", "and", "+", "&"].iter().any(|joint| piece.eq_ignore_ascii_case(joint))
}

/// `words` are the arguments of which the command's text was made.
pub fn refuse(session: &Session, command: &NewCommand, words: &[String]) -> Result<()> {
    let is_name = |word: &&str| is_name(session, word);
    let pieces = pieces_of(words);
    let Some(&first) = pieces.first() else { return Ok(()) };
    let has_quotes = words.iter().any(|word| word.contains(' '));
    // A name may have spaces, and joints too.
    let as_typed = Vec::from_iter(words.iter().map(String::as_str).skip_while(|word| !is_piece(word)));
    let beginnings = [&pieces, &as_typed].map(|parts| {
        let all = (1..=parts.len()).map(|count| parts[..count].join(" ").trim_end_matches([',', ';']).to_owned());
        all.take_while(|words| words.len() <= name::BYTES_MAX)
    });
    let beginnings = BTreeSet::from_iter(beginnings.into_iter().flatten());
    let stray = if pieces.iter().all(is_name) {
        Some(first)
    } else if let [quoted] = words {
        let mut parts = quoted.split([' ', ',', ';']).filter(|&part| is_piece(part));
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
    if !command.replaces.is_empty() {
        bail!(
            "no order was given, as {name:?} is the name of a unit or a device, and a replacement takes no target. If it is part of \
             what the order says, put all the words in one pair of quotes, and end them with a full stop"
        );
    }
    bail!(
        "no order was given, as {name:?} is the name of a unit or a device. If the order is for it too, write --and {name:?}. \
         If it is part of what the order says, put all the words in one pair of quotes, and end them with a full stop"
    )
}
