Status: fixed

# 1791: A team fills its net with summonses for crews that are not there

## Found by
Small random incidents on nets, with moves of units, new relays and emptied teams, once [1790](1790-two-relays-under-one-name-on-a-net.md) was mended.

## How it showed
A team and all below it were stale a minute after its new relay had started. The old relay took over half of the air, with bursts that held no letter of any session.

## Cause
A unit sends a silent child each signed change that it may need to dial: the unit's key and address, and the child's moves. On a net each goes twice, ahead of all letters.
The timer followed the periods of the links that were alive, so with no live child it fell to 5 s. Any team does this whose moved crew is cut off, or whose own relay is new.

## Fix
A child that hears a net answers its calls, whatever it knows of the tree. So a head summons only those that are on its roll, and the timer follows its net's period.

## What failed
Dropping the summons on nets was weighed. A child may need a post's warrant to check the key, and only a summons brings that.

## Cost
A crew that needs one waits 20 periods or more for it, where it waited 5 s.

## Test
`net_starts::a_new_relay_spends_no_air_on_summoning_crews_that_are_not_on_its_net`. That net was busy for 10.8% of the time and now is for 4.9%. Under its first relay it is 3.9%.
