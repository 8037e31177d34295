//! A reset can't be authenticated, as its sender has no keys. It quotes the frame that it answers instead, so that a
//! recorded one ends no later session.

/// The end of a frame's tag.
pub type Mark = [u8; 4];

pub fn mark_of(sealed: &[u8]) -> Mark {
    sealed.last_chunk().copied().unwrap_or_default()
}

const KEPT: usize = 16;

/// Those of a session's latest frames.
#[derive(Default)]
pub struct Marks {
    latest: [Mark; KEPT],
    sent: usize,
    /// How many had been sent when the peer was last heard.
    sent_when_heard: usize,
}

impl Marks {
    pub fn sent(&mut self, sealed: &[u8]) {
        self.latest[self.sent % KEPT] = mark_of(sealed);
        self.sent += 1;
    }

    pub fn heard(&mut self) {
        self.sent_when_heard = self.sent;
    }

    pub fn has(&self, mark: Mark) -> bool {
        self.latest.iter().take(self.sent).any(|&other| other == mark)
    }

    /// Whether more have gone unanswered than are kept. A true reset may then quote one that is forgotten, and a false one
    /// finds no working link to end.
    pub fn have_overflowed(&self) -> bool {
        self.sent - self.sent_when_heard > KEPT
    }
}
