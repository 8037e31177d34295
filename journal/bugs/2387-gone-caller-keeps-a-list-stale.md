Status: fixed

# 2387: A caller who had gone home kept its old division's list of maydays stale for good

## Found by
The swarm, in seed 2381099 with `--audiences --extras` and every change.

## How it showed
The deputy retired a crew as gone while one of its radios had a mayday open. `ic` then moved that crew's team. The old division's list stayed `stale`.

## Cause
The old chain keeps a caller until the moved crew says that it has taken that caller along. A crew that has gone home never says so.

## Fix
The old chain does not wait for a caller who has saved its retirement, or is said to be gone. The new chain and the posts still list the mayday.

## What failed
Nothing.

## Cost
None.

## Test
`roll_calls::on_the_ground::a_caller_who_has_gone_home_keeps_no_list_stale` failed without the fix.
