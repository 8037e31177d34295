"""A black-box audit of the promises, on real `echelon node` processes."""
