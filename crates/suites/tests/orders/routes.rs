//! An evacuation whose route is changed.

mod answers;
mod audience;
mod ends;
mod open;
mod people;
mod rivals;
mod setbacks;

use echelon_api::{
    Command, CommandKind, CommandState, CommandsQuery, EntryType, ErrorCode, NewCommand, NewUnit, Position, Request,
    Stale, StateFilter, body_of,
};
use echelon_crdt::{Action, CommandId, Header, Route, StreamId};
use echelon_node::wire::Item;
use echelon_sim::{Cluster, MILLISECOND, Micros, SECOND, StartDisk};

use echelon_suites::*;

const ZONE: Position = Position { lat: 39.81234, lon: -121.5 };

fn change(old: &[&String]) -> NewCommand {
    let replaces = old.iter().map(|id| id.to_string()).collect();
    NewCommand { replaces, zone: Some(ZONE), ..NewCommand::new(CommandKind::Evacuate, "", "Go north") }
}

fn parse(cluster: &Cluster, name: &str) -> CommandId {
    let [issuer, epoch, start, number] = Vec::from_iter(name.split('.')).try_into().unwrap();
    let incarnation = u32::from_str_radix(start, 16).unwrap().to_be_bytes();
    StreamId { issuer: cluster.id(issuer), epoch: epoch.parse().unwrap(), incarnation }.command(number.parse().unwrap())
}

fn to_everyone(cluster: &Cluster) -> Header {
    Header { target: cluster.id("ic"), expires_s: None, after: Box::default() }
}

/// The crew's relay gives `DEVICE` this and nothing else.
fn pass_on(cluster: &mut Cluster, item: Item) {
    let mut relay = Captured::take(cluster, CREW);
    cluster.heal();
    cluster.cut(STRIKE);
    relay.link(cluster, DEVICE);
    relay.say(cluster, DEVICE, &[item]);
}

/// What a device's page draws from.
fn cards(cluster: &mut Cluster, device: &str) -> Vec<Command> {
    let query = CommandsQuery { unit: None, state: Some(StateFilter::All), stale: Some(Stale::Ok) };
    let tallies = body_of!(Tallies)(cluster.call(device, Request::Tallies(query)).unwrap()).tallies;
    tallies.into_iter().map(|tally| tally.command).collect()
}

fn shown(cluster: &mut Cluster, device: &str) -> Vec<String> {
    let standing = cards(cluster, device).into_iter().filter(|it| it.state == CommandState::Standing);
    let mut ids = Vec::from_iter(standing.map(|it| it.id));
    ids.sort();
    ids
}

fn inbox(cluster: &mut Cluster, device: &str) -> Vec<(String, bool)> {
    cluster.at(device).inbox().into_iter().map(|it| (it.id, it.entry_type != EntryType::Cancelled)).collect()
}

fn given(id: &str) -> (String, bool) {
    (id.to_owned(), true)
}

fn ended(id: &str) -> (String, bool) {
    (id.to_owned(), false)
}

/// Looks at the device every millisecond.
#[track_caller]
fn assert_one_card_for(cluster: &mut Cluster, device: &str, span: Micros) {
    for _ in 0..span / MILLISECOND {
        let all = cards(cluster, device);
        assert_eq!(all.iter().filter(|it| it.state == CommandState::Standing).count(), 1, "{all:#?}");
        assert!(all.iter().all(|it| it.state != CommandState::Cancelled), "{all:#?}");
        cluster.run_for(MILLISECOND);
    }
}

#[track_caller]
fn expect_all_confirm(cluster: &mut Cluster, node: &str, id: &str) {
    let is_clear = cluster.run_until(MINUTE, |cluster| {
        let roll = cluster.at(node).roll_call(id);
        roll.partial.is_none() && !roll.stale && roll.pending.is_empty()
    });
    assert!(is_clear, "on {node}: {:#?}", cluster.at(node).roll_call(id));
}

fn evacuated(shape: &str, issuer: &str, order: NewCommand) -> (Cluster, String) {
    let mut cluster = Cluster::changing(shape, true, &[], 1);
    cluster.run_for(20 * SECOND);
    let id = cluster.at(issuer).issue(order);
    expect_all_confirm(&mut cluster, issuer, &id);
    cluster.run_for(10 * SECOND);
    (cluster, id)
}

/// Every radio has the new route.
fn changed(cluster: &mut Cluster, issuer: &str, old: &String) -> String {
    let new = cluster.at(issuer).issue(change(&[old]));
    expect_all_confirm(cluster, issuer, &new);
    cluster.run_for(10 * SECOND);
    new
}

/// Each post changes the route, unaware of the other. `DEVICE` has both.
fn rivals_of(cluster: &mut Cluster, old: &String) -> [String; 2] {
    cluster.run_for(5 * SECOND);
    let apart = cluster.cut("ic2");
    let rivals = ["ic", "ic2"].map(|post| cluster.at(post).issue(change(&[old])));
    cluster.mend(apart);
    rivals.iter().for_each(|id| cluster.expect_delivery(DEVICE, id));
    cluster.run_for(10 * SECOND);
    rivals
}

fn go_to(cluster: &mut Cluster, device: &str, crew: &str) {
    cluster.walk(device, crew);
    cluster.call(device, place(crew)).unwrap();
    cluster.run_for(MINUTE);
}

fn new_radio(cluster: &mut Cluster, device: &str) {
    cluster.kill(device);
    let key = key_from(cluster, "ic", enrolment(replacement(device)));
    cluster.start_new(device, &key);
    cluster.run_for(30 * SECOND);
}

fn replace_stolen(cluster: &mut Cluster, unit: &str) {
    cluster.kill(unit);
    let new = NewUnit { unit: unit.to_owned(), replace: true, stolen: true, ..NewUnit::default() };
    let key = key_from(cluster, "ic", Request::AddUnit { unit: new, key: None });
    cluster.heal();
    cluster.start_new(unit, &key);
    cluster.run_for(2 * MINUTE);
}

/// The relay of `d1` changes the route, and is called stolen by `ic`, which has not heard of that route.
fn route_by_thief(cluster: &mut Cluster, old: &String, expires_s: Option<u32>) -> String {
    cluster.cut("d1");
    let id = cluster.at("d1").issue(NewCommand { expires_s, ..change(&[old]) });
    cluster.expect_delivery(DEVICE, &id);
    cluster.run_for(5 * SECOND);
    cluster.kill("d1");
    cluster.run_for(MINUTE);
    replace_stolen(cluster, "d1");
    id
}

fn assert_forgotten(cluster: &mut Cluster) {
    cluster.run_for(3 * HOUR);
    for node in cluster.names() {
        assert_eq!(cluster.at(&node).counter("held_commands"), 0, "on {node}");
    }
}

#[test]
fn a_radio_shows_one_route_at_every_moment_and_each_roll_call_names_the_other_order() {
    for (issuer, replacer) in [("ic", "ic"), (CREW, "d1"), ("ic", "ic2")] {
        let (mut cluster, old) = evacuated("1x1x1x2", issuer, evacuation(CREW));
        let ridge = cluster.cut(MATE);
        let new = cluster.at(replacer).issue(change(&[&old]));
        assert_one_card_for(&mut cluster, DEVICE, 5 * SECOND);
        assert_eq!(inbox(&mut cluster, DEVICE), [given(&old), given(&new)]);
        let entry = cluster.at(DEVICE).inbox().remove(1);
        assert_eq!((entry.entry_type, entry.zone, entry.replaces), (EntryType::Applied, Some(ZONE), vec![old.clone()]));
        for node in [issuer, replacer, STRIKE, DEVICE] {
            assert_eq!(cluster.at(node).standing(), [new.as_str()], "on {node}");
            let Command { state, replaced_by, .. } = cluster.at(node).roll_call(&old).command;
            assert_eq!((state, replaced_by), (CommandState::Replaced, vec![new.clone()]), "on {node}");
        }
        let roll = cluster.at(replacer).roll_call(&new);
        assert_eq!((roll.targets, roll.pending), (2, vec![MATE.to_owned()]));
        cluster.mend(ridge);
        expect_all_confirm(&mut cluster, replacer, &new);
    }
}

#[test]
fn the_old_route_stays_while_the_new_one_waits_for_an_earlier_order() {
    let (mut cluster, old) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    let (first, ic) =
        (parse(&cluster, &old), Captured::with(&cluster, cluster.authority().credentials(cluster.id("ic"))));
    let (id, header) = (first.stream.command(3), to_everyone(&cluster));
    let route = Route { audience: None, zone: None, replaces: [first].into(), leader: None };
    let item = command_item(id, header.clone(), ic.body(id, &header, Action::Routed(route.into()), "Go north"));
    pass_on(&mut cluster, item);
    assert_eq!(codes(&cards(&mut cluster, DEVICE)[0].doubts), ["route_changing"]);
    while cluster.at(DEVICE).inbox().len() < 2 {
        assert!(cluster.now() < 5 * MINUTE);
        assert_one_card_for(&mut cluster, DEVICE, SECOND);
    }
    assert_eq!(shown(&mut cluster, DEVICE), [cluster.at(DEVICE).inbox().remove(1).id]);
}

#[test]
fn a_radio_that_has_missed_routes_is_shown_only_the_last() {
    let (mut cluster, first) = evacuated("1x2x1x2", "d1", evacuation(CREW));
    cluster.cut(DEVICE);
    cluster.kill(MATE);
    let second = cluster.at("d1").issue(change(&[&first]));
    cluster.run_for(10 * SECOND);
    let third = cluster.at("ic").issue(change(&[&second]));
    let later = cluster.at("d1").issue(notice(CREW));
    cluster.run_for(MINUTE);
    cluster.heal();
    cluster.start(MATE, StartDisk::Empty);
    assert_one_card_for(&mut cluster, DEVICE, 10 * MILLISECOND);
    [DEVICE, MATE].into_iter().for_each(|device| cluster.expect_delivery(device, &later));
    expect_all_confirm(&mut cluster, "ic", &third);
    for (device, expected) in [(DEVICE, vec![&first, &third]), (MATE, vec![&third])] {
        let entered = inbox(&mut cluster, device).into_iter().filter(|(id, _)| *id != later);
        assert_eq!(Vec::from_iter(entered), Vec::from_iter(expected.into_iter().map(|id| given(id))), "{device}");
    }
    assert_eq!(cluster.at(DEVICE).entries_for(&later), [EntryType::Applied]);
}

#[test]
fn no_old_disk_brings_the_old_route_back() {
    let (mut cluster, old) = evacuated("1x1x1x1", "d1", evacuation("d1"));
    let disks = [DEVICE, CREW, "d1"].map(|node| (node, cluster.snapshot(node)));
    let new = cluster.at("ic").issue(change(&[&old]));
    cluster.run_for(2 * HOUR);
    disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
    cluster.run_for(MINUTE);
    assert_eq!(inbox(&mut cluster, DEVICE), [given(&old), given(&new)]);
    cluster.names().iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.run_for(MINUTE);
    for node in cluster.names() {
        assert_eq!(cluster.at(&node).standing(), [new.as_str()], "on {node}");
    }
}

#[test]
fn cancelling_the_only_replacement_calls_the_evacuation_off_and_all_of_it_is_swept() {
    let (mut cluster, old) = evacuated("1x1x1x2", CREW, evacuation(CREW));
    cluster.cut(MATE);
    let new = cluster.at("d1").issue(change(&[&old]));
    cluster.expect_delivery(DEVICE, &new);
    cluster.run_for(10 * SECOND);
    cluster.call("ic", cancel(&new)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.heal();
    [&old, &new].into_iter().for_each(|id| expect_all_confirm(&mut cluster, "ic", id));
    assert_eq!(inbox(&mut cluster, DEVICE), [given(&old), given(&new), ended(&new)]);
    assert_eq!(inbox(&mut cluster, MATE), [given(&old), ended(&old)]);
    assert_forgotten(&mut cluster);
    assert_eq!([DEVICE, MATE].map(|device| inbox(&mut cluster, device).len()), [3, 2]);
}

#[test]
fn the_old_route_does_not_return_when_its_replacement_expires() {
    for is_issuer_dead in [false, true] {
        let (mut cluster, old) = evacuated("1x1x1x2", "ic", evacuation("ic"));
        cluster.cut(MATE);
        let new = cluster.at("ic").issue(NewCommand { expires_s: Some(30), ..change(&[&old]) });
        cluster.expect_delivery(DEVICE, &new);
        is_issuer_dead.then(|| cluster.kill("ic"));
        cluster.run_for(MINUTE);
        cluster.heal();
        cluster.run_for(MINUTE);
        for device in [DEVICE, MATE] {
            assert_eq!(shown(&mut cluster, device), [""; 0], "{device}, {is_issuer_dead}");
        }
        is_issuer_dead.then(|| cluster.start("ic", StartDisk::Kept));
        assert_forgotten(&mut cluster);
        assert_eq!(inbox(&mut cluster, DEVICE), [given(&old), given(&new)]);
    }
}

#[test]
#[ignore = "slow"]
fn a_replacement_stands_though_the_old_order_had_been_cancelled_and_swept_unknown_to_its_issuer() {
    for apart in [10 * SECOND, 3 * HOUR] {
        let (mut cluster, old) = evacuated("1x1x1x1", "d1", evacuation("d1"));
        cluster.cut("ic2");
        cluster.call("d1", cancel(&old)).unwrap();
        cluster.run_for(apart);
        let new = cluster.at("ic2").issue(change(&[&old]));
        cluster.heal();
        expect_all_confirm(&mut cluster, "ic2", &new);
        assert_eq!(shown(&mut cluster, DEVICE), [new.as_str()]);
        cluster.run_for(3 * HOUR);
        assert_eq!(cluster.at("d1").standing(), [new.as_str()]);
        cluster.call("ic", cancel(&new)).unwrap();
        assert_forgotten(&mut cluster);
    }
}

#[test]
fn a_bad_replacement_is_refused_with_its_cause_and_changes_nothing() {
    let (mut cluster, old) = evacuated("1x1x1x1", "d1", evacuation("d1"));
    let [cancelled, replaced] = [(); 2].map(|()| cluster.at("d1").evacuate("d1"));
    let expired = cluster.at("d1").issue(NewCommand { expires_s: Some(1), ..evacuation("d1") });
    let (other, new) = (cluster.at("d1").issue(notice("d1")), cluster.at("d1").issue(change(&[&replaced])));
    cluster.call("d1", cancel(&cancelled)).unwrap();
    cluster.run_for(10 * SECOND);
    let before = cluster.at("d1").counter("held_commands");
    let off_earth = Some(Position { lat: 91.0, lon: 0.0 });
    for (node, request, code, cause) in [
        ("d1", issue(change(&[&cancelled])), ErrorCode::Conflict, "has been cancelled"),
        ("d1", issue(change(&[&expired])), ErrorCode::Conflict, "has expired"),
        ("d1", issue(change(&[&replaced])), ErrorCode::Conflict, &new),
        ("d1", cancel(&replaced), ErrorCode::Conflict, &new),
        ("d1", issue(change(&[&other])), ErrorCode::BadRequest, "not an evacuation"),
        ("d1", issue(change(&[&old, &new])), ErrorCode::BadRequest, "different evacuations"),
        ("d1", issue(change(&[&"d1.1.00000000.9".to_owned()])), ErrorCode::NotFound, "holds no command"),
        ("d1", issue(NewCommand { target: CREW.into(), ..change(&[&old]) }), ErrorCode::BadRequest, "leave out"),
        ("d1", issue(NewCommand { kind: CommandKind::Notice, ..change(&[&old]) }), ErrorCode::BadRequest, "only an"),
        ("d1", issue(NewCommand { zone: off_earth, ..evacuation("d1") }), ErrorCode::BadRequest, "not on Earth"),
        (STRIKE, issue(change(&[&old])), ErrorCode::Forbidden, "only d1 or a unit above it"),
    ] {
        let refusal = cluster.call(node, request).unwrap_err();
        assert!(refusal.code == code && refusal.message.contains(cause), "{refusal:?} for {cause}");
    }
    assert_eq!(cluster.at("d1").counter("held_commands"), before);
}

#[test]
fn a_route_can_be_changed_64_times_and_the_next_is_refused() {
    let (mut cluster, mut last) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    (0..64).for_each(|_| last = cluster.at("ic").issue(change(&[&last])));
    assert_eq!(cluster.at("ic").refusal(issue(change(&[&last]))), ErrorCode::TooLarge);
    cluster.expect_delivery(DEVICE, &last);
    assert_eq!(shown(&mut cluster, DEVICE), [last]);
}

#[test]
fn a_retry_after_a_lost_disk_gives_the_first_replacement() {
    let (mut cluster, old) = evacuated("1x1x1x1", "ic", evacuation("ic"));
    let write = Request::Issue { command: change(&[&old]), key: Some("a".into()) };
    let first = body_of!(Issued)(cluster.call("ic", write.clone()).unwrap());
    cluster.run_for(20 * SECOND);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(body_of!(Issued)(cluster.call("ic", write).unwrap()), first);
}

#[test]
#[ignore = "slow"]
fn a_radio_that_misses_a_replacement_until_it_has_expired_is_told_that_and_not_of_a_cancellation() {
    for (issuer, replacer, changes) in [("ic", "ic", 1), (CREW, "ic2", 1), ("d1", "d1", 2)] {
        let (mut cluster, first) = evacuated("1x1x1x2", issuer, evacuation(CREW));
        let mut given_ids = vec![first];
        for _ in 1..changes {
            given_ids.push(cluster.at(replacer).issue(change(&[given_ids.last().unwrap()])));
            cluster.run_for(10 * SECOND);
        }
        let (old, entries) = (given_ids.last().unwrap(), Vec::from_iter(given_ids.iter().map(|id| given(id))));
        cluster.cut(MATE);
        cluster.at(replacer).issue(NewCommand { expires_s: Some(10), ..change(&[old]) });
        cluster.run_for(30 * SECOND);
        cluster.heal();
        for restarts in [false, true] {
            restarts.then(|| cluster.restart(MATE, StartDisk::Kept));
            cluster.run_for(MINUTE);
            assert_eq!(inbox(&mut cluster, MATE), entries, "{issuer}");
            let all = cards(&mut cluster, MATE);
            let card = all.iter().find(|card| card.id == *old).unwrap();
            assert!(card.state == CommandState::Expired && card.note.as_ref().unwrap().contains("changed"), "{card:?}");
            assert!(all.iter().all(|it| [CommandState::Expired, CommandState::Replaced].contains(&it.state)));
        }
        assert_forgotten(&mut cluster);
        assert_eq!(inbox(&mut cluster, MATE), entries, "{issuer}");
    }
}
