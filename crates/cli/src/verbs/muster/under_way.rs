//! The reassignments that devices have yet to obey.

use std::collections::HashMap;

use anyhow::Result;
use echelon_api::{CommandsQuery, Request, Stale};

use super::matching::Present;
use crate::session::{Session, call};
use crate::verbs::roll_call;

/// An age that has crossed links errs towards the old. This allows for the slowest of them.
const AGE_SLACK_MS: u64 = 30_000;

/// For each such device, the crew of every order that may be its latest.
pub type BoundFor = HashMap<String, Vec<String>>;

#[derive(Clone)]
struct Order {
    to: String,
    age_ms: Option<u64>,
}

pub fn moves_under_way(session: &Session, present: &Present) -> Result<BoundFor> {
    let query = CommandsQuery { stale: Some(Stale::Ok), ..CommandsQuery::default() };
    let tallies = call!(session, Request::Tallies(query.clone()) => Tallies)?.tallies;
    let mut by_issuer: HashMap<String, HashMap<String, Order>> = HashMap::new();
    // The list has each issuer's in order, but says nothing of the order between issuers.
    for command in call!(session, Request::Commands(query) => Commands)?.commands {
        let Some(to) = command.to else { continue };
        let age_ms = tallies.iter().find(|tally| tally.command.id == command.id).and_then(|tally| tally.age_ms);
        let devices = match present.device(&command.target) {
            // Most of a season's have been obeyed, and need no roll call.
            Some(member) if member.crew == to && !by_issuer.contains_key(&member.device) => continue,
            _ => roll_call::read(session, &command.id, Some(Stale::Ok), None)
                .map(|roll| [roll.pending, roll.moving].concat())?,
        };
        let order = Order { to, age_ms };
        for device in devices {
            by_issuer.entry(device).or_default().insert(command.issuer.clone(), order.clone());
        }
    }
    let may_be_latest = |orders: HashMap<String, Order>| {
        let least = orders.values().filter_map(|order| order.age_ms).min();
        let is_earlier = |order: &Order| order.age_ms.zip(least).is_some_and(|(age, least)| age > least + AGE_SLACK_MS);
        orders.into_values().filter(|order| !is_earlier(order)).map(|order| order.to).collect()
    };
    Ok(by_issuer.into_iter().map(|(device, orders)| (device, may_be_latest(orders))).collect())
}
