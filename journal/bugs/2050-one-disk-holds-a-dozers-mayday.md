Status: fixed

# 2050: One lost disk lost the mayday of a radio that works for `ic`

## Found by
A model testing from outside, on real processes: the outside case `stores/one_lost_disk_loses_a_single_resources_mayday`.

## How it showed
A dozer worked directly for `ic`, with no deputy. It called mayday, and its radio was replaced. `ic` lost its disk, and then had a whole and empty list of maydays.

## Cause
Events are kept by a device's ancestors, and all four of them were on one disk. [1201](1201-post-forgets-what-only-it-and-a-silent-unit-knew.md) gave the other divisions such a radio's enrolment, and nothing more.

## Fix
Such a radio is a *ward*, and each unit on the next machine below `ic` is its *witness* (`replica/wards.rs`). That is each division, or each team or crew in an incident without divisions.
A witness's side compares and is pushed the wards' cards, critical events, maydays, clearings and messages. The cards are needed because a reassigned radio is a ward by its card alone, and both ends of a link must agree on who is one.

## What failed
Two other ways were weighed, and not built. To list the wards as the witness's guests would have needed no new rule, but would have sent their telemetry down every division's uplink.
To choose one witness saves air, but leaves no copy while that one is down.

An incident with no relay but `ic` has no witness. Its other radios keep the maydays, as team-mates do, but other critical events are only on `ic` and on their own radio.

## Cost
Each critical event of a ward crosses each division's uplink once, and an open mayday's position every 10 s.

## Test
`units::hosted::the_events_of_a_radio_that_works_for_ic_have_a_second_disk` and `so_have_those_of_a_radio_that_was_reassigned_to_ic` failed without the fix. The case is right.
A variant on real processes was right too: the radio is revoked, the only other relay is a crew that is added afterwards, and a message comes back as well.
