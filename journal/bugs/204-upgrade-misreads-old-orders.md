Status: partly fixed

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

Still open: while the issuer of an old clearing stays off, a caller who moves out from under it is listed again by its new units, until someone
there clears the mayday. And an enrolled radio that has never moved gets an old reassignment only once its issuer has started on the disk of 0.2.0.

## What failed
Letting any unit above the issuer make the clearing final. The issuer's disk may hold a cancellation that never left it, and a mayday that is
wrongly closed is worse than one that is wrongly listed.

While the issuer is off, no answer is right in both of two histories: in one the clearing stands, and in the other the issuer cancelled it just before it stopped, with no link. Every other node is in the same state in both,
so the caller's new units take the safe answer. Sending them the notice, to hide the mayday only while that stands, was ruled out on paper. They are outside the issuer's unit, so its cancellation would never come to them.

## Cost
A fourth archive for the upgrade test. No format changed.

## Test
`ffcb3ca_reassigned` in `crates/cli/tests/upgrade.rs`, recorded from that release with a visitor and a bystander, and the suite `old_clearings`. Its first test
takes the place of one in `maydays` that issued a new notice to stand for an old one, which bug 602 forbids.
Expected to fail: `old_clearings::open_an_old_clearing_follows_its_caller_though_its_issuer_never_starts`.
