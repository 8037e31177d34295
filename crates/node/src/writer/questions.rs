//! A device's questions about the writes of two disks. They are saved, as its holder may not answer before the next start.

use echelon_crdt::{Register, Values};

use super::{Draft, Drafting, Writing};
use crate::Write;
use crate::disk::{Questions, Table, put};

impl Writing<'_> {
    pub(super) fn recall_questions(&mut self) {
        if !self.sync.is_device || self.own.card.has_question_row.is_some() {
            return;
        }
        let Ok(row) = self.sync.saver.get::<Questions>(&Table::Questions.key(&[])) else { return };
        let (own, card, incident) = (&mut self.own.card, self.sync.replica.card(self.sync.me), self.sync.incident);
        own.has_question_row = Some(row.is_some());
        let (crew, capabilities) = row.unwrap_or_default();
        if let Some(other) =
            crew.filter(|other| other.version == card.crew.version && incident.tree.is_crew(other.value))
        {
            own.other_crew.get_or_insert(other.value);
        }
        let fits = |values: &Values| values.fits(incident.settings.catalogue.capabilities.len());
        if let Some(other) =
            capabilities.filter(|other| other.version == card.capabilities.version && fits(&other.value))
        {
            own.other_capabilities.get_or_insert(other.value);
        }
    }
}

impl Drafting<'_> {
    pub(super) fn draft_questions(&mut self, draft: &mut Draft) {
        let own = &mut self.own.card;
        let asks = own.other_crew.is_some() || own.other_capabilities.is_some();
        if !asks && own.has_question_row != Some(true) {
            return;
        }
        let (card, key) = (self.lookup.replica.card(self.lookup.me), Table::Questions.key(&[]));
        let questions: Questions = (
            own.other_crew.map(|value| Register { version: card.crew.version, value }),
            own.other_capabilities.clone().map(|value| Register { version: card.capabilities.version, value }),
        );
        let (row, saved) = (asks.then_some(questions), self.lookup.saver.get::<Questions>(&key));
        let is_saved = saved.is_ok_and(|saved| saved == row);
        own.has_question_row = Some(asks || !is_saved);
        if !is_saved {
            draft.own.writes.push(row.map_or(Write::Delete { key: key.clone() }, |row| put(key, &row)));
            draft.own.needs_meta = true;
        }
    }
}
