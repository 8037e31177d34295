//! Neighbours with true keys, who say whatever the input does.

use std::sync::Arc;

use echelon_crdt::IdSet;
use echelon_incident::{NodeId, TreeChange};
use echelon_link::{Ask, Endpoint, Incoming, Time};
use echelon_node::wire::{Advert, Attachment, Item, Signed, Statement};
use echelon_node::{Micros, Output};
use echelon_sim::{Solo, address};

use crate::bench::{call_everything, start};
use crate::past::PAST;
use crate::steps;

/// Between steps: up to the time after which links are dead, and after which the node compacts.
const PAUSES_MS: [Micros; 8] = [0, 1, 20, 100, 300, 2_000, 15_000, 700_000];

struct Neighbour {
    id: NodeId,
    /// The node under test.
    peer: NodeId,
    endpoint: Endpoint<()>,
}

/// The first byte chooses a device, a crew or `ic`. Each step is a frame from its parent or a child, or a bare datagram.
/// Afterwards the node must answer its clients, and start again from what it has saved.
pub fn wire(input: &[u8]) {
    let Some((&choice, input)) = input.split_first() else { return };
    let (id, image) = PAST.choose(choice);
    let mut solo = start(*id, image.clone(), 1).expect("the disk is sound");
    let mut neighbours = connect(&mut solo, *id);
    for ([sender, pause], bytes) in steps(input) {
        solo.now += 1_000 * PAUSES_MS[usize::from(pause) % PAUSES_MS.len()];
        let count = neighbours.len();
        let neighbour = &mut neighbours[usize::from(sender) % count];
        match sender {
            ..0x80 => neighbour.say(&mut solo, &with_true_signatures(bytes)),
            0x80..0xf0 => neighbour.say(&mut solo, bytes),
            0xf0.. => solo.node.handle_datagram(solo.now, address(neighbour.id), bytes),
        }
        pump(&mut solo, &mut neighbours);
    }
    call_everything(&mut solo);
    start(*id, solo.image(), 2).expect("the node refused a disk that it wrote itself");
}

/// Opens a session with the node's parent and its first child, each in its usual role.
fn connect(solo: &mut Solo, peer: NodeId) -> Vec<Neighbour> {
    let tree = &PAST.incident.founding;
    let (parent, child) = (tree.parent(peer), tree.children(peer).next());
    let endpoint =
        |id: NodeId| Endpoint::new(PAST.incident.clone(), &PAST.credentials[id.0 as usize], [id.0 as u8; 32]);
    let mut neighbours: Vec<_> =
        parent.into_iter().chain(child).map(|id| Neighbour { id, peer, endpoint: endpoint(id) }).collect();
    for neighbour in neighbours.iter_mut().filter(|neighbour| Some(neighbour.id) == child) {
        let (hello, _) = neighbour.endpoint.dial(0, peer).expect("a unit can be dialled");
        solo.node.handle_datagram(0, address(neighbour.id), &hello.bytes);
    }
    for _ in 0..3 {
        pump(solo, &mut neighbours);
        solo.now += 100_000;
    }
    for neighbour in &mut neighbours {
        let mut advert = Advert::default();
        if tree.is_unit(neighbour.id) {
            advert.path = tree.lineage(neighbour.id).collect();
            advert.path.reverse();
        }
        if Some(neighbour.id) == child {
            let below: IdSet = advert.path.last().map(|unit| unit.0).into_iter().collect();
            advert.attachment = Some(Attachment { below, ..Attachment::default() });
        }
        neighbour.say(solo, &encode(&Item::Advert { version: 0, advert }));
    }
    neighbours
}

impl Neighbour {
    fn say(&mut self, solo: &mut Solo, payload: &[u8]) {
        let session = self.endpoint.session_mut(self.peer).expect("there is a session");
        while session.poll_fate(solo.now as Time).is_some() {}
        let frame =
            self.endpoint.seal(solo.now as Time, self.peer, payload, Ask::Now, ()).expect("there is a session").bytes;
        solo.node.handle_datagram(solo.now, address(self.id), &frame);
    }
}

/// Gives the neighbours what the node has sent, so that their next frames acknowledge it.
fn pump(solo: &mut Solo, neighbours: &mut [Neighbour]) {
    for output in solo.drain() {
        let Output::Send { peer: to, bytes, .. } = output else { continue };
        let Some(neighbour) = neighbours.iter_mut().find(|neighbour| neighbour.id == to) else { continue };
        if let Incoming::Answer(welcome) = neighbour.endpoint.receive(solo.now as Time, address(neighbour.peer), &bytes)
        {
            solo.node.handle_datagram(solo.now, address(to), &welcome.bytes);
        }
    }
}

pub fn encode(item: &Item) -> Vec<u8> {
    postcard::to_stdvec(item).expect("an item serialises")
}

/// No fuzzer can guess a signature, and what lies behind the check is worth reaching.
fn with_true_signatures(mut bytes: &[u8]) -> Vec<u8> {
    let mut payload = Vec::new();
    while let Ok((mut item, rest)) = postcard::take_from_bytes::<Item>(bytes) {
        sign(&mut item);
        payload.extend(encode(&item));
        bytes = rest;
    }
    payload
}

fn sign(item: &mut Item) -> Option<()> {
    let key = |unit: NodeId| Some(PAST.credentials.get(unit.0 as usize)?.signing_key());
    match item {
        Item::Command { id, header, signed: Signed::Body(body), .. } => {
            let signature = Statement::of_command(*id, header, body).sign(&key(id.issuer())?);
            Arc::make_mut(body).signature = signature;
        }
        Item::Command { id, header, signed: Signed::Cancel(cancel), .. } => {
            Arc::make_mut(cancel).signature = Statement::Cancel(*id, header).sign(&key(cancel.by)?);
        }
        Item::Sweep { stream, sweep } => {
            Arc::make_mut(sweep).signature = Statement::Sweep(*stream, &sweep.numbers).sign(&key(stream.issuer)?);
        }
        Item::TreeChange { change, .. } => {
            let post = PAST.credentials.get(change.by.0 as usize)?;
            *change = Arc::new(TreeChange::sign(&PAST.incident.tree, change.unit, change.act.clone(), post, &[]));
        }
        _ => {}
    }
    Some(())
}
