use std::io::Write;

use echelon_checker::history::{Disk, Entry, Outcome, Phase, Record};
use echelon_checker::{Checker, Writer, check_file};
use proptest::prelude::*;
use proptest::sample::Index;
use tempfile::NamedTempFile;

use crate::model::{MOVER, s};
use crate::{History, alter};

fn save(history: &History) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    let mut writer = Writer::new(file.as_file());
    history.0.iter().for_each(|record| writer.write(record).unwrap());
    file
}

#[test]
fn a_file_gives_the_same_report_as_the_stream() {
    let mut history = History::new();
    assert_eq!(check_file(save(&history).path()).unwrap(), history.report());
    alter!(history, "ic", s(40)..s(41), RollCall(roll) => roll.pending.push(MOVER.into()));
    let report = check_file(save(&history).path()).unwrap();
    assert!(!report.ok && report == history.report());
}

#[test]
fn a_torn_line_is_refused_with_its_number() {
    let history = History::new();
    let mut file = save(&history);
    file.write_all(b"{\"at_us\":").unwrap();
    let error = check_file(file.path()).unwrap_err().0;
    assert!(error.contains(&format!("line {}", history.0.len() + 1)), "{error}");
    assert!(check_file(NamedTempFile::new().unwrap().path()).unwrap_err().0.contains("is empty"));
}

#[test]
fn records_that_make_no_sense_are_refused() {
    let header = &History::new().0[0];
    for (at_us, entry, words) in [
        (s(5), Entry::Killed { node: "d9".into() }, "no node \"d9\""),
        (s(5), Entry::Return { id: 7, outcome: Outcome::Unknown }, "not in flight"),
        (s(5), Entry::Phase(Phase::Check), "60 s after the heal"),
        (s(1), Entry::Phase(Phase::Load), "sort them"),
    ] {
        let mut checker = Checker::new(header).unwrap();
        checker.feed(&Record { at_us: s(2), entry: Entry::Phase(Phase::Heal) }).unwrap();
        let error = checker.feed(&Record { at_us, entry }).unwrap_err().0;
        assert!(error.contains(words), "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    /// Records go missing or move to other nodes, and nodes lose their disks at any time.
    #[test]
    fn a_garbled_history_gets_a_verdict_or_an_error(changes in prop::collection::vec((0..3, any::<Index>(), any::<Index>()), 1..40)) {
        let mut history = History::new();
        let tree = echelon_incident::Tree::from_shape("2x2x2x2".parse().unwrap());
        let names: Vec<_> = tree.nodes().map(|node| tree.name(node)).collect();
        for (change, place, name) in changes {
            let (place, name) = (1 + place.index(history.0.len() - 1), name.get(&names));
            let at = history.0[place].at_us;
            match (change, &mut history.0[place].entry) {
                (0, Entry::Call { node, .. } | Entry::Read { node, .. }) => node.clone_from(name),
                (1, _) => history.restart(name, at, at + s(place as u64 % 90), Disk::Old { as_of_us: at / 2 }),
                _ => drop(history.0.remove(place)),
            }
        }
        let mut checker = Checker::new(&history.0[0]).unwrap();
        for record in &history.0[1..] {
            if let Err(error) = checker.feed(record) {
                prop_assert!(error.0.contains("not in flight") || error.0.contains("after the heal"), "{}", error);
            }
        }
        let report = checker.finish();
        prop_assert_eq!(report.ok, report.promises.values().all(|verdict| verdict.examples.is_empty()));
    }
}
