# The TAK gateway

No handset was at hand. The formats come from ATAK-CIV's source (`ChatMessageParser`, `GeoChatService`,
`EmergencyManager`, `EmergencyAlertReceiver`, `streamingsocketmanagement.cpp`) and from other servers' data packages.
They are tested against `pytak`, and the certificates also with `openssl` and `keytool`. Only the chosen options below
were built; the others were ruled out by argument.

[The finer rules](tak-rules.md) has the cases that the manual leaves out.

## A process of its own, with nothing on disk

The node has 4 MiB and must not stall, and a gateway parses strangers' XML and TLS. As a client of the API it can do
nothing that the token does not allow, and costs a node that has none only the code's relocations (under 100 KiB).

It keeps no state of its own, because a second store could disagree with the node's:

- **Which alert is open.** ATAK's cancel has only the alert's uid, and the next alert has the same one. An idempotency
  key made from the uid would swallow the second emergency. So a hash of the uid ends the mayday's text, and the node's
  list of open maydays says whether an alert is a repeat, across restarts of either process. It is a hash because the
  uid may be a phone number.
- **A beacon that outlives its clearing** raises a new mayday. Ignoring it would be quieter, but ATAK's cancel may be
  lost with a connection, and then a real second emergency looks the same.
- **Which orders stand** comes from the inbox and the node's list. Entries from before the gateway's start wait until
  the node is ready, since an old disk may hold an evacuation that was cancelled since. They don't wait for a current
  picture, which a cut-off node never has: they go out with a line that says what the node can't know.

## State, not queues

Each connection compares what it has sent with the latest state, so a slow one holds nothing but a place in a walk
through the markers. Orders and maydays go between batches of 20 markers, and the socket's send buffer is 32 KiB, since
whatever the kernel holds is ahead of them. With 40,000 markers and a handset that had stopped reading, an order came
after 422 of them, most in the handset's own 64 KiB buffer. The gateway peaked at 20 MiB resident
(`interop/test_tak_limits.py`, against a stand-in for the API).

With a handset reporting every second for 90 s, a device's node used 0.10% of a core and 1.2 MiB of private memory, and
its gateway 0.06% and 2.0 MiB. That was on a machine with a load average over 100, where the nodes share the program's
pages. Alone on a radio those pages count too: 14 MiB were resident in all, which the kernel can drop. Serving
`/openapi.json` once added 1.0 MiB of dirty memory to the node.

## Answers need a number

ATAK's read receipt is sent by the app, so it is nobody's answer. A bare "accept" is not enough either: the order that
someone is answering may be cancelled, and another arrive, while they type. Counting orders 1, 2, 3 would give a number
to a different order after a lost disk, with the old chats still on the screen. Four digits of a hash of the id don't
change. Two orders in 9,000 share them, and then the gateway asks for the whole id.

The notice of a cancellation leaves out the order's text and lists what still stands. A new handset gets recent ones
too, and "CANCELLED: leave by the south road" could be read as being about today's evacuation.

## What ATAK's source changed

- It takes a chat's message id and sender from the parts of the uid between dots. Order ids have dots, so both are hashes.
- It files a direct chat under the sender's contact, and for an unknown sender guesses an address on port 4242 that
  leads nowhere. So the gateway first sends itself as a contact, with no fix.
- Its list of alerts loses one only by a cancel or by hand, not when it goes stale. So a handset that connects is sent
  the cancels that it may have missed.
- It splits the stream at `</event>`, which is one more reason never to write CDATA.

## Clocks

Staleness is judged on the handset, and a radio may boot in 1970: every marker would be stale on arrival. So times go
out by the handset's clock, taken from its own events. The gateway follows that clock backwards too, so a wrong
timestamp locks no one out. Certificates run from 1970 to 4096 for the
same reason, and are revoked by removing a file.

## Carried, or told

The first gateway picked out the events that it knew and ignored the rest. Outside checks then found CASEVACs, markers,
remarks and whole emergencies vanishing with no word to anyone. Adding those types one by one would have left the next
one silent. So the default was turned round: the framer gives out every byte in some frame, the reader turns every frame
into a message, and the only silent ones are a short list that apps send by themselves.

- **Markers and CASEVACs are critical events with their point in the text.** An event's position moves its device, so a
  casualty's point would have moved the medic. A CASEVAC is not a mayday, because a mayday is drawn at its caller. No link
  may drop a critical event, so markers are limited to 20 a minute, and sensors' tracks are refused.
- **One queue holds all writes but positions.** Before, an answer was awaited in the read loop, ahead of any 911, and a
  cancel that the node refused stayed at the head of the queue for ever. Now a write waits only for those about the same
  alert, order or marker.
- **A full gateway drops a connection, and never refuses one.** A limit for each uid would not stop a storm with no uid or
  with many. Closing a uid's older connection at once would set two apps with one uid knocking each other off.

### An open comment

ATAK splits a stream at every `</event>`. That never loses the next event, but it turns a 911 quoted in a chat's CDATA into
an alarm. Honouring quotes, as the first gateway did, loses everything after one that never closes. The framer now honours
a quote until there is evidence against it: 3 s or 64 KiB have passed with events inside it, the stream has ended, or its
closing mark falls inside a later event's details. The last is needed for remarks such as "go --> north", which close an
earlier event's comment and leave well-formed XML. Where the two can't be told apart, a false alarm is preferred.

### Which fixes are new

The first rule took `how="h-e"` for a point placed by hand. But handsets send that with `geopointsrc="GPS"` while their
receivers work, and `CotMapComponent.getSelfEvent` also switches from `m-g` to `h-e` when the fix times out, keeping the last point. No single
report tells those apart, and only the change does. So the gateway remembers each uid's last report, across connections.

A late report and a clock that is behind also look alike in one event. Trusting the handset passed a backlog off as new,
and trusting the radio would lock out a handset for good. A clock keeps its distance as real time passes, and a backlog
does not, so the second event decides.

### More from ATAK's source

- `MarkerImporter` and `CotMarkerRefresher` grey a marker 1.5 × (`stale` − `start`) after it arrives. The gateway sent an
  old fix with its true `start` and a `stale` of just now, so a fix of 30 minutes ago stayed bright for 45 more.
- `EmergencyManager` dispatches an alert once, although the method is called `initiateRepeat`. The gateway can't recover
  one that was never sent. It used to keep its port closed until its node answered, which lost exactly those.
- `EmergencyType` includes `b-a-g`, outside the `b-a-o` types.
- `NetConnectString` splits at every colon, as `pytak` does, so no spelling of an IPv6 address works.

iTAK's source is not public. The `qrtak` project's notes say that it needs the files at the top of the zip, with the
preferences still pointing into `cert/`. The iTAK package of `python-tak-rmapi` has them there, and keeps
`MANIFEST/manifest.xml`. One package of that shape now serves all apps.

## Checking the OpenAPI document

schemathesis 4.32 made about 1,400 calls each to `ic` and to a device, all but the stream, before the console's calls were
added. There was no crash, and no reply outside the document. It flagged 17 disagreements about what is refused:

| it flagged | what was done |
| --- | --- |
| an empty parameter is taken as left out | the document now says `allowEmptyValue` |
| text that is too long gets 413, not 400 | as documented |
| `4294967295.0` is refused as an integer | left: the message is clear |
| made-up cursors, readings and capabilities are refused | no schema can list them |

schemars leaves out the `type` that serde adds to a tagged struct, so GeoJSON's is added by hand. `promtool check metrics`
objected to `summary` in a metric's name, which was changed.
