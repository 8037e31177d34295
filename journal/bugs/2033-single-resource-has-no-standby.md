Status: partly fixed

# 2033: A single resource whose relay dies reaches no one

## Found by
A model that tested real processes from outside: the outside case `rests/single_resource_has_no_standby`.

## How it showed
A dozer worked directly for a division whose relay died. It could dial `ic` and the other division, but no crew, and its mayday reached no one.

## Cause
Only a crew serves radios, and the dozer's own was hosted by the dead relay.

## Fix
A single resource that hears no one hails `ic` too. If `ic` has lost it as well, and hosts no crew, it adds one, just as it does to enrol a single resource of its own. The dozer [learns of that](2026-lost-child-hears-of-no-other-way.md), and is a guest there until its relay is back.

**One part is open.** A dozer that reaches only a deputy, or a division that hosts no crew, is still not served. A deputy hosts nothing, and only a post can sign an addition.

## What failed
These were weighed, and not built. To let any unit serve a radio would give divisions and posts all of a crew's duties, such as witnessing maydays. To add the crew at each enrolment would give most incidents three more nodes that they never use.

## Cost
From then on `ic` runs three more nodes, each with a store. A forged hail can bring that about while a single resource is out of contact.

## Test
`units::hosted::a_dozer_whose_relay_has_died_is_served_by_ic_if_it_reaches_no_crew`, which failed without the fix. `open_a_dozer_whose_relay_has_died_is_served_by_another_division` shows the rest.
