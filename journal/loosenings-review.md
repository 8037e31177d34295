# A second reading of ten loosenings

Each of these made a judge or a test accept more, and only its author had read it. A model that wrote none of them read each diff against the promises.
An excuse is sound only if two histories look the same to the node, and the node takes the safe side.

| commit | what it accepted | verdict | now |
| --- | --- | --- | --- |
| `23072b60` | a listed mayday vanishes with its caller's former crew | It hid [1748](bugs/1748-checker-and-a-callers-former-crew.md). The node took the unsafe side, with no `stale` | removed |
| `23072b60` | an order that only a full disk had shown is lost | Sound. No disk had confirmed it | stays |
| `23072b60` | a radio takes its old division's evacuation while another crew of its team has yet to save the move | Sound while the radio can't know that its own crew has saved it, and it is the safe side. It ends after 60 s with a path | stays |
| `cf30d0a1` | an emptied node lists a cleared mayday again, once | Too wide. Every list in the seed was stale, and the rule did not ask for that | only in a stale list |
| `cf30d0a1` | a newcomer takes the old chain's order to its crew | Sound: it has the order on its own disk, and no word of the move. For a notice that is no safer side, but the other choice is to withhold orders until the tree is confirmed | stays |
| `cf30d0a1` | a retirement lists a radio that had left | Sound. The post can't know, evacuations still await the radio, and there is an alarm | stays |
| `9f6ed372` | a post and the issuer differ for good on who is in doubt | It hides a broken promise, as does the older excuse that it widened: nodes with equal records must agree. Without `has_own_doubt`, seeds 35, 39 and 56 of the first 100 failed | removed |
| `7e2397d8` | the stolen relay is the one that ran when the post answered | Sound. It mends the checker's truth, and excuses no reply | stays |
| `a337db49` | an area binds a device that has lacked a fix for a minute since the issue | Sound. The manual says that it stays bound | stays |
| `4b3ef8e8` | a single resource's list lacks orders inside its unit, if it has `whole_on` | Sound. Each order that binds the device is still required | stays |
| `9a78ce21` | 4 s between storms | It hid only the judge's own fault, [2114](bugs/2114-field-check-and-an-unsure-crew.md) | that is fixed. The pause stays, as it lets the judge be exact |
| `6925f332` | bug 820's test ignores all of `caught_up` | Too wide. It was meant for lateness | it fails on any lasting wrong result |
| `8e22b4cd` | a holder walks to a founding crew if the radio refuses an added one | It hides [1003](bugs/1003-lost-disk-beside-an-added-crew.md), as does the like rule for an emptied radio | removed for an emptied radio, and the gate passes. The holder of a radio whose crew has gone still walks |
| `8e22b4cd` | a post moves a unit that a retirement would strand | Sound. The post's alarm asks for just that | stays |
| `339ccb09` | after a repair, a list of orders may be stale | Too wide. The field is only left out when false | `stale` must not be true |
