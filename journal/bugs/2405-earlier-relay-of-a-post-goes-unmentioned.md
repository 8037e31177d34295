Status: fixed

# 2405: A post's earlier relay went unmentioned, and the deputy's lines were filtered out

## Found by
A model testing from outside, on real processes.

## How it showed
`ic` was replaced as burnt, and then found to be stolen. The manual's steps replaced it again and revoked the honest spare, with exit 0. Separately, `record --unit ic2` had everyone's lines but the deputy's.

## Cause
The verbs act on the relay that was last replaced, and neither they nor the manual spoke of any before it. The record's filter took the deputy for the top, whose units do not include it.

## Fix
`post deeds` and `post revoke` say when there was an earlier relay, and how to choose it. The manual has that case. The filter includes each unit that it names.

## What failed
To revoke all earlier relays at once was ruled out, as each needs a person's word on its own deeds.

## Cost
One more local read for each verb.

## Test
`the_deputy_names_a_relay_before_the_last_and_its_record_has_its_own_lines`. Each half failed without its fix.
