//! Scenario files, their load, and the clients that play them.
