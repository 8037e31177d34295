//! A broadcast's payload is a list of sections, each for some of its addressees. A station's frame is its own sections, joined.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_crdt::IdSet;
use echelon_incident::NodeId;
use echelon_link::Ask;
use serde::{Deserialize, Serialize};

use crate::frames::fill::Filled;
use crate::frames::{Framing, Sent};
use crate::wire::Item;

#[derive(Serialize, Deserialize)]
struct Section {
    /// On the air it is empty if the section is for all.
    to: IdSet,
    bytes: Vec<u8>,
}

pub(super) type Frames = Vec<(NodeId, Ask, Arc<Vec<Sent>>)>;

#[derive(Default)]
pub(super) struct Bulletin {
    sections: Vec<Section>,
    /// Those whose frame begins with the mark that maydays are held back.
    marked: IdSet,
    frames: BTreeMap<NodeId, (Ask, Vec<Sent>)>,
}

fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("numbers and bytes serialise")
}

fn alike_for<'a>(one: impl Iterator<Item = &'a u8>, other: impl Iterator<Item = &'a u8>) -> usize {
    one.zip(other).take_while(|(one, other)| one == other).count()
}

impl Bulletin {
    /// The most that a section for some of so many stations adds to its bytes.
    pub fn heading_bytes_max(stations: usize) -> usize {
        3 + 4 * stations
    }

    /// At most.
    pub fn bytes(&self) -> usize {
        let heading = |to: &IdSet| to_bytes(to).len() + 2;
        heading(&self.marked) + self.sections.iter().map(|it| heading(&it.to) + it.bytes.len()).sum::<usize>()
    }

    /// Adds to each of these stations' frames. What they all begin and end with is said once, and so are the middles that are alike.
    pub fn add(&mut self, additions: Vec<(NodeId, Filled)>) {
        let (mark, mut payloads) = (to_bytes(&Item::HeldBack), Vec::new());
        for (id, Filled { mut payload, ask, token }) in additions {
            if payload.starts_with(&mark) {
                payload.drain(..mark.len());
                self.marked.insert(id.0);
            }
            let (asked, sent) = self.frames.entry(id).or_insert((Ask::Never, Vec::new()));
            *asked = ask.max(*asked);
            sent.extend(Arc::unwrap_or_clone(token));
            payloads.push((id, payload));
        }
        let Some((_, first)) = payloads.first() else { return };
        let start = payloads.iter().map(|(_, other)| alike_for(first.iter(), other.iter())).min().unwrap_or(0);
        let end_of =
            |(_, other): &(NodeId, Vec<u8>)| alike_for(first[start..].iter().rev(), other[start..].iter().rev());
        let end = payloads.iter().map(end_of).min().unwrap_or(0);
        let mut middles = BTreeMap::<&[u8], IdSet>::new();
        for (id, payload) in &payloads {
            middles.entry(&payload[start..payload.len() - end]).or_default().insert(id.0);
        }
        let for_all = |bytes| [(bytes, payloads.iter().map(|(id, _)| id.0).collect())];
        let sections = for_all(&first[..start]).into_iter().chain(middles).chain(for_all(&first[first.len() - end..]));
        for (bytes, to) in sections.filter(|(bytes, _)| !bytes.is_empty()) {
            match self.sections.last_mut().filter(|last| last.to == to) {
                Some(last) => last.bytes.extend(bytes),
                None => self.sections.push(Section { to, bytes: bytes.to_vec() }),
            }
        }
    }

    /// Each station that has a frame, with what that carries.
    pub fn carried(&self) -> impl Iterator<Item = (NodeId, &[Sent])> {
        self.frames.iter().map(|(&id, (_, sent))| (id, &sent[..]))
    }

    /// The payload, and each station's frame.
    pub fn finish(self) -> Option<(Vec<u8>, Frames)> {
        let all = Some(self.frames.keys().map(|id| id.0).collect::<IdSet>()).filter(|all| !all.is_empty())?;
        let mark = (!self.marked.is_empty()).then(|| Section { to: self.marked, bytes: to_bytes(&Item::HeldBack) });
        let on_air = |it: Section| to_bytes(&if it.to == all { Section { to: IdSet::default(), ..it } } else { it });
        let payload = mark.into_iter().chain(self.sections).flat_map(on_air).collect();
        let mut last = Arc::<Vec<Sent>>::default();
        let frame = |(id, (ask, sent)): (NodeId, (Ask, Vec<Sent>))| {
            // Stations that were sent the same share one list.
            last = if *last == sent { Arc::clone(&last) } else { Arc::new(sent) };
            (id, ask, Arc::clone(&last))
        };
        Some((payload, self.frames.into_iter().map(frame).collect()))
    }
}

impl Framing<'_> {
    /// This node's frame, from a broadcast's payload.
    pub fn share_of_broadcast(&self, mut payload: &[u8]) -> Vec<u8> {
        let mut share = Vec::new();
        while let Ok((Section { to, bytes }, rest)) = postcard::take_from_bytes(payload) {
            if to.is_empty() || to.contains(self.me.0) {
                share.extend(bytes);
            }
            payload = rest;
        }
        share
    }
}
