//! Spreads who is enrolled and where, the changes to the tree, and what follows from a theft.

mod amend;
mod bans;
mod berths;
mod cards;
mod early_cards;
mod enrolment_ages;
mod gone;
mod heard_at;
mod just_shut_out;
mod kept_from;
mod move_ages;
mod other_teams;
mod post_starts;
mod thefts;
pub(super) mod tree;

pub use heard_at::last_heard_at;

#[derive(Default)]
pub struct Roster {
    pub forgeries: thefts::Forgeries,
    pub post_starts: post_starts::Inquiries,
    shut_out_by: just_shut_out::HeardBy,
    bars_reviewed_at: Option<echelon_crdt::Time>,
    /// Whether the clearings that it holds have been checked against every theft that it knows of.
    has_weighed_thefts: bool,
    /// On a post, whether it has found no list of those who have gone to be due, since it last had cause to look.
    has_listed_gone: bool,
    early_cards: early_cards::EarlyCards,
    batches: other_teams::Batches,
}
