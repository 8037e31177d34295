//! Prints a hash of the packets and replies of each of the swarm's first seeds on a fixed tree, and of as many with a bad link. To show
//! that a change only moves code, compare the output before and after it.

use std::error::Error;

use echelon_sim::Options;
use echelon_sim::swarm::{bad_link_text, scenario_text_with};
use rayon::prelude::*;

const SEEDS: u64 = 24;

fn main() -> Result<(), Box<dyn Error>> {
    let seeds = std::env::args().nth(1).map_or(Ok(SEEDS), |count| count.parse())?;
    let hash = |text: String| echelon_sim::trace(&text.parse()?, &Options::default());
    let line =
        |seed| Ok(format!("{seed} {:016x} {:016x}", hash(scenario_text_with(seed, &[]))?, hash(bad_link_text(seed))?));
    let lines: Result<Vec<String>, echelon_sim::Error> = (1..=seeds).into_par_iter().map(line).collect();
    println!("{}", lines?.join("\n"));
    Ok(())
}
