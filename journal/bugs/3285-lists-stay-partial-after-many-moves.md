Status: limit

# 3285: A radio's lists stay `partial` after both posts have moved a crew back and forth

## Found by
A model that ran `scenarios/once-failed/tree-2381421.toml` under twelve other draws.

## How it showed
With `redraw = 10`, `d1-s1-c1-u1` gave its orders and maydays as `partial` at the check, for want of its crew and its team. The other eleven draws passed, and so did all twelve on `431e3c65`.

## Cause
The moves have nothing to do with it. The radio had caught up at 63.6 s, and stayed so for 132 s. At 196.1 s it took its link for dead, and the check read it 0.4 s later.
The scenario has no telemetry and fades of a second, and nothing that the radio had sent for 10 s had been acknowledged.

In 60 draws of this scenario, five radios were watched for the last 96 s. Two lost their links, and only this one did so at the check.

## Fix
None is needed. The reply was true, as such a run of losses looks the same as a cut. [2320](2320-lost-acknowledgments-kill-an-idle-link.md) is the like on nets.
