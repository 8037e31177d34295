Status: fixed, as a doubt

# The upgrade from 0.2.0 dropped a reassignment, gave one to a bystander, and closed or opened maydays

## Found by
A model testing from outside, on real processes.

## How it showed
- A device had joined a crew and was out of range when that crew was reassigned. After the upgrade it never got the order, and left the roll call.
- A device had left its home crew before that was reassigned. After the upgrade it was given the order.
- `ic` had opened a mayday again, by cancelling a cut-off crew's notice. After the upgrade the crew closed it everywhere.
- A mayday had been cleared by a unit that stayed off. After the upgrade a cancellation of its notice opened it again.

## Cause
0.2.0's reassignment of a unit names no devices, and was taken to be for those at home there. Its clearing is a notice, which its issuer made final
as soon as it was `ready`, as it is when alone; and no one else ever did.

## Fix
- Such a reassignment is for those whom 0.2.0 left in the unit and who have no receipt for it (`replica/commands/old_reassignments.rs`). Every
  later move marks the card, so a newcomer is told apart. An enrolled radio that has never moved has no mark either way, so the issuer lists its
  targets at its first start on the old disk.
- An issuer makes an old clearing final only once it has heard every unit above it, as those are all that could have cancelled it.
- A unit that cancels such a notice now signs the clearing in the same batch.

- While the issuer of an old clearing stays off, a caller who moves out from under it is listed again by its new units. The mayday then has the doubt `maybe_cleared`, which names that issuer.
  Each node that holds the notice marks the mayday. The mark goes with it, is compared and saved with it, and is not shown by a node that knows that the notice was cancelled.

An enrolled radio that has never moved gets an old reassignment only once its issuer has started on the disk of 0.2.0.

## What failed
Letting any unit above the issuer make the clearing final. The issuer's disk may hold a cancellation that never left it, and a mayday that is
wrongly closed is worse than one that is wrongly listed.

While the issuer is off, no answer is right in both of two histories: in one the clearing stands, and in the other the issuer cancelled it just before it stopped, with no link. Every other node is in the same state in both,
so the caller's new units take the safe answer. Sending them the notice, to hide the mayday only while that stands, was ruled out on paper. They are outside the issuer's unit, so its cancellation would never come to them.
The mark has only the issuer, and not the signed notice, as it closes nothing. It is taken from units and the caller alone.

## Cost
A fourth archive for the upgrade test. The mark is 1 B in a mayday, or a few if it is set (counted).

## Test
`ffcb3ca_reassigned` in `crates/cli/tests/upgrade.rs`, recorded from that release with a visitor and a bystander, and the suite `old_clearings`. Its first test
takes the place of one in `maydays` that issued a new notice to stand for an old one, which bug 602 forbids.
`the_new_units_of_a_caller_say_who_may_have_cleared_its_mayday_while_that_unit_stays_off` replaces an expected failure that asked them to hide it, which no node can safely do.
