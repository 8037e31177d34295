Status: fixed

# 2388: The checker follows only the first of two like changes by the posts

## Found by
Swarm seeds 2381421 and 2381465, with areas, messages and every change to the tree.

## How it showed
In the first, parted posts moved one crew there, back and there again. The crew saved each in turn and ended under the right parent, but the checker blamed every reply about it. In the second, both posts retired the same radios, and `ic` named them as released before any could have heard the deputy.

## Cause
The checker. It dated each move by the first time that the unit showed that parent, so the third move seemed older than the second. And it kept only a radio's first retirement.

## Fix
A unit that shows an asked-for parent again may have had it since it last did, and surely has it from then on. Which move wins is judged as before. Word of any retirement that lists a radio counts.

## Test
The shrunk scenarios are `tree-2381421.toml` and `tree-2381465.toml` in `scenarios/once-failed`. Both were wrong before the fix.
