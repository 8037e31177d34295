//! Checks a history of client calls against Echelon's promises, and takes its measures.
