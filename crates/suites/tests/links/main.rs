//! Links, spare paths, presence and readings.

mod bad_links;
mod bulk;
mod guests;
mod judged_reach;
mod link_faults;
mod long_items;
mod new_repeaters;
mod passing;
mod presence;
mod presence_outages;
mod readings;
mod second_way;
mod spare_paths;
mod strays;
