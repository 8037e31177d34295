Status: fixed

# 521: With an address and a token in the environment, `--node` is ignored

## Found by
A model testing from outside, on real processes.

## How it showed
`ECHELON_API` and `ECHELON_TOKEN` were those of a strike team. `echelon maydays --node ic` gave that team's all-clear while `ic` had a mayday open.

## Cause
The name only led to an address and a token, and was not looked at if both were given.

## Fix
If a node is named as well, the verb checks that the token is its folder's, or else that the node at the address has that name. If not, it does nothing and says why.

## What failed
The first fix left out `tak` and `tak-cert --revoke`, as a tester found. They now make the same check whenever a node first answers them.
Letting an option beat a variable would leave the same mistake among three options, or three variables.

## Cost
One more call, if all three are given and the folder is not at hand.

## Test
`a_verb_refuses_an_address_that_is_not_that_of_the_node_named`, which failed before the first fix. It now has a case for `tak`.
