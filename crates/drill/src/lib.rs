//! Runs a scenario on real processes behind emulated radios.
