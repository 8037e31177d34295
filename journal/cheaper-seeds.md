# What a swarm seed costs

## The problem

A wrong result shows in about one fresh seed of 2,000, so a claim that none is left needs 20,000. On a busy machine of 32 cores that is over an hour, and each large change needs it again.

## Wrong guesses

The suspects were all in the bench: `Node::check` every 2 s, the checker, the harness's reads, and the same signature verified on every node. `perf` with call graphs, on seeds 101 to 130 of the dev build, cleared them.

| part | share of CPU in the swarm | in a sample of the `cluster` suite |
| --- | ---: | ---: |
| predicting the next letter of a text, in the node | 36% | under 3% |
| the harness's reads, in the node | 3.4% | under 3% |
| `Node::check` | 2.6% | 7% |
| key exchanges | 2.2% | 9% |
| the checker | 1.8% | |
| verifying signatures | 1.4% | under 3% |

The sample was every eighth test for 50 s, after the change below. The rest of both profiles is flat, and is the node itself. So no check runs less often, and no cryptography is cached or skipped.

## What was built

**A sorted primer.** Each letter of an order or a critical event was compared with every place in the primer that follows the same letter, and the counts were then summed. The places are now sorted by what comes before them,
so each longer context narrows a range, whose length is its total. The counts are the same, and `--example traces` gives the same 48 hashes. Prediction fell from 36% to 23%.
The largest parts of what is left are counting the range, the searches, and a running sum of floats whose order the wire format fixes.

**A build for long runs.** It is the simulator alone, with fat LTO, `target-cpu=native`, and PGO from seeds 201 to 232. It keeps overflow checks and debug assertions in our own crates, which the release build lacks.
It is not in the repository, as it needs an `llvm-profdata` that matches the compiler, and took 17 minutes of CPU to build. That pays from about 1,500 seeds.

These are seconds of user CPU for seeds 101 to 112 on one thread. The four builds ran side by side, three times, on a machine with twice as much work as cores. So only the ratios mean much.

| build | checks overflow | runs | against the first, by medians |
| --- | --- | --- | ---: |
| dev, before | yes | 31.5, 34.0, 27.4 | 1 |
| dev, sorted primer | yes | 26.7, 26.3, 24.6 | 0.84 |
| release, before | no | 25.9, 25.7, 21.9 | 0.82 |
| for long runs, sorted primer | yes | 17.6, 16.8, 17.6 | 0.56 |

LTO, the CPU's own instructions and PGO were not timed apart.

## What was only weighed

- **Keep each text's predictions.** The same text is coded at every hop, so a cache that nodes share would remove most of the 23%. But it would be code that only the simulator runs, at 512 B a letter.
- **A table of counts for each single letter.** It would save about 5% of a seed, for over 10 kB on every radio.
- **Another dev profile, or mimalloc in the tests.** The allocator's own functions are about 5% of the `cluster` sample, and building the tests already takes longer than running most suites.

Why the simulator's CPU has risen since `ab17874` was not traced. `Node::check` is too small to be the cause.
