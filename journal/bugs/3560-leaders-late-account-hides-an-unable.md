Status: fixed

# 3560: A leader's late account overrides an "unable" that the leader never saw

## Found by
A model, by [reading the code](../review-of-nets-safety-and-leaders.md). It was in no release.

## How it showed
A leader whose radio was cut off accounted for someone. That person then answered `unable`, and the link came back within five minutes. The roll call showed them as accounted for, and no longer as not safe.
A removal given meanwhile was overridden too, and the account looked up to five minutes newer than it was.

## Cause
The radio tries a write for five minutes. The relay signed the account with every `unable` and removal that the relay knew on arrival, and with the time of arrival.

## Fix
The reply to a leader's roll call carries a mark: a fingerprint of the order's unables and removals. The radio keeps it, and an account carries the mark that the radio had when the leader gave it.
If the account would override anything, the relay signs it only if the mark is still the present one. Otherwise it refuses with `conflict`, and names the person.

The relay takes the mark before it makes the reply, since a reply may wait for the disk, and a mark must stand for nothing that the reply lacks.
The request's age comes from its deadline, which is five minutes after it was asked, so that takes no more bytes. An order with no `unable` or removal has no mark.

| Other option | Why not |
| --- | --- |
| Refuse every leader's account of someone who has been unable | A leader on foot could never account for the people who matter most |
| Try an account for only 10 s | It shortens the window, and the leader still may not have seen the `unable` |
| A mark for each person | Every roll call would grow with the number of unables |

## Cost
One mark covers the whole order. So another person's new `unable` also makes the leader read again before accounting for someone who has been unable. So does a held read that an `unable` ended, as its mark is from before.

## Test
Both tests in `crates/suites/tests/orders/leaders/accounts.rs` failed before the fix. The swarm draws no accounts by leaders.
