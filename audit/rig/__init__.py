"""Runs an incident and records it. Nothing here judges."""
