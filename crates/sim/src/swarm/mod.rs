//! Small scenarios drawn from a seed, to find the failures that no one thought to write a scenario for.

mod answers;
mod audiences;
mod bad_links;
mod departures;
mod draft;
mod extras;
mod leaders;
mod nets;
mod plots;
mod radios;
mod reach;
mod roll_calls;
mod routes;
mod season;
mod season_plots;
mod setbacks;
mod troubles;

use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::{fmt, iter, thread};

pub use answers::with_answers;
pub use audiences::with_audiences;
pub use bad_links::bad_link_text;
pub use departures::departure_text;
use echelon_scenario::{Report, Scenario};
pub use extras::with_extras;
pub use leaders::with_leaders;
pub use nets::on_nets;
pub use radios::with_radios;
pub use reach::with_reach;
pub use routes::with_routes;
pub use season::Novelty;
use serde::Serialize;
pub use setbacks::with_setbacks;
pub use troubles::{scenario_text, scenario_text_with};

use crate::play::cores;
use crate::{Options, run};

/// Time enough for a backlog that a bad link has left in a radio's queue.
const LONG_QUIET_S: f64 = 300.0;

/// A run in which a promise was broken, or a node panicked.
#[derive(Debug)]
pub struct Failure {
    is_wrong: bool,
    is_late: bool,
    has_bad_link: bool,
    /// Each broken promise with an example, or the panic.
    details: Vec<String>,
}

impl Failure {
    /// A missed deadline on a bad link is partly chance, so only the rate of those is judged. All else is a fault.
    pub fn is_fault(&self) -> bool {
        self.is_wrong || !self.has_bad_link
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match (self.is_wrong, self.has_bad_link) {
            (true, _) => "wrong",
            (false, true) => "late, with a bad link",
            (false, false) => "late, with no bad link",
        })?;
        self.details.iter().try_for_each(|detail| write!(f, "\n  {detail}"))
    }
}

/// The report of a swarm. The lists are sorted, and a seed may be in both.
#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    pub seeds: u64,
    pub wrong: Vec<u64>,
    pub late: Vec<u64>,
    /// Those that [chance does not excuse](Failure::is_fault).
    #[serde(skip)]
    pub faults: Vec<u64>,
}

impl Tally {
    fn add(&mut self, seed: u64, failure: Option<&Failure>) {
        self.seeds += 1;
        let Some(failure) = failure else { return };
        for (list, belongs) in [
            (&mut self.wrong, failure.is_wrong),
            (&mut self.late, failure.is_late),
            (&mut self.faults, failure.is_fault()),
        ] {
            if belongs {
                list.insert(list.partition_point(|&other| other < seed), seed);
            }
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seeds, wrong, late, faults } = self;
        write!(f, "of {seeds} seeds, {} were wrong and {} late", wrong.len(), late.len())?;
        match faults.first() {
            Some(first) => write!(
                f,
                "\nwrong, or late with no bad link: {faults:?}\nto see one, give --swarm-scenario {first} in place of --swarm"
            ),
            None => Ok(()),
        }
    }
}

/// What is missing at the check is wrong for all that the checker can tell, as the history ends there. The same run
/// with a longer quiet shows whether it is lost for good, or late.
fn only_converges_late(scenario: &Scenario, report: &Report) -> bool {
    !report.has_lasting_wrong()
        && run(&Scenario { quiet_s: LONG_QUIET_S, ..scenario.clone() }, &Options::default())
            .is_ok_and(|patient| !patient.has_wrong())
}

fn try_scenario(scenario: &Scenario) -> Option<Failure> {
    let has_bad_link = scenario.has_bad_link();
    let report = match run(scenario, &Options::default()) {
        Ok(report) if report.ok => return None,
        Ok(report) => report,
        Err(error) => {
            return Some(Failure { is_wrong: true, is_late: false, has_bad_link, details: vec![error.to_string()] });
        }
    };
    let broken = report.promises.iter().filter(|(_, verdict)| verdict.violations > 0);
    let details = broken.map(|(promise, verdict)| {
        format!("{promise} ({}): {}", verdict.violations, verdict.examples.first().map_or("", String::as_str))
    });
    let mut failure =
        Failure { is_wrong: report.has_wrong(), is_late: report.has_late(), has_bad_link, details: details.collect() };
    if failure.is_wrong && only_converges_late(scenario, &report) {
        (failure.is_wrong, failure.is_late) = (false, true);
        failure.details.push(format!("with quiet_s = {LONG_QUIET_S}, nothing is wrong"));
    }
    Some(failure)
}

/// Runs the scenario file that `draw` gives for each seed, by default one on each core, and tells of each as it ends.
pub fn try_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    draw: impl Fn(u64) -> String + Sync,
    threads: Option<NonZeroUsize>,
    ended: impl Fn(u64, Option<&Failure>) + Sync,
) -> Tally {
    let (seeds, tally) = (Mutex::new(seeds), Mutex::new(Tally::default()));
    let work = || {
        for seed in iter::from_fn(|| seeds.lock().expect("counting can't panic").next()) {
            let failure = try_scenario(&draw(seed).parse().expect("the swarm draws valid scenarios"));
            ended(seed, failure.as_ref());
            tally.lock().expect("counting can't panic").add(seed, failure.as_ref());
        }
    };
    // Plain threads, as one of rayon's would take up further seeds while it waited for a run's own pool.
    thread::scope(|scope| (0..threads.map_or_else(cores, NonZeroUsize::get)).for_each(|_| drop(scope.spawn(work))));
    tally.into_inner().expect("counting can't panic")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The radio's queue holds 200 s of this link, and drains at its pace even after the heal.
    #[test]
    fn what_converges_only_after_the_check_is_late() {
        let text = "shape = '1x1x1x1'\nduration_s = 10\n\
                    step = [{ at_s = 0, do = 'link', nodes = 'd1', kbps = 0.01, queue_bytes = 250 }]";
        let scenario: Scenario = text.parse().unwrap();
        assert!(run(&scenario, &Options::default()).unwrap().has_wrong());
        let failure = try_scenario(&scenario).unwrap();
        assert!(failure.is_late && !failure.is_fault(), "{failure}");
    }

    #[test]
    fn only_lateness_with_a_bad_link_is_no_fault() {
        let mut tally = Tally::default();
        for (seed, is_wrong, is_late, has_bad_link) in
            [(4, true, true, true), (3, false, true, false), (2, false, true, true), (1, true, false, false)]
        {
            tally.add(seed, Some(&Failure { is_wrong, is_late, has_bad_link, details: Vec::new() }));
        }
        tally.add(5, None);
        assert_eq!(tally.faults, [1, 3, 4]);
        assert_eq!(serde_json::to_string(&tally).unwrap(), r#"{"seeds":5,"wrong":[1,4],"late":[2,3,4]}"#);
    }
}
