//! Nodes' records of who was told what, as the check read them, and what was done to their wall clocks.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use echelon_api::{RecordLine, RecordPage, RecordQuery, Recorded};
use echelon_incident::NodeId;

use super::{Read, Setup};
use crate::HistoryError;
use crate::history::Micros;

pub struct Line {
    pub what: Recorded,
    /// These four are empty if the line has none.
    pub id: Arc<str>,
    pub text: Arc<str>,
    pub kind: Arc<str>,
    pub start: Arc<str>,
    /// Its device or unit, unless the node had only a code for that.
    pub about: Option<NodeId>,
    pub to: Option<NodeId>,
    pub wall_ms: i64,
    pub ms: i64,
}

pub struct Record {
    /// Of its first page.
    pub read: Read,
    /// The unit that it was filtered by.
    pub unit: Option<NodeId>,
    pub is_whole: bool,
    pub lines: Vec<Line>,
}

#[derive(Default)]
pub struct Records {
    pub by_node: BTreeMap<NodeId, Record>,
    /// For each node, when its wall clock was set, and its error in seconds from then on.
    pub clocks: BTreeMap<NodeId, Vec<(Micros, i64)>>,
    texts: HashMap<String, Arc<str>>,
}

impl Records {
    pub fn page(
        &mut self,
        setup: &Setup,
        read: Read,
        query: &RecordQuery,
        page: &RecordPage,
    ) -> Result<(), HistoryError> {
        if [&query.device, &query.id, &query.from, &query.to].iter().any(|filter| filter.is_some()) {
            return Ok(());
        }
        if query.after.is_none() {
            let unit = query.unit.as_ref().map(|unit| setup.node(unit)).transpose()?;
            self.by_node.insert(read.node, Record { read, unit, is_whole: false, lines: Vec::new() });
        }
        let Some(record) = self.by_node.get_mut(&read.node) else { return Ok(()) };
        record.is_whole = page.next.is_none();
        for RecordLine { time, what, id, device, text, unit, kind, to, start, ms, .. } in &page.lines {
            let [id, text, kind, start] = [id.as_ref(), text.as_ref(), kind.as_ref(), Some(start)].map(|text| {
                let text = text.map_or("", String::as_str);
                let known = self.texts.get(text).cloned();
                known.unwrap_or_else(|| self.texts.entry(text.to_owned()).or_insert(text.into()).clone())
            });
            let time: jiff::Timestamp =
                time.parse().map_err(|error| HistoryError(format!("{} gave no time: {error}", setup.shown(read))))?;
            let [about, to] = [device.as_ref().or(unit.as_ref()), to.as_ref()].map(|name| setup.tree.find(name?));
            let (what, wall_ms, ms) = (*what, time.as_millisecond(), *ms as i64);
            record.lines.push(Line { what, id, text, kind, start, about, to, wall_ms, ms });
        }
        Ok(())
    }
}
