# A quicker loop from an edit to a test, and a quicker simulator

## The problem

After an edit to the node, the first test of whole nodes began 228 s later on three busy cores. The node took 80 to 100 s of that, and most of the rest was one optimised binary of 1,181 tests.
A division's simulation took ten minutes of CPU, and a full-size one 110.

## The tests

| option | |
| --- | --- |
| one binary, unoptimised | 42 s to build, by an earlier trial, and every area waits for all of it |
| **a package of its own, unoptimised, with a target for each area** | chosen. The tests only drive nodes, which stay optimised |
| an unoptimised node | not tried: the tests play whole incidents, and would take many times as long |

What the targets share is the package's library. No test's body changed, and a second reader found the same 2,926 names before and after.

Each of the 1,181 was then timed alone, on a machine at a load of 100. They took about 8,600 s of CPU, and the 52 that took over 20 s had four fifths of it.
Whole files of slow tests went to the target `slow`. The others use their neighbours' helpers, so they stay where they are, marked `#[ignore = "slow"]`, and `scripts/test` passes `--include-ignored`.

I expected the time from an edit to the first test to fall by more than half. Timed in turn on four idle cores, after a change to one constant of the node, it hardly moved:

| | s, three runs | the first build, on 32 cores |
| --- | --- | ---: |
| the one binary, at `431e3c65` | 18.0, 17.1, 17.3 | 153 |
| the target `roll_calls` | 16.1, 15.6, 16.5 | 98 |

That edit is the best case for Cargo's incremental builds, so the 228 s came from a busy machine or a wider edit. A change to a type was not timed on idle cores. At a load of 100, builds after such changes still took 3 to 5 minutes.
What the split surely gains is the first build, and the running of one area's quick tests.

What still costs: Cargo builds the node again for each set of features, so `-p echelon` and `-p echelon-suites` do not share it. Its incremental files take 6 GB for the whole workspace.

## The simulator's check

`Node::check` decoded every card twice, on every node, every 2 s. That was over a third of the profile.

| option | |
| --- | --- |
| check crews and devices once a minute | 476 s became 301 in a trial, but a fault that lasts under a minute would pass |
| check only after a card has changed | rejected by arithmetic: a division changes a card about every 2 s, so most checks would still run. It would also trust the code that it checks |
| **remember what each block of 32 cards gave, by a hash of its bytes** | chosen. Every check still compares the same lists with the same cards, and decodes only the blocks that differ and the cards that are listed |

Timed in turn on `scenarios/division.toml`, with release builds on an idle machine of 32 cores:

| | CPU, s | wall, s |
| --- | --- | --- |
| before | 608, 608, 593 | 167, 166, 162 |
| after | 373, 359, 360 | 104, 99, 100 |

All six reports were the same, byte for byte. That is 0.59 of the CPU time, and **the goal of half is missed.** What is left is flat: in a profile of start-up and restarts, no function had over 5%.

## Starting on saved disks

In a development build, a division's start-up took 153 s of CPU. Restarting every node on its disk took about 75 s more than running on, as each still shakes hands, reads 2,000 cards and compares them.
So `--disks` should save about half of the start-up, and not all of it. That estimate comes from a scenario that kills every node. The option itself has run only on small incidents.

The history must still say which capabilities each device has. Setting them again would spread every card again, so the conductor records those calls without making them, and the checker compares them with what the nodes read from their disks.
The file is made with one fixed seed, so that it serves every other.
