//! Anyone with a radio on a net's channel. Frames are not authenticated, so that takes no key.

use std::sync::{Arc, LazyLock};

use echelon_incident::{Incident, NetSettings, Role};

use crate::bench::{call_everything, start_in};
use crate::past::PAST;
use crate::steps;

const PAUSES_MS: [u64; 8] = [0, 1, 20, 100, 300, 1_000, 4_000, 30_000];

static ON_NETS: LazyLock<Arc<Incident>> = LazyLock::new(|| {
    let mut incident = Incident::clone(&PAST.incident);
    incident.settings.net = Some(NetSettings::default());
    Arc::new(incident)
});

/// The first byte chooses a node. Each step is a frame on one of its radios, with a true check. Afterwards the node must
/// answer its clients.
pub fn air(input: &[u8]) {
    let Some((&choice, input)) = input.split_first() else { return };
    let (id, image) = PAST.choose(choice);
    let mut solo = start_in(&ON_NETS, *id, image.clone(), 1).expect("the disk is sound");
    Role::ALL.into_iter().for_each(|role| solo.node.attach_radio(role));
    for ([role, pause], bytes) in steps(input) {
        let [hash, mark] =
            [*blake3::hash(bytes).as_bytes(), ON_NETS.fingerprint()].map(|it| u16::from_be_bytes([it[0], it[1]]));
        let frame = [bytes, &hash.wrapping_add(mark).to_be_bytes()].concat();
        solo.node.handle_frame(solo.now, Role::ALL[usize::from(role) % Role::ALL.len()], &frame);
        solo.drain();
        solo.now += 1_000 * PAUSES_MS[usize::from(pause) % PAUSES_MS.len()];
        solo.drain();
    }
    call_everything(&mut solo);
}
