Status: open

# 3200: Dozens of radios that come to a slow net at once are never heard

## Found by
The tracing of [3006](3006-newcomer-whose-knocks-all-collide.md).

## How it shows
Ninety-six radios that can't hear each other join one crew, on a net with a key-up of 100 ms. In three seeds of three, the roll call of that crew's evacuation was whole without them 150 s later.
With 48 radios, one seed in five had no knock heard for 67 s.

## Cause
A newcomer takes itself to have 5 or 14 rivals, however often it has knocked in vain (`RIVALS_OF_NEWCOMERS` in `turns/src/access/station.rs`). So 48 radios put about five knocks in every door, and 96 about ten.
A modem gives nothing for frames that collide, so to the crew that is the same as silence. Promise 7 holds to the letter, as the crew has heard no one.

## Fix
None yet. It belongs to the schedule of nets. These were weighed, and not built:

| option | what it costs |
| --- | --- |
| Double the wait after each vain knock | The last of a crowd waits for minutes on a net with one door a second, and free doors then prove little |
| Number the rounds, and let only one knocker in 4 or 16 try in some of them, as in the Decay protocol | A field in every call. It needs no knowledge of the crowd's size, and is the one to try |
| Give turns to the radios that a reassignment names | It does nothing for those who move by themselves |

## Test
`open_a_crew_hears_some_of_a_hundred_radios_that_come_at_once`, in `net_movers`, is expected to fail.
