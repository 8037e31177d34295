//! Maydays, other critical events and messages.

mod clearings;
mod criticals;
mod custody;
mod event_limits;
mod many_clearings;
mod maydays;
mod messages;
mod old_clearings;
mod passing_marks;
mod sources;
