//! Parsers for arguments.

use std::fmt::Display;
use std::str::FromStr;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use echelon_api::Position;
use serde::de::DeserializeOwned;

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
