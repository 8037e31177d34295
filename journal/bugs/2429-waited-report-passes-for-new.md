Status: fixed

# 2429: A CASEVAC or marker that had waited for its node passed for new

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
"Tourniquet on just now" waited 75 s, and `ic` had it as 4 s old.

## Cause
Only a message told of its wait. An app's own repeat of a report that waited also renewed its time.

## Fix
A report begins with how late it is, counted from when it was first heard. A repeat is known by the text without those words, and the node's refusal of the same key with another text means that it is saved.

## Cost
None.

## Test
`test_a_report_tells_of_its_wait_and_is_saved_once` in `test_tak_waiting_words` failed before.
