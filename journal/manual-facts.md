# Where the manual's facts went

This goes with [the manual's entry](manual.md#the-second-rewrite). Each row is a page as it was at `3804d2d4`. "The program" means that its refusal, warning or page says the fact in full when the case arises.

| Old page | Its facts are now in | Left to `--help`, the OpenAPI document or the program | Moved to `docs/dev` |
| --- | --- | --- | --- |
| `api.md` | `api.md`. Crew-mates' positions came from `messages.md` | OpenAPI: each call's body, reply and parameters, a repeat's reasons, and the fields of a position | |
| `areas.md` | `areas.md`; the limits and the refusal of an empty target in `api.md` | OpenAPI: `Preview`, `target_names`, `outside_*`, `spared` | |
| `cli.md` | `cli.md`; the catalogue in `sensors.md`; `--peer` and the address book in `links.md`; when a node refuses to start in `operations.md` | `--help`: the table of verbs, the options of `init` and `node`, and which node a verb calls. The program: which words `order` refuses | |
| `console.md` | `commander.md`, `firefighter.md` and `console.md`; maydays in `messages.md`; the phone's link in `technician.md`; a leader's page in `leaders.md` | The program: most banners' meanings, and the names of buttons for the tree | how to work on it, in `console.md` |
| `deputy.md` | `deputy.md`; its links and their rate in `links.md`; spare ids in `roster.md` | `--help`: its options. OpenAPI: `posts` | |
| `doubts.md` | `doubts.md`, with every code | The program: each doubt's text says what ends it, if a person must act | |
| `field.md` | `technician.md`, `roster.md` and `sensors.md`; demobilising and lost relays in `tree.md`; lost and stolen posts in `deputy.md` | `--help`: the options of `post revoke`. The program: the kinds of change in the day's roster | |
| `known-issues.md` | `known-issues.md`. Items that repeated `security.md`, `shifts.md`, `deputy.md` or `tree.md` are now only there | | |
| `leaders.md` | `leaders.md`; the column in `roster.md` | OpenAPI: `requests`, `leaders`, `own` | |
| `messages.md` | `messages.md` | OpenAPI: the fields of a message and of `nearest` | |
| `operations.md` | `operations.md`; satellite and cellular in `links.md`; a changed catalogue in `sensors.md`; `confirm-capabilities` in `doubts.md` | `--help`: logs and completions. `/metrics`: each gauge's meaning. The program: the logs' warnings | the checks of an install and the build for profiling, in `testing.md`. `formats.md` already had `last-commit` and the knock |
| `promises.md` | unchanged | | |
| `radios.md` | `radios.md` | `--help`: the nets' options | |
| `reach.md` | `reach.md` | OpenAPI: where `via` is | |
| `record.md` | `record.md` | `--help`: the filters. OpenAPI: the columns and the list of `what`. The program: what each kind of gap means | |
| `routes.md` | `routes.md` | OpenAPI: `zone`, `replaces`, `replaced_by`, `rivals` | |
| `safety.md` | `safety.md`; its example in `commander.md`; when `--wait safe` succeeds in `cli.md` | OpenAPI: the fields of answers, accounts and `not_safe` | |
| `security.md` | `security.md` | | |
| `shifts.md` | `shifts.md`; the chat's words in `tak.md`; one limit in `known-issues.md` | OpenAPI: where `off_shift` is | |
| `tak.md` | `tak.md` | `--help`: both tables of options. The program: the chat's confirmations | |
| `tree.md` | `tree.md`; addresses and rates in `links.md` | The program: how to settle each conflict and each deed of a thief | `architecture.md` already had departures' records and the copies of a ward's events |

## How that was checked

A script listed each code word, bold label and figure with a unit that was in an old page and in none of the new pages, the help, the OpenAPI document or `/metrics`. Those that were facts went back in. What remains are placeholders, further examples of one rule, and words that the program prints.

A model that had not written the pages then read the old against the new. It found two promises that had become weaker, four statements that had become too strong, and seven lost facts. All are mended.
Neither check can prove that no clause was lost. Finer points of the console's layout, such as the order of a phone's messages, are now only on the screen.
