Status: open

# 3285: A radio's lists stay `partial` after both posts have moved a crew back and forth

## Found by
A model that ran `scenarios/once-failed/tree-2381421.toml` under twelve other draws.

## How it showed
With `redraw = 10`, `d1-s1-c1-u1` gave its orders and maydays as `partial` at the check, for want of its crew and its team. The other eleven draws passed, and so did all twelve on `431e3c65`.

## Cause
It is not traced.

## Fix
None was tried.

## Test
There is none.
