# A review of the tests that changed with the safe rule

The promises changed after release `ffcb3ca`, and many tests were changed or deleted with them. A test can be loosened that
way unseen, so a model that wrote none of the changes read each against the new promises. It asked whether the old test
was really wrong, and whether its replacement is as strict. What had been lost is back in the `planted` suite.

## Verdicts

| tests | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| the swarm's gate | yes, it pinned luck | on wrong results, yes. On lateness, see below |
| `authentic_relay` | yes, it needed a lost frame | stricter: ten seeds, and each lie must be counted as refused |
| `lost_disks`, `reassignments` | yes, where they wanted `applied` for an order from before a start, or a device that moves itself | no: five things were lost |
| `enrol`, `catching_up` | yes: an order from before a start, or with no age, is now a repeat | yes |
| `field` | yes: two tests used readings that no sensor gives, and one issued at the moment of a start | yes |
| `spare_paths` | yes, for the order just after a restart | no: it took a repeat for every order after one |
| `authentic` | yes, as releases are gone | for a device. Nothing tried a relay's false gap |
| `bad_links`, `presence` | yes: they asked for a whole path at one instant | yes: each holds to the 60 s exactly |
| `maydays` | yes: a clearing can no longer be taken back | stricter |
| `captured_limits` | yes: its limit on starts lost events | for memory. Invented starts now fill a disk, as critical events already could |
| `revoke` | yes: a retired radio now refuses a write | yes. A thief's radio, which would not, still gets no session |
| the link's `sessions` | yes: a stranger is now told the unit's terms | no: nothing bounded the size of that answer |
| `upgrade` | in part: `stale`, and a cancellation's `pending`, mean something new | stricter: a third archive, `left` and maydays |
| the store's | yes: a copy is no longer told by its inode, and damage is salvaged | yes |
| TAK | yes: several required that a marker be dropped in silence | stricter |
| the console's | only their wording changed | stricter |
| the checker's | yes, where they judged by the old promises | yes: a test now also says whether its fault is wrong or late |

`lost_disks` had dropped these along with its wrong expectations. The node passed all five when they were put back.

- An order from a start after a lost disk arrives, at whichever moment its issuer dies (120 seeds).
- The orders of several starts that heard no one enter in the order of their issue.
- A device that learns of two lost moves one by one is still served.
- So is one whose first crew is dead.
- `rollbacks_found` counts an old disk, and not a sound one.

The checker excuses a cancellation that does not follow a device out of its command's reach, as it did before. No suite
covered that for a device that has the order, so one now does.

The new model check and audit were read only as drafts, and were not run. The model keeps a search for each old one. The audit no
longer requires a replacement to make a move that the last radio had missed, which `reassignments` does.

## The gate, by experiment

Each row is `echelon sim --bad-links --swarm 1..4000` at commit `fd70b81`, with one change to the node. The limit is 552
late runs, and `ffcb3ca` fails 469 of these seeds.

| change | late | wrong | over the limit? |
| --- | ---: | ---: | --- |
| none | 460 | 2 | no |
| one unused random draw at a start | 481 | 1 | no |
| two | 473 | 2 | no |
| three | 471 | 2 | no |
| an answer to a hello is never sent again unasked | 459 | 3 | no |
| a device shows as absent 8 s sooner | 478 | 2 | no |
| a faint link gives what has a deadline no more air than the rest | 520 | 2 | no |
| no link is ever taken for faint (at `fd2c4e8`) | 863 | 0 | yes |

So draws no longer decide the verdict on lateness, and a large worsening fails. The price is that a worsening of an eighth passes, and that these small
scenarios don't depend on repeated answers to a hello at all. The comparison with `ffcb3ca` is also not like for like in either
direction: today's checker has more rules, but a laxer one for presence, and 878 of the baseline's 2,425 failures break that promise.
Lateness in the swarm's own scenarios with a bad link is not judged by the gate.

The wrong results came from four seeds, and two of those showed only with some draws or changes. Three were a list of commands given as current
too early, and one a cancellation's roll call that lacked a name. At `8f35c4d`, with no extra draws, none was wrong.

`authentic_relay` passes with zero to three draws. With each, all four of its tests fail if a relay's unsigned header is
trusted. If the header is counted as refused and still taken, one fails.

## Planted bugs

Each bug used to cost a build of its own. All are now built into one copy behind a switch, and 48 take 17 minutes on
six cores. The rule that `miss-a-rollback` broke is gone. `trust-a-strangers-word` and `leave-starts-unordered` break their rules'
successors. Four new bugs got past the suite for their rule, and each now has a test in `planted`:

| bug | why it got past |
| --- | --- |
| `apply-what-may-have-expired` | no test had an earlier order that lends its age to a later one |
| `skip-a-gap-that-names-it` | no device joined a crew whose orders it had been told were for others |
| `reassign-twice` | the test's two reassignments ended where they began, so obeying both again changed nothing |
| `send-maydays-after-other-events` | one short mayday crosses on the floor that every class has. It takes a backlog of them to show |

# The second review

A model that wrote none of the node read what the first review had not covered: the later changes to the checker, the audit as it
was finished, the replaced tests of maydays and of the merge laws, and the swarm's second run. It judged each by the promises.

## The swarm's second run

The swarm plays a wrong seed again with 300 s of quiet, and calls it late if nothing is wrong then. It held back from that only for five
promises. But the second run makes no reads at 60 s, so any fault that only those reads showed was forgiven under the other seven. A mayday
that a node had listed and then hid at the check was late, and so were a cleared mayday that was open again and a cancelled order
that stood again. The checker also skipped three of its rules for reads at the check, as any difference there was wrong anyway.

| way to mend it | why not, or why |
| --- | --- |
| add promises to the five | `critical` and `cancel_wins` each have rules of both kinds, so real lateness would become wrong |
| make the reads at 60 s in the second run too | it would find the same faults again, and still not know their kind |
| have each rule say whether a wait could mend it | chosen. The report counts those results as `unsettled`, and the second run is made only if there are no others |

The three skipped rules now apply at the check. No verdict changed on the first 120 seeds, the scenarios that once failed, or 300 seeds
with a bad link. One gap is left: an order that never arrives, and that expires or is cancelled before the second check, counts as late.

## Verdicts

| change | was it as strict as the promise? | now |
| --- | --- | --- |
| checker: a full disk excuses all but one of a device's maydays | no: it excused them for the rest of the run | they are due 60 s after there is room |
| checker: a congested link excuses a mayday's deadline, and its clearing's | no: congestion that had ended before the mayday counted | only congestion since then counts |
| checker: an expired command's roll call may drop names | no: it could drop anyone who had moved | it must keep those who were targets at the issue. Requiring all names fails seed 20153, where a device joins 2 s before the expiry and leaves 74 s after it |
| checker: names in a restarted issuer's stale roll call don't bind it | yes: the reply says that it may be wrong | |
| checker: a replaced radio leaves tallies and roll calls | yes: its receipts must not count for the new radio | |
| checker: a reassignment may have been taken unseen, or a copy be of either disk | yes: no client could know, and each needs a lost disk at that moment | |
| checker: a device may be stale for 60 s after a move | yes: it has new units to hear | |
| checker: a roll call below its issuer covers only that node's devices | yes, and stricter than before: all three lists are compared | |
| audit: `catching_up_ends` | in part. The promise gives no time for becoming ready, but any passing fault anywhere excused even a node that was cut off | faults beyond a lasting cut are no excuse |
| audit: `current_means_heard` for `alone_stays_catching_up` | yes. The old check was wrong, as a lone node must now become ready. It does not read roll calls | |
| audit: `present_means_heard` for "present after 60 s without a path" | stricter: it goes by packets, and covers summaries | |
| audit: `repeats_are_needed` for `repeats_have_cause` | yes: it is the promise's own definition | |
| audit: `maydays_settle`, `once_and_in_order`, `expired_are_skipped` | stricter: team-mates, every disk, and 1 s for `applied` in place of 60 | |
| audit: a cancelled command's `targets` may exceed its names | yes: one who saves the cancellation first is in no list | |
| `maydays`: a clearing can't be taken back | the old tests were wrong, but the new ones accepted any stale list, even one that stayed stale, and none cancelled the notice after a move | a stale list is no excuse, except on the radio that was restored. A crew that shows the event without the mayday must say that it is stale. The notice is cancelled after the move |
| `maydays`: the first list after a restart; a team-mate's clearing gets 403 | stricter: whole at once, and forged clearings are tried too | |
| `laws`: no law for releases or a lost header | yes: neither is made or merged any more. But the test no longer named every field of an entry, so a new one would have gone untested | it names them all |

`catching_up_ends` was also too strict in one place. It failed a device that named its new crew as unheard half a second after a
reassignment, so it now leaves out a device that has moved within the minute. The reviewer made that change, and [another has read it](#the-reviewers-own-changes).
The check still sets no limit while faults keep coming, and in one full run `ic` was catching up for 91 s.

## Changes made during the review

| change | verdict |
| --- | --- |
| a current roster of one child need not have what another child held | sound: the promise covers only the children that a read covers, and the old rule applies again once the node has heard all |
| a summary's age is not dated by tallies from before its unit's last start | sound: a start may have fewer events. The rule that goes by the last news still bounds the age |
| a division may list a past visitor whose host's news was held up | sound: targets are those whom the issuer listed, and it needs a crew that had no steady path since the visit |
| the model check of lost moves | stricter: two starts in place of one, and two more planted bugs |
| `lost_disks` waits 2 s after a start before an order that must be `applied` | sound: the promise allows a repeat until a device has been ready for 10 s |
| a mayday that its own device has lost is not owed after a full disk | sound. It mends a mistake in this review's narrower excuse, which had called 30 sound seeds late. It now has a test |
| a summary is compared with its unit's own only after a steady path, following a move | sound: a verdict of wrong must not rest on a deadline that a bad link can miss. It checks less in runs with such a link |
| `criticals` raises 20 events ahead of the one whose read must fail | sound: the first few now need no read, and the test still requires a failed one |
| an issuer's list that lacks its own command to a device is `unsettled` | the reviewer's change. The issuer may not yet have heard that the device is back, and a command that is really lost is still missing in the second run |
| a cancellation may have reached a device by way of another that moved | sound: devices do hand them on, and the chain must still be possible in time |
| a repeat may be later by the time that a copy of its issuer's disk lay unused | sound: no node can know that time. An `applied` entry gets no such allowance, and a test shows that |
| the model lets a reassignment move a device once its age is known | stricter: it must then be the later one, with a new search and a new planted bug. Two old bugs are now caught by another rule |
| the audit: a replacement may obey a reassignment whose receipt `ic` had, but not its move | the reviewer's change. The old check required the call sign to end where an earlier reassignment had put it |
| the audit: a resumed stream may repeat what a full disk never took | likewise. The audit's other checks already took a restart on a full disk for a loss, and the stream must still skip nothing |
| the audit: a read within 2 s of a full disk's having room is not yet saved | likewise. Its README said so already, but the model counted such a read as saved, and failed a backup that was taken 0.4 s after the room came |
| a list of maydays may give a radio's code in place of its name | not as strict: the API allows that while a name is on its way, but the checker took it at the check too. It no longer does |
| a team-mate's test of a newcomer's mayday pauses the caller for 120 s in place of 15 | stricter |
| `docs/promises.md` gained two limits on moves and on `left` inside promise 5 | they weakened the promise, and are now listed as shortfalls |
| `custody` tests that a confirmed mayday takes no other way only on links without loss | sound: no promise forbids a second copy, and a few losses rightly cause one |
| `maydays` waits for `ic` to have a notice before `ic` cancels it | sound: the test had relied on a race |

## The reviewer's own changes

Another model, which wrote none of them, read six loosened checks against the promises. Each had a true cause, but most excuse more than that cause
needs, and two excuse something that promise 1 forbids. All now have their tighter rules.

| change | verdict | the tighter rule |
| --- | --- | --- |
| checker: a radio's code for a command's target (9f26935) | sound, as the API allows it and the name is required at the check. But any spare's code passes for any device, even a founder, and a code that is seen before any name is compared with nothing | take only the code of a radio that was enrolled under the target's name |
| audit: a device that has just moved may name units as unheard (5eaab4e) | sound by promise 13, and it must still be ready. But it excuses every name, even `ic`'s, and a move of unknown outcome excuses them until the next sure one | excuse only units that are not above all of its possible crews |
| audit: a replacement may obey a reassignment whose move `ic` had not heard of (432ca5a, 329d3de) | sound: the new radio is moved once, to where the order sent its call sign. The old rule still binds when the enrolment's crew shows that `ic` had the move, and a test has both cases | none. The field guide says that such an order does not move the new radio, and leaves out that `ic` must have heard |
| audit: a resumed stream may repeat what a full disk never took (a6ebcf6) | sound: the node had lost those events, nothing may be skipped, and the API's page says so. But that page speaks only of a unit's events, and the check lets any entry of any node repeat. The new case has no test | allow repeats only of a unit's events |
| audit: a read within 2 s of a full disk's having room is not yet saved (329d3de) | sound for reads, as promise 13 asks only of a disk that had room. **Not sound for writes**, which go through the same `Disks.keeps`. With a disk full from 10 to 20 s, a write that succeeds at 21 s and a kill at 21.5 s that keeps the disk, the model calls the write lost, so `origin_keeps` would not miss it. Promise 1 has no such allowance | judge a successful write by `saved_lost_at` |
| checker: an issuer's missing command to a device gets the second run (432ca5a) | sound for a device that has been outside the issuer's unit. **Not as strict for one that never moved**: an issuer that lacks that saved command is called late if it comes back, or expires, before the second check. That still fails a run with no bad link. The new case has no test | keep it wrong if the device was surely in the issuer's unit throughout |

The same model then let the checker take a radio's code for an event's `origin`, as [the checker's journal](checker.md) tells. A third model has read that change (51bee51), and found it sound.
The code must begin the name of a log that a call to that very device returned, the event is still compared with what was sent, and the name is required at the check.
It does not time the 20 s that the API waits before giving a code, and no promise does.

The third model applied the other four rules, each with a test but for the field guide's sentence. A history holds no key, and so no enrolled radio's code. So a code stands for a command's target
only if a radio may have been enrolled under that name in that code's crew, and no log shows the code to be another device's.

# The third review

A model that wrote none of the code read what had changed in the checker, the audit, existing tests and the promises since `5f514d1`.
That covers the nets, moves by proof, and the last cases of maydays.

## Verdicts

| change | verdict | now |
| --- | --- | --- |
| checker: a name may drop out of a roll call if the device was no target between the call's return and the read | sound for its three seeds, where only a stale read had named the device. But it also excused a name that a current read had given | the old span holds for such a name. Seeds 110128, 121412, 151360 and 170878 pass, and none of 180001 to 180600 is wrong |
| checker: on nets, naming a device that had left is late | its first draft excused a leaver of any age | it is bounded by a further 60 s. Without a bad link it still fails the run |
| checker: a status does not settle a move that the device asks about | sound: it leaves open only the crew that is named, and only if that was already possible | |
| checker: paths on nets | as the promise has them. Overhearing counts only as a way for news to have come | |
| checker: a channel's queue and goodput | as the promise has them. A command counts again for a child that returns, and a mayday on each crew's net of its team, as both must cross again. A mover gets the extensions of every net that it has been on, as it does of links | |
| checker: voice ends a steady path, and over two thirds of voice is a bad link | sound, but voice on any net turns those rules off for all | |
| checker: whole telemetry is owed only where all of a channel's events fit in half its goodput | sound. That leaves out a strike team's net of 50 devices, whose 99% is only a measure | |
| checker: a radio's code, a clearing's notice, strangers' maydays; audit: `streams_resume`, `catching_up_ends` | stricter, each with a test | |
| the model: a device may stay and ask | stricter: an undated rival could win either way, and now may not move the device | |
| the model: no crew is required after forks, if a unit has lost its disk too | wider, and sound: the later write was on a lost disk. But nothing in the model now needs a leap | |
| `released-rows.txt`: a reassignment's row has changed | sound: no release has that variant | |
| `maydays`: a lost move ends with the next move; a 60 s wait before an old release's notice | as strict: the list must now be stale too, and one move must do where three were made | |
| `reassignments`: the copied disk's test is gone | it is in `two_disks`, for capabilities too | |
| `mayday()` became `emit_critical()` in many tests | only a name: it never raised a mayday | |
| the three mayday cases left the shortfalls | sound: each has a test, and a list in doubt keeps the mayday and is stale | the audit also checks that no list ends with a stranger's |

The reviewer loosened one check, which no one else has read. The audit's `earlier_movers_are_not_named` took a roster without a visitor for proof that its unit knew it gone.
The unit must now first have shown that it came. That keeps 64 of 76 cases in the record that failed, and all 60 in another.

## The three new doubts

A doubt is the safe answer only if those who act on it see it, and if it lasts until someone settles it.

| answer | verdict | now |
| --- | --- | --- |
| `maybe_left` | the name was given, but `--wait` exited 0 and the console said that no one was missing the order. Its test required that 0 | both treat it as they do `left`. The list of orders still shows no doubt, and nor does a visitor's issuer |
| `maybe_crew`, for reassignments | staying is safe, as either guess can be wrong, and the question outlives a restart. But a later order can lose for good while its issuer sees `applied`, and of several rivals the device names one | listed as a shortfall. It had moved from that list into promise 5 |
| `maybe_crew` and `maybe_capabilities`, for two disks | the surviving disk's write is the right one to keep. But the copied disk's case was narrowed, not ended, and the question is not saved | listed as a shortfall |

To see the last, take the test `a_copy_that_is_older_than_the_card_remembers` in `two_disks`, and make its first write out of reach, just before the copy.
The oldest of six writes then holds on `ic`. The device asks, and after one more restart it no longer does.

## Changes to existing tests after `a63f5bab`

A model that wrote none of them read each change that took a line out of a test, a judge or the bench, up to `52dfaa85`. Its own changes to the checker, for bugs 1583, 2004 and 2110 to 2114, are not judged here.

| commit | change | verdict |
| --- | --- | --- |
| `7a055d5d` | a post's list of maydays names the dead post | As strict. It is still an exact match, and the old value was bug 2003 |
| `7dcdfb1b` | a radio whose crew was moved in and out is pending, and not in doubt | Stricter. It must now get the order too |
| `13ec9afb` | a refused fix may bind a radio to an area | Sound, and the safe side. It also covers a fix of unknown outcome. It has no history of its own |
| `13ec9afb` | a retired radio stays `outside` in silence | Too wide: it held for a radio that can't know of its retirement, and is still on the ground. It is narrowed, with a history |
| `13ec9afb` | a unit may list an evacuation that may follow one of its radios | Sound, as it shows more and hides nothing. It has no history of its own |
| `60baded6` | the deputy is paused, where its links were cut for good | Sound. The old test never let it return |
| `8a3ee420` | bug 1580's open test must pass | Stricter |
| `03d4a2f1` | a mayday's record begins with a gap | As strict. It is still an exact match |
| `aaecaacd` | the upgrade test skips `targets_age_ms`, and expects outsiders as pending on a node that runs alone | Sound. The first follows the clock, and the manual requires the second |
| `05ff2ae4` | the net tests' stations skip a frame that they refuse | Needed for two incidents on one channel, but it is skipped in the older tests too, which no longer assert that every frame is understood |
| `597df198` | the test of 1003 waits for the old crew to know of the move, and not `ic` | Sound. That is the premise in its name, and it leaves the node no more time |
| `78aa44d3`, `99a8552b` | new console tests wait for a move to settle, and cancel their order | Sound. No assertion changed |
| `c04b5acd`, `db7796a0`, `f225cb31` | the simulator can redraw losses, misstate modems and host units | Sound. The new settings are off by default |
| `2c327a06`, `8266ba15`, `aecdf8e1` | new names and fields | No check is lost |

### The rest of those changes

Another model, which wrote none of them, read the first reader's own changes and all later ones. It found them in the log, and not from their authors' lists.

| commit | change | verdict |
| --- | --- | --- |
| `0dcafc1d` | a moving unit's radio may be named as `outside` | Sound. It must still be named, and `outside` still needs its own fix and recent word |
| `081273c0` | a retirement may spare a radio whose last known crew was moved out | Sound. The post can't list it. Its history is still wrong for another crew, or once the post must know |
| `3b58639c` | news of a paused relay may be its thief's | Sound. It needs that unit's theft, and ends when every node must know. One node that is dead or has lost its disk prolongs it for all |
| `cd97a6ae` | a new relay is no witness for a node that has not heard of the theft | Sound, as that node may have caught up with the thief. For one that has lost its disk it never ends, but every other neighbour stays a witness |
| `64473899` | a crew on a radio's channel may serve it | Sound. The bench had that way and the checker lacked it. It needs a step that shares the channel, and changes no deadline |
| `2271a69c` | the bench retires a unit as gone if an emptied post lists it again | Sound. It is a write after the heal, but a new rule blames it if a surviving disk had shown the retirement. A node whose list was never sampled is no witness |
| `4ce829f0` | the field check allows a range where a device's crew is unsure | As strict wherever the crew is sure. That is so for all 176 settled summaries and 80 settled rosters of the recorded run |
| `4ac2fe01` | an evacuation may follow a radio that a move on paper took out of its reach | **Too wide.** It does not ask whether the move left the order's reach. In a history, a crew moved between two teams of the evacuated division, a former member walked to another division, and it could take the order there 160 s later |
| `b3af527a` | the same for a radio whose leaving its moved crew had not heard | Sound but for that. The crew can't tell, and it ends once the crew must know |
| `52d4c1cb` | two fixtures say `partial` past the ridge | Stricter. They had claimed to be whole with no answer from a hidden crew, which is now wrong |
| `7e65e073`, `6fa2bab4`, `97f5ce40`, `98023e1c` | four excuses are removed or narrowed | Stricter |
| `c531e42e` | the swarm draws messages and shifts | Sound. Only `--extras` does, so no seed is redrawn |
| `aaecaacd` | the upgrade test also sorts maydays, compares doubts by code, and skips a record's lines on contact | Sound, as it adds checks for a new archive. Two are weaker than they need be: a doubt may lose its names, and only a record's last lines on contact can be unsaved |
| `03d4a2f1`, `d30a256e` | a mayday's record begins with a gap, and a call gains a field | As strict. The manual says that gaps pass that filter |
| `26a811b1` | a log names wire version 8, and an `archive` is killed at a silent socket, not at a paused node | As strict. The kill now surely comes mid-call, and a second run must be refused |
| `da80bce6` | the expected failure of 1261 tries 31 seeds, not 4 | Stricter. The four remain, and a fix must pass them all |
| `8910b5a6` | an outsider that goes on judging is now out of range as its crew moves | Sound. The old test contradicted a released one, which covers the outsider in contact. No assertion changed |
| `98245661`, `545cb938` | a label and two planted bugs follow the code | No check is lost |
| `b6f171c7` | two names with a comma are refused before an order's quoted words | **Less strict.** It took the place of the case of one name, and should stand beside it |
| `b4ad2899`, `d3a88e06` | that case is back, the upgrade test skips only the last lines on contact, and the net tests again require every frame to be read | Stricter. A doubt's names are still not compared |
| `50088b57` | a retired radio that is named as `outside` counts as named | Sound. The rules on `outside` judge the same read, and so does the rule against two places |
| `c94cbeba`, `f5f02967` | a console test waits for its click to show, and two tests share their steps | Sound. No assertion changed |

This reader narrowed `4ac2fe01`, with that history as its test, and mended [bug 2117](bugs/2117-checker-and-a-stolen-notice.md). A third model read both changes, and accepted them.
With them, every promise held in 78 pinned and drawn scenarios that move, replace or retire a unit.

## Changes to existing tests after `10142a9f`

A model that wrote none of them read these in the log, up to `b6474850`. It ran nothing. No existing scenario's seed or workload changed, and no baseline.

| commit | change | verdict |
| --- | --- | --- |
| `a450b451` | the field check accepts an area order after a refused fix (2380) | Sound. The manual says so, and it needs that start's own refusal. It does not yet know that a fix stalled for 6 s binds too, so a pause could make it blame a true reply |
| `a450b451` | a stall of 2 s starts the field check's quiet minute afresh | **Rejected**, and undone in `40a96bf6`. A stall of the clients alone gave the nodes up to a minute more |
| `4076bc02` | the short field check passes what is right after either quiet minute | **Rejected**, and undone in `40a96bf6`. It passed a mayday that vanished in the second minute. The short check now fails on any rule. CI does not run it, as bug 1835 would fail it by chance |
| `c0e90f04` | a roll call may await a crew that lacks a thief's order (2381) | **Rejected**, and mended in `40a96bf6`. It took the state from the read before, so a node first read at the check was excused even if every crew had the order. No history pins the mend |
| `c0e90f04` | an evacuation may cross a move that its issuer still awaits (2381) | Sound. It leans on the issuer's own reply, but errs to the safe side, and ends once the radio has had a minute's path to its unit |
| `c0e90f04` | a message need not survive on a mate's radio alone (2381) | Sound, as promise 13 names only commands and critical events. The manual should say so |
| `c0e90f04` | a sender may await retired radios for good (2381) | Sound for those who left unheard. For one last known in a serving crew it is the safe side, but the manual says that only of evacuations, and no history covers it |
| `22d26c1d` | a unit may go twice to one parent, and any post's retirement counts (2388) | Sound. A post must have asked for each, and the rule on which move wins is unchanged |
| `a498b652` | a name may count twice after a post's lost disk (1583) | **Too wide, and not mended.** It holds even if the post had long since got the enrolment back, and the bench then replaces the radio. So it can hide a replacement that fails to revoke. One such radio also doubles its whole unit's bound on capabilities. The rules at the check are unchanged |
| `c0e90f04` | no doubt of one node's own, no walk for an emptied radio, whole lists of maydays, and 24 more seeds | Stricter |
| `df1ad818` | the guard against hangs leaves out the wait for a core | Sound. The cases run in virtual time, and a loop or a deadlock still fails. No one saw the message of the failure that it is meant to end |
| `df1ad818`, `a450b451` | a test of real processes leaves the simulations, which now run at once | Sound. The file is only renamed, and any target's failure fails the stage |
| `7bae229f` | a false move must not stick | Stricter. The old test required the bug |
| `a0bb8b83` | unquoted words that begin with a name are refused | Sound. The case that it accepted could leave a crew with no order. Scripts need an upgrade step |
| `02f3f70e` | a console test waits for its page's orders | Sound. No assertion changed |
| several | the expected failures of 1583, 1703, 2015, 2033, 2035, 2037, 2040, 2043, 2065, 2075, 2217, 2245 and 2456 are plain tests | As strict or stricter. That of 2033 now has a deputy in every case, and that of 2075 needs a true clock on the machine |
| several | new fields, and more assertions | No check is lost |

The manual changed in two ways that promise less, both for [2037](bugs/2037-restored-revocation-kills-a-later-radio.md).

- A revocation no longer always shuts out an earlier radio of that name. After a restart on a slow clock, that radio works on with a doubt. The rest of the bug is called a limit, though its file names a design that would settle some cases, so it is only partly fixed.
- Promise 11 lets one more thing go by a wall clock. It should also name the age of a GPS fix, which has leaned on the machine's clock since `b864feed`.

[2372](bugs/2372-rivals-and-ids.md) is a limit, as nothing was fixed.

## Changes to existing tests after `6c00bc3d`

A model that wrote none of them read the diff, up to `b5b06156`. It ran nothing. No existing scenario file or seed changed, nor did `docs/promises.md`.

| change | verdict | why |
| --- | --- | --- |
| `deputy`: the other post must be in reach within a minute of its start, not at agreement | **rejected** | It relaxes a fault test's timing, and nothing shows that the old check blamed a right answer. Restore it, or trace the failing case and allow only the lag that it explains |
| 2370's test moves to `revoke::later_orders`, and ends once the radio is told | **rejected** | It has more cases, but the old test watched for 20 s. An order that arrives after the radio is told now passes. Watch for the whole 20 s too |
| `passes_for_earlier` issues one more old order (2360) | **rejected** | It changes the workload of both existing cases, one of them the former expected failure. Issue it only if `reuses_id` |
| known issues: the rest of 2037 is a limit | **rejected** | The proof covers only starts that no unit heard. The limit also covers a unit that heard both and is out of reach, and the bug's file names a further design that was not tried. It is partly fixed, and needs a README line and an expected failure |
| security: a post's orders name the last 32 radios, and 2370 is called fixed | **rejected** as a whole fix | The text promises more than before, and may stay. But a 33rd radio and a lower unit's order race as before, and no attempt at either has failed. It is partly fixed, and needs a README line and an expected failure |
| 2375's test accepts a `store_unchecked` gap | accepted | The bug was a missing line with no gap, and the old test also blamed a true gap. The new one sets the flag itself, but `failing_disks` shows that the daemon does |
| 2375 is partly fixed, with no expected failure | **rejected** | A read-only store still serves unchecked with no doubt, and no test shows that |
| the field check accepts an area order while a fix has stalled for 6 s (2620) | accepted | `docs/areas.md` already says so, and four cases pin what it does not excuse. A pause of 6 s excuses too |
| no alarm is owed after a unit is retired again as gone (2621) | accepted | `docs/tree.md` already says so. It needs that unit, and a post that can have heard of each move. It also counts a retirement that may not have been kept |
| a name counts twice only while its post may lack the first enrolment (2411) | accepted | Stricter, as is the bound on capabilities |
| `has_news` saturates | accepted | It only ends an overflow |
| `catalogues` finds the mayday by kind | accepted | It requires the same readings, and now the kind too |
| N9's test moves to `passing_orders` | accepted | The same 100 notices and 10 s, on 8 seeds and two targets. Crews now have two radios, and the control with no notices is gone |
| the expected failures of 1003, 2037, 2345, 2408 and 2409 are plain tests | accepted | Their cases and assertions are kept, and 2037 has more |
| `record_move` uses the new calls of the salvage | accepted | It still cuts the move short, and requires the same outcomes and lines |
| 2309's shared set-up, new fields, and new cases and assertions in existing files | accepted | No check is lost |
| messages: a retired radio stays awaited, and no radio passes on another's message | accepted | The last review asked for both, and no numbered promise changes |
| security: a revocation spares a radio from a later start (2037) | accepted | Earlier radios are still shut out. The page should add that a captured relay's unsigned answer can spare one, with a doubt |

The author's answers to those rejections:

- **`deputy`.** With the old check restored, one of the six cases fails. `ic` returns, and the pictures agree after 2.5 s by way of the divisions. The posts' own link has just opened then, and the deputy has `ic` in reach 0.4 s later.
  So the old check blamed a right answer. The test now allows 2 s from the agreement, in place of a minute from the start.
- **`later_orders`** watches for 20 s more after the radio is told, and **`passes_for_earlier`** issues its old order only if `reuses_id`.
- **2037 and 2370** have expected failures, and the limit covers only starts that no unit heard.

## Changes to existing tests after `b305e18f`

A model that wrote none of them read the diff, up to `3fdf8ecc`. It ran nothing. No existing scenario's text changed, nor did `docs/promises.md` or `audit/`.

| change | verdict | why |
| --- | --- | --- |
| the expected failures of 2622 to 2626 in `open_seeds` are deleted | **rejected** | Each played 64 seeds, so that a change of timing could not hide its bug. 2623 and 2624 now play 16, and the others one. Keep all five as plain tests on 64 |
| any receipt passes while its reader need not have heard of a theft (2626) | **rejected** | A thief's receipt must be allowed. But `heard_of` is never if the reader or the post loses a disk, even after the read, so the excuse can last a whole run. Count only disks lost before the read, and add a history that still fails |
| a stolen relay's replacement waits only with `confirm`, and 2593 is called fixed | **rejected** | `1580430.toml` failed with the wait, and that was not traced. The verb always sends `confirm` and the simulator never does, so the scenario no longer plays what operators run. Send it there and trace the failure, or list that as open |
| 2724 is called fixed | **rejected** | A crew that came back and left again can miss a warning, and is not awaited. Nothing else was tried, so it is no limit. It is partly fixed, and needs a README line and an expected failure |
| 2410 is called fixed | **rejected** | After a restart of the node, an `on shift` that has waited still overrules a later `off`. It is partly fixed, and needs the same |
| 2761 and 2765 are called fixed | **rejected** | A point placed by hand, or an alert's, can still look 10 s newer than it is, against promise 11. 2761 is partly fixed, and needs the same |
| 2221 is called fixed | **rejected** | An engine still carries a silent caller's mayday away for about 11 s, and for as long as the gateway is down. It is partly fixed, and needs the same |
| 2065 and 2590 are called fixed | accepted, if the rest is listed | Earlier attempts failed, and the loss is told. But a salvage can still drop the end of the record, which the known issues must say |
| 2701 and 2802 are called fixed | accepted, if the rest is listed | A radio that joined between two moves can get a needless evacuation, as in 2628. After a post's theft an order can overtake a revocation, as in 2370. Their README lines must say so |
| a retired radio may drop out of a cancelled roll call (2721) | accepted | It needs all three conditions, and a standing order already had that allowance. A radio that the issuer surely listed is still required on a whole roll call. No history pins what it does not excuse |
| an evacuation may follow if it was issued within 20 s after the move was saved (2628) | accepted | `docs/tree.md` already says so, and 20 s is the checker's existing bound on ages. It needs an unaware issuer that awaited the unit. The expected failure stays, on 64 seeds |
| `was_outside` is judged as outside, and the outsider's test is renamed (2309) | accepted | Those radios were under `outside`, and meet the same checks. The test's cases and counts of targets are the same. The checker can't tell the two lists apart, so only the directed tests guard this fix |
| 2375's expected failure sets the unchecked flag, and accepts its gap | accepted | It is the form that the last review accepted, and now shows only that the flag gives a gap. Real processes show that the daemon sets it, also on a read-only store |
| `deputy` allows 2 s from the agreement | accepted | The failing case is traced, and the check before `6c00bc3d` blamed a right answer. It replaces a minute from the start |
| `later_orders` watches for 20 s, and `passes_for_earlier` has its old workload | accepted | The last review asked for both |
| 2661's test of a restart accepts a null age | accepted | A null age is not fresh. The new expected failure uses the same assertion, and shows that it catches a start with no memory of the lag |
| 2410's test waits for `NOT SENT YET`, and then for the refusal | accepted | The steps and the last assertion are the same, and the words have now surely waited |
| `every_order` excuses nothing (2500) | accepted | Stricter, and it has all four plots of the deleted expected failure |
| the expected failures of 2221, 2309 and 2343 are plain tests | accepted | Their cases and assertions are kept |
| `salvage.rs` is split, `record_move` uses new calls, and set-ups are shared (2301, namesakes, the fake gpsd) | accepted | No check is lost |
| known issues: the limit of 2037 covers only starts that no unit heard | accepted | It is narrower, and the rest has an expected failure |

The answers to those rejections, by a model that wrote none of the rejected changes:

- The five scenarios of 2622 to 2626 play 64 seeds again.
- The excuse for a thief's receipt counts only the disks that were lost before the read. A history requires that the receipt is false once the reader has the news, though it has no lost disk.
- 2221, 2410, 2593, 2724 and 2765 are partly fixed, and the README lists what is left of each. The failure under 2593 is still not traced.
