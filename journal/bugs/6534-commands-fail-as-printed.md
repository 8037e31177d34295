Status: open

# 6534: Commands that fail or mislead as the manual prints them

## Found by
A model that ran two days of an incident from the manual, on real processes at `32c7234d`.

## How it showed
| command | what happens | tested |
| --- | --- | --- |
| `enrol --roster --dir POST --out NEW` | It fails unless NEW exists, and needs both options even to compare | yes |
| `enrol NAME --dir POST` | It says that POST has no node `ic`, and does not ask for `--node` | yes |
| `init --deputy ADDRESS`, with a space | The address becomes the incident's folder | yes |
| `record` | `revoked` and `enrolled` don't say which post. It does not take the id that a clearing's notice gives | the first |
| `cancel` of a post's order, on a division | It says that only `ic` can, though the deputy can too | |
| a roster's repeater, or a crew that a later roster adds | It listens on all interfaces, though it has one address | |
| `summary` | Capabilities count those who are absent, with no label | |
| `maydays`, `orders`, `record` | A relay that hosts single resources is named once for each | |
| `orders ID` | An account's age was 21 s too old, or unknown, after a restore. The heading `MISSING` reads as a missing person | |
| `order --wait`, with a relay dead | It says that the node is catching up | |
| any read, while the node catches up | It gives the API's hint beside its own | |
| `archive --to` a date before every line | Its message does not say that no line is so old | |
| `init --roster` (5036) | A lone drone needs `--confirm-rows`, and the error for an empty strike team omits `-` | |

## Cause
Each has its own, mostly in `crates/cli`. The first is that the roster's plan prepares each newcomer's folder.

## Fix
None yet.

## Test
`open_commands_work_as_the_manual_prints_them`, in `crates/cli/tests/season/open.rs`, has the rows that are marked.
