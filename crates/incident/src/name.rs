//! What people may call a node. Names are said over the radio, so two that differ only in case or spacing are one.

use unicode_normalization::UnicodeNormalization;

/// With every byte escaped, a name still fits a folder's 255.
pub const BYTES_MAX: usize = 80;

/// One spelling for all that looks the same: composed accents, single spaces, and no invisible padding.
pub fn tidy(text: &str) -> String {
    let visible: String =
        text.chars().filter(|c| !matches!(c, '\u{ad}' | '\u{200b}' | '\u{2060}' | '\u{feff}')).nfc().collect();
    visible.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Equal for two spellings of the same name, such as a spreadsheet's curled apostrophe and a keyboard's straight one.
/// A directory holds hashes of this, so a change here is a change of its format.
pub fn fold(text: &str) -> String {
    let straighten = |c| match c {
        '‘' | '’' => '\'',
        '“' | '”' => '"',
        '\u{2010}'..='\u{2015}' => '-',
        c => c,
    };
    tidy(text).nfkc().map(straighten).flat_map(char::to_lowercase).collect()
}

/// Says what is wrong with a tidy name or kind, as the rest of a sentence about it.
pub fn check(name: &str) -> Result<(), String> {
    let is_code = |c: &char| c.is_control() || matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    if name.len() > BYTES_MAX {
        return Err(format!("is {} bytes long; shorten it to {BYTES_MAX}", name.len()));
    }
    match name.chars().find(is_code) {
        Some(code) => Err(format!("holds the control code U+{:04X}; type it again without", u32::from(code))),
        None => Ok(()),
    }
}
