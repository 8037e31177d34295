//! Runs a node on real sockets and disks, and serves its HTTP API.
