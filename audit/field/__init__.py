"""The field check: the promises on links and nets, with a deputy and a tree that changes."""
