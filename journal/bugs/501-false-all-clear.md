Status: fixed

## Found by

A model testing from outside.

## How it showed

A cut-off crew printed "No mayday is open." while its strike team had one. A division printed "No order stands." for `ic` during an
evacuation. A sister crew said that "NO ONE has the order", and `orders ID --wait` exited 0 there while targets lacked it. An order to a
device that had left the issuer's unit was in no list (the node's side of bug 603).

## Cause

Replies said only whether they were stale. Each verb guessed the rest from `status` and from a summary of any age, and each guess missed a
case. The list of commands dropped any whose scope was empty.

## Fix

`views/sight.rs` works out once what a reply may lack, and gives it as `partial`: the unit that holds the whole, the units out of reach, and
the count of absent devices. The verbs go by that alone. Units below count too, as a cut-off team can give orders of its own. An order whose
device has left is listed for its issuer's unit and those above.

## What failed

Marking such replies `stale` was rejected: that means old since a start, and clients wait for it to end, which a part of a roll call never
does. Refusing a unit above with `out_of_view` would have broken clients that read their own share of it. A roll call on a cut-off issuer is
not partial, as it knows who has the order, so the verb adds CUT OFF and still exits 0.

## Cost

Nothing on the air or on disk. `--wait` now exits 3 on a node that holds a part of the roll call, even if that part happens to be everyone.
Time was not measured.

## Test

`api_sight.rs` in the cluster tests, and `claims.rs` in the command line's. Its stand-in node now gives `partial` where it gave a summary or
a chain to guess from.
