//! What strangers and captured radios send is refused and counted, and changes nothing.

use std::sync::Arc;

use echelon_api::{CommandKind, EntryType, NewCommand};
use echelon_crdt::{Action, Body, Card, CommandId, Header, IdSet, Receipts, Register, Totals};
use echelon_incident::{Authority, Credentials, NodeId};
use echelon_node::wire::{Advert, Age, Ago, Attachment, Item, Report, Signed};
use echelon_sim::{Cluster, Datagram, SECOND, StartDisk};
use echelon_suites::*;

const OTHER_CREW: &str = "d1-s1-c2";
const FAR_DEVICE: &str = "d1-s1-c2-u1";
const UNAUTHORISED: &str = "items_unauthorised";
const BAD_SIGNATURE: &str = "signatures_refused";

fn cluster() -> Cluster {
    Cluster::ready("1x1x2x2", 1)
}

/// Captures a node once it has heard an order for everyone. Gives the order's name, and its parts as on the wire.
fn capture_with_order(cluster: &mut Cluster, name: &str, above: &str) -> (Captured, String, (CommandId, Header, Body)) {
    let mut captured = Captured::take(cluster, name);
    captured.link(cluster, above);
    // An evacuation would come in its short form.
    let notice = NewCommand { kind: CommandKind::Notice, expires_s: Some(3_600), ..evacuation("ic") };
    let order = cluster.at("ic").issue(notice);
    let find = |captured: &Captured| {
        captured.heard.iter().find_map(|(_, item)| match item {
            Item::Command { id, header, signed: Signed::Body(body), .. } => {
                Some((*id, header.clone(), (**body).clone()))
            }
            _ => None,
        })
    };
    captured.expect(cluster, "it hears the order", |captured, _| find(captured).is_some());
    let parts = find(&captured).unwrap();
    (captured, order, parts)
}

/// What the device sent its crew while it reported a critical event.
fn record_critical(cluster: &mut Cluster) -> Vec<Datagram> {
    let mut sent = cluster.capture(|cluster| {
        cluster.at(DEVICE).emit_critical("a secret worth keeping");
        cluster.run_for(5 * SECOND);
    });
    sent.retain(|datagram| (datagram.from, datagram.to) == (cluster.id(DEVICE), cluster.id(CREW)));
    assert!(!sent.is_empty());
    sent
}

fn replay(cluster: &mut Cluster, datagrams: &[Datagram]) {
    datagrams.iter().for_each(|datagram| cluster.inject(ELSEWHERE, datagram.to, datagram.bytes.clone()));
    cluster.run_for(1);
}

#[test]
fn text_never_crosses_a_link_in_the_clear() {
    let mut cluster = cluster();
    let notice = NewCommand { kind: CommandKind::Notice, ..evacuation(DEVICE) };
    // Inside a frame, text is packed. A body has two tags before it, and the signature after.
    let body = Body {
        action: Action::Notice,
        text: notice.text.clone(),
        token: None,
        shuts_out: [].into(),
        departures: [].into(),
        signature: [0; 64].into(),
    };
    let body = postcard::to_stdvec(&Signed::Body(Arc::new(body))).unwrap();
    let text = &body[2..body.len() - 64];
    let sent = cluster.capture(|cluster| {
        let id = cluster.at("ic").issue(notice);
        cluster.expect_delivery(DEVICE, &id);
    });
    assert!(!sent.iter().any(|datagram| datagram.bytes.windows(text.len()).any(|window| window == text)));
}

#[test]
fn a_stranger_gets_no_session() {
    let mut cluster = cluster();
    let device = cluster.id(DEVICE);
    let of_another_incident = Authority::from_seed([9; 32]).credentials(device);
    let relabel = |node: NodeId| -> Credentials {
        let mut credentials = cluster.authority().credentials(cluster.id(MATE));
        credentials.node = node;
        credentials
    };
    let mut with_copied_certificate = of_another_incident.clone();
    with_copied_certificate.certificate = cluster.authority().credentials(device).certificate;
    for credentials in [of_another_incident, with_copied_certificate, relabel(device), relabel(NodeId::IC)] {
        let before = cluster.at(CREW).counter("handshakes_refused");
        let mut stranger = Captured::with(&cluster, credentials);
        stranger.dial(cluster.id(CREW));
        stranger.run_for(&mut cluster, 3 * SECOND);
        assert!(stranger.peers.is_empty());
        assert!(cluster.at(CREW).counter("handshakes_refused") > before);
    }
    cluster.expect_service(DEVICE);
}

#[test]
fn a_replayed_packet_is_refused() {
    let mut cluster = cluster();
    let recorded = record_critical(&mut cluster);
    // Those that the radio lost are new to the crew the first time.
    replay(&mut cluster, &recorded);
    let before = cluster.at(CREW).counter("packets_replayed");
    replay(&mut cluster, &recorded);
    assert_eq!(cluster.at(CREW).counter("packets_replayed"), before + recorded.len() as u64);
    cluster.expect_service(DEVICE);
}

#[test]
fn a_whole_session_replayed_to_an_empty_node_tells_it_nothing() {
    let mut cluster = cluster();
    let mut recorded = cluster.capture(|cluster| {
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.expect_service(DEVICE);
    });
    recorded.retain(|datagram| datagram.to == cluster.id(CREW));
    cluster.names().iter().for_each(|node| cluster.kill(node));
    cluster.run_for(SECOND);
    cluster.start(CREW, StartDisk::Empty);
    replay(&mut cluster, &recorded);
    cluster.run_for(SECOND);
    assert_eq!(cluster.at(CREW).counter("sessions_opened"), 0);
    assert!(cluster.at(CREW).counter("packets_unreadable") > 0);
    assert_eq!(cluster.at(CREW).criticals(), []);
}

#[test]
fn a_packet_with_any_bit_changed_is_refused() {
    let mut cluster = cluster();
    cluster.cut(DEVICE);
    let genuine = record_critical(&mut cluster).into_iter().max_by_key(|datagram| datagram.bytes.len()).unwrap();
    let flip = |bit: usize| {
        let mut altered = genuine.clone();
        altered.bytes[bit / 8] ^= 1 << (bit % 8);
        altered
    };
    let altered: Vec<_> = (0..8 * genuine.bytes.len()).map(flip).collect();
    let refusals = |cluster: &mut Cluster| -> u64 {
        ["packets_unreadable", "packets_malformed", "handshakes_refused"]
            .map(|name| cluster.at(CREW).counter(name))
            .iter()
            .sum()
    };
    let before = refusals(&mut cluster);
    replay(&mut cluster, &altered);
    // A first byte that turns it into a handshake's answer, which no one awaits, is merely ignored.
    assert!(refusals(&mut cluster) - before >= altered.len() as u64 - 1);
    cluster.run_for(SECOND);
    assert_eq!(cluster.at(CREW).criticals(), []);

    replay(&mut cluster, &[genuine]);
    cluster.run_for(SECOND);
    assert_eq!(cluster.at(CREW).criticals().len(), 1);
}

#[test]
fn a_captured_device_speaks_for_no_one_else_to_any_unit_that_it_dials() {
    [CREW, STRIKE, "d1", "ic"].into_iter().for_each(speaks_for_no_one_else_to);
}

fn speaks_for_no_one_else_to(unit: &str) {
    let mut cluster = cluster();
    let mut device = Captured::take(&mut cluster, DEVICE);
    device.link(&mut cluster, unit);
    let [mate, other_crew] = [MATE, OTHER_CREW].map(|name| cluster.id(name));
    let card = |crew| Card { crew: Register { version: 9, value: crew }, ..Card::at_home(crew, Default::default()) };
    let totals = Totals::empty(&cluster.incident().settings.catalogue);
    let carrying_a_crew = Some(Attachment { below: IdSet::of(other_crew.0), ..Attachment::default() });
    let lies = [
        critical_item(&cluster, MATE, 1, "forged"),
        Item::Backfill { track: track_of(mate), first: 1, samples: sample_bytes(&cluster, "forged") },
        Item::Holdings { track: track_of(mate), criticals: IdSet::of(1), is_answer: false },
        Item::Card { device: mate, card: card(other_crew), stay: None },
        Item::Presence(Report {
            version: 1,
            toggled: IdSet::of(mate.0),
            listed: vec![(0, Ago(0))],
            others: Vec::new(),
        }),
        Item::Summary {
            unit: NodeId::IC,
            age: Some(Age::at_most(0)),
            oldest: None,
            is_settled: true,
            totals,
            members: 0,
        },
        Item::Advert { version: 1, advert: Advert { path: vec![NodeId::IC], ..Advert::default() } },
        Item::Advert { version: 2, advert: Advert { attachment: carrying_a_crew, ..Advert::default() } },
    ];
    lies.into_iter().for_each(|lie| assert_refused(&mut cluster, &mut device, unit, UNAUTHORISED, lie));

    let own = critical_item(&cluster, DEVICE, 1, "its own");
    device.say(&mut cluster, unit, &[own]);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.at("ic").critical_texts(), ["its own"]);
    let shown = cluster.at("ic").member(MATE);
    assert_eq!((shown.crew.as_str(), shown.present), (CREW, true));
}

#[test]
fn a_captured_device_cannot_pass_off_readings_as_anothers() {
    let mut cluster = cluster();
    // The bytes of genuine readings, as a crew receives them.
    let mut crew = Captured::take(&mut cluster, CREW);
    cluster.at(MATE).emit(fix(34.0));
    crew.link(&mut cluster, MATE);
    let advert = Advert { path: vec![NodeId::IC], ..Advert::default() };
    crew.say(&mut cluster, MATE, &[Item::Advert { version: 1, advert }]);
    let mate = cluster.id(MATE);
    let find = |crew: &Captured| {
        crew.heard.iter().find(|(from, item)| *from == mate && matches!(item, Item::Readings(_))).cloned()
    };
    crew.expect(&mut cluster, "readings", |crew, _| find(crew).is_some());
    let (_, readings) = find(&crew).unwrap();

    let mut cluster = self::cluster();
    let mut device = Captured::take(&mut cluster, DEVICE);
    device.link(&mut cluster, CREW);
    let refusals =
        |cluster: &mut Cluster| cluster.at(CREW).counter(UNAUTHORISED) + cluster.at(CREW).counter("items_malformed");
    device.say(&mut cluster, CREW, std::slice::from_ref(&readings));
    assert_eq!((refusals(&mut cluster), cluster.at(CREW).latitude(MATE)), (1, None));

    let mut owner = Captured::take(&mut cluster, MATE);
    owner.link(&mut cluster, CREW);
    owner.say(&mut cluster, CREW, &[readings]);
    assert_eq!((refusals(&mut cluster), cluster.at(CREW).latitude(MATE)), (1, Some(34.0)));
}

#[test]
fn a_captured_device_confirms_and_answers_for_no_one_else() {
    let mut cluster = cluster();
    cluster.cut(MATE);
    let (mut device, order, (id, ..)) = capture_with_order(&mut cluster, DEVICE, CREW);
    let [me, mate] = [DEVICE, MATE].map(|name| cluster.id(name).0);
    for (rung, devices) in [(Receipts::APPLIED, IdSet::of(mate)), (1, IdSet::of(mate)), (0, (me..mate + 1).into())] {
        assert_refused(&mut cluster, &mut device, CREW, UNAUTHORISED, Item::Receipts { id, rung, devices });
    }
    device.say(&mut cluster, CREW, &[Item::Receipts { id, rung: Receipts::APPLIED, devices: IdSet::of(me) }]);
    cluster.run_for(10 * SECOND);
    let roll = cluster.at("ic").roll_call(&order);
    assert_eq!((roll.pending, roll.accepted), (vec![MATE.to_owned()], 0));
}

#[test]
fn a_captured_device_cannot_command_cancel_or_expire() {
    let mut cluster = cluster();
    let (mut device, order, (id, header, body)) = capture_with_order(&mut cluster, DEVICE, CREW);
    let [me, mate, crew] = [DEVICE, MATE, CREW].map(|name| cluster.id(name));
    let next = id.stream.command(id.number + 1);
    let lies = [
        ("items_malformed", device.evacuation(me, mate)),
        (BAD_SIGNATURE, device.evacuation(crew, mate)),
        (BAD_SIGNATURE, device.evacuation(NodeId::IC, NodeId::IC)),
        (BAD_SIGNATURE, device.cancellation(id, &header, me)),
        (BAD_SIGNATURE, device.cancellation(id, &header, NodeId::IC)),
        // A header alone would make later commands wait for one that never comes.
        (UNAUTHORISED, command_item(next, header.clone(), Signed::Nothing)),
        // And these would let later commands pass one that does.
        (UNAUTHORISED, Item::Gap { stream: id.stream, gap: echelon_crdt::Gap::of(next.number, me) }),
        (
            UNAUTHORISED,
            Item::Remark {
                serial: 0,
                remark: echelon_node::wire::Remark::OutOfReach(id.stream, IdSet::of(next.number), true),
            },
        ),
    ];
    lies.into_iter().for_each(|(counter, lie)| assert_refused(&mut cluster, &mut device, CREW, counter, lie));
    let aged = Item::Command {
        id,
        header,
        dated: echelon_node::wire::Dating::Close,
        age: Age::at_most(1 << 40),
        slack: Age::at_most(0),
        signed: Signed::Body(Arc::new(body)),
    };
    device.say(&mut cluster, CREW, &[aged]);

    cluster.run_for(10 * SECOND);
    for node in ["ic", CREW, MATE] {
        assert_eq!(cluster.at(node).standing(), [order.as_str()], "on {node}");
    }
    assert_eq!(cluster.at(MATE).inbox().len(), 1);
    cluster.expect_service(MATE);
}

#[test]
fn a_captured_relay_cannot_forge_alter_or_cancel_a_command_from_above() {
    let mut cluster = cluster();
    let (mut relay, order, (id, header, body)) = capture_with_order(&mut cluster, CREW, STRIKE);
    relay.link(&mut cluster, DEVICE);
    let [me, strike, device] = [CREW, STRIKE, DEVICE].map(|name| cluster.id(name));
    let signed = |body: Body| Signed::Body(Arc::new(body));
    let next = id.stream.command(id.number + 1);
    let lies = [
        relay.evacuation(NodeId::IC, NodeId::IC),
        relay.evacuation(strike, device),
        command_item(id, header.clone(), relay.body(id, &header, Action::Notice, "stay")),
        command_item(id, header.clone(), signed(Body { text: "stay".to_owned(), ..body.clone() })),
        command_item(id, header.clone(), signed(Body { action: Action::Evacuate, ..body.clone() })),
        command_item(id, Header { target: device, ..header.clone() }, signed(body.clone())),
        command_item(id, Header { expires_s: Some(1), ..header.clone() }, signed(body.clone())),
        // The genuine order again, as a new one.
        command_item(next, header.clone(), signed(body.clone())),
        relay.cancellation(id, &header, me),
        relay.cancellation(id, &header, NodeId::IC),
    ];
    for lie in lies {
        for victim in [STRIKE, DEVICE] {
            assert_refused(&mut cluster, &mut relay, victim, BAD_SIGNATURE, lie.clone());
        }
    }

    cluster.run_for(MINUTE);
    for node in ["ic", STRIKE, DEVICE] {
        assert_eq!(cluster.at(node).standing(), [order.as_str()], "on {node}");
    }
    let inbox: Vec<_> = cluster.at(DEVICE).inbox().into_iter().map(|entry| (entry.entry_type, entry.text)).collect();
    assert_eq!(inbox, [(EntryType::Applied, body.text)]);
}

#[test]
fn a_cancelled_command_that_is_replayed_does_not_stand_again() {
    let mut cluster = cluster();
    let (mut relay, order, (id, header, body)) = capture_with_order(&mut cluster, CREW, STRIKE);
    cluster.expect_delivery(DEVICE, &order);
    cluster.call("ic", cancel(&order)).unwrap();
    cluster.run_for(MINUTE);
    cluster.restart(DEVICE, StartDisk::Kept);
    relay.peers.remove(&cluster.id(DEVICE));
    relay.link(&mut cluster, DEVICE);
    for victim in [STRIKE, DEVICE] {
        relay.say(&mut cluster, victim, &[command_item(id, header.clone(), Signed::Body(Arc::new(body.clone())))]);
    }
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&order), [EntryType::Applied, EntryType::Cancelled]);
    assert!(["ic", STRIKE, DEVICE].iter().all(|node| cluster.at(node).standing().is_empty()));
}

#[test]
fn a_captured_relay_commands_no_one_outside_its_unit() {
    let mut cluster = cluster();
    let mut relay = Captured::take(&mut cluster, CREW);
    let [me, inside, outside] = [CREW, DEVICE, FAR_DEVICE].map(|name| cluster.id(name));
    for victim in [STRIKE, OTHER_CREW, FAR_DEVICE] {
        relay.link(&mut cluster, victim);
        for target in ["ic", STRIKE, OTHER_CREW] {
            let lie = relay.evacuation(me, cluster.id(target));
            assert_refused(&mut cluster, &mut relay, victim, UNAUTHORISED, lie);
        }
        // No node can refuse this one, as the device might have been in that crew. It binds no one who isn't.
        let lie = relay.evacuation(me, outside);
        relay.say(&mut cluster, victim, &[lie]);
    }
    let within_its_rights = relay.evacuation(me, inside);
    relay.link(&mut cluster, DEVICE);
    relay.say(&mut cluster, DEVICE, &[within_its_rights]);

    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(FAR_DEVICE).inbox(), []);
    assert_eq!(cluster.at(DEVICE).inbox().len(), 1);
}
