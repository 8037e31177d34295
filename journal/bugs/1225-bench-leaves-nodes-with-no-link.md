Status: fixed

# 1225: The bench leaves a radio or a unit with no link, and blames the nodes

## Found by
The swarm on a changing tree, at `fb8f5ff4`: seeds 5007, 5057 and 5176, and 5017.

## How it showed
Three runs never reached their check. In the fourth a crew was absent at the end.

## Cause
The holder of a radio whose crew had been switched off asked it, every 5 s for ever, to join a crew that had been added while it was out of touch. It refused the name, and the bench gave it no link until it agreed.
In 5176 the bench asked likewise for a new radio for a revoked name, whose crew had been retired, and named no other crew.
In 5017 one post added a crew under a team that the other retired. The bench switched off the team and every neighbour of the crew.

## Fix
All are in the bench, and no rule of the checker has changed. A holder who is refused tries a crew that was there from the start, and a new radio gets a crew that serves. A post moves a unit that needs a parent, as its alarm asks, and the retired radios stay on until that has its new link.
On private links, the holder of an emptied radio that has refused its added crew for 30 s walks to a founder too, as that is the limit that [1003](1003-lost-disk-beside-an-added-crew.md) proves.

## Test
`scenarios/once-failed/tree-5007.toml` and `tree-5017.toml`.
