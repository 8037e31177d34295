Status: fixed, as a doubt

# A radio showed its own old copy of an order that had ended

## Found by
A model testing from outside, on real processes. The same race on a crew was found while fixing it, in virtual time.

## How it showed
A radio held another crew's evacuation, and was off while that was cancelled. It started, joined that crew, and showed the order. That happened when the crew was cut off and had never had
the order, and with every link up once it had been swept. A crew that had been off over a sweep also gave an expired evacuation to its radio.

## Cause
The end of any comparison counted as a neighbour's word for all of a radio's commands, even those that the neighbour lacked. A finished stream's sweep is not compared, and came only in answer
to the body, which was a race.

## Fix
- A radio's own copy is hearsay, and so is a body that units have had only from a device (`sync/hearsay.rs`). The radio asks, and the question travels towards the issuer, whose copy always counts.
  Later orders pass it as repeats after their usual wait. Since [127](127-cancelled-reassignment-from-old-disk.md) no comparison vouches for anything, so a second start of the radio changes nothing.
- A unit whose first comparison finds that its upstream lacks a standing command asks about that stream, and the answer waits for the sweep. Only then does it vouch for its commands.
- A unit saves the mark with the command, in the same row. At first it did not, so a cut-off crew that restarted took a radio's copy for its own, and spoke for it.

Promise 13 forces a guess here: a radio that is cut off from every other copy does not show its own, even if it still stands.

A radio that had no copy shows hearsay when no one in reach can say more, so a cut-off crew that has lost its sweeps with its disk passes an ended order on. No node can know better. In one history the order stands, and a mate has carried
it to an emptied crew. In the other it was swept, and the mate is on a disk from before. All three nodes have the same disks and packets in both, and showing an evacuation is the safe guess. With a path to the issuer, the sweep now comes first.

So that guess is no longer given as fact. A radio shows such a copy without vouching for it, and saves the mark as a unit does. On any node the order and its inbox entry then have the doubt `unconfirmed`:
"Act on it, but it may have been cancelled." The node asks again after each comparison, and the doubt ends with the first unit that can say.

A unit still speaks for its own disk when no one is in reach. That copy is no staler than any cut-off unit's, and its radios already say that they are cut off.

## What failed
A fourth `reason` for a repeat would break clients that know three, and an entry's reason can't end. A standing evacuation would say "may have been cancelled" for good.

These were ruled out on paper. A radio that kept its copy to itself would let an emptied issuer become current without it. Comparing finished streams' sweeps makes every
comparison grow with the season. Comparing the mark would send each such body again every 45 s while a crew is cut off.

## Cost
A doubted order waits for a round trip to the nearest other copy. A starting unit whose upstream lacks one of its own or a higher unit's commands waits one more round trip, and two if there is a sweep.
Wire 4 has a new form of `Command` and a new message. A marked row is one byte longer, and is written again when a unit vouches for it. Rows without the byte read as before.

## Test
`ended_orders.rs`: `a_radio_shows_its_own_copy_of_an_order_only_once_a_unit_has_another`, `no_swept_order_enters_the_inbox_of_a_radio_that_was_off`, `nor_one_that_its_crew_held_while_both_were_off` and
`a_copy_that_no_unit_vouches_for_holds_up_no_later_order` failed without the fix. So did `a_second_start_does_not_make_a_radio_s_copy_true`.
So did `old_copies::a_restart_of_its_crew_does_not_make_a_radio_s_copy_true`, and the test after it guards the mark's removal.

`doubts::an_order_that_only_a_mate_has_carried_is_unconfirmed_until_a_unit_can_say` has both histories of the lost sweep, and failed without the doubt. Its crew is behind a ridge, so that the sweep can't win the race.
