Status: fixed

# 3900: A browser test heard the evacuation of the test before it

## Found by
A full run of `scripts/test`, which it failed.

## How it showed
"losing the radio sounds until someone looks" heard a sound where it wanted silence, in 1 of 16 runs side by side.

## Cause
The test before it leaves an evacuation unanswered, and the clean-up cancelled that at `ic` without waiting. The emulated radios lose 30% of packets.
So the next phone could open on the evacuation, and go offline before the cancellation came. The page was right to go on sounding.

## What failed
I first blamed the tail of the tune in the test's analyser, on a busy machine. Printing the pitches showed 1,400 and 950 Hz, which are the evacuation's.

## Fix
Seven files had that clean-up, and 14 tests ended likewise. All now wait for the radios to confirm the cancellation. No assertion changed.

## A second one
The next full run failed "a call sign that was mistyped on the deputy can be removed". It typed a search while the dialog before it still awaited its reply, and a page behind a dialog takes no typing.
With that reply held for 1.5 s it failed, and it passes now that `find` waits for the dialog to close.

## A third one
The same run failed `units_are_dialled_by_the_dns_names_that_a_roster_or_a_post_gives`, with "Address already in use". It let go of a port that the system had handed out, and another socket got that before the node did.
It now takes ports below that range.

## Three more
A third full run, in a fresh clone, failed three others. None was reproduced, and no second reader has seen these changes.

- Two browser tests never saw a new report or warning named. The strip of news has two rows, and what earlier tests left may have been drawn after it. They then let the page settle first. That cause was a guess, which has since been [reproduced](#the-kinds-of-cause).
- The test of a GPS's polls wanted over 3 fixes from 12 polls, of which about half find one. By arithmetic that fails one run in 14. It now wants over 12 from 48, which is the same share.

## The kinds of cause
A fourth run failed "a roll call shows each position's age at any width". By then about two whole runs in five had failed, each in another test. So a model read every test and all of the console but its painting, to remove kinds of cause.

It also ran the suite *shaken*. That delays 15% of the page's calls and replies by up to 0.7 s, 40% of its frames by up to 0.25 s, and 15% of the test's steps by up to 0.9 s. Each click lasts up to 0.15 s.

### In the console
Each has a test that fails without its fix.

| fault | how it was known | now |
| --- | --- | --- |
| A banner or the strip came between the two ends of a press. The button moved, and the click was lost | by reading, and then `readings` lost its click on a tab when shaken | the page does not draw while a control is pressed, for up to 1 s |
| An element with no key was reused for its neighbour. When **Nearest** appeared, the focused **Clear** became **Reply** | by reading | an element goes by its place, counting those that are left out |
| A card that moved in its list lost the focus | by reading | the others move round it |
| A second tap on **Unable** erased the reason, if the page had yet to read that back. The test passed only because the button is off for 0.7 s | by reading | the page uses the answer that it last saved |
| A leader's request that was given after a minute was never shown as given | by reading | the minute runs from when the page saw it given |
| If that question timed out, the roll call never opened | a trial on nets, on a starved machine | it opens when the relay gives the order |

### In the tests

| kind | example | now |
| --- | --- | --- |
| A step came before the page had drawn the last | the fourth run's failure: the test found Diaz in the list that was about to be replaced | each action on a locator returns after the next frame (`pace.js`) |
| A page was used before it had drawn what earlier tests left | with the first list of orders held for 2.5 s, an old cancellation took the strip's row in both stories above. What is left of that is [4000](4000-old-news-can-take-the-strips-row.md) | `open` waits for the first reply to every read |
| A quick script was taken for a double tap, or tapped a button that had just moved | by reading | a test's presses count as a second apart. Those that test the guards keep their own times |
| The incident had to be under a minute old | "what was heard grows old" failed in both shaken runs that met it. On a quiet incident `oldest_ms` is a bound that grows to 60 s and stays there | the test sets that figure |
| A fix had to be under a minute old | the tests of areas, by reading | they report every 10 s |
| A ridge, a position or a clearing was assumed to have taken effect | the field's page shows a ridge up to 0.1 s early, and `duty` gave its order at once | they wait for the radios to show it |
| A retry got through a route that was meant for the next answer | "an answer whose reply was lost", when shaken | the route looks at the answer |
| A sound of 0.8 s was sampled by the page's own timer | by reading | a worklet listens on the audio's thread |
| axe checked a page that changed under it | by reading | the page draws no frame meanwhile |
| Every page had a route, so all its calls waited while the test ran a verb | by reading | only pages whose replies are changed have one |

Chromium also loaded two pages of its own for each window. With those off, and fewer routes, a shaken run took 1,240 s of CPU in place of 1,770.

The stage now runs ten files at once, and not one for each core. Playwright gives each Chromium a session, and Linux gives each session an equal share of the CPU, whatever its priority. So 31 browsers could starve the one session that holds every node, the drill and the audit.
That may be why the drill and the audit failed in one full run, which had two more copies of the stage beside it. A run takes 920 s of CPU with ten at once, and 1,410 s with 31.

### Wrong turns
- I first ran two shaken copies and a trial at once, at a load of 640. Whole browsers then answered nothing for 120 s, and 12 tests failed in three runs. The 66 browsers had starved the tests and the nodes.
  Three clicks were lost there, probably as a press outlasted the page's second. I changed three checks that a passing "lost its node" could break, and nothing else. A machine that is so far overloaded can still fail the suite.
- I suspected that "a radio that never came on" raced an alert of silence. It can't, as such a radio has no `silent_ms`.

### Counts
Whole runs, on 32 cores that other builds and tests kept at a load of 100 to 1,200.

| code | runs | tests that failed |
| --- | --- | --- |
| before | 1 plain | none |
| before | 1 shaken | 2: the incident's age, and a lost click |
| the first changes | 1 plain | 15, from two mistakes in the new rig and its test |
| the first changes | 1 shaken | 2: the incident's age, and the retry |
| the later changes, starved | 2 shaken, and 1 plain that was stopped | 12, as above |
| all changes | 6 plain and 1 shaken, in a row | none of 210 |

One of the six was in a full `scripts/test`, and two ran 31 files at once. Three more runs were stopped to free the machine, with no failure so far.
The aim was 15 in a row, and there was not the CPU for it. At the old rate of two in five, seven would pass in a row 3 times in 100. They do not rule out a rate of one in five.

### Trying the pages as a user
On emulated crew and strike nets with a deputy and 9 radios, by the pages alone: a leader evacuated his division and changed the route, five said that they were safe, one was unable and one radio was killed.
Both headed the list, and each raised an alert at `ic`. The deputy accounted for the dead radio, `--wait safe` exited 0 only then, and the record had every step. The order was to a unit, and not to an area.

One more fault showed. After `safe` and then a mayday, the card read "Your reason" with the place of safety. That is fixed.
A leader's phone lists those who are unable or silent, but does not sound for them. On a phone, a unit's page with a team behind a ridge needs a scroll to reach the names. At 1366 by 650 it shows five or six.

## Test
The whole browser suite, and `drawing.test.js`.
