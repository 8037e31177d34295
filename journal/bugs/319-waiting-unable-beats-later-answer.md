Status: fixed

# 319: An UNABLE that waited on the gateway's disk overrides a later answer

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
An UNABLE waited in the gateway's file. The holder then accepted at the node. When the gateway ran again, the answer became `unable`.
`5f514d1` is right, so it came with the fix of 307.

## Cause
Only an ACCEPT from the disk was checked against the answer that stands.

## Fix
No answer from the disk replaces a different one at the node. The handset is told which stands, and to answer again. Of several that wait, only the last is tried.
An UNABLE does not wait for a stale node to hear everyone, so a crew that is cut off still gets it.

## What failed
Remembering the answer that stood when the UNABLE came was rejected. The holder may have accepted once more since, or the file may be a backup, and nothing dates the node's answer.

## Cost
An UNABLE that was to replace an ACCEPT, and waited through a restart of the gateway, had to be given again. That left a wrong answer at command, and is 330.

## An answer that changed back
The fix of 330 reopened a part, as a model that tested it from outside found. A handset accepts, and its UNABLE then waits on the disk of a gateway that stops. The holder answers `unable` and
later `accepted` at the node. When the gateway ran again, its old UNABLE replaced that ACCEPT.

A device's tally now has `answer_version`, and a waiting UNABLE keeps the one that it followed. It is refused in chat if the version has risen by two. One step proves nothing, as a radio takes
that by itself to overrule a lost disk. That costs one more local read for such an UNABLE.

## An answer that was repeated
An `accepted` that only repeated a first answer did not change the node's record, so it looked the same as 330. Now each later answer of the holder adds 2 to the version, whether or not it differs.
A repeated first answer therefore crosses the links as a changed one does. The gateway keeps no version from a stale node, whose disk may have yet to get its later answers back.

The version of the gateway's own ACCEPT was at first read only by its next poll, and the tests waited 3 s for that. A model that reviewed the tests found it. It is now read before the chat says `Saved`, and those waits are gone.

With no version from before the UNABLE, or on a node of an earlier release, the two histories still look the same. The gateway then takes the safe answer, UNABLE, so that command does not count on a crew that may be unable.
An answer at the node in the fifth of a second before it stops may go unread. It then counts as later than the UNABLE, and the handset is told to answer again.

## Test
`test_an_unable_that_waited_overrides_no_accept_that_was_repeated_since` was expected to fail until then. It is in `interop/test_tak_memory.py`, with the other tests whose names start with `test_an_unable_that_waited`,
and `test_the_last_of_two_answers_that_waited_is_saved`.
