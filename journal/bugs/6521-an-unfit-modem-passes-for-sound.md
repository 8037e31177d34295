Status: open

# 6521: A modem that can't carry its net passes for a sound one

## Found by
A model that read MeshCore's firmware, and tested real processes at `32c7234d` against mocks of it.

## How it showed
In the first three cases an evacuation did not arrive, and nothing named the modem.

| fault | cause, in `crates/kiss` and `crates/daemon/src/driver/modems` |
| --- | --- |
| It stops answering, behind a line that stays open | `Host::questions` never notes that a reply is overdue |
| It reports each send as failed | `Report::read` ignores the result |
| Its tuning carries 2.7 kbps, on a net of 20 | `fitness::fault` does not compare the two |
| It is given a bandwidth that no chip has, and stays on its old one | The firmware confirms any tuning, and `tuning` takes any from 7 to 1,625 kHz |

## Cause
Each is in the table.

## Fix
None yet. Comparing the modem's own air time with the net's rate would mend the last two.

## Test
Four in `crates/daemon/src/driver/modems/tests/open.rs`.
