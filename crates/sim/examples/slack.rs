//! Runs scenario files with their losses drawn afresh, and prints how often each fails. The load and the faults stay the same.
//! Any change of timing is such a redraw, so a scenario that passes only by luck will fail at some later change.
//!
//! `cargo run -p echelon-sim --example slack -- 20 scenarios/once-failed/7604.toml`

use std::error::Error;
use std::fs;
use std::num::NonZeroUsize;

use clap::Parser;
use echelon_sim::swarm::try_seeds;

#[derive(Parser)]
struct Args {
    /// How many times to run each file
    runs: u64,
    #[arg(required = true)]
    paths: Vec<String>,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let Args { runs, paths, threads } = Args::parse();
    let texts = paths.iter().map(fs::read_to_string).collect::<Result<Vec<_>, _>>()?;
    let (file, redraw) = (|run: u64| (run / runs) as usize, |run: u64| format!("redraw = {}", run % runs));
    let text = |run| format!("{}\n{}", redraw(run), texts[file(run)]);
    let tally = try_seeds(0..runs * paths.len() as u64, text, threads, |run, failure| {
        if let Some(failure) = failure.filter(|failure| failure.is_fault()) {
            println!("{} with {}: {failure}", paths[file(run)], redraw(run));
        }
    });
    for faults in tally.faults.chunk_by(|&one, &other| file(one) == file(other)) {
        println!("{} of {runs}: {}", faults.len(), paths[file(faults[0])]);
    }
    println!("{} faults in {} runs", tally.faults.len(), tally.seeds);
    Ok(())
}
