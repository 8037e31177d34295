Status: fixed

# 6206: One lost disk of `ic` lost the open mayday and the `unable` of someone who had left the roster

## Found by
A tester, which is a model, on real processes at `32c7234d`.

## How it showed
There was no deputy. Someone answered `unable` and called mayday, and their radio died. Their division, or their crew right under `ic`, was then retired as gone. Once `ic` had started on an empty disk, it said that no mayday was open, and gave an all-clear.
A revoked radio that had worked directly for `ic` kept its mayday, but was on no roll call.

## Cause
A second copy of a radio's records is on the radio and on the relays above it. None of those was left. The witnesses kept only the events and enrolments of `ic`'s own devices.

## Fix
With no deputy, the witnesses also keep the open maydays, receipts and answers of the radios of a retired unit right under `ic`, and the receipts and answers of `ic`'s own devices that have left the roster. A retirement or revocation has them compare at once. They show none of it to their clients.

Such a unit's other critical events, and its cleared maydays, are still on the disk of `ic` alone: [6207](6207-a-gone-divisions-events-are-on-one-disk.md).

## Cost
Only with no deputy: each relay right under `ic` gets those records once. The second copy is there a few seconds after the retirement.

## Test
`tree/units/last_holder.rs`.
