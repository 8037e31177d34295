Status: open

# 6102: Wrong results that are left of 2,000 fresh seeds with routes, answers and leaders

## Found by
`echelon sim --swarm 66000001..66001000 --audiences --extras --routes --answers --leaders`, on the first version of the rule for evacuations. Of those seeds 22 were wrong, and 23 late.

## Mended
| seeds | cause |
| --- | --- |
| 11, such as 66000092 | The node. A route that stood again after a theft entered the inbox as a repeat with no reason |
| 66000596, 66000797, 66000896, 66000915 | The checker held a cancelled route to someone whom it had named only from another route's roll |
| 66000975, as it first failed | The checker missed that the call-off of a route that a theft then voids also ends the one before |
| 66000777 | A repeat with no reason, and a leader's order that a new relay gave again, which is now a twin |
| 66000906 | The scenario gave a new radio a name that had just been retired, which a history by names can't follow |

## Open
Only the lists that lack a mayday have a test, `open_bugs::scenarios::open_no_list_ends_without_a_mayday_after_thefts`. `6102/` has each one's scenario, though any change to the node draws its losses afresh.

| seeds | result | what is known |
| --- | --- | --- |
| 66000328, 66000975 | A unit shows a leader's evacuation "which no client issued" | The thief and the new relay each gave the request, as twins. The radio has the thief's, with `stolen_order`, and its receipt counts for both. The checker knows no twins. Check that cancelling the thief's order does not end the true one on the radio |
| 66000355 | A leader's evacuation reaches no one else, and no unit lists it | A false alarm. The stolen relay answered the leader, and a history has the call as the new relay's. A mend that went by the order's `stolen_order` doubt was refused by a second reader, as it would pass a node that voids an honest order. It must be bounded by when the leader can have heard of the theft |
| 66000075 | A mayday stays cleared, though the relay that cleared it was replaced as stolen | The post listed it as open 3.5 s before the replacement, and lacked the clearing's notice, by which the checker goes. It may have had the clearing itself. If not, the node hides a mayday |
| 66000406 | A message to a crew is on no unit | The crew was cut off. The sender's radio was replaced, and then the crew's relay. A mate has the only copy, and does not hand it in. It looks like [4063](4063-five-wrong-seeds-on-links.md)'s 711945 |
| 66000306 | A division is still catching up by its maydays | Not traced. It looks like 4063's 712314 |

Of the late ones, eight are a needless repeat of an evacuation, as in 66000091, and are not traced. Six are a leader's request that seems neither given nor refused. In those that were read, its radio's status
has it as refused, after the client had stopped waiting, and the checker does not read that.

## The next 1,000

Seeds 66001001 to 66002000, after those mends: 16 were wrong, and 26 late. Only 66001929 is traced. There the checker was at fault, and is mended: a clearing overtook the radio's word
that it was calling, so a true `safe` counted, lapsed and counted again. The table gives the first example of each of the others.

| seeds | result |
| --- | --- |
| 66001203, 66001918, 66001953 | A list ends without a mayday. **Trace these first**, with 66000075 |
| 66001104, 66001340 | A radio ends without a message |
| 66001136, 66001203, 66001341 | A leader's order "which no client issued", as in 66000328. The first and the last also have a repeat with no reason, and the last an `unable` that no one said on that order |
| 66001709 | A crew's notice reaches no one, and no unit lists it. It looks like 66000355 |
| 66001088, 66001927 | A radio takes an order from a relay that it knew was stolen |
| 66001151, 66001459 | A cancelled evacuation does not await a radio that can't have confirmed that |
| 66001371 | A division never catches up |
| 66001422 | A notice is repeated after its issuer's later order |
| 66001047 | A roll call names a radio by its code |

## Are they new?

Twelve of the saved scenarios were played once each on `32c7234d`, with its own checker. Eight are wrong there too: 66000075, 66001918 and 66001953 lack a mayday, 66000406, 66001340 and 66001371 a message, and 66001088 and 66001927 take a thief's order.
So most are older than the rule for evacuations, and show now because the swarm draws more thefts. The other four pass there, on other draws: 66001104, 66001151, 66001203 and 66001459.
