//! Finds the events in a stream, wherever its reads begin and end.

/// ATAK's largest events are drawings and routes, which the gateway has no use for.
pub const EVENT_BYTES_MAX: usize = 64 * 1024;

const OPEN: &[u8] = b"<event";
const CLOSE: &[u8] = b"</event>";
/// Markup between these marks is only text.
const QUOTES: [(&[u8], &[u8]); 2] = [(b"<![CDATA[", b"]]>"), (b"<!--", b"-->")];

/// An event that breaks off or is too long costs only itself: the next `<event` starts afresh.
#[derive(Default)]
pub struct Framer {
    bytes: Vec<u8>,
    in_event: bool,
    quote_end: Option<&'static [u8]>,
}

impl Framer {
    /// Returns the event that this byte completes.
    pub fn push(&mut self, byte: u8) -> Option<String> {
        if self.bytes.len() >= EVENT_BYTES_MAX {
            self.bytes.drain(..EVENT_BYTES_MAX - OPEN.len());
            (self.in_event, self.quote_end) = (false, None);
        }
        if byte.is_ascii_whitespace() && self.quote_end.is_none() {
            if self.bytes.ends_with(OPEN) {
                (self.bytes, self.in_event) = (OPEN.to_vec(), true);
            } else if self.bytes.ends_with(&CLOSE[..CLOSE.len() - 1]) {
                return None;
            }
        }
        self.bytes.push(byte);
        match self.quote_end {
            Some(end) if self.bytes.ends_with(end) => self.quote_end = None,
            Some(_) => {}
            None if self.bytes.ends_with(CLOSE) => {
                let Self { bytes, in_event, .. } = std::mem::take(self);
                return in_event.then(|| String::from_utf8_lossy(&bytes).into_owned());
            }
            None => self.quote_end = QUOTES.iter().find(|(start, _)| self.bytes.ends_with(start)).map(|quote| quote.1),
        }
        None
    }
}
