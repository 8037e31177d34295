//! A division's summary among the readings of a crowded link, coded against the last. It goes every second, and in full
//! it would take a tenth of what is left for positions.

use std::collections::BTreeMap;

use echelon_crdt::{Stat, Totals};
use echelon_incident::{Catalogue, NodeId};

use super::codec::{Coder, Head, Step};
use super::predict::Series;
use crate::coding::{Channel, Coded, Odds, Writer};
use crate::replica::Published;

/// The last summary that crossed, and what is expected of each of its numbers.
#[derive(Clone)]
pub struct SummaryBase {
    pub summary: Published,
    series: Vec<Series>,
}

impl SummaryBase {
    pub fn new(catalogue: &Catalogue) -> Self {
        let totals = Totals::empty(catalogue);
        Self {
            summary: Published { at: None, oldest: None, totals, members: 0, is_settled: false },
            series: Vec::new(),
        }
    }

    /// Moves on to `to`, which a reader doesn't have.
    pub fn code(&mut self, coder: &mut Coder<impl Channel>, to: Option<&Published>) -> Coded<()> {
        let (is_first, old) = (self.series.is_empty(), self.summary.clone());
        let (to, summary) = (to.unwrap_or(&old), &mut self.summary);
        (summary.at, summary.oldest) = (coder.time(to.at)?, coder.time(to.oldest)?);
        let (channel, totals) = (&mut coder.channel, &mut summary.totals);
        summary.is_settled = channel.flag(&mut { Odds::UNLIKELY }, to.is_settled)?;
        summary.members = word(channel, summary.members, to.members)?;
        for (digest, to) in [
            (&mut totals.roster_digest, to.totals.roster_digest),
            (&mut totals.commands_digest, to.totals.commands_digest),
        ] {
            if channel.flag(&mut { Odds::EVEN }, *digest != to)? {
                *digest = wide(channel, to)?;
            }
        }

        self.series.resize(3 + totals.capabilities.len() + 4 * totals.readings.len(), Series::default());
        let (mut series, mut is_huge) = (self.series.iter_mut(), Odds::UNLIKELY);
        let mut number = |from: i64, to: i64| -> Coded<i64> {
            let (series, change) = (series.next().expect("there is one for each number"), to.wrapping_sub(from));
            if channel.flag(&mut is_huge, i32::try_from(change).is_err())? {
                return Ok(wide(channel, to as u64)? as i64);
            }
            // A first value is no guide to later changes.
            let mut unused = Series::default();
            let change = if is_first { &mut unused } else { series }.change(channel, SPAN, 1, change as i32)?;
            Ok(from.wrapping_add(change.into()))
        };
        let to = &to.totals;
        totals.devices = number(totals.devices.into(), to.devices.into())? as u32;
        totals.present = number(totals.present.into(), to.present.into())? as u32;
        totals.events = number(totals.events as i64, to.events as i64)? as u64;
        for (total, &to) in totals.capabilities.iter_mut().zip(&to.capabilities) {
            *total = number(*total, to)?;
        }
        for (stat, to) in totals.readings.iter_mut().zip(&to.readings) {
            *stat = Stat {
                count: number(stat.count.into(), to.count.into())? as u32,
                sum: number(stat.sum, to.sum)?,
                min: number(stat.min.into(), to.min.into())? as i32,
                max: number(stat.max.into(), to.max.into())? as i32,
            };
        }
        let stats = totals.readings.iter().flat_map(|it| [it.count.into(), it.sum, it.min.into(), it.max.into()]);
        coder.check([summary.members, totals.devices, totals.present].map(i64::from));
        coder.check([totals.events, totals.roster_digest, totals.commands_digest].map(u64::cast_signed));
        coder.check(totals.capabilities.iter().copied().chain(stats));
        Ok(())
    }
}

/// The ticks between summaries, roughly.
const SPAN: u32 = 8;

fn wide(channel: &mut impl Channel, value: u64) -> Coded<u64> {
    Ok(u64::from(channel.raw(32, (value >> 32) as u32)?) << 32 | u64::from(channel.raw(32, value as u32)?))
}

fn word(channel: &mut impl Channel, from: u32, to: u32) -> Coded<u32> {
    if channel.flag(&mut { Odds::UNLIKELY }, from != to)? { channel.raw(32, to) } else { Ok(from) }
}

#[derive(Default)]
struct Cursor {
    is_due: bool,
    parity: bool,
    base: Option<SummaryBase>,
    flight: Option<SummaryBase>,
}

/// As for a device, one is in flight at a time, and after a loss the newest goes.
#[derive(Default)]
pub struct SummarySender(BTreeMap<NodeId, Cursor>);

impl SummarySender {
    pub fn mark(&mut self, unit: NodeId) {
        self.0.entry(unit).or_default().is_due = true;
    }

    pub fn due(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.iter().filter(|(_, cursor)| cursor.is_due && cursor.flight.is_none()).map(|(&unit, _)| unit)
    }

    /// Adds a due one to an item if `fits` allows, and returns whether it did. One that is gone is no longer due.
    pub fn write<'a>(
        &mut self,
        coder: &mut Coder<'a, Writer>,
        unit: NodeId,
        summary: Option<&Published>,
        fits: impl Fn(&Coder<'a, Writer>) -> bool,
    ) -> bool {
        let Some(cursor) = self.0.get_mut(&unit) else { return false };
        let step = if cursor.base.is_some() { Step::Leap } else { Step::Start };
        let (mut longer, mut state) =
            (coder.clone(), cursor.base.clone().unwrap_or_else(|| SummaryBase::new(coder.catalogue)));
        let written = longer
            .head(Some(Head { device: unit, parity: cursor.parity, step }))
            .and_then(|_| state.code(&mut longer, summary));
        let goes = summary.is_some() && written.is_ok() && fits(&longer);
        cursor.is_due = summary.is_some() && !goes;
        if goes {
            (*coder, cursor.flight) = (longer, Some(state));
        }
        goes
    }

    pub fn forget_bases(&mut self) {
        self.0.values_mut().for_each(|cursor| cursor.base = None);
    }

    pub fn settle(&mut self, unit: NodeId, delivered: bool) {
        let Some(cursor) = self.0.get_mut(&unit) else { return };
        match cursor.flight.take() {
            Some(flight) if delivered => (cursor.parity, cursor.base) = (!cursor.parity, Some(flight)),
            lost => cursor.is_due |= lost.is_some(),
        }
    }
}
