Status: open

# 1261: An emptied division catches up slowly on overloaded half-duplex links

## Found by
`echelon sim --season replace_relay,deputy --swarm 12001..12400`, just before `37625b69`. It was stopped after about 200 seeds, of which five were wrong. Four are fixed, in [1031](1031-wrong-answers-beside-a-running-thief.md), [1264](1264-list-whole-without-a-doubted-relay.md) and [1265](1265-cancellation-drops-an-early-name.md). This is 12149.

## How it showed
The links are half duplex at 9.6 kbps, with 40% loss and 600 ms of delay. The division swaps its disk three times, all 27 radios are reassigned, about ten are replaced, and a team gets a new relay. The division and that relay still say `catching_up` after 60 quiet seconds, and summaries differ.

One draw also had a radio take a thief's notice. It had held that since before the news, and then joined the target. `cda38219` fixed that.
Another draw, of `a9604f8f`, has `ic` name a device in a crew's roll call though the checker holds that `ic` should have heard of its leaving. That does not recur on `2b59eb23`, and [1580](1580-roll-call-names-an-unheard-leaver.md) has its like.

## Cause
One cause was [1792](1792-forgeries-fill-an-uplink.md). With that mended, seed 12149 has settled by the check, though it still breaks `caught_up` before that. Seeds 1 to 3 have not.
In seed 1 the new relay spent 44 s on a detour, and then 80 s on a new comparison with its parent. Receipts, cards and orders were most of the items on that link. Before the mend, on `bc7168ee`:

| variant | result |
| --- | --- |
| as drawn | not settled at the check |
| with 600 quiet seconds | only late |
| without the new relay | only late |
| with no steps | every promise held |

## Fix
None yet for the rest.

## What failed
Nothing else was tried.

## Cost
None.

## Test
`units::open::open_an_emptied_division_on_overloaded_links_is_ready_in_a_minute` plays [1261-12149.toml](1261-12149.toml). It tries seeds until one fails. Since links [send fewer copies](../copies-while-catching-up.md), the first four can all pass, though 5 of 12 redraws of 12149 still fail.
