//! The checker's comparison of the records with the clients' history.

use std::path::Path;

use echelon_api::{RecordLine, Recorded, Reply};
use echelon_checker::Checker;
use echelon_checker::history::{Entry, Outcome, Record};
use echelon_scenario::{Report, Scenario};
use echelon_sim::{Options, run};

/// The verdict on the history, once each page of one node's record has been changed.
fn judge(history: &[Record], of: &str, change: impl Fn(&mut Vec<RecordLine>)) -> Report {
    let mut checker = Checker::new(&history[0]).unwrap();
    for mut record in history[1..].iter().cloned() {
        if let Entry::Read { node, outcome: Outcome::Reply(Reply::Record(page)), .. } = &mut record.entry
            && node == of
        {
            change(&mut page.lines);
        }
        checker.feed(&record).unwrap();
    }
    checker.finish()
}

#[test]
fn the_records_agree_with_the_history_of_faults_a_jump_of_the_clock_and_a_released_crew_and_false_ones_do_not() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/record.toml");
    let scenario: Scenario = std::fs::read_to_string(path).unwrap().parse().unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    let report = run(&scenario, &Options { history: Some(file.path().to_owned()), ..Options::default() }).unwrap();
    assert!(report.ok, "{report}");

    let text = std::fs::read_to_string(file).unwrap();
    let history: Vec<Record> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(judge(&history, "ic", |_| ()).ok);
    let assert_caught = |node: &str, what: Recorded, change: &dyn Fn(&mut RecordLine) -> bool, fault: &str| {
        let report = judge(&history, node, |lines| lines.retain_mut(|line| line.what != what || change(line)));
        assert!(report.to_string().contains(fault), "{what:?} at {node}: {report}");
    };
    use Recorded::*;
    for what in [Order, Received, Cancelled, UnitRetired, Released] {
        assert_caught("ic", what, &|_| false, &format!("lacks {what:?}"));
    }
    assert_caught("d1-s1-c1-u1", Shown, &|_| false, "lacks Shown");
    assert_caught("d2", Gap, &|_| false, "has no gap");
    assert_caught(
        "d1-s1-c1-u3",
        Shown,
        &|line| line.id.replace("ic.1.00000000.1".to_owned()).is_some(),
        "never happened",
    );
    assert_caught("ic", Order, &|line| line.text.replace("Stay".to_owned()).is_some(), "never happened");
    assert_caught("ic", Targeted, &|line| std::mem::replace(&mut line.what, Accepted) == Targeted, "never happened");
    let late = |line: &mut RecordLine| {
        line.ms += 900;
        true
    };
    assert_caught("ic", Received, &late, "with a step");
    let unjumped = |line: &mut RecordLine| {
        line.time = line.time.replace("2027-08-13T22", "2027-08-14T00");
        true
    };
    let report = judge(&history, "ic", |lines| lines.retain_mut(unjumped));
    assert!(report.to_string().contains("off its wall clock"), "{report}");
}
