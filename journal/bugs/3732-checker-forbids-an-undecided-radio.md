Status: fixed

# 3732: The checker forbids an undecided radio to be pending once its issuer has lost a disk

## Found by
The swarm, with `--reach --nets`, in seed 1007. [Four of its steps](3732-1007.toml) show it in two of six draws.

## Cause and fix
The node was right. [The journal](../untraced-seeds.md#a-receipt-that-outlives-the-issuers-disk-seed-1007) has the history and the checker's new rule.

## Test
`swarm open_seeds::a_radio_that_asks_its_holder`. Whether a draw meets the case is chance, so a change to what nets send may leave it untested.
