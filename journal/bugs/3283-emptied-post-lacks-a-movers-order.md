Status: fixed

# 3283: An emptied post gives its orders as current, without one to a radio whose crew is being moved

## Found by
The swarm's gate, when other changes drew the losses of `tree-2381421.toml` afresh.

## How it showed
Both posts moved a crew back and forth, and `ic` lost its disk. Five seconds later its list of orders was not `stale`, and lacked a notice to one of that crew's radios, which `d1` had.
The list was `partial`, and had the notice five seconds after that.

## Cause
My first guess, by reading, was this, and the trace below corrects it: an order to a radio is in the share of the chain that has its crew. It had left `d1`'s share before `d1` gave its word, and had not yet reached `d2`.

## Fix
A list of orders is `stale` while a unit below is between two chains by a move that may be older than this start, and is in reach but behind. That changes no traffic.
The other way is for the old chain to hold its word back until it has offered such orders. That is nearer the cause, and would also cover a crew that is out of reach, whose lists are only `partial`. It was not tried.

Under `redraw = 10` the same scenario leaves one radio's lists `partial` at the check, with this fix and without. That is not traced: see [3285](3285-lists-stay-partial-after-many-moves.md).

## Test
`scenarios/once-failed/tree-2381421.toml` fails without the fix, under today's draw only. No test sets the race up without a draw.

## A trace of the division
The notice is for a radio of the crew that both posts move. That crew leaves `d1`'s side at 52.2 s and comes back at 54.2 s, during `d1`'s first round with the empty `ic`.
The orders were compared while `d1` did not want the notice. The round ended at 55.0 s, and by then it was wanted again, so the search for strays passed it over. It was neither compared nor offered when `d1` gave its word.

A tree change that adds members to a side could outdate the round's orders, as `Cue::TreeChanged { is_of_chain: true }` does. `compare_maydays_of` is the like guard for maydays. That was not built.
