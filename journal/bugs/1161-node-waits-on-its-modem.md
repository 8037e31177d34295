Status: fixed

# 1161: A node stopped once its modem on TCP connected

## Found by
The first run on direwolf, and a model testing from outside. It was in no release.

## How it showed
The node used no CPU, and its API timed out.

## Cause
The socket was left blocking, so the first read that found nothing waited for ever. The modems' own tests passed, as they only read when bytes or a hang-up were on the way.
I first took it for a busy loop in the scheduler, which the simulator had just shown.

## Fix
The socket is made non-blocking when it is opened.

## Test
`interop/test_direwolf.py` failed without the fix. The modems' tests now also read until nothing is left.
