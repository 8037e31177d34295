Status: limit

# 205: `revoke` says that a radio is shut out, and it is not

## Found by
A model testing from outside. The second half is the journal's own K11.

## How it showed
`ic` came back on a backup from before a radio was replaced, with its division out of reach. `revoke NAME` exited 0. After the heal the
replacement was still on the roster, and applied a new order.

K11: `ic`, cut off, confirms a revocation and then loses its disk. The radio works on.

## Cause
Enrolment waited until `ic` had heard every unit, and revocation did not. So it revoked the last radio that the old disk knew, which was dead already.

In K11 the only copy is destroyed.

## Fix
A revocation that is made before every unit has been heard takes effect at once, and stays *open* in a row of its own. While it is open, `ic` also revokes any
radio of that name that turns up. No one is enrolled meanwhile, so such a radio can only be from a lost disk.

For K11, the reply waits until a division has acknowledged the revocation, which it then saves at once (`node/revocations.rs`). After 5 s, or if no link is alive, the reply comes with
`only_here`, and `revoke` prints `CUT OFF`. The revocation holds all the same, and repeating the call tells whether it has left. An acknowledgment comes a sync ahead of the division's disk,
so a loss in silence now takes `ic`'s disk and a failure of that division too.

## What failed
The first fix refused a revocation until the roster was current, as an enrolment is. A model that tested it from outside destroyed a crew's node, switched its stolen radio off,
and rebooted the relays above. That crew could then be heard only through the stolen radio, so no radio could ever be revoked again. That was worse than the bug.

The third version answered `outcome_unknown` in place of success with `only_here`, so that no confirmed revocation could be lost. It was undone. A cut-off `ic` could then confirm no revocation at all.
A client that follows the last release takes that for a failure and stops, and a case on real processes did. That needs only a ridge, where the loss needs a ridge and `ic`'s disk, and comes with a reply that warns of it.
A repeat on an `ic` with no live link also says `only_here` of a revocation that has left, which errs on the safe side.

These were judged on paper.

- **Revoke the known radios, and refuse all the same.** That shuts a stolen radio out sooner. But a refused write would have had an effect, which
  clients and the checker rely on never happening.
- **Revoke a radio and all its heirs by one record.** No node could tell a lost replacement from one that was enrolled after the revocation, as
  released enrolments don't say whether their predecessor had been revoked.
- **For K11, judge by whether a link is up.** A link counts as up for 10 s after it is cut, and the API's reply said nothing.
- **For K11, wait for a second disk with no limit.** A cut-off `ic` could then revoke no one, and the change would still be on its disk, neither made nor refused.

## The limit, and its proof
The first half is fixed, and since [793](793-revoked-name-stays-live.md) every revocation stays open for good. K11 is a limit: a revocation is lost if `ic`'s disk is destroyed before any other node has heard of it.

Take two histories in which `ic` is cut off from some moment until it loses its disk. In one it revokes a radio meanwhile, and in the other it does not. No datagram has left it in that time, so every other node has had the same
inputs in both. `ic` then starts from the same empty or old disk in both. From there on every node is in the same state in both, and the radio must go on working in the second. So it does in the first.

The only way out is not to confirm the revocation, which "What failed" has tried: a cut-off `ic` could then shut out no stolen radio.

What the product says is true throughout. The reply has `only_here: true`, and `revoke` prints "CUT OFF: no division has confirmed it, so it may be on this node's disk alone. If that disk is lost first, revoke again."
After the loss the roster lists the radio, which does work, and a second revocation shuts it out.

## Cost
Records 3 has the table `V`, which `ic` reads once a second while it has rows. Those rows are on one disk, so they are lost as K11's revocation is.
The first version caused bugs 229 and 230. A revocation's reply takes a round trip to a division, and up to 6 s if none answers.

## Test
`revoke::a_revocation_on_an_old_disk_shuts_out_the_replacement_that_it_had_lost`. For K11,
`revoke::a_revocation_outlives_the_disk_of_ic_unless_its_reply_says_that_it_is_only_there`.

`revoke::a_revocation_that_is_lost_with_a_cut_off_disk_had_warned_of_that_and_can_be_made_again` requires what is said before and after the loss.
