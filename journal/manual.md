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
