//! Restarts on kept, old, empty and failing disks.

mod catching_up;
mod current;
mod field;
mod field_clones;
mod last_word_orders;
mod last_word_positions;
mod last_word_radios;
mod lost_disks;
mod net_rosters;
mod planted;
mod slow_disks;
mod stale;
mod two_disks;
