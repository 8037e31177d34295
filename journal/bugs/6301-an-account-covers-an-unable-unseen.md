Status: fixed

# 6301: An account covered someone who was unable, and said nothing

## Found by
A model that followed the manual, and one that used the pages.

## How it showed
`account --kind engine` gave an all-clear over "Engine is stuck, fire closing". So did **Tick all**, with the answer given before or while the question was open. `account ID Baker --text per Ortiz` accounted for Ortiz too.

## Cause
An account named what its node knew, and not what the person had seen. A kind took every device of that kind.

## Fix
An account says which `unable` its giver has seen, and the node refuses one that would cover another. The verb has seen none unless it is given `--despite-unable`. The page marks each, and unticks a name whose answer is new. A kind leaves out any device that has answered. A name after `--text` is refused if the account has others.

A second `unable` with the same reason looks like the first, to the person and to this check.

## Test
`safety::conditions`, `overtaken.test.js` and `crates/cli/tests/safety.rs`.

## Cost
A script that accounts by the verb for someone who is unable needs the new option. The API takes an account with no `seen_unable` as before.
