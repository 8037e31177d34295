Status: open

# 3282: An evacuation grows with every move out of its target

## Found by
[The outside check of departures](../outside-check-departures.md), by reading, and then on real processes over emulated radios.

## How it showed
A team of 20 crews was moved between two divisions 32 times, on links of 20 kbps that lost 30%. This is one run, and its last two orders were given together.

| evacuation | departures that it names | until the roll call was whole on `ic`, with no one pending |
| --- | ---: | ---: |
| `d1`, before the moves | 0 | 0.7 s |
| `d1`, after them | 320 | 5.9 s |
| the list of `d1` and `d2` | 640 | 29.6 s |

By reading, an order that names over about 6,000 is longer than `Item::BYTES_MAX`, and is never sent. On fast links, one that named 3,200 arrived. No run went further.

## Cause
`departures_to_sign` names every departure from the target until its crew has gone home, at 5 B or more each. Each radio's link carries the whole list.

## Fix
None has been tried. A departure that goes unnamed is followed unless a unit proves it earlier, so a short list errs on the safe side.

## Test
`topology::tests::open_3282_an_evacuation_does_not_grow_with_every_move_of_a_crew` is expected to fail.
