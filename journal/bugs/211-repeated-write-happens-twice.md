Status: fixed

# 211: A repeated write happens twice

## Found by
A model testing from outside.

## How it showed
A mayday was raised under an idempotency key and cleared. After 100,000 keyed readings, 28 hours at one a second, the same request raised a second one.

An issuer that was restored from a backup got its order back from its neighbours, and issued it again when the request was repeated.

## Cause
All keys shared one queue of 100,000. And a key was a row on the writer's own disk alone, so it did not come back with the record.

## Fix
Only telemetry's keys queue. Those of every other write are kept for good. Keys that an earlier release had queued still leave in their turn.

An order, an enrolment and a revocation now carry their key in their signature. Ed25519 takes its nonce from a secret prefix and the message, and for a keyed write the prefix also depends on the key (`sign_marked`).
To everyone else it is an ordinary signature. When a key has no row, the node tests its earlier records against that key, and one that passes is the first try (`writer/draft/recall.rs`).
A changed order is refused with `conflict`.

Every order of an earlier start is tested. The signer can check a nonce with two hashes (`mark_test`), so it need not sign again.

A revocation that is repeated too early is the same record again, and spares the radios that followed it (bug 229).

That left the retry that comes before its first try is back. The emptied node can't know it for one, and must not wait, so it saves a second record. What was missed is that the two need not look like two.
Each keyed order and critical event now carries a *token*, a hash of the key and the request under the writer's secret, and every node takes one writer's equal tokens for one write:

| | |
| --- | --- |
| an order | A device gives the second a place in its inbox that no reader gets, and confirms it. Lists show one. Either id gives the joined roll call, and an answer goes to both. To cancel one is to cancel both, and the issuer does that for one that comes back later |
| an event | A node shows the try that came to it first. A radio that has the first back answers the retry with its id |
| a mayday | Both tries have one seal ([K35](K35-captured-relay-speaks-for-others.md)), and a clearing names the seal, so any node copies it from one to the other |

These are limits, and all err towards showing a write twice:

- A sweep ends an order's key once its issuer's disk is lost. A retry after the first try has expired is shown too, as its issuer takes it to stand.
- A retry with a changed body, before the first try is back, is another write.
- An enrolment that is repeated before it is back makes a second radio of that name, which is [shown as a clash](../enrolment.md#enrolling-past-an-unheard-team).
- Telemetry has no token. Two nodes may show one critical event under different ids. A summary counted both tries until [922](922-retried-event-counts-twice.md).
- What an earlier release saved has neither mark nor token.

## What failed
- The first fix signed again, and so tested only the orders that looked lost, and the 64 newest with the same text. A copy of a running node has run the start that issued the order, so none looked lost.
  A model testing from outside doubled an order that way on real processes, in 2 runs of 2.
- We wrote that no fix was possible for an order that has yet to come back, as the node can neither wait nor cancel the second. That was true of the node's state, and false of what people see.
- A token of 4 B alone would join two different orders about once in 2,000 sets of 2,000, so twins must also have the same kind, text and target. Events are looked up by token alone, so theirs has 6 B.
- One cancellation for the token, valid for every twin, was ruled out on paper. A cancellation travels with only its header, so a relay could put it on another command's id. The issuer signs one for each.
- Hiding a retry whose first try was cancelled was ruled out too. Until the issuer has that back, its roll call would say that everyone has an evacuation which they were told to ignore. That was a wrong guess, as [790](790-retry-revives-an-order.md) tells.

## Cost
A row of about 100 B on disk for each keyed write that is not telemetry, by count of its fields. On the air a keyed order is 5 B longer, as measured, which is 2 ms on each hop and 4% of an order. An evacuation or notice with no key has the same bytes as before,
and any other order 1 B more. A keyed critical event is 6 B and a few bits longer, and has a row of about 30 B on each disk. The enrolment that follows a keyed revocation has 4 B more. A new keyed order takes two hashes for each
order of an earlier start that its issuer still holds. That is by count, and was not timed.

## Test
`api_writes::no_amount_of_telemetry_pushes_out_a_mayday_s_key`, `a_retry_gets_the_first_result_on_a_restored_disk_that_has_its_order_back` and `a_repeated_change_of_the_roster_does_nothing_twice_on_an_emptied_disk`.
`a_retry_raises_no_second_mayday_on_an_emptied_disk_that_has_the_first_back` was an expected failure. Another wanted the first id from a node that can't know it, and `api_writes::retries` replaces that.
For a running copy, `a_reworded_retry_is_refused_on_a_copy_that_was_taken_from_a_running_node` and `a_retry_gets_the_first_result_behind_many_like_orders_on_a_copy_that_was_taken_from_a_running_node`, which pass.
