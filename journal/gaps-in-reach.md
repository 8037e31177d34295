# Gaps in reaching people

The outside check and a second reader left five open bugs about mates and repeaters. One rule held for all the fixes: calm links and nets send just what they did.

## A dead caller's mayday

A mate kept the caller's signature in memory, beside a second copy of the mayday. Now the signature ends the mayday's row, and the copy and its cap of 256 are gone. A row without one is as it was.

## A mate from another division

A device held only its own division's revocations, so it could not tell an honest newcomer from a stolen radio, and refused both ([3902](bugs/3902-two-gaps-among-mates.md)).

| option | |
| --- | --- |
| a radio carries its division's dated word that it serves | No two radios share a clock, and a radio that was revoked after the date still has the word. Not built |
| take any enrolled radio | That is [3921](bugs/3921-mates-serve-a-revoked-radio.md) again. Its test failed, as it should |
| **devices on nets get every revocation, as units do** | One line, and the special case in `is_mate` goes |

They come with history, so no device waits for them to be ready. The cost is one record on each net for each revocation or replacement in another division, and all of them for a new radio. It was not measured for a season.

## A repeater that a radio does not know

| where | option | |
| --- | --- | --- |
| nets | every radio that is cut off says so, whether or not it knows of a repeater | It changes every fault on every net, and the radio would still lack the key |
| nets | **a new repeater sends its addition while it hears a radio in need** | Two copies every 4 s, in a huddle's frame, which callers ignore |
| links | each crew tells each repeater of its absent radios, again and again | No crew knows when a repeater is up. About 600 B/s on a division's uplink with 500 radios off, by arithmetic |
| links | **teams give the posts each absent radio's address once, and a post hands the repeater four a second** | The repeater keeps nothing, and stops when the radio is present |

From the start of the bridge until the last of six radios had confirmed, on one seed each:

| | links | nets |
| --- | ---: | ---: |
| added after the cut | 21.5 s | 7.6 s |
| forgotten with their disks | 10.9 s | 8.7 s |
| added after the cut, beside a head that is cut off too | | 19.6 s |

On links a round of 1,000 absent radios takes four minutes, by arithmetic.

The first form never reached a radio that knew of some other repeater. That radio followed the new one's calls, so it no longer looked lost, and yet it had no key to dial with.

## `via` for many

The bug's file asked for a record for each crew. But the report is no record: it lasts as long as a link. One long item in pieces would go again whole at each change, and a link rests 0.3 s for each run in it, so a division's 400 strays would be two minutes old.
Pages by id have no bound on their size. So each entry stays on the page that first had room for it.

## A radio that is not heard

The hard part is to tell that from a crowd at the doors, and to know when it is over.

- **When it begins.** No link is alive, the net is not crowded, and eight knocks over 10 s have had no acknowledgment. The radio then treats the caller as out of range, and all that serves a stray or a huddle works unchanged.
- **When it ends.** To try the caller now and then would cut a working way for seconds each time. Instead the caller notes that it heard the stray itself after two escorts in a row, and says so in the next. That costs no bytes.

In a crew of four, on 20 seeds, its mayday was at `ic` 40 to 56 s after the fault. `via` was gone 13 to 35 s after the fault ended. With no one of the crew heard, a mayday that was called 30 s in reached every mate 31 to 60 s later.
Most of that is the wait for a resting link to count as dead, and the knocks' own backoff. Counting knocks from the last acknowledgment, and not from the link's death, gained only about 3 s. I had expected 20.

It can misjudge a crowd. In the tests of nets that we ran with a probe, a radio that could be heard turned to its mates twice. One was as ten radios came back from a huddle together. Every test passed.

## What the tracing found

Three bugs that no one had listed: [4040](bugs/4040-no-escort-in-half-of-the-added-crews.md), [4041](bugs/4041-a-strays-hello-fits-no-frame.md) and [4042](bugs/4042-a-mate-spins-on-carried-maydays.md).
Bug 3800 had put its seed 1004 down to a crowded net. One look at the frames showed empty turns. Each of the three needs something that no test of mates had: an added crew, a small MTU, or many maydays.

## Against the targets

These are 99th percentiles in seconds, from `echelon sim` at `578d68a4`, on fresh seeds from 12101 on.

| scenario | seeds | measured | target |
| --- | ---: | --- | --- |
| `reach-repeater`, an order that has waited | 1 | applied 1.7, confirmed 2.9 | 4 and 6 |
| the same, a new order | 1 | applied 0.5, confirmed 0.9 | 1 and 2 |
| `reach-no-relay`, a mayday on the mates' pages | 3 | **47, 42 and 52**, with medians of 0.7, 3.2 and 0.7 | 10 |

The last misses its target. Its calls begin 15 s after the relays are lost, which is the [cold start](crew-mates.md#huddles). Seed 12101 also missed deadlines: two maydays reached `ic` 7 and 25 s late.
The checker counted a path for them, so a radio that hears the relay had probably joined that crew of ten strays, as in [3800](bugs/3800-strays-on-hard-nets.md). It was not traced, nor run on an earlier build.

Five more scenarios were begun and stopped for want of CPU, and `reach-pass` was not begun. So the targets for strays, for a repeater on a net and for other relays were not measured again.
