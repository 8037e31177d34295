//! A run can begin on the disks that an earlier start-up left.

use std::path::Path;

use echelon_scenario::{Report, Scenario};
use echelon_sim::{Error, Options, run};

fn play(shape: &str, seed: u64, disks: &Path, history: Option<&Path>) -> Result<Report, Error> {
    let text = format!(
        r#"shape = "{shape}"
        seed = {seed}
        deputy = true
        duration_s = 20
        step = [
            {{ at_s = 2, do = "kill", nodes = {{ tier = "device" }}, disk = "empty", for_s = 3 }},
            {{ at_s = 4, do = "add_unit", nodes = {{ tier = "division", count = 1 }}, shape = "1x2" }},
            {{ at_s = 10, do = "command", nodes = "ic" }},
        ]"#
    );
    let options = Options { disks: Some(disks.into()), history: history.map(Into::into), ..Options::default() };
    run(&text.parse::<Scenario>().unwrap(), &options)
}

#[test]
fn one_file_serves_other_seeds_and_the_devices_have_their_capabilities_from_it() {
    let folder = tempfile::tempdir().unwrap();
    let (disks, history) = (folder.path().join("disks"), folder.path().join("history"));
    let report = play("2x2x2x3", 1, &disks, None).unwrap();
    assert!(report.ok, "{report}");
    let saved = std::fs::read(&disks).unwrap();

    // No device is given its capabilities again, so the checker finds them only if they came from the disks.
    let report = play("2x2x2x3", 2, &disks, Some(&history)).unwrap();
    assert!(report.ok, "{report}");
    assert_eq!(std::fs::read(&disks).unwrap(), saved);
    let history = std::fs::read_to_string(history).unwrap();
    assert_eq!(
        history.lines().filter(|line| line.contains("set_capabilities") && line.contains(r#""due_us":0,"#)).count(),
        24
    );
}

#[test]
fn a_file_of_another_incident_or_of_anything_else_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let disks = folder.path().join("disks");
    play("1x1x1x2", 1, &disks, None).unwrap();
    let refusal = || play("1x1x2x2", 1, &disks, None).unwrap_err().to_string();
    assert!(refusal().contains("another shape"), "{}", refusal());
    std::fs::write(&disks, "shape = 1").unwrap();
    assert!(refusal().contains("not a file that --disks has made"), "{}", refusal());
}
