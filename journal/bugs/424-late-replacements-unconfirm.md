Status: fixed

# 424: Two replacements after an expiry turned `applied` into `pending`

## Found by
A model that tested the fixes from outside, on real processes, in two runs of two.

## How it showed
A radio confirmed an order, which then expired. Its call sign was replaced twice, and the roll call then had it as pending.
In virtual time that takes a first replacement in another crew, and a second one back in the target.

## Cause
The fix of [421](421-second-replacement-confirms.md) asked for a receipt from the last radio that was not marked as late. Only radios that the order binds are marked, so one in another crew seemed to have missed it.

## Fix
A late radio changes nothing. The receipt stands if it stood under the last radio before it: that one had confirmed, or was where the order did not bind it.

## What failed
Marking every late radio was rejected on paper. It leaves the same fault when the first replacement is made in another crew while the order stands.

## Cost
No traffic or format changes.

## Test
`last_word_roll_calls::no_replacement_after_an_expiry_undoes_a_confirmation` failed before the fix.
On real processes the call sign was pending without the fix and applied with it, in one run each.
