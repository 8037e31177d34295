//! A disk is refused under a catalogue that would drop or relabel its values.
