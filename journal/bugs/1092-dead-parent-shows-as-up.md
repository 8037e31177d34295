Status: open

# 1092: A parent that dies just as its link comes back can pass for alive for 50 s

## Found by
`echelon sim --season deputy,add_unit,move_unit,retire,replace_relay --swarm 99..99`, just before `582fb28e`. The links were half duplex, with fades of a second.

## How it showed
A team came out from behind a ridge, and heard its division at 38.7 s. The division had been killed at 38.6 s. The team showed that link as up until 89.5 s, and did not turn to its
standby, which it heard throughout. An evacuation came 62 s after the path did.

## Cause
Not traced. The patience with a silent link may have been worked out from the losses of the outage.

## Test
None, as it rests on one draw of the losses.
