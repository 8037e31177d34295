//! Echelon's replicated types.
