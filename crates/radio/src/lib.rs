//! The model of a radio link that both test drivers use.
