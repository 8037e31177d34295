Status: open

# 6404: A crowded narrowband net can take minutes to hear a mover

## Found by
A model that played crews of 18 at 12 kbps, with a key-up of 120 ms and six people changing crews every 7 s.

## How it showed
Orders missed their minute. On one seed of 26 the checker also said that a roll call was whole as of 243.8 s, and left out a radio that had moved in at 158 s.

## Cause
A log of the frames that the crew heard shows that the radio's first came at 266.7 s. So the roll call was true: it names everyone whom the crew had heard by its time.
The checker has no record of what a crew hears, and takes it that a mover is heard within 60 s. That deadline is what was missed. Why the knocks took so long is not traced.

We left the checker as it is. To call such a finding late would also excuse a crew that hears a newcomer and says nothing, or that misses a crowd at its doors, as in [3200](3200-a-crowd-jams-the-doors.md).

## A summary that looked fresh
In a larger incident of the kind, `ic` once gave a division's summary as 0.7 s old, with fewer events than the division had counted 35 s before. That run's scenario was not kept.
We saw the same in one of four smaller runs, where the division had still counted devices that had left. Its tally falls when their cards come, so the newer summary is true, and the checker calls that late.
It does so only if the division had more devices before. Our guess is that in the larger run as many had joined as had left. That is not shown.

## Test
`net_movers::open_movers_among_crowded_narrowband_nets_have_each_order_within_a_minute`. Its three seeds miss 59 to 111 of about 700 deliveries.
