Status: open

# 1131: Devices show as absent when four nets share a slow channel

## Found by
`crews_that_share_a_channel_find_it_busier`, when it was tried at 20 kbps in place of its 1,000.

## How it showed
With four crews of three on one channel, two devices of one crew showed as not present at their team, division and `ic` for over 30 s. Every other promise held.

## Cause
Not traced.

## Test
`open_devices_of_four_crews_on_one_slow_channel_show_as_present`, in `crates/sim/tests/nets.rs`.
