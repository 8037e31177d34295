//! Only good news makes anyone safe, nodes agree on who is, and each route in force reaches whoever the evacuation binds.
//!
//! One person goes through every short story of answers, accounts, routes, moves and faults, on whole nodes. After each step, both posts, the
//! issuers and the radio are compared with an oracle. `ALL_CLEARS_STEPS=4` plays every story of four steps, on all cores.

mod oracle;
mod search;
mod short_stories;
mod stage;
