//! What people may call a node. Names are said over the radio, so two that differ only in case or spacing are one.

use caseless::Caseless;
use unicode_normalization::UnicodeNormalization;

/// With every byte escaped, a name still fits a folder's 255.
pub const BYTES_MAX: usize = 80;

/// One spelling for all that looks the same: composed accents, single spaces, and no invisible padding.
pub fn tidy(text: &str) -> String {
    let visible: String =
        text.chars().filter(|c| !matches!(c, '\u{ad}' | '\u{200b}' | '\u{2060}' | '\u{feff}')).nfc().collect();
    visible.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Equal for two spellings of the same name, in any script: `Große` and `GROSSE`, or a spreadsheet's curled apostrophe and a
/// keyboard's straight one. Turkish gives the dot of an i to a different capital than other languages do, so that dot is ignored.
pub fn fold(text: &str) -> String {
    let folded: String = lower(text).nfd().default_case_fold().nfkc().collect();
    folded.replace("i\u{307}", "i").replace('ı', "i")
}

/// Those of the candidates that have the wanted name. An incident of an earlier release may have two names that fold alike. Each
/// is then found by its own letters, in either case, and a third spelling finds neither.
pub fn matching<T>(wanted: &str, candidates: impl IntoIterator<Item = (T, impl AsRef<str>)>) -> Vec<T> {
    let (folded, mut spelling) = (fold(wanted), lower(wanted));
    // Folding is slow, and a season has a quarter of a million names. Most are in ASCII, and differ in their last letters.
    let may_match = |name: &str| !name.is_ascii() || last_letters(name).eq(last_letters(&folded));
    let alike = candidates.into_iter().filter(|(_, name)| may_match(name.as_ref()) && fold(name.as_ref()) == folded);
    let alike: Vec<_> = alike.map(|(candidate, name)| (candidate, lower(name.as_ref()))).collect();
    if let Some((_, only)) = alike.first().filter(|(_, first)| alike.iter().all(|(_, other)| other == first)) {
        spelling.clone_from(only);
    }
    alike.into_iter().filter(|(_, name)| *name == spelling).map(|(candidate, _)| candidate).collect()
}

fn last_letters(text: &str) -> impl Iterator<Item = u8> {
    text.bytes().rev().filter(u8::is_ascii_alphanumeric).map(|letter| letter.to_ascii_lowercase())
}

/// A name letter for letter, in small letters. No incident has two names for which this is equal.
/// A directory holds hashes of it, so a change here is a change of its format.
pub fn lower(text: &str) -> String {
    let straighten = |c| match c {
        '‘' | '’' => '\'',
        '“' | '”' => '"',
        '\u{2010}'..='\u{2015}' => '-',
        c => c,
    };
    tidy(text).nfkc().map(straighten).flat_map(char::to_lowercase).collect()
}

/// `ST 02101-C` and `s/t2101c.` sound alike. Taking such a slip for a second unit would leave its people out of the first's
/// orders. A break between two digits counts, so `1-2` is not `12`.
pub fn spoken(name: &str) -> String {
    let is_silent = |c: char| {
        c.is_ascii_punctuation()
            || matches!(c, ' ' | '·' | '°' | '\u{2000}'..='\u{206f}' | '\u{2212}' | '\u{fe0e}' | '\u{fe0f}')
    };
    let mut spoken = String::new();
    let (mut is_after_break, mut digits) = (false, 0);
    // A letter by itself, as in `Division Å`, is a place in its alphabet.
    let unaccented = |word: &str| match word.nfc().count() {
        1 => word.nfc().collect::<String>(),
        _ => word.nfd().filter(|c| !matches!(c, '\u{300}'..='\u{36f}')).collect(),
    };
    for c in fold(name).split(' ').map(unaccented).collect::<Vec<_>>().join(" ").chars() {
        if is_silent(c) {
            is_after_break = true;
            continue;
        }
        if std::mem::take(&mut is_after_break) && digits > 0 && c.is_numeric() {
            spoken.push(' ');
            digits = 0;
        }
        digits = if c.is_numeric() { digits + 1 } else { 0 };
        if digits == 2 && spoken.ends_with('0') {
            spoken.pop();
            digits = 1;
        }
        spoken.push(c);
    }
    spoken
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn letter_case_tells_no_two_names_apart_in_any_script() {
        for (one, other) in [("Große 3", "GROSSE 3"), ("Αετος", "ΑΕΤΟΣ"), ("İzmir", "izmir"), ("Irmak", "ırmak")]
        {
            assert_eq!(matching(one, [(1, other), (2, "Izmit")]), [1], "{one}");
        }
    }

    #[test]
    fn two_names_of_an_earlier_release_that_fold_alike_stay_two() {
        let names = [(1, "Große Strasse"), (2, "Grosse Strasse"), (3, "Große Strasse")];
        let found = ["große strasse", "GROSSE STRASSE", "Grosse Straße"].map(|wanted| matching(wanted, names));
        assert_eq!(found, [vec![1, 3], vec![2], vec![]]);
    }
}
