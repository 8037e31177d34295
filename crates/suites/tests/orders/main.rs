//! Orders: whom they are for, their order, their end, and what is forgotten.

mod audiences;
mod compaction;
mod ended_orders;
mod first_orders;
mod forgetting;
mod held_up_orders;
mod leaders;
mod many_orders;
mod old_reassignments;
mod others_orders;
mod passing_orders;
mod reassignments;
mod repeats;
mod routes;
mod sweeps;
