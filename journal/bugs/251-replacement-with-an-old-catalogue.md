Status: fixed

# 251: `enrol --replace` makes a radio that can't link

## Found by
A model testing from outside. `5f514d1` has it too.

## How it showed
A capability was added to the catalogue on every node, as the manual says. `enrol --replace` then revoked the old radio and exited 0. The new radio's mayday
reached no one, and only its log said why.

## Cause
The new folder gets the incident folder's `settings.toml`, which no node runs from, and nothing compared it with `ic`'s.

## Fix
A status has the `fingerprint` that handshakes compare. `enrol` works out that of the folder that it would make, and asks for nothing unless `ic` has the same.
That also stops a call to the `ic` of another incident, which was noticed only after its radio had been revoked.

## What failed
At first an `ic` of an earlier release, which gives no fingerprint, was refused too, with a false reason. A model that tested the fix from outside found that. Such an `ic` is not checked.

Reading `ic`'s own file was rejected on paper, as `ic` may be on another machine.

## Cost
One more read for each enrolment, and 33 B in each status.

## Test
`no_radio_is_replaced_by_one_whose_catalogue_would_keep_it_from_linking`, in `crates/cli/tests/roster.rs`.
