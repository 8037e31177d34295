Status: fixed

# 275: After an upgrade from 0.2.0, a radio stays in doubt about a reassignment, and the roll call has it as applied

## Found by
A model testing from outside, on real processes.

## How it showed
Under 0.2.0 a strike team reassigned a radio to the crew that it was in. Later, while the radio was off, `ic` reassigned it elsewhere. After the upgrade the radio stayed, and asked its holder. The roll call had no one pending.

## Cause
By reading, the two orders give the card the same version, and neither names the other. The upgrade has lost their ages, so the radio can't tell which was later, and staying is the promised answer.

The roll call is what was wrong. An earlier release's reassignment asks for no outcome, so it counted whoever had it in the inbox.

## Fix
A radio that is in doubt about such an order says so with a receipt, and then owes an outcome as it does for any new reassignment. It is pending until its holder has settled the question.

With this and the other fixes of reassignments, the radio of the first case moved in three runs of three. Why it is no longer in doubt there was not traced. The test makes a doubt that stays.

## What failed
Nothing.

## Cost
One more rung of receipts (38).

## Test
`old_reassignments::an_old_reassignment_is_pending_while_its_radio_asks_its_holder`.
