Status: fixed

# 2376: After a lost disk, a retried enrolment or telemetry event counts twice

## Found by
Reading, which took this limit for fixable by a token.

## How it showed
It needs a lost disk between two tries, and for an enrolment, a retry that comes before the first try is back from the neighbours. The name then has two radios, and the doubt `one_name_two_radios`.

## Cause
**Telemetry.** Two tries can be made one only by a node that has both tokens. Telemetry is coarsened into ranges of fixed size, and that is what bounds memory through an outage. A range that kept the token of each of its events would grow with the outage.
So either the bound or the token must go. A critical event is never coarsened, and has a token.

**Enrolments.** The emptied post knows nothing of the first try, so it must sign again. Once both are back, the mark shows that they are tries of one write. But in one history the first reply was lost, and in the other its key is in a radio that is switched off.
The records are the same, and to revoke either may leave someone with no mayday. So both work, with a doubt.

## Fix
None. Both stay in the manual's limits.

## What failed
An id that follows from the request's key would make the two tries one record, if all else were the same. But the post's clock and what it knows of the name's earlier radios differ. Two records would then share one id, and neither radio would count at all.

## Test
None is new.
