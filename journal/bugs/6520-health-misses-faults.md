Status: open

# 6520: `health` says "no faults" of equipment that would fail in the field

## Found by
Models that tested real processes at `32c7234d`.

## How it showed
| fault | cause, from reading |
| --- | --- |
| A disk refuses every write, or has no room | `cannot_save` is set only when a vital batch fails, and the doubt about room needs that to be falling |
| A repeater is dead | It has no row |
| A radio with a fault is served by another crew, and its own is asked | `report_faults` sends only towards a post |
| A radio's battery is flat, and its holder's TAK phone is charged | The gateway saves the phone's battery as the radio's reading |
| A crew-mate has a fault, and a radio is asked | It answers for itself alone, though `--help` says its crew |

## Cause
Each is in the table.

## Fix
None yet.

## Test
The disk and the repeater are in `open_bugs::health`, and the detour in `crates/cli/tests/season/open.rs`. The last two have none.
