# The journal

Each entry is one decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry tells of its own
time, so the code and the [manual](../README.md#docs) may have moved on. [bugs/](bugs/) has a file for each bug, whose first line is its state.

Start with [the design](design.md), [applied only on proof](safe-rule.md) and [stale answers](stale.md).

## The whole

- [The design, and the arithmetic behind it](design.md)
- [Where the time of an evacuation goes, at full size](where-the-time-goes.md), with [every table](where-the-time-goes-tables.md)
- [Splitting the node into parts](parts.md)
- [What a node may know of the tree](topology.md)
- [Formats that change apart](formats.md)
- [Libraries](libraries.md)
- [Every fixed cap, and what happens past it](caps.md)
- [A fresh reading](reading.md)
- [What using it found that the tests had not](first-use.md)
- [One way to say a doubt](doubts.md)
- [A manual that a newcomer can read](manual.md), and [where its facts went](manual-facts.md)
- [The tree as a value, and invariants that are checked](tree-as-a-value.md)

## Orders and roll calls

- [Applied only on proof](safe-rule.md)
- [Command order across moves](command-order.md)
- [Commands for others](gaps.md)
- [Commands that a move leaves behind](strays.md)
- [Reassignments and roll calls](reassignments.md)
- [Moves, capabilities and leavers that versions can't order](unordered-moves.md)
- [One answer to "where could this concern someone?"](ground.md)
- [One gate for a crew's word](one-gate.md)
- [The model check of commands](model-check.md)
- [Compaction](compaction.md)
- [A roll call is evidence](roll-calls.md)
- [Departures, and moves that are kept](departure-records.md)
- [Whom an evacuation follows](departures.md)
- [Radios that a departure leaves out](unheard-radios.md)
- [Tracing the last wrong answers](last-wrong-answers.md)
- [Orders to a list or an area](areas.md)
- [Who is safe](who-is-safe.md)
- [False "safe", leaders' turns and crossed routes](false-safe.md)
- [Changing an evacuation's route](changed-routes.md)
- [An evacuation is one thing](one-evacuation.md)
- [How an answer that has waited is put in order](conditional-answers.md)
- [Leaders on foot](leaders.md)
- [A leader's request is the leader's](a-leaders-request.md)

## Maydays and events

- [A mayday is a record of its own](maydays.md)
- [Critical events in floods, on failing disks, and through many starts](critical-events.md)
- [Custody](custody.md)
- [The main job on private links, on bad days](bad-days.md)
- [The replicator in parts](replicator-parts.md)
- [Readings on a saturated uplink](readings.md)
- [Values that can't be true, and readers that don't read](values.md)
- [Summaries](summaries.md)
- [Messages, reasons and crew-mates](messages.md)
- [Messages that follow a moved crew](messages-follow-departures.md)
- [Replies that name a hosted unit](hosted-names.md)

## Routes and links

- [Few copies while a link catches up](copies-while-catching-up.md)
- [Real backhaul](backhaul.md)
- [Detours](detours.md)
- [Found ways: a unit that is cut off looks for any relay](found-ways.md)
- [Repeaters: as units, on a crew's channel, and `via`](repeaters.md)
- [Presence](presence.md)
- [Links that are slow, shared or nearly useless](links.md)
- [One estimate of a link, and what a lossy link sends](link-estimate.md)
- [Handshakes that can't be replayed away, and links that say why they fail](handshakes.md)
- [A link knows whom it is talking to from its first frame](greetings.md)
- [The radio decides when, and the node decides what](radio-and-node.md)
- [DNS names as addresses](dns-names.md)

## Restarts and disks

- [Day 120](day-120.md)
- [Lists of those who have gone](lists-of-the-gone.md)
- [Incarnations](incarnations.md)
- [Stale answers](stale.md)
- [Resync](resync.md)
- [The minute after a team returns](returns.md)
- [Floods and refills on slow links](bulk.md)
- [The store](store.md)
- [A salvage reads the damaged store where it lies](salvage-in-place.md)
- [Comparing a track that never holds still](tracks-in-comparisons.md)
- [The comparison as a state machine](comparison-as-a-machine.md)
- [A roll call that waits only for what it needs](muster.md)
- [The record of who was told what](the-record.md)
- [Catching up on all tiers at once](catching-up-at-once.md)
- [Cursors against the comparison](cursors.md)

## Rosters and clients

- [Off shift](off-shift.md)
- [Rosters and real names](roster.md)
- [Enrolment and revocation](enrolment.md)
- [The console](console.md)
- [Keeping what is new in view](console-layout.md)
- [A fix keeps its source and its bounds](fixes.md)
- [The TAK gateway](tak.md)
- [The TAK gateway's finer rules](tak-rules.md)
- [Areas, terrain and wall maps in the console](console-areas.md)
- [A page built round those who are not safe](not-safe-page.md)
- [An alarm that is heard](alarm.md)
- [Faults before the shift](health.md)
- [Published zones as areas](published-areas.md)
- [A feed repeats what stands](feeds.md)
- [A device's own fixes, from gpsd](gps.md)

## Speed

- [The release beside two earlier versions](release-timing.md)
- [Figures of earlier builds](earlier-figures.md)
- [The bad days and the season, before the release](release-simulations.md)
- [The baseline](baseline.md)
- [The speed of an order](orders.md)
- [What the safe rule and maydays cost in speed](safe-rule-speed.md)
- [What the fixes since `5f514d1` cost together](cost-of-the-fixes.md)
- [Reads of 40,000 devices](large-reads.md)
- [Real processes against the simulator](real-processes.md)
- [Beside other systems](peers.md)
- [Scale: 44,821 nodes in one process, then ten times that](scale.md)

## A tree that changes

- [The tree as signed records](tree-as-records.md)
- [A second command post](deputy.md)
- [Replacing a relay](new-relays.md)
- [The day's roster](the-days-roster.md)
- [Single resources](single-resources.md)
- [A stolen command post](stolen-posts.md)
- [Void records stay](void-records.md)

## Shared channels

- [Joining a net, and coming back to its head](net-joins.md)
- [A crew that returns to its net](net-rejoin.md)
- [Why a division on nets was slow to start](net-start.md)
- [The shared medium, and judging runs on it](medium.md)
- [Taking turns on a shared net](nets.md)
- [KISS modems](kiss.md)
- [The modems of LoRa boards](lora-modems.md)
- [Nets between real processes, and the peer on them](net-emulator.md)
- [Turns and broadcasts on a net](turns.md)
- [One roll call for a net](net-roll-call.md)
- [Timers on a net](net-timers.md)
- [The swarm on nets, and the limit on a round](net-swarm.md)
- [Where a net's air goes](net-air.md)
- [Why a busy net did not recover](net-overload.md)
- [The checks on nets](net-checks.md)

## The test bench

- [Judging replies that claim to be whole](judging-wholeness.md)
- [A second reading of ten loosenings](loosenings-review.md)
- [A console test read the page before it was drawn](console-test-read-before-the-frame.md)
- [The outside check of the release](outside-check-release.md)
- [The field check](outside-check-field.md)
- [The outside check of departures](outside-check-departures.md)
- [The outside check of void records and fixes](outside-check-void-records-and-fixes.md)
- [The outside check of safety, routes and leaders](outside-check-safety.md)
- [The outside check of reach](outside-check-reach.md)
- [The final check](final-check.md)
- [Finding a test that failed once](slow-disk-tests.md)
- [What the code assumes of other programs](outside-assumptions.md)
- [What a swarm seed costs](cheaper-seeds.md)
- [The simulator](simulator.md)
- [The checker: judge with hindsight, keep it compact](checker.md)
- [The radio emulator, and starting thousands of processes](emulator.md)
- [One incident on many machines](hosts.md)
- [The swarm's gate](swarm-gate.md)
- [Fresh seeds with every option](swarm-with-every-option.md)
- [Five untraced results](untraced-seeds.md)
- [Judging evacuations that follow a moved crew](judging-departures.md)
- [The outside check](audit.md)
- [A review of the tests that changed with the safe rule](test-review.md)
- [A review of the tests that changed with departures, void records and fixes](review-of-the-three-designs.md)
- [A review of the tests that changed with nets' roll calls, safety, routes and leaders](review-of-nets-safety-and-leaders.md)
- [Testing bridges, repeaters and strays](reach-bench.md)
- [A review of the tests that changed with repeaters, found ways and crew-mates](review-of-reach.md)
- [A review of the tests that changed with revocation lists, unheard radios and the shorter manual](review-of-the-proof.md)
- [A review of the tests that changed with evacuations, leaders and CI](review-of-evacuations-and-ci.md)
- [Running the checks side by side](ci.md)
- [Every short story of an evacuation](short-stories.md)
- [Panics that rest on a size](panics.md)
- [What departures, void records and the sources of fixes cost](cost-of-the-three-designs.md)
- [A quicker loop from an edit to a test, and a quicker simulator](test-loop.md)
- [A test bench for a tree that changes](changing-tree-bench.md)
- [Each excuse of the judges needs a cause](excuses-need-causes.md)
- [Slack for the scenarios that pass by a hair](slack.md)
- [A newcomer's first turns](net-openings.md)
- [One transfer for all who are behind](net-transfers.md)
- [A comparison on a net takes one round trip](net-lists.md)
- [Reaching a radio through its crew-mates](crew-mates.md)
- [What goes last on a net](net-spare-air.md)
- [Air by deadline on slow and crowded nets](net-deadlines.md)
- [The promises that were weakened, and whether they can hold again](weakened-promises.md)
- [Four promises about keys that were weakened](weakened-promises-on-keys.md)
- [An order carries the revocations that its sender knew](orders-and-revocations.md)
- [Giving up a move that has lost](lost-moves.md)
- [Gaps in reaching people](gaps-in-reach.md)
- [Fresh seeds on links](fresh-seeds-on-links.md)
- [Everything at once, at full size](together.md)
