Status: open

# 2040: A crew stays on its dead net, beside a live one on its channel

## Found by
A model that tested from outside, with the case `nets/crew_stays_on_a_dead_net`.

## How it showed
Two crews shared a channel, and one's relay died. After 150 s nine or ten of its ten devices lacked an evacuation.

## Cause
A child takes a crew-mate's frame for a sign that their net has a caller, if that frame says that a round is under way. A blind knock said so too, as it gave the end of the *other* net's round.
A standby read the same field as a sign that its head was alive.

## Fix
A blind knock gives no round's end. A child on a shared channel also waits four times as long as on its own, which is 12 s on the usual radios, where it always waited 25.

The outside case is now right: the mayday took 34 s, and the evacuation 51.

**What is left.** A later tester put one device out of its living relay's range, and in range of a crew-mate. That one's real turns hold it on the net for good.
A child that is lost should not count a crew-mate's turn. That came too late to be tried.

## Cost
A child that hears nothing of its own net for 12 s joins its neighbours' until it does.

## Test
`children_of_a_dead_net_do_not_hold_each_other_from_a_live_one_on_their_channel`, in `crates/turns`. Without the fix all ten stayed.
`open_a_lost_child_that_hears_only_its_crew_mates_joins_a_live_net_on_its_channel` shows the rest.
