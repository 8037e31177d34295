Status: partly fixed

# 2843: A retired newcomer never takes the evacuation that awaits it

## Found by
A model that tested real processes from outside. The cause is from its reading of the code.

## How it showed
A cut-off issuer's evacuation followed a moved crew's newcomer, which was out of range. The crew was retired. The radio came back, saved its retirement, and never showed the order, in 5 of 6 runs.

## Cause
A radio that has saved its retirement takes only the orders that list it, and this one was only carried off.

## Fix
That of [2700](2700-retiree-is-released-before-its-evacuation.md): the radio answers its evacuations before it says that it has saved its retirement. With that, the tester's case passed in 5 of 5 runs.
By reading, a radio that saves its retirement before the former issuer's order arrives could still refuse that, as `still_takes` does not count `CARRIED_OFF`. That was not tried.

## Cost
None beyond that of 2700.

## Test
That of 2700. Two attempts at this very history in the simulator showed no fault. The first was also run without the fix, so neither was kept.
