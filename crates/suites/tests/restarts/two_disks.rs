//! Which of a device's writes wins, when its disks have not heard of each other's.

mod raised;

use echelon_api::{Capabilities, Request};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const CREWS: [&str; 3] = ["d1-s1-c2", "d1-s1-c3", "d1-s1-c4"];

/// One of a card's two registers, and three values for it.
#[derive(Clone, Copy)]
enum Part {
    Crew,
    Capabilities,
}

impl Part {
    const BOTH: [Self; 2] = [Self::Crew, Self::Capabilities];

    fn amount(value: usize) -> Capabilities {
        [("medic".to_owned(), value as i64 + 1)].into()
    }

    fn write(self, cluster: &mut Cluster, value: usize) {
        let request = match self {
            Self::Crew => place(CREWS[value]),
            Self::Capabilities => Request::SetCapabilities(Self::amount(value)),
        };
        cluster.at(DEVICE).call(request).unwrap();
    }

    /// Starts the device out of reach, so that it can't catch up first.
    fn write_unheard(self, cluster: &mut Cluster, disk: StartDisk, value: usize) {
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, disk);
        self.write(cluster, value);
    }

    #[track_caller]
    fn assert_settles(self, cluster: &mut Cluster, value: usize, asks_of: Option<usize>) {
        cluster.heal();
        cluster.run_for(MINUTE);
        let (member, status) = (cluster.at("ic").member(DEVICE), cluster.at(DEVICE).status());
        match self {
            Self::Crew => {
                assert_eq!(member.crew, CREWS[value]);
                assert_eq!(status.maybe_crew.as_deref(), asks_of.map(|other| CREWS[other]));
            }
            Self::Capabilities => {
                assert_eq!(member.capabilities, Self::amount(value));
                assert_eq!(status.maybe_capabilities, asks_of.map(Self::amount));
                let doubts = Vec::from_iter(member.doubts.iter().map(|doubt| doubt.code.as_str()));
                assert_eq!(doubts, Vec::from_iter(asks_of.map(|_| "maybe_capabilities")));
                let sure = Self::amount(asks_of.map_or(value, |other| other.min(value)));
                assert_eq!(cluster.at("ic").summary("ic").capabilities, sure);
                assert_eq!(cluster.at("ic").summary("d1").roster_digest, cluster.at("d1-s1-c2-u1").roster("d1").digest);
            }
        }
    }
}

#[test]
fn a_disk_that_was_copied_between_a_write_and_catching_up_undoes_no_later_one() {
    for (part, later_disk) in
        Part::BOTH.into_iter().flat_map(|part| [StartDisk::Kept, StartDisk::Empty].map(|disk| (part, disk)))
    {
        let mut cluster = Cluster::ready("1x1x4x1", 1);
        part.write_unheard(&mut cluster, StartDisk::Kept, 0);
        let copy = cluster.snapshot(DEVICE);
        part.assert_settles(&mut cluster, 0, None);
        cluster.restart(DEVICE, later_disk);
        cluster.run_for(MINUTE);
        part.write(&mut cluster, 1);
        part.assert_settles(&mut cluster, 1, None);
        cluster.restart(DEVICE, copy);
        part.assert_settles(&mut cluster, 1, None);
    }
}

/// No node can tell these two histories apart. Only the write on the disk that has survived is promised to last.
#[test]
fn of_two_that_cannot_be_put_in_order_the_present_disks_stands_and_its_holder_is_asked() {
    for (part, is_later) in Part::BOTH.into_iter().flat_map(|part| [(part, true), (part, false)]) {
        let mut cluster = Cluster::ready("1x1x4x1", 2);
        let write_ours = |cluster: &mut Cluster| {
            part.write_unheard(cluster, StartDisk::Empty, 0);
            cluster.snapshot(DEVICE)
        };
        let earlier = (!is_later).then(|| write_ours(&mut cluster));
        part.write_unheard(&mut cluster, StartDisk::Empty, 2);
        part.write(&mut cluster, 1);
        part.assert_settles(&mut cluster, 1, None);
        let disk = earlier.unwrap_or_else(|| write_ours(&mut cluster));
        cluster.restart(DEVICE, disk);
        part.assert_settles(&mut cluster, 0, Some(1));
        part.write(&mut cluster, 1);
        part.assert_settles(&mut cluster, 1, None);
    }
}

#[test]
fn a_lost_disks_write_that_turns_up_after_a_restart_undoes_no_later_one() {
    const AWAY: &str = "d2-s1-c1";
    for part in Part::BOTH {
        let mut cluster = Cluster::ready("2x1x4x1", 3);
        part.write(&mut cluster, 2);
        part.assert_settles(&mut cluster, 2, None);
        cluster.cut("d2");
        cluster.walk(DEVICE, AWAY);
        // Each of these starts raises the lost disk's versions.
        for value in [1, 2, 1] {
            cluster.restart(DEVICE, StartDisk::Kept);
            cluster.at(DEVICE).call(place(AWAY)).unwrap();
            (0..30).for_each(|_| Part::Capabilities.write(&mut cluster, value));
        }
        cluster.run_for(MINUTE);
        cluster.kill(DEVICE);
        cluster.walk(DEVICE, CREW);
        cluster.start(DEVICE, StartDisk::Empty);
        cluster.run_for(MINUTE);
        part.write(&mut cluster, 0);
        cluster.run_for(10 * SECOND);
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.heal();
        cluster.run_for(MINUTE);
        let member = cluster.at("ic").roster("ic").members.into_iter().find(|member| member.device == DEVICE).unwrap();
        match part {
            Part::Crew => assert_eq!(member.crew, CREWS[0]),
            Part::Capabilities => assert_eq!(member.capabilities, Part::amount(0)),
        }
    }
}

#[test]
fn a_copy_that_is_older_than_the_card_remembers_gives_way_and_its_holder_is_asked() {
    for part in Part::BOTH {
        let mut cluster = Cluster::ready("1x1x4x1", 4);
        part.write(&mut cluster, 0);
        cluster.run_for(MINUTE);
        let copy = cluster.snapshot(DEVICE);
        for value in [1, 2, 1, 2, 1] {
            cluster.restart(DEVICE, StartDisk::Kept);
            part.write(&mut cluster, value);
            part.assert_settles(&mut cluster, value, None);
        }
        cluster.restart(DEVICE, copy);
        part.assert_settles(&mut cluster, 1, Some(0));
    }
}

#[test]
fn a_copy_with_an_unheard_move_undoes_none_of_five_later_starts() {
    let mut cluster = Cluster::ready("1x1x4x1", 5);
    Part::Crew.write_unheard(&mut cluster, StartDisk::Kept, 0);
    let copy = cluster.snapshot(DEVICE);
    Part::Crew.assert_settles(&mut cluster, 0, None);
    for value in [1, 2, 1, 2, 1] {
        cluster.restart(DEVICE, StartDisk::Kept);
        Part::Crew.write(&mut cluster, value);
        Part::Crew.assert_settles(&mut cluster, value, None);
    }
    cluster.restart(DEVICE, copy);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").member(DEVICE).crew, CREWS[1]);
}

#[test]
fn an_unanswered_question_about_two_disks_outlives_a_restart() {
    let mut cluster = Cluster::ready("1x1x4x1", 2);
    Part::Crew.write_unheard(&mut cluster, StartDisk::Empty, 0);
    let earlier = cluster.snapshot(DEVICE);
    Part::Crew.write_unheard(&mut cluster, StartDisk::Empty, 2);
    Part::Crew.write(&mut cluster, 1);
    Part::Crew.assert_settles(&mut cluster, 1, None);
    cluster.restart(DEVICE, earlier);
    Part::Crew.assert_settles(&mut cluster, 0, Some(1));
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).status().maybe_crew.as_deref(), Some(CREWS[1]));
}

#[test]
fn a_copy_with_an_unheard_write_undoes_none_of_many_later_starts() {
    for part in Part::BOTH {
        let mut cluster = Cluster::ready("1x1x4x1", 6);
        part.write_unheard(&mut cluster, StartDisk::Kept, 0);
        let copy = cluster.snapshot(DEVICE);
        for value in [1, 1, 2].repeat(12).into_iter().chain([1, 1]) {
            part.write_unheard(&mut cluster, StartDisk::Kept, value);
        }
        part.assert_settles(&mut cluster, 1, None);
        cluster.restart(DEVICE, copy);
        part.assert_settles(&mut cluster, 1, None);
    }
}

#[test]
fn a_question_about_two_disks_lasts_until_it_is_answered_and_no_longer() {
    for part in Part::BOTH {
        let mut cluster = Cluster::ready("1x1x4x1", 7);
        part.write_unheard(&mut cluster, StartDisk::Empty, 0);
        let earlier = cluster.snapshot(DEVICE);
        part.write_unheard(&mut cluster, StartDisk::Empty, 2);
        part.write(&mut cluster, 1);
        part.assert_settles(&mut cluster, 1, None);
        for disk in [earlier, StartDisk::Kept, StartDisk::Kept] {
            cluster.restart(DEVICE, disk);
            part.assert_settles(&mut cluster, 0, Some(1));
        }
        part.write(&mut cluster, 0);
        cluster.restart(DEVICE, StartDisk::Kept);
        part.assert_settles(&mut cluster, 0, None);
    }
}

/// A write of the same capabilities again names no start, so this looks like a new write on an old disk.
#[test]
fn a_copy_that_had_set_the_same_capabilities_again_unheard_puts_later_ones_in_doubt_for_everyone() {
    let (part, mut cluster) = (Part::Capabilities, Cluster::ready("1x1x4x1", 8));
    part.write(&mut cluster, 1);
    part.write_unheard(&mut cluster, StartDisk::Kept, 1);
    let copy = cluster.snapshot(DEVICE);
    part.assert_settles(&mut cluster, 1, None);
    part.write(&mut cluster, 0);
    part.assert_settles(&mut cluster, 0, None);
    for (node, disk) in [(DEVICE, copy), (DEVICE, StartDisk::Empty), ("ic", StartDisk::Kept), ("ic", StartDisk::Empty)]
    {
        cluster.restart(node, disk);
        part.assert_settles(&mut cluster, 1, Some(0));
    }
    assert!(cluster.at("ic").member(DEVICE).doubts[0].text.contains("may be medic=1 instead"));
    part.write(&mut cluster, 1);
    part.assert_settles(&mut cluster, 1, None);
}
