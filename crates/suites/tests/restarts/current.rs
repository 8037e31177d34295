//! After any history that has come to rest, the first reply that a restarted node gives as current is already the last.

use std::collections::BTreeSet;

use echelon_api::{Clearing, CommandsQuery, MaydaysQuery, Reply, Request, RollCallQuery, UnitQuery};
use echelon_sim::{Cluster, MILLISECOND, SECOND, StartDisk};
use echelon_suites::fuzz::{Random, for_each_seed};
use echelon_suites::*;
use rand::Rng;
use rand::seq::IndexedRandom;

const SHAPE: [usize; 4] = [3, 1, 2, 1];

/// From `ic` down to a device.
fn draw_lineage(random: &mut Random) -> [String; 5] {
    let [d, s, c, u] = SHAPE.map(|count| random.random_range(1..=count));
    ["ic".to_owned(), format!("d{d}"), format!("d{d}-s{s}"), format!("d{d}-s{s}-c{c}"), format!("d{d}-s{s}-c{c}-u{u}")]
}

#[derive(Default)]
struct Writes {
    /// Each with its issuer.
    commands: Vec<(String, String)>,
    /// Each with its device.
    maydays: Vec<(String, String)>,
}

impl Writes {
    /// Some are refused, as their node lacks the authority or the record.
    fn make(&mut self, cluster: &mut Cluster, random: &mut Random, except: &str) {
        for _ in 0..random.random_range(0..15) {
            let (lineage, crew) = (draw_lineage(random), &draw_lineage(random)[3]);
            let (tier, device) = (random.random_range(0..4), &lineage[4]);
            let (node, request) = match random.random_range(0..7) {
                0 => (&lineage[tier], issue(notice(&lineage[random.random_range(tier..5)]))),
                1 => (device, emit(critical("mayday", "trapped"))),
                2 => (device, Request::SetCapabilities([("medic".to_owned(), random.random_range(1..9))].into())),
                3 if let Some((issuer, id)) = self.commands.choose(random) => (issuer, cancel(id)),
                4 if let Some((caller, id)) = self.maydays.choose(random) => {
                    let clearing = Clearing { text: "Found safe".to_owned() };
                    (caller, Request::ClearMayday { id: id.clone(), clearing, key: None })
                }
                _ => (device, place(crew)),
            };
            let node = node.clone();
            if node == except {
                continue;
            }
            if matches!(request, Request::Place(_)) {
                cluster.walk(&node, crew);
            }
            match cluster.call(&node, request) {
                Ok(Reply::Issued(issued)) => self.commands.push((node, issued.id)),
                Ok(Reply::Emitted(emitted)) => self.maydays.push((node, emitted.id)),
                _ => {}
            }
            cluster.run_for(random.random_range(0..5 * SECOND));
        }
        cluster.run_for(MINUTE);
    }
}

/// The roster, commands and maydays, each if it is given as current.
fn picture(cluster: &mut Cluster, node: &str) -> [Option<BTreeSet<String>>; 3] {
    let reads = [
        Request::Roster(UnitQuery::default()),
        Request::Commands(CommandsQuery::default()),
        Request::Maydays(MaydaysQuery::default()),
    ];
    reads.map(|read| match cluster.call(node, read).ok()? {
        Reply::Roster(roster) if !roster.stale => Some(
            roster.members.iter().map(|row| format!("{} {} {:?}", row.device, row.crew, row.capabilities)).collect(),
        ),
        Reply::Commands(list) if !list.stale => Some(list.commands.into_iter().map(|command| command.id).collect()),
        Reply::Maydays(list) if !list.stale => Some(list.maydays.into_iter().map(|mayday| mayday.id).collect()),
        _ => None,
    })
}

#[test]
#[ignore = "slow"]
fn the_first_current_reply_is_the_final_one() {
    for_each_seed(20, |random| {
        let mut cluster = Cluster::ready(&SHAPE.map(|count| count.to_string()).join("x"), random.random());
        let (node, mut writes) = (draw_lineage(random).choose(random).unwrap().clone(), Writes::default());
        writes.make(&mut cluster, random, &node);
        let disk = match random.random_range(0..3) {
            0 => cluster.snapshot(&node),
            1 => StartDisk::Empty,
            _ => StartDisk::Kept,
        };
        writes.make(&mut cluster, random, &node);
        let is_cut = node != "ic" && random.random();
        if is_cut {
            _ = cluster.cut(&node)
        } else {
            cluster.kill(&node)
        }
        writes.make(&mut cluster, random, &node);
        if is_cut {
            cluster.restart(&node, disk);
            cluster.run_for(random.random_range(0..MINUTE));
            cluster.heal();
        } else {
            cluster.start(&node, disk);
        }

        let (mut first, end) = ([const { None }; 3], cluster.now() + MINUTE);
        while first.contains(&None) && cluster.now() < end {
            for (first, now) in first.iter_mut().zip(picture(&mut cluster, &node)) {
                *first = first.take().or(now);
            }
            cluster.run_for(20 * MILLISECOND);
        }
        cluster.run_for(2 * MINUTE);
        assert!(!first.contains(&None), "{node} stayed stale");
        assert_eq!(first, picture(&mut cluster, &node), "{node}, cut: {is_cut}");
    });
}

#[test]
#[ignore = "slow"]
fn the_first_current_roll_call_of_a_new_order_has_the_final_targets() {
    for_each_seed(20, |random| {
        let mut cluster = Cluster::ready(&SHAPE.map(|count| count.to_string()).join("x"), random.random());
        let (node, mut writes) = (draw_lineage(random)[..3].choose(random).unwrap().clone(), Writes::default());
        writes.make(&mut cluster, random, &node);
        let disk =
            [cluster.snapshot(&node), StartDisk::Empty, StartDisk::Kept].into_iter().nth(random.random_range(0..3));
        writes.make(&mut cluster, random, &node);
        cluster.kill(&node);
        writes.make(&mut cluster, random, &node);
        cluster.start(&node, disk.unwrap());

        let id = cluster.at(&node).evacuate(&node);
        let read = Request::RollCall { id, query: RollCallQuery { names: Some(true), ..RollCallQuery::default() } };
        let mut first = BTreeSet::new();
        cluster.expect("the roll call is current", |cluster| match cluster.call(&node, read.clone()) {
            Ok(Reply::RollCall(roll)) if !roll.stale => {
                first.extend(roll.applied_names.into_iter().flatten().chain(roll.pending));
                true
            }
            _ => false,
        });
        cluster.run_for(MINUTE);
        assert_eq!(
            first,
            cluster.at(&node).roster(&node).members.into_iter().map(|row| row.device).collect(),
            "{node}"
        );
    });
}
