//! Shows how far a run has come, on standard error.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::{Progress, Stage};

const LINE_GAP: Duration = Duration::from_secs(10);

/// A bar on a terminal; elsewhere, a line for each stage and every ten seconds. Dropping it clears the bar.
pub struct ProgressView {
    bar: ProgressBar,
    last_line: Option<(Stage, Instant)>,
}

impl Default for ProgressView {
    fn default() -> Self {
        let style = ProgressStyle::with_template("{elapsed_precise} {bar:30} {wide_msg}").expect("a valid template");
        Self { bar: ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear), last_line: None }
    }
}

impl ProgressView {
    pub fn show(&mut self, progress: Progress) {
        let fresh = |(stage, at): (Stage, Instant)| stage == progress.stage && at.elapsed() < LINE_GAP;
        if !self.bar.is_hidden() {
            self.bar.set_length(progress.total);
            self.bar.set_position(progress.done);
            self.bar.set_message(progress.to_string());
        } else if !self.last_line.is_some_and(fresh) {
            eprintln!("[{:>4} s] {progress}", self.bar.elapsed().as_secs());
            self.last_line = Some((progress.stage, Instant::now()));
        }
    }
}
