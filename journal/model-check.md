# The model check of commands

## The problem

A device must apply each command once and in its issuer's order, while it moves, parts of commands overtake each other,
and any node restarts on an old or empty disk. The faults that break this take about ten steps in just the right
order, which random runs of a whole incident are unlikely to find.

## The model

`crates/crdt/tests/model` visits every state of one issuer, one relay and one device, breadth first:

    cargo test -p echelon-crdt --test model -- --nocapture

The log and its joins, `Inbox`, `Gaps`, `Issuing`, `Movers`, `Lineage`, `Card::place`, `precedence` and `obey`, `Receipts` and `IssuedAt` are the
node's own code. Catching up, who is sent what, and how a device stands by its own move are **a second, smaller writing of the
node's rules**, and must be kept in step with the node by hand. The search is a short loop of our own, so that states can
share their unchanged nodes and hashes; no library was tried.

There is no queue of messages: any header, body, cancellation, gap, sweep, card or receipt that a node holds may reach its
neighbour at any step, or be put off. A node restarts on its own disk, an empty one or a copy from any one earlier step, or
swaps between two disks. Nothing tells it which. A history that no lost disk touches holds the true order of issue, and what
the device and its user really did.

The node also makes a repeat of any command for which it finds its own receipt. The model leaves that out, so that
"once" is shown to rest on ages alone.

| promise | checked at every step | checked when the nodes have nothing left to do |
| --- | --- | --- |
| delivered | only targets get a command | every standing command that binds the device is in its inbox |
| once, in order | nothing is applied twice on any disks, after a later one, past an earlier one or after its expiry | |
| repeats | none is of what the inbox holds, needless, or ahead of one that is in reach | |
| one act | a reassign moves a listed device, unless a later one or an unheard move of its own has | the device is where the last of these put it |
| cancel wins | nothing is applied after its cancellation was seen, nor repeated while the relay has held it since the start or move | the cancellation has reached a device that had the command or was listed |
| true acknowledgments | a receipt follows an entry or a saved cancellation, and an answer a person's word | the roll call has each receipt and the last answer |
| caught up | no id is used twice | the issuer and the relay have every standing command that any node has |

## The searches

All faults together are too many states, so each search allows a few. Counts are upper limits within one run. A restart is
on any disk unless the row says otherwise. A spoilt age is 20 s early, loose or unknown.

| search | allows | states | transitions |
| --- | --- | ---: | ---: |
| `CALM` | 3 commands; a cancellation, an expiry and a sweep. No repeat may occur | 88,090 | 248,613 |
| `MOVES` | 3 commands (crew, device, reassign); 2 moves, one crew being outside the issuer | 446,179 | 1,564,331 |
| `GAPS` | 4 commands, to all or to two other crews; a move | 115,649 | 461,343 |
| `CANCELLATIONS` | 3 commands; a cancellation; a move | 165,634 | 552,067 |
| `ROLL_CALLS` | 1 command, with its targets listed; a cancellation; 2 moves; the device restarts | 232,618 | 873,843 |
| `RETURNS` | 1 command; a cancellation; 3 moves; the device restarts | 307,562 | 997,617 |
| `EXPIRIES` | 2 commands that may expire; a spoilt age; the device restarts | 168,814 | 696,395 |
| `EXPIRIES_AND_LOSSES` | 1 command that expires; all three nodes restart | 263,290 | 1,165,871 |
| `RESTARTS` | 3 commands; the issuer and the device restart on their own disks | 589,278 | 3,251,739 |
| `OUTAGES` | 3 commands; twice one is out of reach; the issuer restarts on its own disk | 84,824 | 362,746 |
| `ISSUER_LOSS` | 3 commands; the issuer restarts | 43,255 | 195,503 |
| `ISSUER_LOSSES` | 2 commands; the issuer restarts twice | 15,913 | 65,270 |
| `RELAY_LOSSES` | 2 commands; a cancellation; the relay restarts twice | 310,999 | 2,243,312 |
| `DEVICE_LOSS` | 2 commands (crew, reassign); a cancellation; a move; the device restarts | 828,551 | 3,621,965 |
| `DEVICE_LOSSES` | 2 commands; a spoilt age; the device restarts twice | 101,195 | 652,375 |
| `BOTH_LOSE` | 2 commands; the issuer and the device restart | 100,417 | 487,300 |
| `LOWER_LOSE` | 2 commands; the relay and the device restart | 630,405 | 4,288,552 |
| `ALL_LOSE` | 1 command; a cancellation; all three nodes restart | 217,282 | 1,176,717 |
| `HASTE` | 2 commands 10 s apart; 2 empty disks at the issuer; a spoilt age | 15,067 | 53,326 |
| `ANSWERS` | 1 command; 4 answers; the device restarts twice | 29,046 | 139,281 |
| `REASSIGNMENTS` | 3 reassigns (device, crew, all); a move | 87,241 | 258,001 |
| `FOLLOWING` | 3 commands, to all or reassigning the crew; a cancellation | 126,978 | 484,909 |
| `OVERTAKING` | 2 reassigns; one out of reach; a spoilt age; the device restarts on its own or an empty disk | 288,603 | 1,376,109 |
| `RIVALS` | 2 reassigns; the issuer and the device restart on their own or empty disks | 682,601 | 3,166,685 |
| `CREW_RIVALS` | 2 reassigns of one crew; the issuer restarts | 30,808 | 108,283 |
| `UNDATED_RIVALS` | 2 reassigns; a spoilt age; the issuer restarts on an empty disk | 62,747 | 213,000 |
| `THREE_RIVALS` | 3 reassigns; the issuer restarts on an empty disk | 449,671 | 1,674,652 |
| `LOST_MOVES` | 1 reassign; 2 moves; the device restarts twice | 295,815 | 1,169,704 |
| `LOST_CARDS` | 1 reassign; 2 moves; the relay and the device restart on empty disks | 313,044 | 1,439,286 |
| `THREE_UNDATED_RIVALS` | 3 reassigns, each to another crew; a spoilt age; the issuer restarts on an empty disk | 590,821 | 2,480,405 |
| `MOVES_MADE_AGAIN` | 1 reassign; 2 moves to one crew; the relay restarts, and the device twice, on their own or empty disks | 1,272,113 | 6,198,670 |
| `FORKS` | 3 moves; the device restarts 3 times | 76,179 | 264,091 |
| `SWEEPS` | 3 commands; a cancellation; a sweep; a move | 150,766 | 524,298 |
| `SWEEPS_AND_RESTARTS` | 3 commands; a cancellation; a sweep; the issuer restarts on its own disk | 423,756 | 2,105,083 |
| `SWEEPS_AND_ISSUER_LOSS` | 2 commands; a cancellation; a sweep; the issuer restarts | 50,143 | 186,991 |
| `SWEEPS_AND_RELAY_LOSS` | likewise, with the relay | 69,405 | 349,502 |
| `SWEEPS_AND_DEVICE_LOSS` | likewise, with the device | 19,798 | 77,823 |

That is 9.7 million states, in 315 s on two threads of a busy virtual machine. States are told
apart by a 64-bit hash.

## That it can fail

The test itself plants 35 mistakes in the use of the types, and requires the right promise to break:

| planted | found as | steps |
| --- | --- | ---: |
| `NamesStreamsFromDisk` | `IdUsedTwice` | 3 |
| `OpensStreamsAfterNothing` | `PassedAnEarlierOne` | 6 |
| `NeverSaysLost` | `NeverEntered` | 6 |
| `TakesOutOfReachForLost` | `PassedAnEarlierOne` | 7 |
| `NeverWaits` | `NeedlessRepeat` | 5 |
| `TrustsItsDisk` | `AppliedTwice` | 6 |
| `ForgetsItsInbox` | `RepeatedWhatTheInboxHolds` | 7 |
| `DoubtsAllAfterARestart` | `NeedlessRepeat` | 6 |
| `TrustsTimesOnItsDisk` | `AppliedTwice` | 8 |
| `TakesALooseAgeForAClose` | `AppliedAfterItsExpiry` | 5 |
| `ShowsWhatItsDiskHolds` | `EnteredAfterItsEnd` | 5 |
| `ShowsAtOnceAfterAMove` | `EnteredAfterItsEnd` | 6 |
| `CancellationsStayInTheUnit` | `CancellationDidNotFollow` | 7 |
| `CancellationsSkipTheListed` | `CancellationDidNotFollow` | 5 |
| `ConfirmsOnArrival` | `FalseReceipt` | 3 |
| `ConfirmsAnEndUnseen` | `FalseReceipt` | 3 |
| `ForgetsItsAnswer` | `RollCallIsBehind` | 10 |
| `ReassignmentsAlwaysMove` | `UndidAnOwnMove` | 5 |
| `RepeatsNeverMove` | `DidNotMove` | 4 |
| `ListsEveryone` | `NotATarget` | 5 |
| `OwnMovesTakeOneStep` | `UndidAnOwnMove` | 4 |
| `IgnoresAgesOfReassignments` | `DidNotMove` | 9 |
| `ForgetsWhenItWasReassigned` | `UndidALaterReassignment` | 9 |
| `IgnoresEarlierReassignments` | `DidNotMove` | 9 |
| `ForgetsItsOwnMove` | `EndedInTheWrongCrew` | 7 |
| `StandsByAnEarlierStartsMove` | `DidNotMove` | 9 |
| `TakesOneMoveForAnother` | `UndidAnOwnMove` | 11 |
| `TakesAnyHigherCard` | `EndedInTheWrongCrew` | 7 |
| `TakesAHigherVersionForALater` | `UndidALaterReassignment` | 11 |
| `ObeysWhatFollowsALostMove` | `UndidAnOwnMove` | 11 |
| `SendsNoGaps` | `NeverEntered` | 5 |
| `TrustsGapsAnywhere` | `PassedAnEarlierOne` | 8 |
| `SweepsWhatOrdersStreams` | `PassedAnEarlierOne` | 11 |
| `IgnoresSweeps` | `NeverEntered` | 6 |
| `ForgetsAllThatIsSwept` | `AppliedAfterALaterOne` | 13 |

## What it has found

| fault | what mends it |
| --- | --- |
| A device joined a crew and applied a body that it still held for it, whose cancellation had not followed it. | Such bodies wait until a neighbour confirms them. |
| A command was applied, cancelled and swept. An older one from the issuer's lost disk was then applied after it. | The inbox keeps each stream's last swept entry. |
| The receipt for the later of two rival reassigns outlived the device's disk, and its card did not. The earlier one then won. | Ages decide between equal versions, whatever the receipts say. |
| A device on an old disk counted a move as its lost disk had, so a reassign that had heard only of the lost move undid it. | The count of a move also tells the crew, and a device that has moved ignores orders with a higher count. |
| A device and its crew both lost a move. The device took its true card for a lie, and wrote itself back. | It refutes a card only once every unit above is heard, and never one with its own tag. |
| A disk that was copied after a move and before catching up asserted that move at its next start, and so undid later ones. | Such a move leaps in version, and no later start stands by it. |

Reading the node beside the model found two more. A gap dropped its lowest runs beyond 128, which were the ones asked for, so
after 150 commands that alternated with others' a restarted device could wait for ever. The model's streams are far too short to
show that, and `crates/crdt/tests/gaps.rs` now covers it. And a crew's later reassign did not bind a device that an earlier one
had taken out of the crew.

## Where the checks allow less than a strict reading

- A command may be applied past one from an earlier start that its issuer has lost.
- A command that is swept at its issuer may still reach a device as a repeat, from a relay that has missed its end.
- Later commands don't wait for a crew's reassign that follows a device out of the crew. A gap or a bare header can hide
  it, and it then enters as a repeat.
- Of two reassigns that have not heard of each other, the device may stay with the earlier if the age of one is not closely known. It must then ask its holder.
- The own moves of two disks that never heard of each other may win either way once the later disk is lost. [unordered-moves.md](unordered-moves.md) has why.
- A move that is made again after a lost disk leaves the same crew and version, so a reassign that is issued after it may take it as heard.
- A spoilt age excuses a repeat.
- An answer may lose to a lost disk's if the device restarts again before it has caught up. Both were a person's.

## Not covered

- The node's own code: outboxes, digests, routing, batches and the order of writes to disk. Catching up is one step.
- Deadlines. Delivery is shown to happen, not to happen within 60 s.
- More than one device, issuer or relay. An issuer that has lost its disk stands in for a second one.
- Moves inside one strike team, a relay that holds only a gap, and replaced radios.
- A command that is only said to have expired, an fsync that a stop cuts short, and the doubts that replies give.
- Clocks that drift, and the undoing of an expiry when a better time is learned.
- Signatures, lying nodes and the refuting of their cards, the roll call's "left", and a device's question to other crews.
