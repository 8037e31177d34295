Status: fixed

# After about 130 scattered moves, whole teams never showed an order

## Found by
A model testing from outside, on real processes.

## How it showed
135 radios whose ids were not adjacent left a strike team, and `ic` sent each a notice. The team restarted. Its radios then held `ic`'s
evacuation, listed it as standing, and never put it in an inbox. With 120 radios it took a second.

## Cause
A gap says that some numbers are commands to some targets. Past 128 runs of targets, `Gap::bound` filled the holes between them, and the
holes were the radios that had stayed. The gap then named the very side that it was sent to, and proved nothing there. The sender counted each
question as answered, and so sent neither the commands nor "out of reach". Every retry got the same gap.

## Fix
Three layers, each of which would have ended it.

1. Targets are only ever filled in around those that matter to the receiver. A gap is never longer than one run for each of its commands.
2. A link remembers for 10 s which numbers it has answered with a gap. At the third question it also sends the commands themselves, 16
   for each question, and fetches from above those that it knows only as a gap. So it no longer matters why a gap is useless.
3. An order that has waited 40 s enters as a repeat (bug 108).

## What failed
- Checking the gap after it is shortened, and sending commands if it is spoiled. That covers only what the sender can see. A gap is also useless
  when the two ends disagree about who is below, and only a repeated question shows that.
- Sending every command that a question names. One question can name thousands, and a captured device could then fill its uplinks with others' orders.

## Cost
About two more bytes in a gap for each run past 128. The fallback takes two questions, so 6 s, at each tier that holds only a gap. No format changed.

## Test
`many_orders::a_team_that_many_scattered_devices_have_left_applies_the_next_order_after_a_restart` and
`a_side_that_keeps_asking_past_a_gap_is_sent_the_commands_themselves`, which both failed before the fix. `crates/crdt/tests/gaps.rs` has 129, 1,290 and 12,900 runs.
