Status: fixed

# 3200: Dozens of radios that come to a slow net at once are never heard

## Found by
The tracing of [3006](3006-newcomer-whose-knocks-all-collide.md).

## How it showed
Ninety-six radios that can't hear each other joined one crew, on a net with a key-up of 100 ms. In three seeds of three, the roll call of that crew's evacuation was whole without them 150 s later.
With 48 radios, one seed in five had no knock heard for 67 s.

## Cause
A newcomer took itself to have 5 or 14 rivals, however often it had knocked in vain (`RIVALS_OF_NEWCOMERS` in `turns/src/access/station.rs`). So 48 radios put about five knocks in every door, and 96 about ten.
A modem gives nothing for frames that collide, so to the crew that is the same as silence. Promise 7 held to the letter, as the crew had heard no one.

## Fix
Every fourth call is marked as *thin*. A newcomer that has knocked three times in vain is 12 times less likely to knock in such a round. This is one step of the Decay protocol, and needs no knowledge of the crowd's size.
By count, a thin door has just one knock 28% of the time among 48 radios, 36% among 96, and 5% among 512. One that is heard is enough to make the crew doubt.

None of the three seeds then had a whole roll call that lacked a radio. The crowd is still far too large for that net, and many of it wait for minutes.

## What failed
These were weighed, and not built.

| option | why not |
| --- | --- |
| Double the wait after each vain knock | The last of a crowd would wait for minutes on a net with one door a second, and free doors would prove little |
| Open many doors now and then | Fourteen take 2 s of such a net, and 96 radios still spoil nearly all |
| Give turns to the radios that a reassignment names | It does nothing for those who move by themselves |

## Cost
One bit in a call. A lone newcomer that has lost three knocks loses about a quarter of its further chances.

## Test
`a_crew_hears_some_of_a_hundred_radios_that_come_at_once`, in `net_movers`. Its scenario failed in each seed without the fix.
