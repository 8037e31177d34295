Status: partly fixed

# 2320: On an idle net, two lost acknowledgments make a radio's replies partial

## Found by
The test `nets::hidden_stations_that_all_knock_at_once_are_reported_to_collide`, when other changes redrew its losses.

## How it showed
After 60 quiet seconds, one device's list of orders was `partial` for want of `ic`. The same symptom had once kept [a patch](../net-openings.md) out.

## Cause
Routine turns are 3 s apart, and a link is dead after 10 s with no acknowledgment. The device heard the calls for two turns in a row, but not the acknowledgments that went with them.
Its head had heard both turns, so it gave no other.

## Fix
A station whose link has gone unconfirmed for three fifths of that time asks for another turn at once.

The same symptom had a second cause: nine lost turns in a row, after which a head takes its station for absent. After three misses, each turn now has room for two copies.
That is `a_station_that_has_missed_several_turns_has_room_to_answer_twice`, in `crates/turns`, which fails without it.

**It still happens.** On two of 20 seeds of [1703](1703-movers-on-nets-are-slow-to-be-current.md)'s smaller scenario, a reply was `partial` at the check. In the one that was traced, the head heard none of a radio's turns for over 15 s, and the radio knocked only every 5 s.
`net_movers::no_reply_is_partial_after_a_quiet_minute_on_nets` plays that scenario.

Fades of a second on average show why. Quick rounds use up a station's nine tries in under 4 s, and the next comes 8 s later.
A head now tries it twice a second for 20 s while there is air to spare, and a station knocks when it lacks an acknowledgment. With it, that test no longer finds the fault in its 74 seeds, and the tests of nets and the swarm pass.
On a quiet incident with such fades, 8 of 60 seeds still fail, against 9, with 16 findings against 49. `a_station_whose_fade_used_up_its_tries_has_a_turn_soon_after_that_ends`, in `crates/turns`, passes with the change, and was not run without it.

On the scenario of the open test below, 2 of 60 seeds fail. Both were traced, and no mend was tried.

- In one, a radio heard only two of its head's frames in the last 7.5 s, and the head none of its own. It was called 14 times meanwhile. Its reply was true, as its link was out.
- In the other, the radio's own link was sound. Its head sent it two new adverts in the last 4 s, and it began a comparison. The head's uplink was not traced.

A third, one of 80 seeds on a later build, had two fades at once. The standby heard nothing of the head for 1.8 s, and began to call. A resting radio heard six of those rounds in 3 s, and in its own fade none of the head's, so it gave the head up.
Its crew-mates were still taking the head's turns, which it could have counted as word of the head. That was not tried.

## Cost
One short turn after some lost acknowledgments.

## Test
The test that found it failed before the first fix and passes with it. It rests on one draw of losses, so it is no certain test of this bug.

`net_movers::open_no_reply_is_partial_after_a_quiet_minute_on_nets_that_fade` shows what is left.
