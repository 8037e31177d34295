//! A handset repeats a point that was placed by hand. It is saved again only if it is later than the node's position.

use std::time::Duration;

use echelon_api::{Feature, MaydaysQuery, Position, Request, Stale, UnitQuery};
use echelon_daemon::CallError;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::moment::Moment;
use crate::node::{Node, ask};
use crate::sight;

/// The node rounds a position to this.
const STEP_DEGREES: f64 = 1e-5;
/// An age that has crossed a link is too high by less than this.
const AGE_ERROR: Duration = Duration::from_secs(2);
/// A node that has caught up gets the positions of its lost starts back within this long.
const RETURNS_WITHIN: Duration = Duration::from_secs(60);

/// When the carrier took over or was placed by hand.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Placing {
    pub at: Moment,
    /// Whether the node has confirmed no position since.
    pub is_owed: bool,
}

impl Placing {
    pub fn now() -> Self {
        Self { at: Moment::now(), is_owed: true }
    }
}

pub enum Verdict {
    /// The node has the point, or a later position.
    Settled,
    Save,
    Withheld(&'static str),
}

/// What the gateway knows of the node's position.
#[derive(Default)]
pub struct Standing {
    /// It is earlier than the carrier's present point, whatever its age.
    pub last_sent: Option<Position>,
    /// The last point that was settled, with the start of the node that settled it. The next may have lost its disk.
    pub settled: Option<(Position, String)>,
    /// Since when a start has been current with no position.
    unplaced: Option<(String, Instant)>,
}

fn is_at(held: &Feature, point: Position) -> bool {
    let [lon, lat] = held.geometry.coordinates;
    (lat - point.lat).abs().max((lon - point.lon).abs()) < STEP_DEGREES
}

impl Standing {
    /// `is_callers` is whether the handset's own call is open.
    pub async fn judge(
        &mut self,
        node: &Node,
        point: Position,
        placing: Placing,
        is_callers: bool,
    ) -> Result<Verdict, CallError> {
        let boot = sight::boot(node).await?;
        if !placing.is_owed && self.settled.as_ref().is_some_and(|(at, start)| *at == point && *start == boot) {
            return Ok(Verdict::Settled);
        }
        let (unit, least_age) = (Some(node.owner().name), placing.at.least_age());
        let query = UnitQuery { unit: unit.clone(), stale: Some(Stale::Ok) };
        let reply = ask!(node, Request::Positions(query) => Positions)?;
        let Some(held) = reply.features.first() else {
            let is_lost = self.is_lost_for_good(boot, reply.stale);
            return Ok(match placing.is_owed || is_callers || is_lost {
                true => Verdict::Save,
                false => Verdict::Withheld(
                    "the radio has lost its position, and may get a later one back. Place yourself again.",
                ),
            });
        };
        let age = held.properties.age_ms.map(Duration::from_millis);
        let is_ours = placing.is_owed && self.last_sent.is_some_and(|sent| is_at(held, sent));
        if is_at(held, point) || (!is_ours && age.is_some_and(|age| age < least_age)) {
            self.settled = Some((point, boot));
            return Ok(Verdict::Settled);
        }
        let is_earlier = is_ours || age.is_some_and(|age| placing.at.is_surely_within(age.saturating_sub(AGE_ERROR)));
        // In doubt, a point that the node has never had is saved, unless that would move another's call.
        let query = MaydaysQuery { unit, ..MaydaysQuery::default() };
        let is_safe =
            async || Ok::<_, CallError>(is_callers || ask!(node, Request::Maydays(query) => Maydays)?.total == 0);
        Ok(match is_earlier || (placing.is_owed && is_safe().await?) {
            true => Verdict::Save,
            false => Verdict::Withheld("the radio has another position, which may be later. Place yourself again."),
        })
    }

    fn is_lost_for_good(&mut self, boot: String, is_stale: bool) -> bool {
        self.unplaced.take_if(|(start, _)| is_stale || *start != boot);
        !is_stale && self.unplaced.get_or_insert((boot, Instant::now())).1.elapsed() >= RETURNS_WITHIN
    }
}
