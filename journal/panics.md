# Panics that rest on a size, or on another node's data

After [6400](bugs/6400-readings-overflow-their-frame.md), a model searched the `node`, `link`, `turns`, `crdt`, `store` and `daemon` crates for the same mistake, at `32c7234d`.
Outside tests, a search by text found about 100 lines with an `expect` or an `unreachable!`, besides those that only serialise into a vector. It found 376 with an index, a slice or a `clamp`, and 109 that subtract or divide by a size.
Every such line was read. Those below were also traced to what keeps them safe. A release build wraps on overflow, so a subtraction there gives a huge size, and the panic comes later.

## Changed

| where | rests on | verdict |
| --- | --- | --- |
| `Composer::add_readings` | the size of an item's end | **It panicked.** The bound is measured and has property tests, and an item with no room goes again |
| `Roll::plan`, a `clamp` | the modem's key-up | **It panicked**: [6401](bugs/6401-caller-panics-on-a-slow-key-up.md) |
| `Load::new`, `Load::part_bytes` | a turn's size, which the caller chooses, against the station's own header | No case is known. They now give no room, and a test tries every small turn behind every header |
| `Composer`'s room, twice | a report of presence that fits the frame | No case is known. It now gives no room |
| `Sender::encode`, an index | each track with news being in memory | The three places that drop a track each check for news first. It now passes such a track over |
| `write_mayday`, by `reopen` | a mayday that a thief has cleared not being open too | By reading, a clearing with another seal and over 64 open maydays would panic. An open one is no longer saved again. It has no test |

## Proved by a property test

| where | claim | test |
| --- | --- | --- |
| `Writer::symbol`, `Shares` | every symbol has a share, whatever spread another node's numbers have taught | `any_number_crosses_under_any_spread` |
| `Writer::size` | it is exact, and a symbol adds a word at most | `a_symbol_adds_one_word_at_most` |
| `text::code` | any text can be written | `any_text_comes_back_the_same` |
| `SummaryBase::code` | there is a series for each number | `summaries_cross_exactly` |

## Safe by reading

| where | why |
| --- | --- |
| `parts::cut`, `Parts::add`, `Transfers::hear` | The code has as many symbols as the letter has parts. An empty or overlong part is dropped, and a lack is raised to 1 |
| `receive_broadcast` | The stubs are split off by the length of the list that gives the place |
| `Bulletin::add` | The common end is sought after the common start |
| `Teller::report`, `stretches_of` | `fitting` only lowers its room, and the spreads grow until there is one stretch |
| `Exchange::receive_vias` | A page past 8,192 is refused |
| `Framing::compose`, the letters' `key_room` | Each is compared with its room first |
| `join_update`, `Coder::run` | A run adds its own length to the count, with a check |
| `Past::of` | A command's number is 1 or more, or it is refused |
| `free_id`, `refill`'s `slice`, `summon`, the daemon's `names` and `event_pages` | Each divides by a length that a line before has shown not to be 0, or by a crew's spare ids |
| `hails`, `former_units`, a huddle's `offers`, `own_cleared_maydays` | Each subtracts what it has just taken at most so many of |
| `peers[&id]` in `frames/nets` | The ids come from `peers_on` or from a session, and nothing removes a peer while a grant is filled |
| `Gaps`, a trail's circles, `mate`, `escorts`, `Outgoing` | The line before has found the element |
| the daemon's locks, channels and tables of routes | They rest on no size, and on nothing that a peer sends |

## Not traced

About 90 lines index the log of commands or the open maydays by an id that the same function has just listed, or been given. We saw none that can be gone by then, but did not follow each caller.
The same holds for the counts in `Rollup` and the store's salvage. The [fuzzers](../docs/dev/testing.md#fuzzing) cover those.
