//! Parsers for arguments.

use std::ffi::OsString;
use std::fmt::Display;
use std::net::SocketAddr;
use std::str::FromStr;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use echelon_api::Position;
use serde::de::DeserializeOwned;

/// The id of the argument that takes a person's own words.
pub const TEXT_ID: &str = "words";
/// Goes before a word that clap must not take for an option. No argument of a program can have it.
pub const NO_OPTION: &str = "\0";

/// An address at which a node can listen.
pub fn listening(text: &str) -> Result<SocketAddr, String> {
    echelon_incident::address::check(text.parse::<SocketAddr>().map_err(|error| error.to_string())?)
}

/// Whether it starts with a hyphen, but can't be an option of the verb, even a mistyped one.
fn is_text(verb: &clap::Command, word: &str) -> bool {
    let name = word.trim_start_matches('-').split(['=', ' ']).next().unwrap_or_default();
    let is_named = name != "help" && verb.get_arguments().any(|option| option.get_long() == Some(name));
    let is_option =
        name.starts_with(char::is_alphabetic) && (word.starts_with("--") || word.chars().count() == 2 || is_named);
    word.starts_with('-') && !["-", "--"].contains(&word) && !is_option
}

/// Keeps clap from taking a text such as `-10 C` for an option. With its own setting, it would take options for text.
pub fn marking_texts(cli: fn() -> clap::Command, arguments: Vec<OsString>) -> Vec<OsString> {
    let is_in_doubt = |word: &OsString| word.to_str().is_some_and(|word| is_text(&clap::Command::default(), word));
    let verb = arguments.get(1).filter(|_| arguments.iter().any(is_in_doubt));
    let Some(mut verb) = verb.and_then(|name| cli().find_subcommand(name).cloned()) else { return arguments };
    verb.build();
    let wants_value = |word: &OsString| {
        let name = word.to_str().and_then(|word| word.strip_prefix("--"));
        name.is_some()
            && verb
                .get_arguments()
                .any(|it| it.get_long() == name && it.get_action().takes_values() && !it.is_require_equals_set())
    };
    let text_at = verb.get_positionals().position(|argument| argument.get_id() == TEXT_ID);
    let (mut marked, mut rest, mut positionals) = (arguments[..2].to_vec(), arguments[2..].iter().peekable(), 0);
    while let Some(word) = rest.next() {
        let is_text = |word: &&OsString| word.to_str().is_some_and(|word| is_text(&verb, word));
        let is_plain = |word: &&OsString| !word.as_encoded_bytes().starts_with(b"-");
        if word == "--" {
            marked.extend([word].into_iter().chain(rest.by_ref()).cloned());
        } else if wants_value(word) {
            let value = rest.next_if(|value| is_text(value) || is_plain(value));
            marked
                .push(value.map_or(word.clone(), |value| OsString::from_iter([word.as_os_str(), "=".as_ref(), value])));
        } else if is_text(&word) && text_at.is_some_and(|at| positionals >= at) {
            marked.push(OsString::from_iter([NO_OPTION.as_ref(), word.as_os_str()]));
        } else {
            positionals += usize::from(is_plain(&word));
            marked.push(word.clone());
        }
    }
    marked
}

/// `--wait` takes a value only after `=`, or it would take the id or the text that follows it. This lets its values follow a space.
pub fn joining_wait(mut arguments: Vec<OsString>) -> Vec<OsString> {
    let mut pairs = arguments.windows(2).take_while(|pair| pair[0] != "--");
    let is_for_order = arguments.get(1).is_some_and(|verb| verb == "order" || verb == "orders");
    if let Some(at) = pairs
        .position(|pair| ["applied", "accepted", "safe"].iter().any(|&until| pair == ["--wait", until]))
        .filter(|_| is_for_order)
    {
        let value = arguments.remove(at + 1);
        arguments[at].extend(["=".into(), value]);
    }
    arguments
}

/// HTTP can't tell a blank key from none.
pub fn key(text: &str) -> Result<String, String> {
    let refusal = "a blank key would not make this safe to repeat; give one, or leave the option out";
    if text.trim().is_empty() { Err(refusal.to_owned()) } else { Ok(text.to_owned()) }
}

/// One of `words`, as the API spells the variants of `T`.
pub fn one_of<T>(words: &[&'static str]) -> impl TypedValueParser<Value = T> + use<T>
where
    T: DeserializeOwned + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(words).try_map(|word| serde_json::from_value(word.into()))
}

pub fn named<T: FromStr<Err: Display>>(text: &str) -> Result<(String, T), String> {
    let (name, value) = text.rsplit_once('=').ok_or("give a name, `=` and a value")?;
    Ok((name.to_owned(), value.parse().map_err(|error| format!("{value:?}: {error}"))?))
}

/// JSON has no way to write the numbers that this refuses.
pub fn finite(text: &str) -> Result<f64, String> {
    text.trim()
        .parse()
        .ok()
        .filter(|number: &f64| number.is_finite())
        .ok_or_else(|| format!("{text:?} is not a number"))
}

/// What a sensor gave, which may be `nan` or `inf`. With `is_excused`, whatever is no number at all counts as `nan`.
fn measured(text: &str, is_excused: bool) -> Result<f64, String> {
    text.trim().parse().ok().or(is_excused.then_some(f64::NAN)).ok_or_else(|| format!("{text:?} is not a number"))
}

pub fn reading(text: &str, is_excused: bool) -> Result<(String, f64), String> {
    let (name, value) =
        named::<String>(text).or_else(|why| if is_excused { Ok((text.into(), String::new())) } else { Err(why) })?;
    Ok((name, measured(&value, is_excused)?))
}

pub fn position(text: &str, is_excused: bool) -> Result<Position, String> {
    let parts = text.split_once(',').or(is_excused.then_some(("", "")));
    let (lat, lon) = parts.ok_or("give degrees of latitude and longitude, such as 39.1,-120.9")?;
    Ok(Position { lat: measured(lat, is_excused)?, lon: measured(lon, is_excused)? })
}
