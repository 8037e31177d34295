Status: fixed

# 3283: An emptied post gives its orders as current, without one to a radio whose crew is being moved

## Found by
The swarm's gate, when other changes drew the losses of `tree-2381421.toml` afresh.

## How it showed
Both posts moved a crew back and forth, and `ic` lost its disk. Five seconds later its list of orders was not `stale`, and lacked a notice to one of that crew's radios, which `d1` had.
The list was `partial`, and had the notice five seconds after that.

## Cause
My first guess, by reading, was this, and the trace below corrects it: an order to a radio is in the share of the chain that has its crew. It had left `d1`'s share before `d1` gave its word, and had not yet reached `d2`.

## The first fix
A list of orders was `stale` while a unit below was between two chains by a move that might be older than this start, and was in reach but behind. That guarded one view, and has been deleted.

## A trace of the division
The notice is for a radio of the crew that both posts move. That crew leaves `d1`'s side at 52.2 s and comes back at 54.2 s, during `d1`'s first round with the empty `ic`.
The orders were compared while `d1` did not want the notice. The round ended at 55.0 s, and by then it was wanted again, so the search for strays passed it over. It was neither compared nor offered when `d1` gave its word.

We took that for a change to the tree, but one of those already outdates the round. A second trace showed that the crew was on a detour. It belonged to `d2`, and `d1` began to *carry* it again at 54.3 s.
A unit gives its word for itself without waiting for the wider comparison of those that it carries.

## Fix
Until that comparison has ended, a unit looks for strays as if it carried no one. It then offers the notice before it gives its word.

## Test
`scenarios/once-failed/tree-2381421.toml` failed with neither fix, and passed with only this one. With it, none of 60 other draws showed the bug. No test sets the race up without a draw.
