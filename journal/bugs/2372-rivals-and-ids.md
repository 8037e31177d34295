Status: limit

# 2372: A thief shuts out a second relay, and two units get one id

## Found by
Reading, which took both limits for fixable.

## How it showed
Neither is new. Each is an alarm on the posts, and `new_relays::rivals` and `units::conflicts` have such cases.

## Cause
**Rivals.** Two posts each make a relay for one unit, and neither has seen the other's. A starts first and serves, and B starts later. In one history A is stolen and B is the spare. In the other A is honest, and a thief has found B's unused folder.
Every packet is the same, so any rule shuts out the honest relay in one of them. The lead was to let a post's signed choice win. Both posts signed before either relay ran, so those say nothing. A choice that is signed afterwards does win: it is the further replacement that the alarm asks for.

**Ids.** A post adds a unit, loses its disk while no one in reach has heard of that, and adds another. The second start has the same state as if the first had added nothing, so it can only draw an id by chance, or wait for every unit.
To wait would let one team behind a ridge stop all enrolment. Each start counts from a random one of 131,072 ids, so ten units on each side collide about once in 7,000 such losses.
To bind the id to the key makes the same draw from the same ids. Wider ids would lower the odds and not end them, and would change every released signature.

## Fix
There is nothing to fix. Both stay in the manual's limits.

## Test
None is new.
