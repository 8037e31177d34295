//! `echelon check`: judges the histories that a drill wrote.

mod survey;

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use echelon_checker::history::{Clocks, Entry, Header, Phase, Record};
use echelon_checker::{Checker, Report, check_file};
use echelon_scenario::{Micros, Progress, ProgressView, SECOND, Stage, clear_report, publish_report};
use serde::Serialize;
use survey::Survey;

use crate::history::{Life, find_lives, merge};

/// Nodes tell ages by their own machine's quartz, and the history by the first host's. Each is good to 50 in a million.
const DRIFT_PPM: u64 = 100;

#[derive(Debug, Clone, clap::Args)]
pub struct CheckArgs {
    /// The folders that hold every host's history, or the one file of a run on one machine
    #[arg(required = true, value_name = "HISTORY")]
    pub histories: Vec<PathBuf>,
    /// Also write the report as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
}

#[derive(Serialize)]
struct Verdict {
    #[serde(flatten)]
    report: Report,
    #[serde(skip_serializing_if = "Option::is_none")]
    hosts: Option<Survey>,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.hosts.iter().try_for_each(|survey| writeln!(f, "{survey}"))?;
        write!(f, "{}", self.report)
    }
}

/// Succeeds only if every promise held. An error means that there is no verdict.
pub fn run(args: &CheckArgs) -> Result<ExitCode> {
    clear_report(args.report.as_deref())?;
    let verdict = match &args.histories[..] {
        [file] if file.is_file() => Verdict { report: check_file(file)?, hosts: None },
        folders => judge(&find_lives(folders)?)?,
    };
    publish_report(args.report.as_deref(), &verdict)?;
    Ok(if verdict.report.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn judge(hosts: &[Vec<Life>]) -> Result<Verdict> {
    let first = hosts.first().and_then(|lives| lives.first()).context("the run has no hosts")?;
    let clocks = Clocks { error_us: 2 * survey::largest_offset_us(hosts), drift_ppm: DRIFT_PPM };
    let apart_ms = clocks.error_us / 2_000;
    anyhow::ensure!(
        clocks.error_us < SECOND,
        "a host's clock was {apart_ms} ms from host 0's, too far to judge ages by"
    );
    let header = Header { clocks, ..first.opening.header.clone() };
    let mut checker = Checker::new(&Record { at_us: 0, entry: Entry::Header(header) })?;
    let total = hosts.iter().flatten().map(Life::last_alive).max().unwrap_or(0) / SECOND;
    let (mut view, mut done) = (ProgressView::default(), 0);
    let (mut load, mut heal, mut check, mut quiet_owed): (Micros, Micros, Micros, Micros) = Default::default();
    merge(hosts, |record| {
        match record.entry {
            Entry::Phase(Phase::Load) => load = record.at_us,
            Entry::Phase(Phase::Heal) => heal = record.at_us,
            Entry::Phase(Phase::Check) => (check, quiet_owed) = (record.at_us, checker.quiet_until_us()),
            _ => {}
        }
        if record.at_us / SECOND > done {
            done = record.at_us / SECOND;
            view.show(Progress { stage: Stage::Merge, done, total, late_nodes: 0 });
        }
        Ok(checker.feed(record)?)
    })?;
    drop(view);
    if quiet_owed > check {
        let needed = (quiet_owed - heal).div_ceil(SECOND) + 1;
        eprintln!("The nodes were read before a backlog's extension ended, which is stricter than the promises.");
        eprintln!("To allow for it, run the drill with --quiet-s {needed}.");
    }
    Ok(Verdict { report: checker.finish(), hosts: Some(Survey::new(hosts, load..check, clocks)) })
}
