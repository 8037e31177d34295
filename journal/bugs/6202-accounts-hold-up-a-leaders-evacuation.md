Status: fixed

# 6202: Accounts refused or held up a leader's evacuation

## Found by
Testers, which are models, on real processes at `32c7234d`.

## How it showed
With 16 accounts waiting for the division, an evacuation of the crew was `busy`. After 256 accounts in five minutes, one came 154 to 215 s late. An account of 500 names held up the radio's next mayday for 15 s.

## Cause
The radio had one cap for all writes to all relays. The relay kept each finished write for five minutes, and dropped any call past 256 with no reply. All writes shared one allowance, one queue on each link, and the class of maydays.

## Fix
Orders, accounts and reads each have a lane, with its own cap for each relay, its own room on each link, and its own share of the allowance's burst. Notices are counted apart from evacuations. Accounts go behind maydays.
The relay keeps only the last write of a lane, so it needs no cap on them. A read past its cap is told `busy`.

## Cost
A captured leader's burst is 21 kB where it was 10, at the same 300 B a second. That rate now also holds for orders on a crew's own relay.

## Test
`orders/leaders/lanes.rs`.
