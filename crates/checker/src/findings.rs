//! The tally of checks made and failed.

use std::collections::BTreeMap;

use crate::report::{Promise, Verdict};

const EXAMPLES_MAX: usize = 10;

#[derive(Debug, Default)]
pub struct Findings([Verdict; Promise::ALL.len()]);

impl Findings {
    /// Counts one check, and returns `held`.
    pub fn check(&mut self, promise: Promise, held: bool, example: impl FnOnce() -> String) -> bool {
        let verdict = &mut self.0[promise as usize];
        verdict.checked += 1;
        if !held {
            verdict.violations += 1;
            if verdict.examples.len() < EXAMPLES_MAX {
                verdict.examples.push(example());
            }
        }
        held
    }

    pub fn fail(&mut self, promise: Promise, example: impl FnOnce() -> String) {
        self.check(promise, false, example);
    }

    /// Adds findings that were made apart, as if they had been made next.
    pub fn append(&mut self, later: Self) {
        for (verdict, later) in self.0.iter_mut().zip(later.0) {
            verdict.checked += later.checked;
            verdict.violations += later.violations;
            verdict.examples.extend(later.examples);
            verdict.examples.truncate(EXAMPLES_MAX);
        }
    }

    pub fn into_verdicts(self) -> BTreeMap<Promise, Verdict> {
        Promise::ALL.into_iter().zip(self.0).collect()
    }
}
