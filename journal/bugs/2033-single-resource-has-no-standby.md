Status: fixed

# 2033: A single resource whose relay dies reaches no one

## Found by
A model that tested real processes from outside: the outside case `rests/single_resource_has_no_standby`.

## How it showed
A dozer worked directly for a division whose relay died. It could dial `ic` and the other division, but no crew, and its mayday reached no one.

## Cause
Only a crew serves radios, and the dozer's own was hosted by the dead relay.

## Fix
A single resource whose search has found no crew for 2 s hails the higher units too, and sends its hello to the first that answers. That unit then adds a hosted crew of its own, its *berth*, and signs the addition itself.
The dozer [learns of that](2026-lost-child-hears-of-no-other-way.md) from the same unit, and is a guest there until its relay is back. It works at a team, a division and either post, and needs no other node.

Such an addition has no name, key or device, and only four ids for each tier, which follow from the host's. A post's addition of the same id takes its place. So a captured relay gains nothing by it, and it need not be voided after a theft.
A berth is retired with its host, even by a post that had not heard of it. The deputy's berth has a division under `ic`, whose standby is in its own process.
That fix caused [2349](2349-dozer-stays-in-a-dead-end.md) and [2350](2350-deputys-berth-blocks-roll-calls.md).

## What failed
The first fix let only `ic` add a crew, at a hail. It left a dozer that reached only the deputy, a team or another division, and a hail could be forged. It is gone.

These were weighed, and not built.

| option | why not |
| --- | --- |
| any unit serves a radio itself | divisions and posts would have all of a crew's duties, such as witnessing maydays |
| each unit has a berth from the start | most would never be used, and each is up to three nodes |
| the unit asks a post to sign | a division that is cut off must still evacuate its own team's dozer |
| the unit forwards the radio's packets to a crew | each hop loses 30%, with no repeats in between, and there may be no crew in reach |

## Cost
From then on the host runs one to three more nodes, each with a store. Unless it is the deputy, while that host is out of reach, roll calls above it are `partial`, as for any host of a crew. Any radio that is not shut out can bring that about, at each unit that it reaches.

## Test
In `units::hosted`: `a_dozer_whose_relay_has_died_is_served_by_any_unit_that_it_reaches`, whose first case was an expected failure, and `a_unit_needs_no_other_to_serve_a_stranded_dozer_even_on_an_empty_disk`.
The second failed while the dozer asked only a unit of whose berth it had not heard. The tests in `topology/berths.rs` try what a captured relay could sign.
