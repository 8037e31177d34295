Status: fixed

# 2113: The checker knows no way through another crew on the same channel

## Found by
Swarm seeds 92000230 and 92000330, with `--nets`, at `a63f5bab`.

## How it showed
A radio whose uplink was cut showed as present, and one whose crew was dead had a fresh position.

## Cause
The checker. A `share_channel` step had put another crew's net on the radio's channel, and that crew served it. The history said nothing of channels.

## Fix
The history has `overhears`: the heads and standbys of the other nets on a radio's channel, with no ridge between. News may cross there. It is no path, so it sets no deadline. Both seeds pass.

## Test
The checker's `a_crew_on_a_shared_channel_may_carry_a_radios_answer_only_while_it_is_there`. Presence is still wrong a minute after the sharing ends, or if that crew is cut off too.
