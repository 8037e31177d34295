Status: fixed

# 1131: Devices show as absent when four nets share a slow channel

## Found by
`crews_that_share_a_channel_find_it_busier`, when it was tried at 20 kbps in place of its 1,000.

## How it showed
With four crews of three on one channel, two devices of one crew showed as not present at their team, division and `ic` for over 30 s. Every other promise held.

## Cause
A log of every call showed four things.

- A head that had not heard the others left them no pause, and they kept silent for up to 13 s.
- A child took another net for its own after 3 s without a call, however many callers it heard. Its head then dropped it, and the whole crew later jammed that head's one door.
- A standby that had stopped calling was still named in turn for half a minute, and each time the channel stood idle for up to 2.5 s.
- All four heads got an order at the same moment, and cut in together.

## Fix
A head that is left out takes the other's last door. A child waits far longer if it has heard other nets beside its own, and its head goes on offering it turns.
A standby that lets its round go by is dropped from the ring. Heads that share a channel send an order in their own round.

On six seeds, every run with a key-up of 10 or 60 ms then kept its promises. With 100 or 150 ms, three runs of 12 did not, which is [overload](1160-crowded-nets-fall-behind.md): each net has a round only every 8 s or so.

## Test
`devices_of_four_crews_on_one_slow_channel_show_as_present`, in `crates/sim/tests/nets.rs`.
