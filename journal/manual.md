# A manual that a newcomer can read

## The problem

A review found the README to be 71% a table of bugs in private words, and the promises to tell those bugs again at more length than the promises themselves.
The architecture page had 5,100 words, with one sentence for each fix and no diagram. The changelog and the figures had become diaries.

## What was chosen

| page | words before | now |
| --- | ---: | --- |
| README | 2,050 | under 800. The bugs have one page, in users' words, which sorts wrong answers, late ones and limits |
| architecture | 5,100 | under 2,000: a diagram, one order, one restart, where to add things, and a glossary |
| changelog | 4,500 | its upgrade steps, and a summary. Each fix has its file in `bugs/` |

We had expected to move most of the architecture's rules into modules' headers. Reading those showed that most were there already, so the page had been a second copy.
Some 18 headers gained a paragraph. Durations stay beside their constants, and are not repeated.

## The test

A model that had not worked on the node read only the README and the architecture. It then said where it would add a kind of record, and where an order waits, and checked that against the code.
All that it found was right, but the page had misled it in three ways, each now mended.

- The list for a new record left out the fence. Forgetting that compiles, and gives replies that are falsely current.
- The story had five waits, and left out those that follow a start or a move.
- It said that orders outrank all other traffic, where adverts go first.

## The second rewrite

### The problem

Each feature had brought a page, and each fix a sentence. At `431e3c65` the pages came to 47,018 words, and at `3804d2d4` to 56,884. None told a commander or a firefighter what to do, and none said what to carry. The goal was 32,000 words, with no fact lost.

### What is counted

The 47,018 are `wc -w` of the 21 files `docs/*.md` at `431e3c65`, without the README, the changelog or `docs/dev`. The last column is the same command, at the commit that last changed this table, so it has every new page and `performance.md`.
Three of those 21 are for engineers, and have moved to `docs/dev` uncut: `architecture.md`, `formats.md` and `peers.md`. So a part of the fall is a move, and the table keeps that apart.

| `wc -w` | `431e3c65` | `3804d2d4` | now |
| --- | ---: | ---: | ---: |
| the users' pages but `performance.md` | 36,032 | 44,188 | 27,312 |
| `performance.md` | 2,814 | 3,023 | 3,023 |
| **the users' pages** | 38,846 | 47,211 | **30,335** |
| the three that moved | 8,172 | 9,673 | 9,955 |
| all of those | 47,018 | 56,884 | 40,290 |

`wc` counts a table's bars and rules as words. They were 3,291 of the 44,188 and are 1,005 now, so that much of the fall is tables that went or became lists.

### Options

| option | outcome |
| --- | --- |
| Shorten each sentence | Not tried. The pages were already hard to read for their density |
| Merge the topics into five or six long pages | Not tried. It saves only each page's opening, and someone who looks up one thing is better served by a short page |
| Put the API's rare cases into the types' comments, which the OpenAPI document serves | Not needed. That document already had 6,400 words on fields, most of which the pages repeated |
| Say each fact once, and leave to the program what it already says | Chosen. `api.md` fell from 5,935 words to about 2,500, `cli.md` from 2,841 to about 900, and `doubts.md` from 2,385 to about 1,000 |

The cost of the last is that the API's fields and the commands' options need the program to read, and the OpenAPI document needs a running node. [Where each fact went](manual-facts.md) has the list.

We had guessed that 32,000 would be hard to reach. The first draft had 25,000 without `performance.md`, because it had dropped conditions that looked like detail. About 2,000 words went back in.
The dangerous losses were all of one kind: a shorter sentence that was still nearly true. "An order that a thief cancelled stands" had lost "for those who had the news". Its writer did not see those, and a second reader found 13.

The Debian package takes `docs/*` and no folder below it, so the users' pages stay flat.

### The trial

A model followed the pages with 200 radios in 12 uneven crews, 2 divisions and a deputy, as real processes on one machine with no loss. It was the pages' writer, so this tests their steps and not how well a newcomer understands them.
It made the incident from a roster, copied each folder away as if to its own computer, and used a phone's link by HTTP. It then evacuated, answered, accounted for one person, replaced a dead radio and killed `ic`. `--wait safe` exited with 3 while two were not safe, and with 0 afterwards. A second, small run added a deputy and revoked a stolen post from the laptop.

The old pages' examples had all run in the folder that `init` made, which hid these gaps:

- A post has only its own folder, so `enrol --replace` fails there without `--dir` and `--out`. Its error names a missing `incident/directory.bin`, and not those options.
- A replacement's `node.toml` is a fresh one, so its phone, GPS and modems must be set again.
- `authority.key` is on a laptop and a post's API on loopback, so the steps for a stolen post need a tunnel and `--api`.
- `--deputy=` needs a port, which a roster's address does not.
- A phone's card for a repeat never has that word, but begins "Act on it".

### The sample files

Three sample rosters and one area were saved again in 209 ways. One was misread with no warning ([4130](bugs/4130-a-rate-in-thousands.md)). The refusals named their row or cause, though where `relay` was misspelt the message blamed that row's DNS name.
