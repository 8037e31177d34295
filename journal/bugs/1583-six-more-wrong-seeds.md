Status: partly fixed

# 1583: Seeds that the checker calls wrong

## Found by
The default swarm. Nine seeds were wrong among the 6,000 from 1580001, beside [1582](1582-post-lacks-a-rival-relays-order.md). All nine fell the same way at `9f440dfe`. These runs followed:

| build | first seed | seeds | wrong | late |
| --- | ---: | ---: | ---: | ---: |
| `9f440dfe` | 1740001 | 5,000 | 9 | 32 |
| a draft of the fixes for 1740 to 1747, without 1743 | 1745001 | 3,000 | 7 | 23 |
| `1b4cb4d1` | 1748001 | 1,000 | 1 | 3 |
| `23072b60` | 1749201 | 1,200 | 2 | 5 |

The 200 seeds from 1749001 gave no count. One of them, not yet found, ended the swarm with an overflow in the simulator's meter of air bytes (`crates/sim/src/play.rs`), in a build with overflow checks.
See [1761](1761-air-bytes-change-hands.md).

## Fixed

| seeds | at fault | bug |
| --- | --- | --- |
| 1584898, 1585430, 1742919 | the node | [1740](1740-undated-readings-not-sent-again.md) |
| 1580237 | the node | [1741](1741-units-keep-a-loose-date.md) |
| 1582239 | the node | [1742](1742-radio-in-an-unknown-crew-hides-maydays.md) |
| 1585323 | the node | [1743](1743-false-alarm-of-a-lost-move.md) |
| 1743144 | the node | [1747](1747-order-and-retirement-in-one-batch.md) |
| 1750227 | the node | [1760](1760-revocation-overtakes-an-enrolment.md) |
| 1583403 | the checker | [1744](1744-checker-and-a-refilled-theft.md) |
| 1580364, 1583865, 1742604, 1742766, 1743546, 1746840, 1747539 | the checker | [1745](1745-checker-and-a-newcomer-to-a-moved-team.md) |
| 1741782 | the checker | [1746](1746-checker-and-a-retired-former-crew.md) |
| 1747458 | the checker | [1748](1748-checker-and-a-callers-former-crew.md) |
| 1747955 | the checker | [1749](1749-checker-and-an-order-on-a-full-disk.md) |
| 1746785 | the checker | [1750](1750-checker-and-a-start-just-before-an-order.md) |

We put 1742604, 1742766, 1743546 and 1742919 there by their symptoms, and because they pass with the fixes. We did not trace them one by one.

In [1742682](1583-1742682.toml) and 94001334, a cut-off post retired a team, and lost its disk after the team was switched off. No copy was left, so every node rightly listed the team. The checker takes whatever is switched off for retired.
The bench now does what a person would: if the post still lists the unit 55 s after the heal, it retires that as gone. The checker calls this wrong if any disk that showed the retirement is left, so a retirement that a node drops is still caught.

In [2381455](1583-2381455.toml) and [2381548](1583-2381548.toml), the old chain's evacuation of an area was still listed in a moved unit long after its move, or was taken there. An order now follows the radios of a
[departure](../departures.md) and no others, and both pass. We did not trace them, and the second had already stopped failing. The first failed until then, and is a test in `open_seeds`.

## Still open

| seeds | what happened | cause |
| --- | --- | --- |
| 1744184, 1747035, 1748538 | A radio gave the doubt `maybe_unseen` with no restart | Not traced. The first two are on links of 9.6 kbps, where a closer date may take over the 5 s that a radio waits. In the last two, its crew had started under 2 s before the order |
| 1744184 | A roll call named a radio that was no target, on an overloaded link | Not traced. It looks like [1580](1580-roll-call-names-an-unheard-leaver.md) |
| 1745863 | Nine readings from a crew's outage of 49 s never came whole, on half-duplex 9.6 kbps after a crew-mate's flood | Fixed: see [below](#readings-that-never-came-whole) |
| 1750347 | At the check, a division had a radio in doubt for its notice, and `ic` did not name it | Not traced |

Each was played again in its first draw at `3804d2d4`, where none was wrong, and in four more at `578d68a4`. We did not check that the seeds still draw the scenarios that first failed.

| seed | wrong in the four redraws |
| --- | --- |
| 1747035, 1748538, 1750347 | none |
| [1744184](1583-1744184.toml) | all: a roll call names a radio that was no target |
| [1745863](1583-1745863.toml) | two: the same nine readings never come whole. That is now fixed |

At `32c7234d`, a redraw of 1744184 still named two radios that were no targets as `left`. We did not trace it. [1580](1580-roll-call-names-an-unheard-leaver.md) has the expected failure for that symptom.

## Readings that never came whole

In 1745863 a radio's backfill waited for its comparison, which a mate's 500 maydays drew out past the 180 s for which whole events are kept.
Once backfill has waited 60 s for a comparison on a live way up, no event is now dropped for its age until 60 s after that ends. The cap on their bytes is as it was.
Redraws 2 and 4 showed it before, and none of 1 to 4 does now. `readings::an_outage_is_filled_in_though_a_flood_draws_out_the_comparison_that_follows` fails without the fix.

## Two radios with one name

In [1582256](1583-1582256.toml), 1742394 and 94001878, `ic` lost its disk between two replacements of one radio. Both enrolments then stand, as the manual says, but the checker had one radio for each name. We weighed three ways.

- The scenario could skip the second replacement. That only hides the case.
- The checker could model the second radio throughout. That touches rosters, roll calls, totals, digests and delivery.
- The scenario could replace the name again once `ic` shows the doubt, as the manual tells a person to. We chose this, as the checks at the end stay as they are.

We had guessed that only rosters would then need a second row. Summaries and roll calls count the second radio too. Each may do so from that enrolment until the check, and only if the post can have lost the one before. All three seeds pass.

## Test
`the_checker_accepts_two_radios_that_a_lost_disk_has_given_one_name` and `the_checker_accepts_a_retirement_that_is_lost_after_its_unit_has_gone`, in `units::open`.
The checker's `a_name_may_be_listed_twice_only_after_a_post_has_lost_an_enrolment_and_not_at_the_check` has the cases that are still wrong.
The others have none, as each rests on one draw. `echelon sim --swarm-scenario SEED` prints them.
