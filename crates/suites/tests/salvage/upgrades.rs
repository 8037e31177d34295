//! Disks of earlier formats.

use echelon_api::{EventClass, NewEvent, Reply, Request};
use echelon_sim::{Cluster, StartDisk};

use crate::mended;
use echelon_suites::*;

/// The steps of an upgrade go by it.
#[test]
fn a_salvage_keeps_the_format_of_an_earlier_release() {
    let cluster = Cluster::ready("1x1x1x1", 1);
    let (mut image, key) = (cluster.disk("ic"), b"!".to_vec());
    let present = image.remove(&key).unwrap();
    for (found, left) in [(None, &present[..]), (Some(0), &present[..]), (Some(1), &[1][..]), (Some(2), &[2][..])] {
        image.extend(found.map(|format| (key.clone(), vec![format])));
        assert_eq!(mended(&cluster, "ic", image.clone())[&key], left);
    }
}

#[test]
fn a_salvage_knows_a_disk_of_release_0_2_by_its_tables_if_its_format_is_lost() {
    let cluster = Cluster::ready("1x1x1x1", 1);
    let mut image = cluster.disk("ic");
    image.retain(|key, _| b"MBGUACORSWTKkhIDd".contains(&key[0]));
    assert_eq!(mended(&cluster, "ic", image)[&b"!"[..]], [1]);
}

/// The strike team's disk in records of this format, with a critical event that an earlier build saved as `May Day`.
fn with_old_may_day(format: u8) -> (Cluster, Image) {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(NewEvent { kind: Some("Hay Day".to_owned()), ..event(EventClass::Critical, None) });
    cluster.run_for(MINUTE);
    cluster.kill(STRIKE);
    let mut image = cluster.disk(STRIKE);
    let row = image.iter_mut().find(|(key, _)| key[0] == b'K').unwrap().1;
    let at = row.windows(7).position(|window| window == b"Hay Day").unwrap();
    row[at] = b'M';
    image.insert(b"!".to_vec(), vec![format]);
    (cluster, image)
}

/// Runs the strike team on that disk. Returns how many maydays `ic` then lists, and what has become of the disk.
fn maydays_after(cluster: &mut Cluster, image: Image) -> (u64, Image) {
    let mut team = Guest::start(cluster, STRIKE, cluster.id(STRIKE), image, 0).unwrap();
    team.run_for(cluster, 2 * MINUTE);
    let Ok(Reply::Maydays(list)) = cluster.call("ic", Request::Maydays(Default::default())) else { panic!() };
    (list.total, team.image())
}

#[test]
fn a_salvage_makes_no_mayday_of_an_earlier_builds_plain_event() {
    for has_started in [false, true] {
        let (mut cluster, mut image) = with_old_may_day(2);
        if has_started {
            image = maydays_after(&mut cluster, image).1;
        }
        for salvages in 1..=2 {
            let (salvaged, listed);
            salvaged = mended(&cluster, STRIKE, image);
            (listed, image) = maydays_after(&mut cluster, salvaged);
            assert_eq!(listed, 0, "{has_started}, {salvages}");
        }
    }
}

#[test]
fn a_salvage_finds_a_later_may_day_again_whose_own_row_is_lost() {
    let (mut cluster, image) = with_old_may_day(2);
    cluster.cut(CREW);
    let image = maydays_after(&mut cluster, image).1;
    cluster.heal();
    cluster.at(DEVICE).emit(NewEvent { kind: Some("May Day".to_owned()), ..event(EventClass::Critical, None) });
    let mut image = maydays_after(&mut cluster, image).1;
    image.retain(|key, _| key[0] != b'Y');
    let mut team = Guest::start(&cluster, STRIKE, cluster.id(STRIKE), mended(&cluster, STRIKE, image), 0).unwrap();
    assert!(matches!(team.call(Request::Maydays(Default::default())), Ok(Reply::Maydays(list)) if list.total == 1));
}

#[test]
fn a_salvage_makes_no_mayday_of_an_old_plain_event_that_came_after_the_upgrade() {
    let (mut cluster, image) = with_old_may_day(2);
    // The team has the only copy, until an empty division fetches it.
    ["ic", "d1", CREW, DEVICE].iter().for_each(|node| cluster.kill(node));
    ["ic", "d1"].iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    assert_eq!(maydays_after(&mut cluster, image).0, 0);
    assert_eq!(cluster.at("ic").criticals()[0].kind.as_deref(), Some("May Day"));
    cluster.kill("d1");
    let mut division =
        Guest::start(&cluster, "d1", cluster.id("d1"), mended(&cluster, "d1", cluster.disk("d1")), 0).unwrap();
    assert!(matches!(division.call(Request::Maydays(Default::default())), Ok(Reply::Maydays(list)) if list.total == 0));
}

/// Records 3 don't say how such an event came, but their list of maydays does, for as long as the disk is sound.
#[test]
fn an_upgrade_from_records_3_marks_the_plain_events_unless_a_salvage_comes_first() {
    for (has_started, listed) in [(true, 0), (false, 1)] {
        let (mut cluster, mut image) = with_old_may_day(3);
        if has_started {
            image = maydays_after(&mut cluster, image).1;
        }
        let image = mended(&cluster, STRIKE, image);
        let (total, image) = maydays_after(&mut cluster, image);
        assert_eq!(total, listed);
        cluster.at(DEVICE).emit(NewEvent { kind: Some("May Day".to_owned()), ..event(EventClass::Critical, None) });
        maydays_after(&mut cluster, image);
        let Ok(Reply::Maydays(list)) = cluster.call("ic", Request::Maydays(Default::default())) else { panic!() };
        let doubts = list.maydays.iter().flat_map(|mayday| &mayday.doubts).filter(|doubt| doubt.code == "maybe_plain");
        assert_eq!((doubts.count() as u64, list.total), (listed, listed + 1), "only the old one is in doubt");
    }
}

#[test]
fn an_event_that_was_saved_as_plain_is_a_mayday_once_it_comes_as_one() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(NewEvent { kind: Some("May Day".to_owned()), ..event(EventClass::Critical, None) });
    cluster.run_for(MINUTE);
    cluster.kill(STRIKE);
    let lose_its_row = |mut image: Image| {
        image.retain(|key, _| key[0] != b'Y');
        image
    };
    let mut image = lose_its_row(cluster.disk(STRIKE));
    image.iter_mut().find(|(key, _)| key[0] == b'K').unwrap().1.push(1);
    let image = lose_its_row(maydays_after(&mut cluster, image).1);
    let mut team = Guest::start(&cluster, STRIKE, cluster.id(STRIKE), mended(&cluster, STRIKE, image), 0).unwrap();
    assert!(matches!(team.call(Request::Maydays(Default::default())), Ok(Reply::Maydays(list)) if list.total == 1));
}
