# Fresh seeds on links

The aim was 5,000 fresh seeds with `--audiences --extras` and no wrong result. **It is not met.** One of 600 was wrong before the last fixes, and five of 2,500 after them.

| build | options | seeds | wrong | late |
| --- | --- | --- | ---: | ---: |
| `3804d2d4` | `--audiences --extras` | 700000 to 700199 | 1 | 1, the same seed |
| `7d14ccc3` | `--audiences --extras` | 700200 to 700399 | 0 | 0 |
| `7d14ccc3` | `--audiences --extras` | 700400 to 700599 | 0 | 1 |
| `3804d2d4` | `--reach` | 750000 to 750029 | 0 | 1 |
| `7d14ccc3` | `--answers --routes --leaders` | 750030 to 750059 | 0 | 2 |
| `7d14ccc3` | `--answers --audiences --extras` | 750060 to 750089 | 0 | 0 |
| `7d14ccc3` | `--reach --routes --leaders` | 750090 to 750119 | 0 | 1 |
| `99269c9f` | `--audiences --extras` | 710000 to 712524, but for 712450 to 712474 | [5](bugs/4063-five-wrong-seeds-on-links.md) | 11, one of them also wrong |

Two more runs were stopped, and give no count. That of `bb5fd7d8` from 700600 had shown no failure. That of `7d14ccc3` with `--reach` from 750120 had shown one late seed.
The 25 seeds that the last row lacks were stopped too, and one of those was late. Only that row has the fixes of 3541, 3248 and 3280. No run has the leaders' accounts that `--answers --leaders` now draws.

| seeds | result | cause |
| --- | --- | --- |
| 700029 | wrong: a team's relay is shut out for good | [4060](bugs/4060-a-rival-relay-that-no-post-knows-to-be-stolen.md) |
| 700500, 750059 | late | a bad link |
| 750008, 750038 | late: needless repeats | not traced. They look like [K32](bugs/K32-needless-repeats.md) |
| 750119 | late: a leader's order was neither given nor refused | not traced |
| 750143 | late: a caller's position and presence | not traced |

Scenarios that are aimed at one conflict found more: 80 of them gave [five findings](lost-moves.md#what-it-gains).
