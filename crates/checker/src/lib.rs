//! Checks a history of client calls against Echelon's promises, and takes its measures.
//!
//! It shares no logic with the node. `facts` keeps the records in compact form as they come; `truth` works out from
//! them who was where, who could reach whom, and what stood; `judge` holds each observation against that.

pub mod chart;
mod facts;
mod file;
mod findings;
pub mod history;
mod judge;
pub mod report;
mod roll_log;
mod rows;
mod spans;
mod table;
mod time;
mod truth;
mod waits;

use facts::Facts;
pub use facts::inbox::may_be_cut_short;
pub use file::{Writer, check_file};
use findings::Findings;
use history::{Entry, Micros, Record};
pub use report::{Promise, Report, Spread};
pub use roll_log::RollLog;
use truth::Truth;

/// The history itself is unusable. A broken promise is not an error: it is in the [`Report`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct HistoryError(pub String);

pub struct Checker {
    facts: Facts,
    findings: Findings,
}

impl Checker {
    /// `first` is the history's first record, the header.
    pub fn new(first: &Record) -> Result<Self, HistoryError> {
        let Entry::Header(header) = &first.entry else {
            return Err(HistoryError("a history must start with its header".into()));
        };
        Ok(Self { facts: Facts::new(header.clone())?, findings: Findings::default() })
    }

    /// Takes each later record, in time order.
    pub fn feed(&mut self, record: &Record) -> Result<(), HistoryError> {
        self.facts.feed(record, &mut self.findings)
    }

    /// After `Phase::Heal`: the earliest time for `Phase::Check`. Ask again when it comes, as a late write can put it
    /// off. Each call goes over the whole history.
    pub fn quiet_until_us(&self) -> Micros {
        Truth::new(&self.facts).quiet_until()
    }

    pub fn finish(mut self) -> Report {
        self.facts.settle(&mut self.findings);
        judge::judge(&Truth::new(&self.facts), self.findings)
    }
}
