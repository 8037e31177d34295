Status: open

# 3602: A crowd's answers are slow on nets, and hold up other traffic

## Found by
The timing of [who is safe](../who-is-safe.md), in the simulator, with one run of each.

## How it showed
On nets, 200 answers took 10.8 s at p99 against a goal of 6, and the slowest of 20 maydays took 5.8 s against 2.4 with no answers.
On links, 2,000 people who said `unable` and then `safe` took 38 s, and other critical events 39 s.
In a drill of 2,243 processes at `32c7234d`, the details of 2,000 `safe` answers held a critical event for 134 s, after its division had been paused.

## Cause
On links, by reading, a critical event that was held back shares `Class::Repair` with those details, and sorts after them.

On nets, the slowest answers in one trace all came just before another order. That order's roll call and an evacuation's then had the team's net for 4 s and a crew's for 3 s, and a roll call asks only for receipts.
The crew's next turn was long, so it went once, and it was lost three times. An answer that meets no roll call takes about 3 s.

## Fix
None has landed. [Overdue turns](../net-deadlines.md) begin only after 7 s, and left the p99 as it was: 13.5 s against 10.6, in one run of each. Sooner turns would slow every roll call's last names.
An answer in a roll call could carry the sets of who has accepted or is safe, at a few bytes each. That was not built.

## Test
`open_bugs::vital_first::open_the_details_of_answers_hold_up_no_critical_event`, on links. The wait on nets has none.
