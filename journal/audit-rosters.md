# Auditing a roster that changes

The audit assumed a fixed set of devices whose names gave their place in the tree. Call signs, enrolments and
replacements break both assumptions: one call sign can mean two radios, and both may be running.

## Choices

- **Names are translated at the HTTP client.** Nodes see only call signs, and the record only places. So the older checks
  stayed as they were, and a name that is neither stands out.
- **Each radio is its own device in the model.** I weighed treating a replacement as a lost disk, but that would excuse a
  receipt of the old radio counting for the new one. The new radio is enrolled with another `kind`, so a roster's row
  says which it is. The price is that inheriting `kind` is not checked.
- **"Shut out" starts when every crew in the radio's reach has shown that it knows,** on a disk that it keeps. A deadline
  of 60 s after the revocation would leave a short run with almost no cases.

## What it found

The older checks held on 5 of 5 full runs. The new load found these:

| Seen | In |
| --- | --- |
| Events of an enrolled radio, and orders to it, shown under an inner id by a node that lacked the enrolment | most runs, some with no faults |
| A division's uplink down for over 60 s after the last fault, because a replayed packet had moved the address that it sent to. `ic` gave its picture as current without that division's orders | 1 full run |
| Orders entering as repeats on a sound disk, after a start while the device's crew or strike team was down | 1 short and 1 full run |

## Wrong guesses

- Holding back `ic`'s faults while a change spread made a short run 35 s longer, since `ic` refuses changes for about
  20 s after each start. Now only the loss of its disk waits.
- I expected a second clearing of a mayday to succeed. It is a 409, which the check now accepts only after a first.
- A revoked radio that restarts gets no answer about its disk, and so shows repeats. It is owed none, and is exempt.
