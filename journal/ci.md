# Running the checks side by side

## The problem

`scripts/test` took 22 to 30 minutes on 32 cores, with most of them idle for most of that time. Its work is of two kinds. Builds and
simulations need only CPU. The drill, the audit and the tests with outside clients mostly wait, but they judge deadlines in real
time, so a busy CPU can fail them. The script must also pass on 2 cores, where the CPU is the limit and there is little to gain.

These times are from a dev build, on 32 cores that other work kept at a load average of about 25.

| stage | wall time | CPU time |
| --- | ---: | ---: |
| `drill` | 4:18 | 1:58 |
| `audit` | 3:02 | 1:33 |
| `interop` | 1:47 | 0:18 |
| `examples` | 0:27 | not measured |
| `browser` | 1:21 | 1:01 |
| `python` | 3:40 | about the same, on one core |

So the five stages in real time need under two cores between them. The release build and the build of the tests each cost
about 20 minutes of one core. The audit's own tests were a surprise: they held up everything after them for over three minutes, on one core.

## Options

| way to run the stages | why not, or why |
| --- | --- |
| the shell's background jobs | not built. The script would have to keep the order, gather every exit status and pass on Ctrl-C, which background jobs ignore |
| `cargo nextest` for the Rust tests | not tried. It would be one more tool to install, and it does nothing for the other stages |
| `make --jobs --keep-going` | chosen. It holds only the order. Each stage is a shell function, so `shellcheck` still reads it |

Make's own `--output-sync` shows nothing of a stage that hangs. Each stage therefore writes a log that can be followed, and prints it whole at its end.

## Keeping the deadlines safe

- **Stages that only compute run at priority 19.** That is why the Rust tests are two stages. Those that start real processes would
  otherwise compete on equal terms with the swarm. Only the four long targets are listed by name, and `tests` takes all the others from
  `cargo metadata`, so a new target can't be left out. Cargo's unit graph for the two stages has every test of a plain `cargo test --workspace`.
- **Both stages select with `--workspace`.** Selecting packages would change the libraries' features, and build them again.
- **With fewer than 16 cores, the drill and the audit still run beside nothing busy.** A low priority does not protect their fsyncs from a
  linker's writes, or a core from its sibling thread. The number 16 is a cautious guess, and was not measured.
- **The drill, the audit and the browser each have their own network.** A node that restarts needs its port back, and another stage could take it meanwhile.
- **They run a copy of the release build,** so no later `cargo build` can replace the program under them.

## Testing the script

Each stage's body was replaced by a one-second stand-in. The order was as intended on 32 cores and on 2, and each of the 14
stages failed the run when it was made to fail in its middle. A body runs in a shell of its own, because bash ignores `set -e`
inside a function whose status is being tested.

## The result

The first whole run, from a fresh checkout on 32 cores that had other work too, took 12 minutes and 47 seconds. It has not been run whole on 2 cores.

## A short field check

This was tried as below, and taken out of CI again. A second reader found that its rule passed a mayday that was there after one minute and gone after two, and that restarting the quiet minute had loosened the whole check too. `--short` is now one storm under the usual rules.
It had two known causes of chance failure. [2620](bugs/2620-field-check-and-a-stalled-fix.md) is fixed, and it can join CI once [1835](bugs/1835-crew-briefly-out-of-reach.md) is.

The `field` stage plays one storm of `links-tree` with seed 1. It starts after the release build, so it is not on the longest chain. Three runs on `10142a9f` passed with no failure of any kind, beside a load average of about 60. So did one on `7bae229f`, beside a load of over 200.

We first meant it to fail on whatever the whole check fails on. Then one whole run failed because a crew was `behind` for 3 s just as it was read ([1835](bugs/1835-crew-briefly-out-of-reach.md)). A busy machine can spoil one read in the same way.
So the short form fails on any rule of safety, and on a deadline only if the same node is wrong after both quiet minutes. Only the whole check judges lateness.

To make room, the six targets of `simulations` now run at once. We tried the stage with a stand-in for Cargo, and it failed when one target did. Its gain was not measured.

## The idle class, and the longest test

Simulations run beside tests that have deadlines in real time. At nice 19 a thread weighs 15 against a node's 1,024, but some hundreds of them run at once. So they now run in the scheduler's idle class, where a thread weighs 3 and gives way to any that wakes. The gain was not measured by itself.

We first put the builds there too, which was wrong. A writer that gets no CPU holds the file system's locks: eight of them on one core stalled another process's fsync for up to 1.5 s at nice 19, and 2.6 s in the idle class, in one trial each.

The longest test is `long_items::an_issuer_sweeps_all_that_has_ended_however_many_commands_stand_in_between`, at over ten minutes on a busy machine. We had guessed that a lone division's search for relays slowed it. A profile of five seconds says otherwise: 58% is `Framing::role`, which looks through a link's whole backlog of 17,000 notices twice for each frame, and 26% is the tick. An index of evacuations would remove only one of those scans, and was not built.

## Eight cores

CI moved from 32 cores to 8, with a limit of 90 minutes. The same script took 133 there, beside other work. Its Rust tests took 456 minutes of CPU, and its build folder 23 GB.

### Where the time went

Each of the 2,433 tests in virtual time was timed in a process of its own, on 32 cores. Seven were still running when the times were taken, and are among the slow ones below.

| tests that take under | how many | minutes of CPU |
| ---: | ---: | ---: |
| 3 s | 2,034 | 14 |
| 10 s | 2,225 | 32 |
| 20 s | 2,296 | 49 |
| 30 s | 2,332 | 64 |

So one test in eighteen took over five sixths of the time. The manual already called a test over 20 s slow, but only 47 were marked. Now they all are, and they make up the stage `long`. No test lost a seed, a step or a limit.
One that is over 20 s stays in CI, as its sample of nets: `some_seeds_on_nets_show_nothing_wrong`.

The builds are the floor that is left. These are minutes of CPU, on a busy machine:

| build | minutes |
| --- | ---: |
| the release | 34 |
| the libraries for the tests | 33 |
| the tests | 31, of which the node's own unit tests are the longest single job |

### Options

| choice | why, or why not |
| --- | --- |
| No line tables in the tests' build | Chosen. The programs and libraries take 2.1 GB, and the compiler's cache 3.6 more, which CI turns off. A panic still gives its file and line |
| One program for all suites | Not tried. It would save links, but those are cheap without line tables, and each edit would build every area |
| `opt-level = 1` for our own crates | The libraries and the program then built in 10 minutes of CPU, on built dependencies. It is good for a quick turn on one test, but slows every simulation, so CI keeps 2. By how much was not measured |
| A list of slow tests in one file | Rejected. `#[ignore]` also works with plain `cargo test`, and moves with its test |
| `cargo nextest` | Chosen, though it was passed over before. It keeps one test on each core across all programs, where the script started every program at once with a thread for each core. It also packs the tests for a machine that can't build |
| Simulations after the stages in real time | They would add six minutes or more. The stages in real time mostly wait, so the simulations run beside them, pinned to half of the cores and in the idle class |

The tests of the checker, the node and the other crates that use no clock moved from `tests` to `simulations`, so they no longer compute beside real processes at the same priority.

### A wrong guess

We took the dependence of `test-build` on `clippy` for needless, and removed it. Both lock the same folder, so one waited anyway. The tests now go first, as they have the longest single job.

### The first runs

From a fresh clone of `fa251e61`, beside a little other work, the release was built after 4:50 and the tests after 14:14. The quick tests in virtual time take 47 minutes of CPU.

The slow tests take 9 to 11 minutes on 32 cores. All passed on `2e33c8f6`. On `880cbcab` the short stories were raised to three steps, and one of those failed ([6005](bugs/6005-a-rivals-issuer-misses-an-account.md)). The rest passed.
On `2e33c8f6` the seven scenarios with large divisions kept every promise on the seed 20270110, as did the shift change in which a division had panicked.
