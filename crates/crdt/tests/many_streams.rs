//! Choosing the next command stays quick, and in order, however many starts its issuer has had.

use std::sync::Arc;
use std::time::{Duration, Instant};

use echelon_crdt::{Action, Body, CommandLog, Entry, Header, Holdings, IdSet, Inbox, IssuedAt, Next, StreamId};
use echelon_incident::NodeId;
use ed25519_dalek::Signature;

/// A whole batch takes well under a second. Working out every stream's past for each entry took many minutes.
const BATCH_WITHIN: Duration = Duration::from_secs(60);

#[test]
fn a_batch_is_chosen_in_order_from_thousands_of_streams_whose_ages_say_the_opposite() {
    let first_of = |epoch: u32| StreamId { issuer: NodeId::IC, epoch, incarnation: epoch.to_le_bytes() }.command(1);
    let body = Body {
        action: Action::Notice,
        text: String::new(),
        token: None,
        shuts_out: [].into(),
        departures: [].into(),
        signature: Signature::from_bytes(&[0; 64]),
    };
    let entry_of = |epoch: u32| {
        let after = (epoch > 1).then(|| first_of(epoch - 1)).into_iter().collect();
        let header = Header { target: NodeId::IC, expires_s: None, after };
        Entry { body: Some(Arc::new(body.clone())), ..Entry::new(header, IssuedAt::Known(10_000 - i64::from(epoch))) }
    };
    let log: CommandLog = (1..=2_570).map(|epoch| (first_of(epoch), entry_of(epoch))).collect();
    let held = Holdings { log: &log, now: 10_000, binds: &|_, _| true, needless: &|_| IdSet::default() };

    let (mut inbox, began) = (Inbox::new(0), Instant::now());
    for epoch in 1..=256 {
        assert_eq!(inbox.next(&held, NodeId::IC), Next::Enters(first_of(epoch), None));
        inbox.enter(first_of(epoch), 10_000);
        assert!(began.elapsed() < BATCH_WITHIN);
    }
}
