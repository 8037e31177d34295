//! A radio that moved into a crew belongs to that crew's next departure, whoever has heard of it. One that came later does not.

use echelon_api::{Message, NewCommand, NewMessage, Request, RollCall, body_of};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const NEIGHBOUR: &str = "d1-s1-c2";
const SENDER: &str = "d1-s1-c2-u1";
const BEHIND_THE_RIDGE: [&str; 3] = [STRIKE, NEIGHBOUR, SENDER];
const WALKERS: [&str; 2] = ["d1-s2-c1-u1", "d2-s1-c1-u1"];

fn settled(seed: u64) -> Cluster {
    let mut cluster = Cluster::changing("2x2x2x1", true, &[], seed);
    cluster.run_for(20 * SECOND);
    cluster
}

fn all_nodes(cluster: &Cluster) -> Vec<String> {
    [cluster.names(), vec!["ic2".into()]].concat()
}

fn cut_off_the_team(cluster: &mut Cluster) {
    let names = all_nodes(cluster);
    let others = names.iter().map(String::as_str).filter(|name| !BEHIND_THE_RIDGE.contains(name));
    cluster.partition([&BEHIND_THE_RIDGE, &Vec::from_iter(others)]);
}

fn warn(cluster: &mut Cluster) -> String {
    let message = NewMessage { to: STRIKE.into(), text: "Spot fire".into() };
    body_of!(Said)(cluster.call(SENDER, Request::Say { message, key: None }).unwrap()).id
}

fn move_crew(cluster: &mut Cluster) {
    cluster.call("ic2", transfer(CREW, "d2-s2")).unwrap();
    cluster.relink(CREW, "d2-s2");
    cluster.expect("the crew has departed", |cluster| {
        units_at(cluster, "ic2").units.iter().all(|unit| unit.also_under.is_empty())
    });
    cluster.run_for(20 * SECOND);
}

fn join(cluster: &mut Cluster, walker: &str) {
    cluster.call(walker, place(CREW)).unwrap();
    cluster.walk(walker, CREW);
    cluster.run_for(30 * SECOND);
}

fn whole_roll_call(cluster: &mut Cluster, node: &str, id: &str) -> Option<RollCall> {
    let reply = cluster.call(node, Request::RollCall { id: id.into(), query: Default::default() });
    reply.ok().map(body_of!(RollCall)).filter(|roll| roll.partial.is_none() && !roll.stale)
}

fn message_at(cluster: &mut Cluster, node: &str, id: &str) -> Option<Message> {
    cluster.call(node, Request::Message { id: id.into() }).ok().map(body_of!(Message))
}

/// The radio joins and is switched off. Every disk but the keeper's then loses that, and the keeper is off unless it is behind the
/// ridge. The cut-off team gives the order and a warning, and the deputy moves the crew. Returns the ids of both.
fn part_with(cluster: &mut Cluster, walker: &str, keeper: &str, order: NewCommand) -> [String; 2] {
    let names = all_nodes(cluster);
    let disks = Vec::from_iter(names.iter().map(|name| cluster.snapshot(name)));
    join(cluster, walker);
    names.iter().for_each(|name| cluster.kill(name));
    cut_off_the_team(cluster);
    for (name, disk) in names.iter().zip(disks).filter(|&(name, _)| name != walker) {
        if name != keeper {
            cluster.start(name, disk);
        } else if keeper == STRIKE {
            cluster.start(name, StartDisk::Kept);
        }
    }
    cluster.run_for(MINUTE);
    let ids = [cluster.at(STRIKE).issue(order), warn(cluster)];
    move_crew(cluster);
    ids
}

fn expect_both_to_reach(cluster: &mut Cluster, walker: &str, [order, warning]: &[String; 2]) {
    cluster.start(walker, StartDisk::Kept);
    cluster
        .expect("bug 3281: the radio has the evacuation", |cluster| !cluster.at(walker).entries_for(order).is_empty());
    cluster.expect("bug 3281: the radio has the warning", |cluster| message_at(cluster, walker, warning).is_some());
    cluster.expect("the roll call ends", |cluster| {
        whole_roll_call(cluster, STRIKE, order).is_some_and(|roll| roll.pending.is_empty() && roll.left.is_empty())
    });
    cluster.expect("the receipt ends", |cluster| message_at(cluster, SENDER, warning).unwrap().is_delivered());
}

/// For a minute, a whole roll call or receipt on the team's side must await the radio. Both must then be whole.
#[track_caller]
fn assert_awaited(cluster: &mut Cluster, walker: &str, [order, warning]: &[String; 2], is_from_the_start: bool) {
    for is_last in (0..=3_000).map(|step| step == 3_000) {
        cluster.run_for(SECOND / 50);
        let roll = whole_roll_call(cluster, STRIKE, order).map(|roll| roll.pending);
        let receipt = message_at(cluster, SENDER, warning).filter(|it| !it.stale).and_then(|it| it.pending);
        for pending in [roll, receipt].into_iter().filter(|_| is_from_the_start || is_last) {
            assert!(pending.as_ref().map_or(!is_last, |it| it.contains(&walker.into())), "bug 3281: {pending:?}");
        }
    }
}

#[test]
fn a_radio_whose_move_is_on_its_own_disk_alone_is_followed_when_it_returns() {
    for walker in WALKERS {
        let mut cluster = settled(1);
        let ids = part_with(&mut cluster, walker, walker, evacuation(STRIKE));
        cluster.heal();
        cluster.run_for(MINUTE);
        expect_both_to_reach(&mut cluster, walker, &ids);
    }
}

#[test]
fn it_is_awaited_once_any_relay_that_heard_of_it_is_back() {
    for (keeper, walker) in
        [NEIGHBOUR, "d1-s2", "d1", "ic"].into_iter().flat_map(|it| WALKERS.map(|walker| (it, walker)))
    {
        println!("{walker} is known to {keeper}");
        let mut cluster = settled(1);
        let ids = part_with(&mut cluster, walker, keeper, evacuation(STRIKE));
        cluster.heal();
        cluster.run_for(MINUTE);
        cluster.start(keeper, StartDisk::Kept);
        assert_awaited(&mut cluster, walker, &ids, false);
        expect_both_to_reach(&mut cluster, walker, &ids);
    }
}

#[test]
fn an_issuer_that_alone_knew_of_it_is_never_whole_without_it() {
    for (seed, walker) in (1..=8).zip(WALKERS.into_iter().cycle()) {
        let mut cluster = settled(seed);
        let by_name = NewCommand { targets: vec![walker.into(), SENDER.into()], ..evacuation("") };
        let ids = part_with(&mut cluster, walker, STRIKE, if seed > 4 { by_name } else { evacuation(STRIKE) });
        cluster.heal();
        assert_awaited(&mut cluster, walker, &ids, true);
        expect_both_to_reach(&mut cluster, walker, &ids);
    }
}

#[test]
#[ignore = "slow"]
fn nor_is_an_issuer_that_never_knew_of_it_while_a_post_does() {
    for (seed, walker) in (1..=12).zip(WALKERS.into_iter().cycle()) {
        println!("seed {seed}");
        let mut cluster = settled(seed);
        let ids = part_with(&mut cluster, walker, "ic", evacuation(STRIKE));
        cluster.start("ic", StartDisk::Kept);
        cluster.run_for(MINUTE);
        cluster.heal();
        assert_awaited(&mut cluster, walker, &ids, true);
    }
}

#[test]
fn a_radio_that_joins_after_the_departure_is_spared_through_any_restart_whether_or_not_it_knew() {
    for (walker, was_off) in WALKERS.into_iter().flat_map(|walker| [(walker, false), (walker, true)]) {
        let mut cluster = settled(1);
        cluster.kill(DEVICE);
        let (order, warning) = (cluster.at(STRIKE).evacuate(STRIKE), warn(&mut cluster));
        was_off.then(|| cluster.cut(walker));
        move_crew(&mut cluster);
        cluster.call(walker, place(CREW)).unwrap();
        cluster.walk(walker, CREW);
        cluster.heal();
        for _ in 0..2 {
            cluster.run_for(2 * MINUTE);
            assert_eq!(cluster.at(walker).entries_for(&order), [], "{walker}, {was_off}");
            assert_eq!(message_at(&mut cluster, walker, &warning), None, "{walker}, {was_off}");
            assert_eq!(whole_roll_call(&mut cluster, STRIKE, &order).unwrap().pending, [DEVICE]);
            assert_eq!(cluster.at(walker).counter("rollbacks_found"), 0);
            let names = all_nodes(&cluster);
            names.iter().filter(|&name| name != DEVICE).for_each(|name| cluster.restart(name, StartDisk::Kept));
        }
    }
}

/// A crew-mate holds the last copy of the card, and drops it when its emptied crew lacks it.
#[test]
#[should_panic(expected = "bug 5001")]
fn open_no_roll_call_is_whole_without_a_radio_whose_move_only_a_crew_mate_recalls() {
    let (mut cluster, walker) = (settled(1), WALKERS[1]);
    cluster.walk(walker, CREW);
    let (names, beyond_the_ridge) = (all_nodes(&cluster), [CREW, DEVICE, walker]);
    let others = names.iter().map(String::as_str).filter(|name| !beyond_the_ridge.contains(name));
    cluster.partition([&beyond_the_ridge, &Vec::from_iter(others)]);
    cluster.call(walker, place(CREW)).unwrap();
    cluster.run_for(30 * SECOND);
    let roster = body_of!(Roster)(cluster.call(DEVICE, Request::Roster(unit(CREW))).unwrap());
    assert!(roster.members.iter().any(|it| it.device == walker));

    cluster.kill(walker);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.heal();
    cluster.run_for(MINUTE);
    let id = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(MINUTE);
    let names_it = |roll: RollCall| format!("{roll:?}").contains(walker);
    assert!(whole_roll_call(&mut cluster, STRIKE, &id).is_none_or(names_it), "bug 5001");
}
