# Repeaters: as units, on a crew's channel, and `via`

A team behind a ridge waited for the tree's own links, even with an aircraft overhead. [Found ways](found-ways.md) has the search. This has what users meet.

## As a unit

It must be in no roll call, total or wait, and those are worked out in dozens of places from `units_in` and `children`.

| option | why, or why not |
| --- | --- |
| an added division with a flag in its addition | Every one of those places would need the flag, and a node can hear of a unit before its addition. Not built |
| a new `Tier` | Tiers index arrays, and rank routes. Not built |
| **ids of its own, the tier of a division, and no one's child** | The deputy already hangs beside the tree so. `is_repeater` goes by the id. No roll call or total needed a change |

A roster's repeaters could have been founders, with keys from the authority. They would then have needed a second path for names, keys, addresses and rates.
Instead `init` signs an ordinary addition as `ic`, and the directory lists it. One thing follows: a repeater's retirement is never forgotten, or the directory would bring it back.

A repeater's id is above 2²⁶, and a comparison shifts an issuer's id left by 40 bits. So items that name one as an issuer are refused as malformed, before any authority is asked.

## `via`

`ic` sees only its own neighbours' sides. That names the repeater for nothing, but not a mate or a relay inside a division. So something must cross the air.

- **Who speaks.** The upper end of each odd hop, as a device could lie and an advert gives it only the root. It names only that neighbour, so a team of 50 is one id, and the item was 10 to 14 bytes.
- **Who picks the name.** I first meant the speaker to put in any repeater above it. That is false for a division between the speaker and the repeater. So the viewer walks from the device to itself.
- **How.** Faults of equipment already went as versioned reports that last as long as a link. Both now use `peer/told.rs`.
- **When.** An ordinary detour waits 10 s, so that moves and starts cost nothing. In 300 s of the usual load on `1x4x5x10`, on links and on nets, no report was sent.
  A pass may be shorter than that, so found ways are told at once. Seed 118 of `--reach` once lacked a `via` beside a bridge that came every 10.5 s, which this may explain. It did not recur on a later build.

`last_seen` lists only the pending, unable and left. A commander would have seen `via` vanish just as the roll call filled, so the roll call has a `via` of its own too.

## On a net

| option | what was wrong with it |
| --- | --- |
| the radios move to the repeater's net, as to another crew's | A head that is alive but cut off loses its crew, and its own evacuation reaches no one. Not built |
| the repeater is a second standby | It shares the standby's name among callers, and serves one net. A head that can't hear it takes its turns for noise in its own round, and never yields. Not built |
| **it heads its own net, and a cut-off radio follows both** | The radio takes the repeater's frames as a standby's, and all others see two nets on a channel, which they already know |

It stays silent until a frame says "cut off", which costs one byte, and only in an incident with a repeater. A beacon would disturb a head that the repeater can't hear.

The figures are for the last of ten radios, from the bridge's start, on `1x2x3x10` with `scenarios/reach-net-repeater.toml`'s steps. They are medians and worst cases in seconds.
The nets' scheduler changed between the third row and the fourth, and the second row's changes were not measured apart.

| | no relay heard: applied | confirmed | a hidden head that is cut off: applied | confirmed |
| --- | ---: | ---: | ---: | ---: |
| first form (12 and 8 seeds) | 11.0, 15.5 | 12.5, 16.0 | 25.7, 71.7 | 27.7, 75.2 |
| callers wait for each other, knocks every 3 s, a short first letter in two copies | 11.4, 12.5 | 12.4, 14.0 | 22.8, 27.9 | 23.5, 29.2 |
| the roll call may have the net for 12 s, not 5 (8 seeds) | 8.4, 11.7 | 9.5, 12.1 | | |
| as landed (12 and 8 seeds) | 8.8, 12.0 | 9.7, 13.5 | 17.1, 22.2 | 18.5, 22.6 |

I expected the short first letter to cut the median. It cut only the tail. The trace showed why: after 5 s the roll call gave every other round, of 1.7 s each, to comparisons.

With a hidden head, both callers began at the very end of the round that the radios' frames gave, and so collided every time. One seed took 72 s. [Some runs are still late](bugs/3780-repeater-beside-a-hidden-head.md).

**The target of 8 s applied is missed,** in 10 of 12 seeds. That of 12 s confirmed is met in 10.
In a full division, seeds 9101 and 9102 took 16.3 and 9.9 s to apply, and 17.3 and 10.6 s to confirm. The second [left a radio `partial`](bugs/3781-partial-after-a-repeater-on-a-net.md).
Each radio needs three rounds: its hello, the welcome and its first letter, and then the order. With ten radios a round is 1.4 to 2.2 s, and someone nearly always needs one more.
The order could ride behind the welcome if a session could carry data before its first frame. That changes the link's defence against replayed hellos, and was not tried.
Smaller gains were not tried either: about 0.5 s from calling the whole crew at the first knock, and as much from fewer doors in these rounds.

## A slip

The console's files are served from a list, and `via.js` landed without its line. Every page was blank for half an hour, as the type check reads the folder. A unit test now follows each import.
