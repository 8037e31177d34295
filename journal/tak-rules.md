# The TAK gateway's finer rules

[The manual](../docs/tak.md) had grown to 3,460 words, as each fix added its case. It now says what a firefighter or an integrator needs. These are the cases
that it left out, with their reasons, as they stood then. [The gateway](tak.md) has the design, and `bugs/` the fault behind each rule.

## The order of a handset's events

A handset's own order of events holds across its connections. A cancel or an answer that arrives after a newer emergency or
answer is refused in chat. The events' dates decide, and without dates, or if the clock was set back, the newer connection wins. An emergency
is raised however late it comes.

Chats come from the contact `Echelon NODE`. A handset that has not named itself gets them in All Chat Rooms.

One of a gateway's own alerts or chats that is sent back is refused. An emergency in TAK's protobuf is raised as a damaged one. A CASEVAC or marker that is sent again unchanged
is saved once, or again if the node has lost it. A CASEVAC with an `emergency` detail is a mayday as well.

## Emergencies

A cancel clears no mayday that was raised after it came, and it waits for a radio that has yet to get the mayday back after losing its disk.

If the radio loses a mayday with its disk, the chat says `LOST`, and the gateway raises the alert again, with the same words. It does so once the radio has caught up,
or has had a unit in reach for 30 s, and has neither the mayday nor its clearing. If the alert has had newer words since, those are then raised again too, so that they stay the newest.

An alert that is sent again opens no second mayday, unless one of these holds. When in doubt, the gateway raises the call.

| The alert opens another mayday if | Because |
| --- | --- |
| its words are not those of its newest mayday, or that was cleared or cancelled | it is a new call. Leaving out the remarks is no change, as long as the alert has had only one mayday |
| its point goes in the text, and has moved by about 50 m | only a new text can carry the place |
| the radio has lost contact with a unit above it, or has left its crew, since the first was saved | that unit may have cleared the first. This costs one mayday for each outage or move |
| the node has restarted since then, and has not caught up | its disk may be an old one |
| the first is of a radio that this one replaces | that one no longer follows its caller |
| a clearing arrives later that was made before the alert was sent, or that can't be dated against it, as after a reboot | command has not heard this call. The gateway watches for that for as long as the first is open |

An emergency that is cut short, too long or malformed is raised from what can be read, and the chat says that it was
damaged. If it had only stalled, it is raised again when it is whole, and one cancel clears both. A broken event costs only itself. If it leaves a comment or CDATA section open, those after it wait 3 s at most.

The alert's point becomes the mayday's position. It goes in the text instead, as `Was at ...`, if it is an old or lost
fix, is another handset's or a casualty's, or has waited over 15 s for the node. A late date alone does not count against a handset that
has given no fix yet, since its clock may be wrong.

A mayday counts as cleared only if the node holds its clearing. If it leaves the node's view, as when its caller leaves the unit, the alert stays on the
map with no cancel, and the chat says that it is no longer followed. A node of the release before this one can't always show the clearing of another device's mayday, which then ends in the same way.

## Orders

Orders go out in the inbox's order. Those that were there before the gateway started are sent once the node is ready, or ahead of
a new one, and can be answered meanwhile. An order from the node's disk says that the node would not know of a cancellation, for as long
as that is so. An evacuation that a failing disk keeps out of the inbox for 45 s goes out as a repeat.

A unit has no inbox, so its gateway sends each order as it arrives. If a later one of the same issuer came first, the `REPEAT` line names that one.
If the node can't tell which of two is the later, the line says that the order may be out of order. A handset that connects gets each issuer's orders oldest first.
The orders to the unit's parts are not sent, and the chat says so when it knows of no standing order.

When an order is cancelled or expires, a second chat says so and lists what still stands. An end can overtake the order that replaces it, so if
nothing else stands, that chat says that a new one may be on its way. The gateway never gives an all-clear, since a queue can hold an order back for any time.
It says that the radio may have missed an order, unless the node answers, has caught up and reaches every unit above it. A node forgets an order an hour after its end, and gets none that has ended back onto
an empty disk. If one that has caught up and reaches command no longer holds an order, the chat says `ENDED`, and that it did not see how.
If the node lacks an order and can't tell why, the order goes out with a line that says so.

## Positions

| The report | Counts |
| --- | --- |
| from a receiver: `how="m-..."`, or `how="h-..."` with `geopointsrc="GPS"` | unless it has the same point and `start` as the last |
| one that changes from `m-...` to `h-...` with `geopointsrc="GPS"`, which is how ATAK reports a lost fix | not until the point moves again |
| placed by hand | when the point is new. A repeat of it is weighed against the node's position, as the next table shows |
| 0,0, simulated, predicted, or not yet placed (`h-g-i-g-o`) | no |
| stale, over 10 s old, or older than the last fix | no |

A handset keeps repeating a point that was placed by hand. The gateway weighs it until the node has saved it, and again after each start of the node:

| The node's position | The point is saved |
| --- | --- |
| is that point, or is surely later | no |
| is surely earlier | yes |
| can't be put in order with it | only if the node never had it, and either the handset is the caller or the radio has no mayday open |
| is missing | if the node never had it, if the handset is the caller, or once the node has been caught up for 60 s |

Where the point is withheld in doubt, the chat says `Place yourself again`.

Decimal commas are read as points, and a date with no zone as UTC. A handset whose clock is behind loses reports until two events show that its clock is
running, or for 30 s if they could be a backlog. ATAK's reports look alike with and without a fix if the gateway has never seen that handset send `m-...`, and
then they count.

If several handsets share a device, the first with a fix gives its position, and the others are told. Another takes over only with a new fix, once the
first has lost its own, has left, or stands where a hand put it.

The first handset that raises an emergency takes over, and keeps the place while its mayday is open, even with no fix or no connection. If it leaves
without having named itself, the mayday stays at its last point until the same alert comes again. The handsets are told that.

A mayday that is raised on the radio's own page or API keeps the place with the handset that has it, unless that one has left and had been silent for over a minute before the call.
If no handset has the place, a mayday that was raised with a position keeps it from all of them. Any other handset's alert is then a second caller's.

A second caller's alert, or one that is passed on, gives no one the place. Its mayday ends in `Is at 39.10000, -120.90000 [not followed]`, or `Was at ...`, and every node
draws it at that point. The same alert from 50 m away opens another mayday, up to eight. Once its caller can have the place, its next alert opens a mayday that is followed.

An alert with no point, or with only a `Was at ...`, is drawn where the radio last was, unless another handset gave that position. Its mayday then has no position, and ends in `Radio at 39.10000, -120.90000 [no fix yet]`,
which says where to start looking. It is followed from the caller's first fix. A second caller's ends in `[no fix]`, and is not followed.

## The memory

`memory-PORT.json`, in the folder of its certificates, has the writes that wait, the maydays and orders that it knows, and what each
handset has yet to be told. An end counts as told once the handset has been heard 3 s after it, so one may come twice, with the same
message id. An answer in the file may be older than the radio's own, so it is refused in chat if the other answer stands. But an `UNABLE` replaces an `ACCEPT` that stood
when it was given, unless the holder is known to have answered at the node since. An `ACCEPT` waits until the radio has caught up.

The file is of one node. If another node answers, or the gateway starts with another token, it drops the first one's orders, maydays and waiting answers, and tells
the handsets. Emergencies and reports that wait go to the new node. A radio that is replaced while the gateway runs inherits all of it.

Nothing waits more than half a second for that file.
