//! Release 0.2 cleared a mayday with a plain notice, and opened it again if that was cancelled. No new notice does either.

use echelon_api::*;
use echelon_crdt::{Action, CommandId, Header, StreamId};
use echelon_sim::{Cluster, StartDisk};

use crate::event_limits::mayday_item;
use crate::maydays::move_to;
use echelon_suites::*;

fn text_for(mayday: &str) -> String {
    let [.., start, _, number] = mayday.split('.').collect::<Vec<_>>()[..] else { panic!("{mayday}") };
    format!("Mayday {start}.{number} is cleared. Found safe")
}

/// They have no seals, as that release raised them.
fn with_maydays<const N: usize>(shape: &str) -> (Cluster, [String; N]) {
    let mut cluster = Cluster::ready(shape, 9);
    let mut old = Captured::take(&mut cluster, DEVICE);
    old.link(&mut cluster, CREW);
    let ids = std::array::from_fn(|place| {
        let item = mayday_item(&cluster)(track_of(old.id()).event(place as u32 + 1));
        old.say(&mut cluster, CREW, &[item]);
        format!("{DEVICE}.07070707.c.{}", place + 1)
    });
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect("the device has them", |cluster| list(cluster, DEVICE).total == N as u64);
    cluster.expect("ic has them", |cluster| list(cluster, "ic").total == N as u64);
    (cluster, ids)
}

/// Stops the strike team, and speaks for it as that release did. The notices at the places in `taken_back` are cancelled.
fn clear_as_release_0_2(cluster: &mut Cluster, maydays: &[String], taken_back: &[usize]) -> Vec<(CommandId, Header)> {
    let mut old = Captured::take(cluster, STRIKE);
    ["d1", CREW].iter().for_each(|neighbour| old.link(cluster, neighbour));
    let (stream, mut notices) = (StreamId { issuer: old.id(), epoch: 1, incarnation: [2; 4] }, Vec::new());
    for (place, mayday) in maydays.iter().enumerate() {
        let id = stream.command(place as u32 + 1);
        let header = Header { target: cluster.id(DEVICE), expires_s: None, after: [].into() };
        let mut items =
            vec![command_item(id, header.clone(), old.body(id, &header, Action::Notice, &text_for(mayday)))];
        items.extend(taken_back.contains(&place).then(|| old.cancellation(id, &header, old.id())));
        for item in items {
            ["d1", CREW].iter().for_each(|neighbour| old.say(cluster, neighbour, std::slice::from_ref(&item)));
        }
        notices.push((id, header));
    }
    notices
}

#[test]
fn a_notice_of_an_older_release_clears_for_good_once_its_issuer_has_started() {
    let (mut cluster, ids) = with_maydays::<2>("2x1x1x1");
    clear_as_release_0_2(&mut cluster, &ids, &[1]);
    cluster.start(STRIKE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    expect_open(&mut cluster, &[DEVICE, "ic"], &[&ids[1]]);
    cluster.run_for(MINUTE);
    move_to(&mut cluster, "d2-s1-c1");
    cluster.run_for(MINUTE);
    expect_open(&mut cluster, &[DEVICE, "d2-s1-c1", "d2", "ic"], &[&ids[1]]);
}

#[test]
fn an_old_clearing_is_made_final_as_soon_as_its_issuer_has_heard_a_late_ic() {
    let (mut cluster, ids) = with_maydays::<1>("2x1x1x1");
    clear_as_release_0_2(&mut cluster, &ids, &[]);
    cluster.expect("ic has the notice", |cluster| list(cluster, "ic").total == 0);
    cluster.run_for(MINUTE);
    cluster.kill("ic");
    ["d1", "d2", CREW].iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.start(STRIKE, StartDisk::Kept);
    cluster.expect("it is ready", |cluster| cluster.at(STRIKE).is_ready());
    cluster.run_for(MINUTE);
    cluster.start("ic", StartDisk::Kept);
    cluster.run_for(MINUTE);
    move_to(&mut cluster, "d2-s1-c1");
    cluster.run_for(MINUTE);
    assert_eq!([DEVICE, "d2-s1-c1", "d2", "ic"].map(|node| list(&mut cluster, node).total), [0; 4]);
}

#[test]
fn an_issuer_that_is_cut_off_closes_no_mayday_that_was_opened_again_above_it() {
    let (mut cluster, ids) = with_maydays::<1>("1x1x1x1");
    let (notice, header) = clear_as_release_0_2(&mut cluster, &ids, &[]).remove(0);
    let mut command = Captured::take(&mut cluster, "ic");
    command.link(&mut cluster, "d1");
    let cancellation = command.cancellation(notice, &header, command.id());
    cluster.kill(CREW);
    command.say(&mut cluster, "d1", &[cancellation]);
    cluster.run_for(MINUTE);
    cluster.kill("d1");
    [STRIKE, CREW].iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(3 * MINUTE);
    assert!(cluster.at(STRIKE).is_ready() && list(&mut cluster, STRIKE).total == 0);

    ["ic", "d1"].iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(2 * MINUTE);
    expect_open(&mut cluster, &[DEVICE, CREW, STRIKE, "d1", "ic"], &[&ids[0]]);
    for node in [DEVICE, CREW, STRIKE, "d1", "ic"] {
        assert_eq!(list(&mut cluster, node).maydays[0].doubts, [], "{node} knows that it was opened again");
    }
}

#[test]
fn cancelling_an_old_notice_now_opens_no_mayday_even_if_its_issuer_never_starts() {
    let (mut cluster, ids) = with_maydays::<1>("1x1x1x1");
    clear_as_release_0_2(&mut cluster, &ids, &[]);
    cluster.expect("ic has the notice", |cluster| list(cluster, "ic").total == 0);
    let notice = cluster.at("ic").standing().remove(0);
    cluster.call("ic", cancel(&notice)).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(["d1", "ic"].map(|node| list(&mut cluster, node).total), [0, 0]);
}

/// Or a captured relay could word one for a mayday that has yet to be raised.
#[test]
fn such_a_notice_clears_no_mayday_that_has_a_seal() {
    let mut cluster = Cluster::ready("1x1x1x1", 9);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    cluster.expect("ic has it", |cluster| list(cluster, "ic").total == 1);
    clear_as_release_0_2(&mut cluster, std::slice::from_ref(&id), &[]);
    cluster.start(STRIKE, StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    expect_open(&mut cluster, &[DEVICE, STRIKE, "ic"], &[&id]);
}

#[test]
fn a_new_notice_clears_nothing_whatever_it_says() {
    let (mut cluster, ids) = with_maydays::<1>("1x1x1x1");
    let texts = [(DEVICE, text_for(&ids[0])), ("ic", "Mayday 14.30 is cleared. Resume work".to_owned())];
    for (target, text) in texts {
        let id = cluster.at("ic").issue(NewCommand { text: text.clone(), ..notice(target) });
        cluster.expect_delivery(DEVICE, &id);
        assert_eq!(
            cluster.at(DEVICE).inbox().pop().map(|entry| (entry.kind, entry.text)),
            Some((CommandKind::Notice, text))
        );
    }
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    expect_open(&mut cluster, &[DEVICE, CREW, "ic"], &[&ids[0]]);
    let Ok(Reply::Tallies(list)) = cluster.call("ic", Request::Tallies(Default::default())) else { panic!() };
    assert_eq!(list.tallies.iter().map(|tally| &tally.clears).collect::<Vec<_>>(), [&None, &None]);
}

#[test]
fn the_new_units_of_a_caller_say_who_may_have_cleared_its_mayday_while_that_unit_stays_off() {
    let (mut cluster, ids) = with_maydays::<1>("2x1x1x1");
    clear_as_release_0_2(&mut cluster, &ids, &[]);
    cluster.expect("ic has the notice", |cluster| list(cluster, "ic").total == 0);
    move_to(&mut cluster, "d2-s1-c1");
    cluster.run_for(3 * MINUTE);
    assert_eq!(cluster.at("ic").roster("d2").members.len(), 2);
    let clearers = |cluster: &mut Cluster, node| {
        let doubts = list(cluster, node).maydays.remove(0).doubts.into_iter();
        Vec::from_iter(doubts.filter(|doubt| doubt.code == "maybe_cleared").flat_map(|doubt| doubt.names))
    };
    for node in ["d2", "d2-s1", "d2-s1-c1", "d2-s1-c1-u1"] {
        assert_eq!(clearers(&mut cluster, node), [STRIKE], "{node}");
    }
    cluster.kill("d2-s1-c1");
    cluster.restart("d2-s1-c1-u1", StartDisk::Kept);
    assert_eq!(clearers(&mut cluster, "d2-s1-c1-u1"), [STRIKE], "from its own disk");
    cluster.start("d2-s1-c1", StartDisk::Empty);
    clear(&mut cluster, "d2", &ids[0]);
    expect_open(&mut cluster, &["d2", "d2-s1-c1", "d2-s1-c1-u1"], &[]);
}
