Status: limit

# 2312: After a lost disk, a retried enrolment or telemetry event counts twice

## Found by
Reading. The manual lists both, and the gaps in the keys of orders.

## Why no design ends it
In each case the node has two histories that look the same.

| write | the two histories | what the node does |
| --- | --- | --- |
| An order, before its first try is back | The key is new, or its only record is behind a ridge. An evacuation can't wait for every ridge | It takes the order. The same request is made one with its first try by a token. A different one is another order, as either may be the one that saves lives |
| An order, after its sweep | The key is new, or it was used over an hour ago | It takes the order. Only a record of every key of the season on other nodes could tell, and promise 12 forbids that |
| An enrolment, before its first try is back | The first reply was lost, or it reached the client and a radio now has that key | Both enrolments stand and get orders, with the doubt `one_name_two_radios`. To revoke the first could shut out a radio on the line |

## What could be built, and was not
Both were weighed on paper.

- An enrolment's id could follow from its key, so that a retry signs the same record. Ids would then be scattered over a crew's spares. Every set of receipts would grow, and two different enrolments on either side of a lost disk would share an id far more often, which is the worse fault.
- Telemetry could carry a token, as critical events do. A division's uplink has 7 bits for each event, and a coarsened range has no events left to compare. No position or reading is wrong without it. Only the count of events has both tries, and promise 3 counts what the device saved.
