//! An event must not be refused for what a broken sensor made of its position or readings.

use echelon_api::{EventClass, NewEvent, Position, Readings, is_mayday_kind};
use serde_json::{Map, Value};

/// Reads a body that is not a valid event, if only its readings, its position or what it says of that position are at fault.
/// Whatever is not a number in the first two becomes NaN, which the node leaves out and reports. Telemetry is excused only for
/// what programs write for NaN and infinity, as anything else is its client's mistake.
pub fn event(body: &[u8]) -> Option<NewEvent> {
    let parse =
        |not_finite: &[u8]| serde_json::from_slice::<Map<String, Value>>(&without_bare_words(body, not_finite)).ok();
    let (mut fields, marked) = (parse(b"null")?, parse(b"[]")?);
    // What can't be read of a position's worth must not pass for nothing said, as that could spare the radio an order.
    let mut has_mistake = false;
    let mut is_unreadable = |name: &str, fits: fn(&Value) -> bool| {
        let odd = fields.get(name).is_some_and(|value| !fits(value)).then(|| fields.remove(name)).flatten();
        has_mistake |= odd.as_ref().is_some_and(|value| !value.is_null());
        odd.is_some() && !marked[name].is_null()
    };
    let (has_any_error, is_estimated) =
        (is_unreadable("error_m", Value::is_number), is_unreadable("estimated", Value::is_boolean));
    let is_undated = is_unreadable("uptime_ms", Value::is_u64) | is_unreadable("latest_uptime_ms", Value::is_u64);
    let [position, readings] = ["position", "readings"].map(|name| fields.remove(name).unwrap_or_default());
    let mut event: NewEvent = serde_json::from_value(fields.into()).ok()?;
    event.error_m = event.error_m.or(has_any_error.then_some(f64::INFINITY));
    event.estimated |= is_estimated;
    if is_undated {
        (event.uptime_ms, event.latest_uptime_ms) = (Some(0), None);
    }
    let is_critical = event.class == EventClass::Critical || event.kind.as_deref().is_some_and(is_mayday_kind);
    let extras = entries(&position).filter(|(name, _)| !["lat", "lon"].contains(&name.as_str()));
    let mut unknown: Vec<String> = extras.map(|(name, _)| format!("position.{name}")).collect();
    unknown.extend((!readings.is_null() && !readings.is_object()).then(|| "readings".to_owned()));
    let is_sound = !has_mistake
        && unknown.is_empty()
        && (position.is_null() || entries(&position).count() == 2)
        && entries(&position).chain(entries(&readings)).all(|(_, value)| value.is_number() || value.is_null());

    let number = |value: &Value| value.as_f64().unwrap_or(f64::NAN);
    let mut readings: Readings = entries(&readings).map(|(name, value)| (name.clone(), number(value))).collect();
    readings.extend(unknown.into_iter().map(|name| (name, f64::NAN)));
    let position =
        (!position.is_null()).then(|| Position { lat: number(&position["lat"]), lon: number(&position["lon"]) });
    (is_critical || is_sound).then_some(NewEvent { position, readings, ..event })
}

fn entries(value: &Value) -> impl Iterator<Item = (&String, &Value)> {
    value.as_object().into_iter().flatten()
}

/// Such as Python's `NaN`, `1e999`, and C's `-nan`, `-nan(ind)` and `1.#QNAN`.
fn is_not_finite(word: &str) -> bool {
    let number = word.split('(').next().and_then(|name| name.parse::<f64>().ok());
    number.is_some_and(|number| !number.is_finite()) || word.trim_start_matches(['+', '-']).starts_with("1.#")
}

/// Puts `not_finite` for each number that is not finite, and `[]`, which no field takes, for any other word that is not JSON.
/// Strings stay as they are.
fn without_bare_words(json: &[u8], not_finite: &[u8]) -> Vec<u8> {
    let is_in_word = |byte: &u8| !byte.is_ascii_whitespace() && !br#"{}[],:"\"#.contains(byte);
    let (mut out, mut is_in_string, mut is_escaped) = (Vec::new(), false, false);
    for token in json.chunk_by(|one, next| is_in_word(one) && is_in_word(next)) {
        let is_bare = !is_in_string && is_in_word(&token[0]) && serde_json::from_slice::<Value>(token).is_err();
        out.extend_from_slice(match is_bare {
            true if str::from_utf8(token).is_ok_and(is_not_finite) => not_finite,
            true => b"[]",
            false => token,
        });
        is_in_string ^= token == b"\"" && !is_escaped;
        is_escaped = token == b"\\" && !is_escaped;
    }
    out
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_that_is_not_finite_costs_only_itself_and_text_stays_as_it_is() {
        for class in ["critical", "telemetry"] {
            for wild in [
                "NaN",
                "-nan",
                "Infinity",
                "-inf",
                "1e999",
                "null",
                "-nan(ind)",
                "nan(0x7f_f)",
                "1.#QNAN",
                "-1.#IND00",
                "+Inf",
            ] {
                let body = format!(
                    r#"{{"class": "{class}", "text": "a \" NaN \\", "position": {{"lat": {wild}, "lon": 2}},
                        "readings": {{"wind_kph":{wild},"battery_pct":7e0}}}}"#
                );
                let event = event(body.as_bytes()).expect(&body);
                assert!(event.position.unwrap().lat.is_nan() && event.readings["wind_kph"].is_nan());
                assert_eq!((event.readings["battery_pct"], event.text.unwrap().as_str()), (7.0, r#"a " NaN \"#));
            }
        }
    }

    #[test]
    fn what_cannot_be_read_of_a_positions_worth_counts_as_the_worst() {
        let of = |class: &str, field: &str| event(format!(r#"{{"class": "{class}", {field}}}"#).as_bytes());
        for (class, wild) in
            [("telemetry", "Infinity"), ("telemetry", "NaN"), ("critical", "-nan"), ("critical", "\"?\"")]
        {
            let with = |name: &str| of(class, &format!(r#""{name}": {wild}"#)).expect(name);
            assert_eq!(with("error_m").error_m, Some(f64::INFINITY), "bug 3326");
            assert!(with("estimated").estimated);
            assert_eq!([with("uptime_ms").uptime_ms, with("latest_uptime_ms").uptime_ms], [Some(0); 2]);
        }
        assert_eq!(of("telemetry", r#""error_m": "?""#), None);
        let nulls = r#""error_m": null, "estimated": null, "uptime_ms": null, "latest_uptime_ms": null"#;
        assert_eq!(of("telemetry", nulls), Some(NewEvent::new(EventClass::Telemetry)));
    }

    #[test]
    fn a_mistake_refuses_telemetry_and_is_reported_of_a_mayday() {
        for (fields, name) in [
            (r#""readings": [1]"#, "readings"),
            (r#""position": {"x": 1}"#, "position.x"),
            (r#""readings": {"wind_kph": n/a}"#, "wind_kph"),
        ] {
            let of = |class| event(format!(r#"{{"class": "{class}", {fields}}}"#).as_bytes());
            assert_eq!(of("telemetry"), None);
            assert!(of("critical").unwrap().readings.contains_key(name));
        }
        assert_eq!(event(br#"{"class": "critical", "kind": mayday}"#), None);
    }
}
