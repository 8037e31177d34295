//! Roll calls: who is awaited, and when the list is whole.

mod last_word_answers;
mod last_word_roll_calls;
mod movers;
mod roll_calls;
mod safety;
