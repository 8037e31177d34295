//! What the simulator does to nodes. What nodes do about it is tested elsewhere.

use echelon_api::{CursorQuery, ErrorCode, EventClass, EventsQuery, Request};
use echelon_scenario::{Outcome, Scenario};
use echelon_sim::{Cluster, MILLISECOND, Options, SECOND, StartDisk, run};

use echelon_suites::*;

fn critical() -> Request {
    emit(event(EventClass::Critical, None))
}

/// A device that no neighbour can remind of anything.
fn lone_device(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready("1x1x1x1", seed);
    cluster.cut(DEVICE);
    cluster.run_for(5 * SECOND);
    cluster
}

#[test]
fn a_node_starts_from_the_disk_that_it_is_given() {
    let mut cluster = lone_device(1);
    cluster.call(DEVICE, critical()).unwrap();
    let old = cluster.snapshot(DEVICE);
    cluster.call(DEVICE, critical()).unwrap();
    for (disk, kept) in [(StartDisk::Kept, 2), (old, 1), (StartDisk::Empty, 0)] {
        cluster.restart(DEVICE, disk);
        assert_eq!(cluster.at(DEVICE).criticals().len(), kept, "{disk:?}");
    }
}

#[test]
fn a_write_that_a_kill_interrupts_is_sometimes_kept() {
    let is_kept = |&seed: &u64| {
        let mut cluster = lone_device(seed);
        let call = cluster.begin_call(DEVICE, critical());
        cluster.run_for(100);
        cluster.restart(DEVICE, StartDisk::Kept);
        let kept = cluster.at(DEVICE).criticals().len();
        assert_eq!(cluster.take_outcome(call).unwrap().1, Outcome::Unknown);
        kept == 1
    };
    assert!((1..20).contains(&(0..20).filter(is_kept).count()));
}

#[test]
fn a_full_disk_refuses_writes_until_it_has_room() {
    let mut cluster = lone_device(1);
    cluster.set_disk_full(DEVICE, true);
    let before = cluster.disk(DEVICE);
    assert_eq!(cluster.call(DEVICE, critical()).unwrap_err().code, ErrorCode::Storage);
    assert_eq!(cluster.disk(DEVICE), before);
    cluster.set_disk_full(DEVICE, false);
    cluster.run_for(5 * SECOND);
    cluster.call(DEVICE, critical()).unwrap();
    assert_ne!(cluster.disk(DEVICE), before);
}

#[test]
fn an_unreadable_disk_fails_reads_and_loses_nothing() {
    let mut cluster = lone_device(1);
    cluster.call(DEVICE, critical()).unwrap();
    cluster.set_disk_unreadable(DEVICE, 1.0);
    cluster.restart(DEVICE, StartDisk::Kept);
    assert_eq!(cluster.at(DEVICE).refusal(Request::Events(EventsQuery::default())), ErrorCode::Storage);
    cluster.set_disk_unreadable(DEVICE, 0.0);
    assert_eq!(cluster.at(DEVICE).criticals().len(), 1);
}

/// The lines of a scenario's history that have this text.
fn history_of(steps: &str, wanted: &str) -> Vec<String> {
    let text = format!("shape = '1x1x1x2'\nduration_s = 30\nload = {{ critical_share = 0 }}\nstep = [{steps}]");
    let file = tempfile::NamedTempFile::new().unwrap();
    run(&text.parse().unwrap(), &Options { history: Some(file.path().into()), ..Options::default() }).unwrap();
    std::fs::read_to_string(file).unwrap().lines().filter(|line| line.contains(wanted)).map(str::to_owned).collect()
}

#[test]
fn a_replaced_device_runs_with_a_spare_id_and_its_key_stays_out_of_the_history() {
    let steps = "{ at_s = 5, do = 'replace', nodes = 'd1-s1-c1-u1' }";
    assert!(history_of(steps, r#""id":"d1-s1-c1-x"#).len() > 10);
    let [enrolled] = &history_of(steps, r#""replaced":true"#)[..] else { panic!("not one enrolment") };
    assert!(enrolled.contains(r#""key":"""#), "{enrolled}");
}

#[test]
fn a_node_clears_the_maydays_that_it_lists_at_or_below_itself() {
    let steps = "{ at_s = 1, do = 'burst', kind = 'mayday', nodes = 'ic', count = 2 }, \
                 { at_s = 10, do = 'clear', nodes = 'd1-s1-c1-u1', count = 9 }, { at_s = 20, do = 'clear', nodes = 'ic' }";
    let clearings = history_of(steps, "clear_mayday");
    let by = |node| clearings.iter().filter(|line| line.contains(&format!(r#""node":"{node}""#))).count();
    assert_eq!([by(DEVICE), by("ic")], [2, 1]);
}

#[test]
fn a_paused_node_is_silent_and_its_calls_wait() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.pause(DEVICE);
    let call = cluster.begin_call(DEVICE, Request::Status);
    let sent = cluster.capture(|cluster| cluster.run_for(60 * SECOND));
    assert!(!sent.is_empty() && sent.iter().all(|datagram| datagram.from != cluster.id(DEVICE)));
    assert_eq!(cluster.take_outcome(call), None);
    let resumed = cluster.now();
    cluster.resume(DEVICE);
    cluster.run_for(MILLISECOND);
    assert!(matches!(cluster.take_outcome(call), Some((at, Outcome::Reply(_))) if at == resumed));
}

#[test]
fn a_kill_ends_held_reads_and_later_calls_are_never_sent() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let held = cluster.begin_call(DEVICE, Request::Inbox(CursorQuery { after: None, wait: Some(60.0) }));
    cluster.kill(DEVICE);
    let late = cluster.begin_call(DEVICE, Request::Status);
    cluster.run_for(SECOND);
    assert_eq!([held, late].map(|call| cluster.take_outcome(call).unwrap().1), [Outcome::Unknown, Outcome::NotSent]);
}

#[test]
fn a_cut_stops_datagrams_but_not_injected_ones() {
    let mut cluster = lone_device(1);
    cluster.begin_call(DEVICE, critical());
    let mut sent = cluster.capture(|cluster| cluster.run_for(10 * SECOND));
    assert_eq!(cluster.at("d1-s1-c1").criticals().len(), 0);
    sent.retain(|datagram| datagram.from == cluster.id(DEVICE));
    sent.into_iter().for_each(|datagram| cluster.inject(datagram.from, datagram.to, datagram.bytes));
    cluster.run_for(SECOND);
    assert_eq!(cluster.at("d1-s1-c1").criticals().len(), 1);
}

#[test]
#[ignore = "slow"]
fn a_seed_gives_the_same_history_on_any_number_of_threads() {
    // Large enough to be shared out among threads, and in half duplex, where the two ends of a link share state.
    let text = "shape = '2x5x5x9'\nduration_s = 5\nlink = { duplex = 'half', jitter_ms = 5 }\n\
                step = [{ at_s = 1, do = 'command', nodes = 'ic' }, \
                        { at_s = 1.1, do = 'kill', nodes = { tier = 'crew', count = 5 }, for_s = 1 }]";
    let scenario: Scenario = text.parse().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let history = |threads: usize| {
        let path = folder.path().join(threads.to_string());
        let options = Options { history: Some(path.clone()), threads: threads.try_into().ok(), ..Options::default() };
        run(&scenario, &options).unwrap();
        std::fs::read(path).unwrap()
    };
    assert!(history(1) == history(3));
}
