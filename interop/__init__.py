"""Tests of the built program with other people's clients and tools. Run them with `scripts/interop`."""
