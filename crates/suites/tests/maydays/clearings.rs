//! A clearing outlives whatever tells of it, and no disk that can't be read makes a list wrong.

mod forged;

use std::collections::{BTreeMap, BTreeSet};

use echelon_api::*;
use echelon_sim::{Cluster, MILLISECOND, SECOND, StartDisk};
use rand::Rng;
use rand::seq::IndexedRandom;

use echelon_suites::fuzz::{Random, for_each_seed};
use echelon_suites::*;

/// More than a node keeps in memory.
const MANY: usize = 70;

/// `clearer` loses its disk ever later after it has cleared a mayday. `has_word` says whether its word of that has survived.
fn assert_cleared_wherever_word_survives(clearer: &str, has_word: impl Fn(&mut Cluster) -> bool) {
    let mut survivals = 0;
    for seed in 0..60 {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        let id = cluster.at(DEVICE).emit(critical("mayday", &"trapped ".repeat(seed as usize % 3)));
        expect_open(&mut cluster, &[MATE, "ic"], &[&id]);
        clear(&mut cluster, clearer, &id);
        cluster.run_for(seed % 20 * 25 * MILLISECOND);
        cluster.restart(clearer, StartDisk::Empty);
        cluster.run_for(MINUTE);
        if has_word(&mut cluster) {
            survivals += 1;
            for node in cluster.names() {
                assert_eq!(list(&mut cluster, &node).total, 0, "{node}, seed {seed}");
            }
        }
    }
    assert!(survivals >= 20, "{survivals}");
}

#[test]
fn a_unit_s_notice_never_survives_without_its_clearing() {
    for clearer in ["ic", CREW] {
        assert_cleared_wherever_word_survives(clearer, |cluster| !cluster.at(DEVICE).standing().is_empty());
    }
}

#[test]
fn a_device_s_report_that_it_has_cleared_a_mayday_clears_it_wherever_that_goes() {
    assert_cleared_wherever_word_survives(DEVICE, |cluster| cluster.at("ic").criticals().len() == 2);

    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &[MATE, "ic"], &[&id]);
    let start = id.split('.').nth(1).unwrap();
    let report = |number| critical(CLEAR_KIND, &format!("Mayday {start}.{number} is cleared. Is that right?"));
    assert_eq!(cluster.call(DEVICE, emit(report(1))).map_err(|error| error.code), Err(ErrorCode::BadRequest));
    cluster.run_for(MINUTE);
    expect_open(&mut cluster, &[DEVICE, MATE, "ic"], &[&id]);
    clear(&mut cluster, DEVICE, &id);
    // It names a mayday that has yet to be raised.
    cluster.at(DEVICE).emit(report(4));
    let next = cluster.at(DEVICE).emit(critical("mayday", "injured"));
    assert!(next.ends_with(".4"));
    expect_open(&mut cluster, &[DEVICE, MATE, "ic"], &[&next]);
}

#[test]
fn a_notice_that_only_sounds_like_a_clearing_is_not_shown_as_one() {
    let mut cluster = Cluster::ready("1x1x1x1", 2);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &[CREW], &[&id]);
    let text = format!("Mayday {}.1 is cleared.", id.split('.').nth(1).unwrap());
    let notice = NewCommand { kind: CommandKind::Notice, text, expires_s: Some(600), ..evacuation(DEVICE) };
    let notice = cluster.at(CREW).issue(notice);
    cluster.expect_delivery(DEVICE, &notice);
    let clears = |cluster: &mut Cluster| match cluster.call(DEVICE, Request::Tallies(CommandsQuery::default())) {
        Ok(Reply::Tallies(all)) => all.tallies.into_iter().filter_map(|tally| tally.clears).collect::<Vec<_>>(),
        other => panic!("{other:?}"),
    };
    assert_eq!((clears(&mut cluster), list(&mut cluster, DEVICE).total), (vec![], 1));
    let notice = clear(&mut cluster, CREW, &id).unwrap();
    cluster.expect_delivery(DEVICE, &notice);
    assert_eq!((clears(&mut cluster), list(&mut cluster, DEVICE).total), (vec![id], 0));
}

/// The device has had many cleared. Also gives a disk of `node` on which the first is still open.
fn after_many_clearings(node: &str, seed: u64) -> (Cluster, StartDisk) {
    let mut cluster = Cluster::ready("1x1x1x2", seed);
    let first = cluster.at(DEVICE).emit(critical("mayday", "first"));
    expect_open(&mut cluster, &[CREW, "ic"], &[&first]);
    let while_open = cluster.snapshot(node);
    clear(&mut cluster, DEVICE, &first);
    expect_open(&mut cluster, &["ic"], &[]);
    for _ in 0..MANY {
        let id = cluster.at(DEVICE).emit(critical("mayday", ""));
        clear(&mut cluster, DEVICE, &id);
    }
    cluster.run_for(2 * MINUTE);
    expect_open(&mut cluster, &["ic"], &[]);
    (cluster, while_open)
}

#[test]
fn no_list_is_current_with_a_mayday_whose_clearing_is_on_a_disk_that_cannot_be_read() {
    for (old, unreadable) in [("ic", "d1"), (CREW, STRIKE)] {
        let (mut cluster, while_open) = after_many_clearings(old, 3);
        // No third node can bring the clearing.
        let off = if old == CREW { &[DEVICE, MATE][..] } else { &[] };
        off.iter().for_each(|node| cluster.kill(node));
        cluster.set_disk_unreadable(unreadable, 1.0);
        cluster.restart(old, while_open);
        for _ in 0..1_200 {
            cluster.run_for(SECOND / 10);
            for node in [old, unreadable] {
                let shown = list(&mut cluster, node);
                assert!(shown.stale || shown.total == 0, "{node} lists {shown:?}");
            }
        }
        cluster.set_disk_unreadable(unreadable, 0.0);
        off.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
        expect_open(&mut cluster, &[unreadable, old], &[]);
    }
}

#[test]
fn a_disk_that_cannot_be_read_does_not_open_a_cleared_mayday_again() {
    for has_restarted in [false, true] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        expect_open(&mut cluster, &["ic"], &[&id]);
        cluster.run_for(10 * SECOND);
        cluster.kill("ic");
        clear(&mut cluster, STRIKE, &id);
        // By then the clearing is on the disk alone.
        cluster.run_for(MINUTE);
        if has_restarted {
            cluster.restart("d1", StartDisk::Kept);
            cluster.run_for(MINUTE);
        }
        cluster.set_disk_unreadable("d1", 1.0);
        cluster.start("ic", StartDisk::Kept);
        assert!(!cluster.run_until(MINUTE, |cluster| list(cluster, "d1").total > 0), "bug 900");
        cluster.set_disk_unreadable("d1", 0.0);
        expect_open(&mut cluster, &["d1", "ic"], &[]);
    }
}

#[test]
fn a_mayday_says_so_while_only_a_failing_disk_can_tell_whether_it_was_cleared() {
    let (mut cluster, _) = after_many_clearings("ic", 4);
    cluster.set_disk_unreadable("d1", 1.0);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    cluster.expect("it is listed", |cluster| list(cluster, "d1").total == 1);
    assert_eq!(list(&mut cluster, "d1").maydays[0].doubts[0].code, "clearing_unread");
    cluster.set_disk_unreadable("d1", 0.0);
    cluster.run_for(5 * SECOND);
    expect_open(&mut cluster, &["d1"], &[&id]);
    assert_eq!(list(&mut cluster, "d1").maydays[0].doubts, []);
}

#[test]
fn a_disk_that_cannot_be_read_hides_no_new_mayday_of_a_device_that_has_had_many_cleared() {
    let (mut cluster, _) = after_many_clearings("ic", 4);
    let before = cluster.at(DEVICE).emit(critical("mayday", "before"));
    expect_open(&mut cluster, &["ic"], &[&before]);
    cluster.set_disk_unreadable("d1", 1.0);
    let [open, cleared] = ["open", "cleared"].map(|text| cluster.at(DEVICE).emit(critical("mayday", text)));
    cluster.expect("both list them", |cluster| ["d1", "ic"].map(|node| list(cluster, node).total) == [3; 2]);
    for id in [&before, &cleared] {
        clear(&mut cluster, DEVICE, id);
    }
    cluster.expect("it takes the clearings", |cluster| list(cluster, "d1").total == 1);
    cluster.set_disk_unreadable("d1", 0.0);
    expect_open(&mut cluster, &["d1", "ic"], &[&open]);
}

#[test]
fn a_flood_of_maydays_on_a_disk_that_cannot_be_read_hides_no_other_device_s() {
    let mut cluster = Cluster::ready("1x1x1x2", 5);
    (0..2 * MANY).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", "stuck")));
    let other = cluster.at(MATE).emit(critical("mayday", "trapped"));
    cluster.run_for(MINUTE);
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.restart("ic", StartDisk::Kept);
            cluster.run_for(MINUTE);
        }
        cluster.set_disk_unreadable("ic", 1.0);
        let shown = list(&mut cluster, "ic");
        assert!(shown.stale && shown.total == 2 * MANY as u64 + 1);
        assert!(shown.maydays.iter().any(|mayday| mayday.id == other && mayday.text == "trapped"));
        assert!(shown.maydays.iter().any(|mayday| mayday.device == DEVICE && mayday.text == "stuck"));
        cluster.set_disk_unreadable("ic", 0.0);
        assert!(!list(&mut cluster, "ic").stale);
    }
}

/// Raises and clears maydays among moves, cuts, and disks that are lost, old, full or unreadable.
fn play_random_history(random: &mut Random) -> Cluster {
    let mut cluster = Cluster::ready("2x1x2x2", random.random());
    let names = cluster.names();
    let of_tier = |dashes| names.iter().filter(|name| name.matches('-').count() == dashes).collect::<Vec<_>>();
    let (crews, devices) = (of_tier(2), of_tier(3));
    let mut old_disks: BTreeMap<_, _> = names.iter().map(|node| (node, cluster.snapshot(node))).collect();
    for _ in 0..60 {
        let (node, device) = (names.choose(random).unwrap(), *devices[..3].choose(random).unwrap());
        let count = if random.random_ratio(1, 6) { MANY } else { 1 };
        match random.random_range(0..12) {
            0..3 => (0..count).for_each(|_| _ = cluster.call(device, emit(critical("mayday", "help")))),
            3..6 => {
                let clearer = [node, device][random.random_range(0..2)];
                let open = list(&mut cluster, clearer).maydays;
                let count = if clearer == device { open.len() } else { 1 };
                open.iter().take(count).for_each(|mayday| _ = cluster.call(clearer, clearing(&mayday.id)));
            }
            6 => _ = old_disks.insert(node, cluster.snapshot(node)),
            7 => {
                cluster.set_disk_unreadable(node, 0.0);
                let old = if random.random() { old_disks.remove(node) } else { None };
                cluster.restart(node, old.unwrap_or(if random.random() { StartDisk::Kept } else { StartDisk::Empty }));
            }
            8 => cluster.set_disk_unreadable(node, *[0.0, 0.3, 1.0].choose(random).unwrap()),
            9 => cluster.set_disk_full(node, random.random()),
            10 if node != "ic" && random.random() => _ = cluster.cut(node),
            10 => cluster.heal(),
            _ => {
                let crew = crews.choose(random).unwrap();
                cluster.walk(device, crew);
                _ = cluster.call(device, place(crew));
            }
        }
        cluster.run_for(*[30, 300, 3_000, 10_000].choose(random).unwrap() * MILLISECOND);
    }
    cluster.heal();
    for node in &names {
        cluster.set_disk_unreadable(node, 0.0);
        cluster.set_disk_full(node, false);
    }
    // Each holder goes to the crew that the radio is in.
    for _ in 0..10 {
        for device in &devices {
            let crew = cluster.at(device).status().parent.unwrap();
            cluster.walk(device, &crew);
        }
        cluster.run_for(30 * SECOND);
    }
    cluster
}

#[test]
#[ignore = "slow"]
fn after_any_history_all_lists_agree_and_none_has_a_mayday_that_is_said_to_be_cleared() {
    for_each_seed(10, |random| {
        let mut cluster = play_random_history(random);
        let all = list(&mut cluster, "ic").maydays;
        let mut words: Vec<_> = cluster.at("ic").criticals().into_iter().filter_map(|event| event.text).collect();
        let Ok(Reply::Commands(notices)) = cluster.call("ic", Request::Commands(CommandsQuery::default())) else {
            panic!("ic has not caught up")
        };
        words.extend(notices.commands.into_iter().map(|notice| notice.text));
        for mayday in &all {
            let [.., start, _, number] = mayday.id.split('.').collect::<Vec<_>>()[..] else { panic!("{mayday:?}") };
            let word = format!("Mayday {start}.{number} is cleared");
            assert!(!words.iter().any(|text| text.starts_with(&word)), "{word}");
        }
        for node in cluster.names() {
            let scope = match node.matches('-').count() {
                3 => cluster.at(&node).status().parent.unwrap()[..5].to_owned(),
                _ => node.replace("ic", ""),
            };
            let owed: BTreeSet<_> = all.iter().filter(|one| one.crew.starts_with(&scope)).map(|one| &one.id).collect();
            let shown = list(&mut cluster, &node);
            assert!(!shown.stale, "{node}");
            assert!(shown.maydays.iter().map(|one| &one.id).collect::<BTreeSet<_>>() == owed, "{node}");
        }
    });
}

#[test]
fn a_client_s_event_clears_no_mayday_that_its_radio_has_yet_to_get_back() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &["ic"], &[&id]);
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Empty);
    let text = format!("Mayday {}.1 is cleared. Is that right?", id.split('.').nth(1).unwrap());
    assert_eq!(cluster.at(DEVICE).refusal(emit(critical(CLEAR_KIND, &text))), ErrorCode::BadRequest);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(list(&mut cluster, "ic").total, 1);
}
