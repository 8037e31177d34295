//! `echelon sim`.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;

use echelon_scenario::{RunArgs, clear_report, print, publish_report};
use indicatif::ProgressBar;

use crate::{Error, Options, run, swarm};

#[derive(Debug, Clone, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub run: Option<RunArgs>,
    /// Draw a small scenario from each of these seeds, both ends included, and list those that fail
    #[arg(long, value_name = "FIRST..LAST", value_parser = parse_seeds, conflicts_with = "RunArgs")]
    pub swarm: Option<RangeInclusive<u64>>,
    /// Print the scenario that the swarm draws from this seed
    #[arg(long, value_name = "SEED", conflicts_with_all = ["RunArgs", "swarm"])]
    pub swarm_scenario: Option<u64>,
    /// Draw only tiny incidents with a link that is nearly useless, as the tests do to measure how often those are late
    #[arg(long, conflicts_with = "RunArgs")]
    pub bad_links: bool,
    /// Draw only small incidents in which a crew is moved away from an issuer that may be cut off
    #[arg(long, conflicts_with_all = ["RunArgs", "bad_links", "audiences", "extras", "season"])]
    pub departures: bool,
    /// Put every seed's crews or strike teams on shared channels
    #[arg(long, conflicts_with_all = ["RunArgs", "bad_links"])]
    pub nets: bool,
    /// Give those nets the radios that crews carry: slow rates, long key-ups, modems that hold one frame, and crews of up to 20
    #[arg(long, requires = "nets")]
    pub radios: bool,
    /// Give every seed's orders to lists and areas
    #[arg(long, conflicts_with = "RunArgs")]
    pub audiences: bool,
    /// Add messages, shifts and retirements as gone to every seed
    #[arg(long, conflicts_with = "RunArgs")]
    pub extras: bool,
    /// Change the route of every seed's evacuations, and add a few
    #[arg(long, conflicts_with = "RunArgs")]
    pub routes: bool,
    /// Add an evacuation to every seed, with answers and accounts of who is safe. With --routes, also rivals, removals, revocations and thefts
    #[arg(long, conflicts_with = "RunArgs")]
    pub answers: bool,
    /// Add orders that leaders give from their own radios to every seed
    #[arg(long, conflicts_with = "RunArgs")]
    pub leaders: bool,
    /// Add bridges and repeaters to every seed, and on nets strays
    #[arg(long, conflicts_with = "RunArgs")]
    pub reach: bool,
    /// Let every seed draw these, and no other change to the incident [default: every third seed draws all of them]
    #[arg(long, value_name = "WHAT", value_delimiter = ',', num_args = 0.., conflicts_with_all = ["RunArgs", "bad_links"])]
    pub season: Option<Vec<swarm::Novelty>>,
    /// Also write the report as JSON. A swarm's has `seeds`, and the lists `wrong` and `late`
    #[arg(long, value_name = "FILE", conflicts_with = "swarm_scenario")]
    pub report: Option<PathBuf>,
    /// Each node's cap on telemetry [default: the nodes' own, lowered for a load that might not fit in memory]
    #[arg(long, value_name = "KIB", conflicts_with_all = ["swarm", "swarm_scenario"])]
    pub telemetry_cap_kib: Option<u32>,
    /// Start on the disks in this file, which is made first if there is none. It serves any seed of the same shape and settings
    #[arg(long, value_name = "FILE", conflicts_with_all = ["swarm", "swarm_scenario"])]
    pub disks: Option<PathBuf>,
    /// The result is the same with any number [default: as many as there is work for, up to one for each core]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

fn parse_seeds(text: &str) -> Result<RangeInclusive<u64>, String> {
    let seeds = text.split_once("..").and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?));
    seeds.filter(|seeds| !seeds.is_empty()).ok_or_else(|| "give the first and last seed, such as 1..100".to_owned())
}

/// Succeeds only if every promise held. An error means that there is no verdict.
pub fn command(args: &Args) -> Result<ExitCode, Error> {
    let report_file = args.report.as_deref();
    let draw = |seed| match &args.season {
        Some(novelties) => swarm::scenario_text_with(seed, novelties),
        None if args.bad_links => swarm::bad_link_text(seed),
        None if args.departures => swarm::departure_text(seed),
        None => swarm::scenario_text(seed),
    };
    let draw = |seed| if args.answers { swarm::with_answers(seed, &draw(seed)) } else { draw(seed) };
    let draw = |seed| if args.audiences { swarm::with_audiences(seed, &draw(seed)) } else { draw(seed) };
    let draw = |seed| if args.extras { swarm::with_extras(seed, &draw(seed)) } else { draw(seed) };
    let draw = |seed| if args.leaders { swarm::with_leaders(seed, &draw(seed)) } else { draw(seed) };
    let draw = |seed| if args.routes { swarm::with_routes(seed, &draw(seed)) } else { draw(seed) };
    let draw = |seed| if args.routes && args.answers { swarm::with_setbacks(seed, &draw(seed)) } else { draw(seed) };
    let draw = |seed| if args.nets { swarm::on_nets(seed, &draw(seed)) } else { draw(seed) };
    let draw = |seed| if args.radios { swarm::with_radios(seed, &draw(seed)) } else { draw(seed) };
    let draw = |seed| if args.reach { swarm::with_reach(seed, &draw(seed)) } else { draw(seed) };
    let held = match (&args.run, &args.swarm, args.swarm_scenario) {
        (Some(run_args), ..) => {
            let (history, telemetry_cap_kib) = (run_args.history.clone(), args.telemetry_cap_kib);
            let options = Options {
                history,
                telemetry_cap_kib,
                disks: args.disks.clone(),
                threads: args.threads,
                show_progress: true,
                retrees: false,
            };
            let report = run(&run_args.prepare(report_file)?, &options)?;
            publish_report(report_file, &report)?;
            report.ok
        }
        (_, Some(seeds), _) => {
            clear_report(report_file)?;
            let tally = run_swarm(seeds.clone(), draw, args.threads);
            publish_report(report_file, &tally)?;
            tally.wrong.is_empty() && tally.late.is_empty()
        }
        (.., seed) => {
            print(draw(seed.expect("the command line requires one of the three")));
            true
        }
    };
    Ok(if held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_swarm(
    seeds: RangeInclusive<u64>,
    draw: impl Fn(u64) -> String + Sync,
    threads: Option<NonZeroUsize>,
) -> swarm::Tally {
    let bar = ProgressBar::new((seeds.end() - seeds.start()).saturating_add(1));
    let tally = swarm::try_seeds(seeds, draw, threads, |seed, failure| {
        if let Some(failure) = failure {
            bar.suspend(|| print(format_args!("seed {seed} failed: {failure}\n")));
        }
        bar.inc(1);
    });
    bar.finish_and_clear();
    tally
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        args: Args,
    }

    fn parse(line: &str) -> Option<Args> {
        Line::try_parse_from(line.split(' ')).ok().map(|line| line.args)
    }

    #[test]
    fn the_command_line_takes_a_file_or_a_swarm_but_not_both() {
        assert_eq!(parse("sim a.toml --seed 4").unwrap().run.unwrap().seed, Some(4));
        let swarm = parse("sim --swarm 3..5 --threads 2").unwrap();
        assert_eq!((swarm.swarm, swarm.run.is_none()), (Some(3..=5), true));
        assert_eq!(parse("sim --swarm-scenario 9").unwrap().swarm_scenario, Some(9));
        assert_eq!(parse("sim --swarm 1..2 --report r.json").unwrap().report, Some("r.json".into()));
        for bad in [
            "sim",
            "sim --threads 2",
            "sim --report r.json",
            "sim a.toml --bad-links",
            "sim a.toml --swarm 1..2",
            "sim --swarm 5..3",
            "sim --swarm 1..2 --seed 1",
        ] {
            assert!(parse(bad).is_none(), "{bad}");
        }
    }
}
