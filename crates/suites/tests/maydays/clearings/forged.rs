//! What a captured relay can do to another crew's maydays, and a captured radio to another's.

use echelon_crdt::{Clearing, EventId, IdSet, Note, Sample, Seal, Stamp};
use echelon_incident::NodeId;
use echelon_node::wire::{Advert, Attachment, Item, Statement};
use echelon_sim::{Cluster, StartDisk};

use echelon_suites::*;

/// The relay is another crew than the caller's. It has heard the mayday that is open, which has this id and seal.
fn beside_a_mayday() -> (Cluster, Captured, EventId, Seal) {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let mut relay = Captured::take(&mut cluster, "d1-s1-c2");
    relay.link(&mut cluster, STRIKE);
    let attachment = Some(Attachment { below: IdSet::of(relay.id().0), ..Attachment::default() });
    let path = vec![NodeId::IC, cluster.id("d1"), cluster.id(STRIKE), relay.id()];
    let advert = Advert { attachment, path, ..Advert::default() };
    relay.say(&mut cluster, STRIKE, &[Item::Advert { version: 1, advert }]);
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    let heard = |relay: &Captured| {
        let mut items = relay.heard.iter().map(|(_, item)| item);
        items.find_map(
            |item| if let Item::Mayday { id, sample, .. } = item { Some((*id, sample.clone())) } else { None },
        )
    };
    relay.expect(&mut cluster, "it hears the mayday", |relay, _| heard(relay).is_some());
    expect_open(&mut cluster, &["ic"], &[&mayday]);
    let (id, sample) = heard(&relay).unwrap();
    let events = echelon_node::wire::decode_samples(&cluster.incident().settings.catalogue, 0, &sample).unwrap();
    (cluster, relay, id, events[0].stamp().seal.unwrap())
}

/// Every kind that the relay can make in the caller's name.
fn as_the_caller(relay: &Captured, id: EventId, seal: Seal) -> Vec<Clearing> {
    let signature = Statement::ClearSealed(id, seal, "").sign_as_radio(&relay.credentials);
    let renamed = echelon_incident::RadioSignature { radio: id.device(), ..signature.clone() };
    let signed = [signature, renamed].map(|signature| Clearing::ByRadio {
        seal,
        signature: signature.into(),
        copied_from: None,
    });
    [Clearing::Own(None), Clearing::ByCaller(seal, None)].into_iter().chain(signed).collect()
}

fn as_itself(relay: &Captured, id: EventId, seal: Seal) -> [Clearing; 2] {
    let (unit, key) = (relay.id(), relay.credentials.signing_key());
    let signature = Statement::ClearSealed(id, seal, "").sign(&key);
    let unsealed = Clearing::ByUnit { unit, text: String::new(), signature: Statement::Clear(id, "").sign(&key) };
    [Clearing::SealedByUnit { unit, text: String::new(), seal, signature, copied_from: None }, unsealed]
}

#[test]
fn it_cannot_clear_one_in_its_caller_s_name_by_a_record_or_by_an_event() {
    let (mut cluster, mut relay, id, seal) = beside_a_mayday();
    for clearing in as_the_caller(&relay, id, seal) {
        relay.say(&mut cluster, STRIKE, &[Item::Clearing { id, clearing }]);
    }
    for (number, proof) in [(10, None), (11, Some(seal))] {
        let text = Some(format!("Mayday {:08x}.{} is cleared.", u32::from_be_bytes(id.track.incarnation), id.number));
        let note =
            Note { kind: Some("clear".to_owned()), text, stamp: Stamp { proof, ..Stamp::default() }, source: None };
        let event = Sample { note: Some(note.into()), ..Sample::default() };
        let sample = echelon_node::wire::encode_samples(&cluster.incident().settings.catalogue, 0, &[event]);
        relay.say(&mut cluster, STRIKE, &[Item::Critical { track: id.track, number, sample }]);
    }
    relay.run_for(&mut cluster, MINUTE);
    assert_eq!(cluster.at("ic").criticals().len(), 3);
    assert_eq!([DEVICE, STRIKE, "ic"].map(|node| list(&mut cluster, node).total), [1; 3]);
}

#[test]
fn it_cannot_clear_one_before_it_is_raised() {
    for (kind, disk) in (0..6).zip([None, Some(StartDisk::Kept)].into_iter().cycle()) {
        let (mut cluster, mut relay, last, seal) = beside_a_mayday();
        let id = last.track.event(last.number + 1);
        let clearing =
            as_itself(&relay, id, seal).into_iter().chain(as_the_caller(&relay, id, seal)).nth(kind).unwrap();
        relay.say(&mut cluster, STRIKE, &[Item::Clearing { id, clearing }]);
        relay.run_for(&mut cluster, MINUTE);
        disk.into_iter().for_each(|disk| cluster.restart("ic", disk));
        let mayday = cluster.at(DEVICE).emit(critical("mayday", "injured"));
        let is_listed = |cluster: &mut Cluster| {
            [DEVICE, CREW, STRIKE, "ic"].map(|node| list(cluster, node).maydays.iter().any(|open| open.id == mayday))
        };
        relay.run_for(&mut cluster, MINUTE);
        assert_eq!(is_listed(&mut cluster), [true; 4], "kind {kind}");
        cluster.restart(STRIKE, StartDisk::Kept);
        assert_eq!(is_listed(&mut cluster), [true; 4], "kind {kind}");
        clear(&mut cluster, DEVICE, &mayday);
        cluster.run_for(MINUTE);
        assert_eq!(is_listed(&mut cluster), [false; 4], "kind {kind}");
    }
}

/// No node can check that a unit is above the caller, as cards are not signed.
#[test]
fn one_that_it_clears_is_cleared_in_its_own_name_and_the_caller_is_shown_that() {
    let (mut cluster, mut relay, id, seal) = beside_a_mayday();
    let [clearing, _] = as_itself(&relay, id, seal);
    relay.say(&mut cluster, STRIKE, &[Item::Clearing { id, clearing }]);
    relay.run_for(&mut cluster, MINUTE);
    assert_eq!(list(&mut cluster, DEVICE).cleared[0].by, "d1-s1-c2");
}

#[test]
fn a_captured_team_mate_can_make_no_node_keep_clearings_of_maydays_that_never_were() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let mut mate = Captured::take(&mut cluster, MATE);
    mate.link(&mut cluster, CREW);
    let (id, seal) = (track_of(cluster.id(DEVICE)).event(1), [7; 8]);
    let signature =
        Statement::ClearSealed(id, seal, "").sign(&cluster.authority().credentials(NodeId::IC).signing_key());
    let genuine = Clearing::SealedByUnit { unit: NodeId::IC, text: String::new(), seal, signature, copied_from: None };
    let made_up = [genuine.clone(), genuine.copy_of(id), Clearing::ByCaller(seal, None)];
    for (number, clearing) in (2..).zip(made_up).chain([(id.number, genuine)]) {
        mate.say(&mut cluster, CREW, &[Item::Clearing { id: id.track.event(number), clearing }]);
    }
    mate.run_for(&mut cluster, MINUTE);
    assert_eq!(cluster.disk("ic").keys().filter(|key| key[0] == b'y').count(), 1);
}
