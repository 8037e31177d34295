//! How a caller's modems differ from their settings.
//!
//! Stations time their turns from the call. So a modem's own delay, and what it adds to each frame of the burst, move all the turns
//! of a round alike. That *lag* is learned and allowed for. Only what differs from one turn to the next needs a gap between them.

use crate::{MILLISECOND, SECOND, Time};

pub(crate) const GUARD_MIN: Time = 2 * MILLISECOND;
const GUARD_MAX: Time = 120 * MILLISECOND;
/// A round that has waited for voice is far out, and counts for no more than this.
const SURPRISE_MAX: Time = 40 * MILLISECOND;
const LAG_MAX: Time = SECOND;
/// About the length of a usual burst.
const USUAL_FRAMES: Time = 3;

#[derive(Default)]
pub(crate) struct Lag {
    /// After a usual burst, and for each frame more.
    usual: Time,
    for_each_frame: Time,
    /// By how many frames this round's burst was longer than usual. `None` if its start is unknown, as it cut into another round.
    more_frames: Option<Time>,
    /// How late this round's last turn was heard.
    last_error: Option<Time>,
    /// By how much that has lately differed between the turns of a round.
    jitter: Time,
}

impl Lag {
    /// Begins a round, and returns how much later its turns will be heard than the settings say.
    pub fn begin_round(&mut self, frames: usize, has_cut_in: bool) -> Time {
        let more = frames as Time - USUAL_FRAMES;
        (self.more_frames, self.last_error) = ((!has_cut_in).then_some(more), None);
        (self.usual + more * self.for_each_frame).min(LAG_MAX)
    }

    /// `error` is how much later a turn was heard than was expected.
    pub fn hear_turn(&mut self, error: Time) {
        let Some(more) = self.more_frames else { return };
        match self.last_error.replace(error).map(|last| (error - last).abs()) {
            // Normalised least mean squares.
            None => {
                let (surprise, weight) = (error.clamp(-SURPRISE_MAX, SURPRISE_MAX) / 6, USUAL_FRAMES * USUAL_FRAMES);
                self.usual = (self.usual + surprise * weight / (weight + more * more)).clamp(-LAG_MAX, LAG_MAX);
                self.for_each_frame =
                    (self.for_each_frame + surprise * more / (weight + more * more)).clamp(-GUARD_MAX, GUARD_MAX);
            }
            Some(step) if step < GUARD_MAX => {
                self.jitter += (step.min(2 * self.jitter + 4 * GUARD_MIN) - self.jitter) / 8
            }
            // It has waited for a carrier, or was a knock.
            Some(_) => {}
        }
    }

    pub fn guard(&self) -> Time {
        GUARD_MIN + (3 * self.jitter).min(GUARD_MAX)
    }
}
