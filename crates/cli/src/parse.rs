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

pub fn reading(text: &str) -> Result<(String, f64), String> {
    let (name, value) = named::<String>(text)?;
    Ok((name, finite(&value)?))
}

pub fn position(text: &str) -> Result<Position, String> {
    let (lat, lon) = text.split_once(',').ok_or("give degrees of latitude and longitude, such as 39.1,-120.9")?;
    Ok(Position { lat: finite(lat)?, lon: finite(lon)? })
}
