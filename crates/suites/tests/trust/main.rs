//! Who may speak: enrolments, revocations, new relays and captured radios.

mod authentic;
mod authentic_relay;
mod authentic_roster;
mod bans;
mod captured_limits;
mod enrol;
mod new_relays;
mod revoke;
mod revoked_events;
mod strangers;
