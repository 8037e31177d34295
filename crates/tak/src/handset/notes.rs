//! What the gateway has to say to one handset in chat, about what that handset sent.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use tokio::sync::watch;

use crate::fingerprint;
use crate::moment::Moment;

/// Only a handset that reads nothing has this many waiting, and it is about to be dropped.
const UNSAID_MAX: usize = 512;
/// Apps send some things again and again by themselves. Each is answered once in this time.
const QUIET: Duration = Duration::from_secs(60);
/// More refusals than this in that time get one chat between them, so that they can't bury an order.
const REFUSALS_MAX: usize = 32;

#[derive(Default)]
pub struct State {
    unsaid: VecDeque<String>,
    /// The subjects of the last while, each with when it was spoken of.
    recent: HashMap<String, Moment>,
    position_trouble: Option<String>,
}

#[derive(Clone, Default)]
pub struct Notes(watch::Sender<State>);

impl Notes {
    pub fn say(&self, text: impl Into<String>) {
        self.0.send_modify(|state| {
            state.unsaid.push_back(text.into());
            if state.unsaid.len() > UNSAID_MAX {
                state.unsaid.pop_front();
            }
        });
    }

    /// Returns whether the subject is new, and counts it as spoken of.
    pub fn mention(&self, subject: &str) -> bool {
        let (subject, mut is_new) = (fingerprint(subject), false);
        self.quietly(|state| {
            is_new = !state.recent.contains_key(&subject);
            if is_new && state.recent.len() < UNSAID_MAX {
                state.recent.insert(subject, Moment::now());
            }
        });
        is_new
    }

    /// `subject` tells this thing from others that are refused in the same words.
    pub fn refuse(&self, subject: &str, why: &str) {
        self.refusal(subject, why).into_iter().for_each(|text| self.say(text));
    }

    /// What there is to say of a refusal, unless that has been said lately.
    pub fn refusal(&self, subject: &str, why: &str) -> Option<String> {
        let mut is_crowded = false;
        self.quietly(|state| is_crowded = state.recent.len() >= REFUSALS_MAX);
        let (subject, why) = match is_crowded {
            true => ("", "more than can be listed here. Only what this chat confirms has been passed on."),
            false => (subject, why),
        };
        self.mention(&format!("{subject} {why}")).then(|| format!("NOT PASSED ON: {why}"))
    }

    /// Positions come all the time, so the handset is told only when their fate changes.
    pub fn position(&self, outcome: Result<(), String>) {
        let trouble = outcome.err();
        if self.0.borrow().position_trouble != trouble {
            self.say(match &trouble {
                Some(why) => format!("POSITION NOT SENT: {why}"),
                None => "Your position is being sent now.".into(),
            });
            self.quietly(|state| state.position_trouble = trouble);
        }
    }

    pub fn is_same(&self, other: &Self) -> bool {
        self.0.same_channel(&other.0)
    }

    /// Changes when there is something to `take`.
    pub fn subscribe(&self) -> watch::Receiver<State> {
        self.0.subscribe()
    }

    pub fn take(&self) -> VecDeque<String> {
        let mut unsaid = VecDeque::new();
        self.quietly(|state| unsaid = std::mem::take(&mut state.unsaid));
        unsaid
    }

    fn quietly(&self, change: impl FnOnce(&mut State)) {
        self.0.send_if_modified(|state| {
            state.recent.retain(|_, at| at.least_age() < QUIET);
            change(state);
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_refusals_is_summed_up_and_hides_no_other_note() {
        let notes = Notes::default();
        notes.say("MAYDAY saved");
        (0..10_000).for_each(|track| notes.refuse(&(track / 2).to_string(), "a track"));
        let said = notes.take();
        assert_eq!((said.len(), said[0].as_str()), (REFUSALS_MAX + 2, "MAYDAY saved"));
        assert!(said[REFUSALS_MAX + 1].contains("more than can be listed"));
        tokio::time::advance(QUIET).await;
        notes.refuse("0", "a track");
        assert_eq!(notes.take(), ["NOT PASSED ON: a track"]);
    }
}
