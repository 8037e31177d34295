//! The command line that `drill` and `sim` share.

use std::path::PathBuf;

use crate::{Error, Report, Scenario};

#[derive(Debug, Clone, clap::Args)]
pub struct RunArgs {
    /// The scenario, a TOML file
    pub file: PathBuf,
    /// Use this seed in place of the scenario's
    #[arg(long)]
    pub seed: Option<u64>,
    /// Also write the report as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Write every client call, reply and fault as JSON Lines
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
}

impl RunArgs {
    /// Reads the scenario. It also empties the report file, so that a bad path fails before the run, and a run that
    /// is stopped leaves no earlier verdict behind.
    pub fn prepare(&self) -> Result<Scenario, Error> {
        let scenario = Scenario::read(&self.file)?;
        self.write_report("")?;
        Ok(Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario })
    }

    /// Prints the table, and writes the JSON if it was asked for.
    pub fn publish(&self, report: &Report) -> Result<(), Error> {
        println!("{report}");
        self.write_report(&(serde_json::to_string_pretty(report).expect("a report serialises") + "\n"))
    }

    fn write_report(&self, text: &str) -> Result<(), Error> {
        self.report.iter().try_for_each(|path| std::fs::write(path, text).map_err(Error::file(path)))
    }
}
