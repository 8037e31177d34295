# An order carries the revocations that its sender knew

## The problem

An order goes ahead of everything, and a revocation goes with the roster or the history. So a relay that had missed a revocation got later orders first, and gave them to the revoked radio.
We had cured that twice. An order signs the last 32 revoked radios ([2370](bugs/2370-orders-outrun-a-revocation.md)), and a copy for a repeater listed 64 more ([3926](bugs/3926-an-order-outruns-a-revocation-to-a-repeater.md)).
Each cure had a cap and one kind of host, and each had an expected failure just past those. Any relay can host any radio, so the rule has to hold on every link between units.

## The rule

No unit gets an order from another without the ids of the revoked radios that the sender knew of (`sync/roster/kept_from.rs`).

- Neighbouring units tell each other a 6-byte digest of their revoked radios. Once the digests have been equal, those radios are never listed again in that session.
- Each copy of an order lists the rest, in the same item, so no loss can part the two. Once the receiver has said that it has a long list, later copies give only its digest.
- The receiver keeps that order from those radios, saves the list with the order, and passes it on. No other radio waits.
- While no radio has been revoked, nothing is sent. In `traces`, the 24 bad-link scenarios and 15 of the 24 others kept their hashes. Each of the nine that changed replaces a radio.

The list is not signed, so a captured relay can put an honest radio on it. It counts for its own order alone, and only on the first copy. Any unit's later copy frees those that it does not list.
So does a minute of contact, in all, with an upstream that has the same revocations and awaits no more. News of a stolen post frees everyone.

This replaced the repeater's list with its caps of 64 and 256, the rule on who may send one, the note in the history's comparison, and the lower units' own kind of bar.
The signed names stay, as they also hold where a radio carries the order, and they end the revoked radio's session.

## The options

| option | verdict |
| --- | --- |
| Sign every revoked radio into every order | On paper. It needs no trust, but costs 1 to 3 B for each radio on every hop of every order for the rest of the season. |
| Sign a count, and let a relay that holds fewer give no orders | On paper. After a short pass, the relay would keep an evacuation from every honest guest. |
| Sign a digest, which proves an unsigned list | On paper. It adds 12 B or more to every later order, and proves nothing where a relay knows more than the issuer did. |
| A signed list of all revoked radios, as a record | On paper. It is a new kind of record, which must be saved, compared and voided with its post. |
| Send the revocations ahead of the order | On paper. At about 80 B each, 500 hold up an evacuation for 23 s. |
| An unsigned list on each copy | Built. |

## What failed

We first trusted a list by who had sent it. One from the upstream held for as long as the node was cut off, and one from a spare link for a minute, as that sender could have raced an honest copy.
Two of the six tests in `found_ways` failed. When a team returns, its standby's copy often comes first, and the pass then ends before the upstream's.
The team gave the order to the revoked radio a minute later. But if no true copy follows, the sender was the only way, and could as well have withheld the order. So all lists are now treated alike, which is also less code.

## What it costs

This is the time until a crew has an evacuation of `ic`'s, in the simulator, with 200 radios on emulated links or nets. Every other radio had been revoked two minutes before, which is the worst case for a list.
Each cell is the range of six seeds, in steps of 0.1 s. The emptied crew's time counts from its start.

| | no one revoked | 100 revoked |
| --- | ---: | ---: |
| links, a crew that is up | 0.3 s | 0.3 to 0.4 s |
| links, an emptied crew | 0.4 to 0.9 s | 0.6 to 1.2 s |
| nets, a crew that is up | 0.3 to 0.5 s | 0.3 to 0.8 s |
| nets, an emptied crew | 2.6 to 3.9 s | 3.5 to 7.2 s |

By count, a list takes 1 to 3 B for each run of ids. A relay that has missed even one revocation gets the whole list in a new session, so 2,000 scattered ones would cost its first order about 3 s of a link. That was not run.
Each revocation also costs a remark of about 16 B each way on every link between units, and several share one.

## What is left

- **A false list, and then a cut.** A captured relay is first with an order and lists an honest radio. No other unit's copy follows, and the node loses its way up within the minute. That radio lacks that order until contact returns.
  The node gets the same packets as in a short pass with a true list. Only a signature on the list could tell the two apart.
- **A radio as the carrier.** It holds no other division's revocations, so it brings only the names that the order signs.
- **An order from before the news of a stolen post** bars no one, as [2802](bugs/2802-barred-radio-is-welcomed.md) explains.
- A list has 12,000 runs of ids at most, so that the order still fits the longest item. That takes 12,000 revoked radios of which no two are neighbours.
