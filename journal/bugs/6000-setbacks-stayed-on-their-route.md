Status: fixed

# 6000: A setback counted only on its own route

Covers safety 7, 8, 11, 12 and 13, ledger 2 to 5 and 12, depot 2 and 4, handsets 4, heavy H10 and console C6.

## Found by
Models testing real processes from outside.

## How it showed
`--wait safe` exited 0 for someone whose last word was `unable` on a rival, an old disk's route or a thief's. An account that had ended came back with the next answer, with a visitor's departure, or with the theft of the relay that had removed it. A new radio's `safe` hid the old radio's mayday from the issuer.
An `unable` to the old route silenced the new one's alarm. After 255 starts, someone who had only accepted was `unable` for good. Someone who was safe at a zone stayed so after saying `unable` to that zone's evacuation.

## Cause
Each route had its own answers. `unable_before` looked at other routes only while this one had no answer, and the radio copied an `unable` only to the routes that replaced it. A removal was weighed like an account, so it went with its writer's authority. A full list of setbacks counted as an `unable`.

## Fix
`Answers` (`crdt/src/safety/answers.rs`) applies the rule for one order to all routes; see [the decision](../one-evacuation.md). A removal counts from any unit. A mayday counts over all of a person's radios. Only starts that were unable can fill the list of setbacks.
A radio that says `unable` to one evacuation says it on the others too. A thief's route stays linked to its evacuation, and a swept route keeps its receipts while another is in force.

A tester of this fix found that a fix in the area was not held against a route that a thief had replaced. It now is, and no withdrawal passes for an answer that follows an `unable`.

## What is left
An older release numbered each route's answers from 1. So its "unable, safe, and then unable on a rival" left the same records as "unable on a rival, and then safe" does now, and the person stays safe through the upgrade.
After 255 starts that each said `unable`, that person can't be made safe on that order. An account on another evacuation is [6010](6010-an-account-outlasts-unable-on-another-evacuation.md).

## Cost
After a setback, a person's answers to other routes are records and not places in a set. So is a `safe` after accepting a rival.

## Test
`orders/routes/setbacks.rs`, and `the_sweep_of_a_route_that_was_called_off_unawares_takes_no_setback_from_the_one_that_stands`.
