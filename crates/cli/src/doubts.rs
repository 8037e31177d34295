//! Finds the doubts of any reply, wherever in it they are, so that no verb can leave one out.

use anyhow::Result;
use echelon_api::Doubt;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The fields that name a row, best first.
const NAMED_BY: [&str; 3] = ["id", "device", "unit"];

/// A line for each.
pub fn of(reply: &impl Serialize) -> Result<Vec<String>> {
    Ok(sentences(&serde_json::to_value(reply)?))
}

fn sentences(value: &Value) -> Vec<String> {
    match value {
        Value::Array(rows) => rows.iter().flat_map(sentences).collect(),
        Value::Object(fields) => {
            let name = NAMED_BY.iter().find_map(|&field| fields.get(field)?.as_str());
            let about = name.map(|name| format!(" about {name}")).unwrap_or_default();
            // A catalogue may have a reading or a capability of this name, which is a number.
            let doubts = fields.get("doubts").and_then(Value::as_array).into_iter().flatten();
            // A listing may have hundreds of that one, and each row says it in its own words.
            let own = doubts
                .flat_map(Doubt::deserialize)
                .filter(|doubt| doubt.code != Doubt::WORST_IS_BOUND)
                .map(|doubt| format!("IN DOUBT{about}: {}", doubt.text));
            fields.values().flat_map(sentences).chain(own).collect()
        }
        _ => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_doubt_of_any_code_is_told_with_the_name_of_its_row() {
        let reply = json!({
            "members": [{"device": "Peña", "doubts": [{"code": "new", "text": "Ask her."}], "capabilities": {"doubts": 1}}],
            "doubts": [Doubt::new("other", "Check the list.")],
        });
        assert_eq!(sentences(&reply), ["IN DOUBT about Peña: Ask her.", "IN DOUBT: Check the list."]);
    }
}
