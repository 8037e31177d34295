Status: fixed

# 3282: An evacuation grows with every move out of its target

## Found by
A model that tested departures from outside, by reading, and then on real processes over emulated radios.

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
An evacuation names only the 16 departures that reached its issuer last. The issuer proves each of the others earlier as it gives the order, in a receipt that no order waits for, and a post does so too before it passes the order on.
To name only each crew's last departure would still grow with the crews, and would need the earlier moves, which radios forget. The receipt still costs about 5 B for each departure between the holders of the roll call, and a few bytes to each of those crews.

## Test
`topology::tests::an_evacuation_does_not_grow_with_every_move_of_a_crew`, which failed before the fix. `an_evacuation_names_few_departures_and_still_spares_every_crew_that_had_left`, in `roll_calls::departures`, checks those that are left out.
