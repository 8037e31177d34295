Status: fixed

# 725: A replaced radio's mayday was "a team-mate's"

## Found by
A model testing from outside, in the console.

## How it showed
After a mayday and a swap of radios, the new phone listed the call as someone else's, and neither phone could clear it.

## Cause
The page took a `revoked` call under its own name for a stranger's. But the node lets a radio clear the maydays of all that had its name before.

## Fix
A call under the radio's own name is its holder's, with a line that says which radio raised it. A revoked radio offers no Clear, and says where to clear it.

## What failed
Nothing.

## Cost
Nothing on the air or the disk.

## Test
`phone-view.test.js`: "a radio shows the mayday of the one that it replaced…", with a real replacement. It fails on `ab17874`.
