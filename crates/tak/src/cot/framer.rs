//! Finds the events in a stream, wherever its reads begin and end. Every byte but those of a prologue ends up in a
//! frame, so that what can't be read can be answered.

/// ATAK's largest events are drawings and routes, which the gateway does not carry.
pub const EVENT_BYTES_MAX: usize = 64 * 1024;

const OPEN: &[u8] = b"<event";
const CLOSE: &[u8] = b"</event>";
/// Markup between these marks is only text.
pub const QUOTES: [(&str, &str); 2] = [("<![CDATA[", "]]>"), ("<!--", "-->")];

#[derive(Debug, PartialEq)]
pub struct Frame {
    pub xml: String,
    /// Otherwise it broke off, was too long, or lay between events.
    pub is_whole: bool,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum Place {
    #[default]
    Between,
    StartTag,
    Body,
    /// Past the limit of an event.
    Excess,
}

/// A comment or CDATA section that is still open.
struct Quote {
    start: usize,
    end: &'static str,
    /// Whether an event seems to end or begin in it.
    holds_mark: bool,
}

/// An event that is broken costs only itself: the next `<event` starts afresh.
#[derive(Default)]
pub struct Framer {
    bytes: Vec<u8>,
    place: Place,
    quote: Option<Quote>,
    /// How many of the bytes have been given out already, in a frame that was not whole.
    given: usize,
    frames: Vec<Frame>,
}

impl Framer {
    pub fn push(&mut self, bytes: &[u8]) -> Vec<Frame> {
        for &byte in bytes {
            if self.bytes.len() >= EVENT_BYTES_MAX {
                self.make_room();
            }
            self.step(byte, true);
        }
        std::mem::take(&mut self.frames)
    }

    /// Whether events may be hidden in a quote that will never close. Only time can tell: call `release` after a while.
    pub fn is_holding(&self) -> bool {
        self.quote.as_ref().is_some_and(|quote| quote.holds_mark)
    }

    /// Whether bytes that are no part of an event have yet to be given out. More of them must not keep those waiting.
    pub fn has_stray_bytes(&self) -> bool {
        self.place == Place::Between && !is_prologue(&String::from_utf8_lossy(&self.bytes[self.given..]))
    }

    pub fn release(&mut self) -> Vec<Frame> {
        if self.is_holding() {
            self.distrust_quote();
        }
        std::mem::take(&mut self.frames)
    }

    /// For a stream that has ended or stalled. If the rest of its last event does come, that is given again, whole.
    pub fn flush(&mut self) -> Vec<Frame> {
        let mut frames = self.release();
        self.give_broken(self.bytes.len());
        if self.place == Place::Between && self.quote.is_none() && self.given > OPEN.len() {
            // They are given once, but for an end that may be the start of a tag or of an alert's type.
            self.restart(Place::Between, OPEN.len());
            self.given = OPEN.len();
        }
        frames.append(&mut self.frames);
        frames
    }

    fn make_room(&mut self) {
        if self.is_holding() {
            self.distrust_quote();
        }
        if self.bytes.len() >= EVENT_BYTES_MAX {
            self.give_broken(self.bytes.len());
            self.restart(if self.place == Place::Between { Place::Between } else { Place::Excess }, CLOSE.len());
        }
    }

    /// Takes the quote's opening mark for plain text, and reads what followed it again.
    fn distrust_quote(&mut self) {
        let Some(quote) = self.quote.take() else { return };
        self.bytes.split_off(quote.start).into_iter().for_each(|byte| self.step(byte, false));
    }

    fn step(&mut self, byte: u8, quotes_hide_events: bool) {
        if byte.is_ascii_whitespace() && self.bytes.ends_with(&CLOSE[..CLOSE.len() - 1]) && self.quote.is_none() {
            return;
        }
        let opens = (byte.is_ascii_whitespace() || byte == b'>') && self.bytes.ends_with(OPEN);
        self.bytes.push(byte);
        let closes = self.bytes.ends_with(CLOSE);

        if let Some(quote) = &mut self.quote {
            let quoted = &self.bytes[quote.start..];
            if quoted.ends_with(quote.end.as_bytes()) {
                // The closing mark may be a later event's own.
                if quote.holds_mark && ends_in_a_detail(quoted) {
                    self.distrust_quote();
                } else {
                    self.quote = None;
                }
                return;
            }
            if quotes_hide_events || !(opens || closes) {
                quote.holds_mark |= opens || closes;
                return;
            }
        }

        if opens {
            self.give_broken(self.bytes.len() - OPEN.len() - 1);
            self.restart(if byte == b'>' { Place::Body } else { Place::StartTag }, OPEN.len() + 1);
        } else if closes || (self.place == Place::StartTag && self.bytes.ends_with(b"/>")) {
            match self.place {
                Place::StartTag | Place::Body => self.give(self.bytes.len(), true),
                Place::Between | Place::Excess => self.give_broken(self.bytes.len()),
            }
            self.restart(Place::Between, 0);
        } else if let Some((_, end)) = QUOTES.iter().find(|(start, _)| self.bytes.ends_with(start.as_bytes())) {
            self.quote = Some(Quote { start: self.bytes.len(), end, holds_mark: false });
        } else if self.place == Place::StartTag && byte == b'>' {
            self.place = Place::Body;
        }
    }

    fn restart(&mut self, place: Place, bytes_kept: usize) {
        self.bytes.drain(..self.bytes.len() - bytes_kept);
        (self.place, self.quote, self.given) = (place, None, 0);
    }

    fn give_broken(&mut self, length: usize) {
        let news = self.bytes.get(self.given..length).unwrap_or_default();
        if self.place != Place::Excess && !is_prologue(&String::from_utf8_lossy(news)) {
            self.give(length, false);
            self.given = length;
        }
    }

    fn give(&mut self, length: usize, is_whole: bool) {
        self.frames.push(Frame { xml: String::from_utf8_lossy(&self.bytes[..length]).into_owned(), is_whole });
    }
}

/// Whether the last event in these bytes has reached its details, and has not ended.
fn ends_in_a_detail(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    text.rsplit_once("<event").is_some_and(|(_, last)| last.contains("<detail") && !last.contains("</event"))
}

/// Whether it has only what may stand between events and says nothing: declarations, comments and a login.
fn is_prologue(mut text: &str) -> bool {
    loop {
        text = text.trim_start_matches(|c: char| c.is_whitespace() || matches!(c, '\0' | '\u{feff}'));
        let mut marks = [("<?", "?>"), ("<!--", "-->"), ("<auth>", "</auth>")].into_iter();
        match marks.find_map(|(start, end)| text.strip_prefix(start)?.split_once(end)) {
            Some((_, rest)) => text = rest,
            None => return text.is_empty(),
        }
    }
}
