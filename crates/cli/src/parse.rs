//! Parsers for arguments.

use std::ffi::OsString;
use std::fmt::Display;
use std::str::FromStr;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use echelon_api::Position;
use serde::de::DeserializeOwned;

/// The id of the argument that takes a person's own words.
pub const TEXT_ID: &str = "words";
/// Goes before a word that clap must not take for an option. No argument of a program can have it.
pub const NO_OPTION: &str = "\0";

/// Marks a text such as `-10 C`, if the verb takes one. With clap's own setting, the options after it would be text too.
pub fn marking_texts(cli: fn() -> clap::Command, arguments: Vec<OsString>) -> Vec<OsString> {
    let is_text = |word: &str| {
        let name = word.strip_prefix('-').and_then(|rest| rest.split('=').next()).unwrap_or_default();
        name.contains(char::is_whitespace) || name.starts_with(|first: char| first != '-' && !first.is_alphabetic())
    };
    let takes_text = || {
        arguments.get(1).and_then(|verb| cli().find_subcommand(verb).cloned()).is_some_and(|mut verb| {
            verb.build();
            verb.get_arguments().any(|argument| argument.get_id() == TEXT_ID)
        })
    };
    let mark = |word: &OsString| match word.to_str().filter(|word| is_text(word) && takes_text()) {
        Some(text) => format!("{NO_OPTION}{text}").into(),
        None => word.clone(),
    };
    arguments.iter().map(mark).collect()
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
