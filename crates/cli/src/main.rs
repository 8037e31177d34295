//! Coordination for wildfire devices over slow, lossy radios.

fn main() {}
