//! Just enough of a tree to read and write one small document.

use std::borrow::Cow;
use std::fmt::Display;
use std::io;

use quick_xml::escape::unescape;
use quick_xml::events::{BytesStart, BytesText, Event};
use quick_xml::{Reader, Writer};

const DECLARATION: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\" standalone=\"yes\"?>\n";
/// What lies deeper is skipped. The deepest element that matters is `event/detail/__chat`.
const DEPTH_MAX: usize = 3;

#[derive(Debug, Default)]
pub struct Element {
    name: String,
    attributes: Vec<(String, String)>,
    pub text: String,
    children: Vec<Element>,
}

impl Element {
    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), ..Self::default() }
    }

    pub fn set(mut self, key: &str, value: impl Display) -> Self {
        self.attributes.push((key.to_owned(), value.to_string()));
        self
    }

    pub fn text(self, text: impl Display) -> Self {
        Self { text: text.to_string(), ..self }
    }

    pub fn with(mut self, children: impl IntoIterator<Item = Self>) -> Self {
        self.children.extend(children);
        self
    }

    pub fn get(&self, key: &str) -> Option<&str> {
        self.attributes.iter().find(|(name, _)| name == key).map(|(_, value)| value.as_str())
    }

    pub fn child(&self, name: &str) -> Option<&Self> {
        self.children.iter().find(|child| child.name == name)
    }

    /// Reads as far as the XML makes sense, so that a flaw in some detail does not cost a whole emergency.
    pub fn read(xml: &str) -> Option<Self> {
        let mut reader = Reader::from_str(xml);
        let config = reader.config_mut();
        (config.expand_empty_elements, config.allow_dangling_amp) = (true, true);
        let mut open = vec![Self::default()];
        loop {
            let may_nest = open.len() <= DEPTH_MAX;
            let text = &mut open.last_mut()?.text;
            match reader.read_event() {
                Ok(Event::Start(tag)) if may_nest => open.push(Self::from_tag(&tag)),
                Ok(Event::Start(tag)) if reader.read_to_end(tag.name()).is_err() => break,
                Ok(Event::End(_)) => close(&mut open)?,
                Ok(Event::Text(part)) => *text += &part,
                Ok(Event::CData(part)) => *text += &part,
                Ok(Event::GeneralRef(name)) => *text += &unescaped(&format!("&{};", &*name)),
                Ok(Event::Eof) | Err(_) => break,
                Ok(_) => {}
            }
        }
        while open.len() > 1 {
            close(&mut open)?;
        }
        open.pop()?.children.into_iter().next()
    }

    fn from_tag(tag: &BytesStart) -> Self {
        let mut attributes = tag.attributes();
        // Looking for duplicates is of no use here, as the first one counts.
        let attributes = attributes.with_checks(false).flatten();
        attributes.fold(Self::new(tag.name().0), |element, pair| element.set(pair.key.0, unescaped(&pair.value)))
    }

    pub fn document(&self) -> String {
        let mut writer = Writer::new(Vec::from(DECLARATION));
        self.write(&mut writer).expect("memory takes any write");
        String::from_utf8(writer.into_inner()).expect("every part is text")
    }

    fn write(&self, writer: &mut Writer<Vec<u8>>) -> io::Result<()> {
        let attributes = self.attributes.iter().map(|(key, value)| (key.as_str(), Cow::from(allowed(value))));
        let element = writer.create_element(self.name.as_str()).with_attributes(attributes);
        match (self.children.as_slice(), self.text.as_str()) {
            ([], "") => element.write_empty(),
            ([], text) => element.write_text_content(BytesText::new(&allowed(text))),
            (children, _) => {
                element.write_inner_content(|writer| children.iter().try_for_each(|each| each.write(writer)))
            }
        }
        .map(drop)
    }
}

fn close(open: &mut Vec<Element>) -> Option<()> {
    let closed = open.pop()?;
    open.last_mut()?.children.push(closed);
    Some(())
}

/// Text with a stray `&` or an unknown entity stays as it was written.
fn unescaped(raw: &str) -> Cow<'_, str> {
    unescape(raw).unwrap_or(raw.into())
}

/// XML 1.0 has no way to write most control codes. quick-xml lets them through, and a reader drops the whole event.
fn allowed(text: &str) -> String {
    text.replace(
        |c| matches!(c, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}'),
        "\u{fffd}",
    )
}
