//! Text like that of a fire's radio traffic. It must vary, or a compressor would flatter the system.

use rand::Rng;
use rand::seq::IndexedRandom;

/// In a sentence, a capital letter in braces stands for one of these, and `{#}` for a number.
const WORDS: [(&str, &str); 7] = [
    (
        "{N}",
        "Cedar,Granite,Miller,Coyote,Bear,Juniper,Eagle,Willow,Dry,Sawtooth,Hatchet,Lost,Quartz,Pine,Elk,Baker,\
             Manzanita,Copper,Tule,Ortega,Fox,Indian,Yellowjacket,Mesa,Deadman,Alder,Huckleberry,Kimball,Owl,Zion",
    ),
    ("{P}", "Ridge,Creek,Road,Saddle,Gulch,Flat,Spring,Canyon,Knob,Meadow,Trail,Ranch,Bridge,Pass,Draw,Lookout,Mine"),
    ("{D}", "north,south,east,west,northeast,northwest,southeast,southwest,uphill,downhill,upwind"),
    ("{V}", "Fall back,Pull out,Withdraw,Move now,Walk out,Bump up,Drive,Retreat,Report,Head,Return,Shift"),
    (
        "{H}",
        "Spot fire,Crown fire,Slop-over,Falling snag,Rolling rock,Heavy smoke,Downed line,Flare-up,Fire whirl,\
             Torching,Ember wash,Propane tank,Washout,Gust front",
    ),
    ("{T}", "sawyer,engine,dozer,lookout,medic,tender,swamper,squad,pump,hose lay,hand crew,civilian,drone"),
    ("{S}", "injured,overdue,trapped,burned,out of water,stuck,cut off,missing,overheated,not answering,pinned"),
];

const SENTENCES: [&str; 20] = [
    "{V} to {N} {P}.",
    "{V} {D} by way of {N} {P}.",
    "{V} to drop point {#}.",
    "{V} to safety zone {#} at {N} {P}.",
    "{H} {#} m {D} of {N} {P}.",
    "{H} at {N} {P}, moving {D}.",
    "{H} near marker {#}, keep clear.",
    "{H} blocks {N} {P}.",
    "One {T} {S} at {N} {P}.",
    "Our {T} is {S}, {#} m {D}.",
    "Need a {T} at {N} {P} in {#} min.",
    "Send {T} {#} to {N} {P}.",
    "Wind turning {D}, gusts to {#}.",
    "Hold the line {D} of {N} {P}.",
    "Air drop on {N} {P} in {#} min.",
    "Do not cross {N} {P}.",
    "{N} {P} is closed past mile {#}.",
    "Leave the {T}, go {D} now.",
    "Helispot {#} open on {N} {P}.",
    "Count heads, then call on channel {#}.",
];

/// Exactly `bytes` of ASCII, with the last sentence cut short to fit, unless it is to be whole.
pub(crate) fn text(rng: &mut impl Rng, is_whole: bool, bytes: usize) -> String {
    let mut text = String::new();
    while text.len() < bytes {
        let mut rest = *SENTENCES.choose(rng).expect("there are sentences");
        while let Some(start) = rest.find('{') {
            text += &rest[..start];
            text += &fill(rng, &rest[start..start + 3]);
            rest = &rest[start + 3..];
        }
        text += rest;
        text.push(' ');
    }
    if is_whole {
        return text.trim_end().to_owned();
    }
    text.truncate(bytes);
    if text.ends_with(' ') {
        text.replace_range(bytes - 1.., "!");
    }
    text
}

fn fill(rng: &mut impl Rng, slot: &str) -> String {
    match WORDS.iter().find(|(name, _)| *name == slot) {
        Some((_, words)) => (*words.split(',').collect::<Vec<_>>().choose(rng).expect("there are words")).to_owned(),
        None => rng.random_range(2..100).to_string(),
    }
}
