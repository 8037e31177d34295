//! Runs scenario files under other seeds, and prints how often each fails. One that passes only by the luck of its own seed
//! will fail at some later change, which draws every loss afresh.
//!
//! `cargo run -p echelon-sim --example slack -- 20 scenarios/once-failed/7604.toml`

use std::error::Error;
use std::fs;

use echelon_sim::swarm::try_seeds;

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let runs: u64 = args.next().ok_or("give a number of runs, and then the files")?.parse()?;
    let paths: Vec<String> = args.collect();
    let texts = paths.iter().map(fs::read_to_string).collect::<Result<Vec<_>, _>>()?;
    let (file, seed) = (|run: u64| (run / runs) as usize, |run: u64| run % runs + 1);
    let reseed = |run| {
        let rest: Vec<&str> = texts[file(run)].lines().filter(|line| !line.starts_with("seed =")).collect();
        format!("seed = {}\n{}", seed(run), rest.join("\n"))
    };
    let tally = try_seeds(0..runs * paths.len() as u64, reseed, None, |run, failure| {
        if let Some(failure) = failure.filter(|failure| failure.is_fault()) {
            println!("{} --seed {}: {failure}", paths[file(run)], seed(run));
        }
    });
    for faults in tally.faults.chunk_by(|&one, &other| file(one) == file(other)) {
        println!("{} of {runs}: {}", faults.len(), paths[file(faults[0])]);
    }
    println!("{} faults in {} runs", tally.faults.len(), tally.seeds);
    Ok(())
}
