# A review of the tests that changed with departures, void records and fixes

Three designs replaced much of the node after `431e3c65`: [departures](departures.md), [void records](void-records.md) and [fixes that keep their source](fixes.md).
A model that wrote none of them read each change to an existing test, judge or promise. It asked whether the new one is as strict as the old. It ran only the tests that it doubted, and took each author's word that a new test fails without its fix.

## Rejected

| change | why | now |
| --- | --- | --- |
| The test of collisions on nets tried up to 12 runs, until one passed | That is rerunning until it passes. Two crews did not collide in 3 of 6 seeds, so the old test was wrong too | Six crews collided in 6 of 6. The test has six, and asserts everything in each of four seeds |
| [2342](bugs/2342-resumed-memory-repeats-ids.md) became a limit, and its expected failure was deleted as one that no node could pass | The proof shows only that a node can't tell. The test's two orders have different texts, so an id with a hash of the text would pass | It is open again, with its test |
| The flood of maydays bounded only frames of over 100 B | Short repeats had no bound. The old bound on all bytes was wrong too: it failed in 1 of 8 seeds, both before and after | All but bare acknowledgments count, with 11% of slack |
| A division that held 3 changes after 20 moves was now to hold 22 | That is by design, but it falls short of promise 12, and was not listed | Bug [3302](bugs/3302-divisions-keep-every-move.md), with an expected failure |
| The manual said that no order reaches a radio after `revoke` has waited | The wait also ends after 5 s with no word from the crews | It says so. One case of [2370](bugs/2370-orders-outrun-a-revocation.md) had left the README and was in no list, and is now among the limits |

Two possible losses were only in their designs' entries. [3300](bugs/3300-void-clearing-stays-below-an-emptied-relay.md) showed at the first try. [3301](bugs/3301-upgrade-during-an-unsaved-salvage.md) was not tried.

## The checker

| change | verdict |
| --- | --- |
| 3240 to 3244 | Accepted. Each excuse has a cause, and its test has the true faults beside it. 3241 still counts as late |
| 3245 | Accepted. It also excuses a repeated move whose rival was only earlier, which is a little wider than its cause. It drops only what a move's new chain is owed before the move is saved |
| An evacuation or a message must follow a moved crew | Stricter. The checker never required that |
| A roll call may await a radio that a clock will spare | Accepted, as that is still wrong at the check |
| An order from after a move may follow, if no clock can prove it later | The rule is the manual's, and is looser than the old 20 s. But `is_proved_later` looked for restarts and bad links until the end of the run, so one after a wrong delivery excused that. It now looks only until the radio shows the order |

## Accepted

| change | why |
| --- | --- |
| The tests moved to `crates/suites` | The repository has the same 2,926 names of tests before and after, and no file is left out of its target |
| Slow tests are marked as ignored | All are in `crates/suites`, where `scripts/test` and the planted bugs include them |
| The long roster's test has no loss on three more links | It counts bytes, and its limit of 2,160 B stands. With loss, the excess was 1,719 to 2,293 B in eight seeds before the designs, and 1,817 to 2,502 B after. It failed in one and in three. A whole roster of 2,880 B would still fail |
| The test of a replaced radio waits for the divisions' counts | No promise says that the old division knows by the time of the receipt. The new one is on the receipt's way, so its count is checked at once again |
| Expected failures became ordinary tests | Each has its old steps or more, but for those below |
| 2341's test lets 12 wrong items in 1,000 pass | The check has 8 bits, and the bug's file says so |
| 2661 and 2766 test what can be known, and the rest are limits | Each proof gives two histories with the same input, which need opposite answers. So does that of 2037 |
| The salvage's tests of a crash and of a kept copy | Their calls are gone. The new tests crash at every sync, and ask for the rows themselves |
| A lookout's warning goes to its whole division. A radio that was outside an area goes on judging it after a move. A caller who leaves an engine has one mayday | Each old test asked for the opposite. The new behaviour is the safer one, is in the manual, and is checked as closely |
| The console's tests | They follow its new words and its retries. The test of a lost reply now also asks that the mayday is raised once |
| A hello and a welcome are pinned 5 B longer | The wire has changed |
| The promise that an evacuation follows | It is stronger. No sentence of the promises is weaker |

## A wrong guess

The search of departures got a wider exception after it had failed: a bound radio need not be awaited if its team's move says that the crew had left. With the exception kept to radios that are never owed the order, 714 cases failed, and we took that for a false all-clear.
In 672 of them the radio stays `pending` by another rule. The other 42 are all of an order by a division that the crew had yet to join, and those that we read lack the later move that takes it there. No case has all the records.
