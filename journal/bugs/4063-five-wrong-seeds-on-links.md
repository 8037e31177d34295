Status: partly fixed

# 4063: Five wrong results in 2,500 fresh seeds on links

## Found by
The swarm, on `99269c9f`. Each is drawn by `echelon sim --swarm-scenario SEED --audiences --extras`, and was traced on `32c7234d`.

| seed | result | at fault | state |
| --- | --- | --- | --- |
| 711945 | A strike team ends without a message that one of its radios sent to its crew | the checker | fixed |
| 711087 | A crew lists an evacuation that does not bind it | the checker | fixed |
| 712314 | Seven radios still give their maydays as stale at the check | the node | fixed |
| 710941, 711630 | Six radios doubt a cancelled order needlessly, with `maybe_unseen` | the node | open, as [1741](1741-units-keep-a-loose-date.md) |

## The message
The crew was cut off. The sender's radio was replaced a second after it spoke, and the crew lost its disk before the cut ended. So the sender and every unit had lost the message, and it stayed only on the
crew's radios, as [the manual](../../docs/messages.md#messages) says. A message is not signed, so no unit takes it from another radio.

The checker knew that rule. But it has one node for a name, and took the new radio's copy for the sender's own. It now counts that copy only if no radio has replaced the sender by then.
[A small scenario](4063-replaced-sender.toml) showed it on four seeds of four.

## The evacuation
A team's relay gave it 0.2 s before it was replaced as stolen. The crew's radios showed it, and were then all replaced. A thief's order spreads no further, so the new radios never confirmed it.
When the crew was moved, the order followed them, as it does [any radio that has not confirmed](../../docs/tree.md#evacuations-and-moved-crews). The crew listed it with the doubt `stolen_order`.

The checker took the old radios' receipts for the new ones'. It now goes by the radio that bore the name at the move. [A small scenario](4063-stolen-order-follows.toml) showed it on four seeds of four.

## The maydays
A caller left a team for a crew that was being moved out of it, and soon went on to another. That last card did not concern the old team. Its units could tell by their clocks that the caller had
joined the crew after the move, and so can't have been left behind. Its radios have no such times. They listed the mayday as stale, and asked their crews for a later card. The crews had no doubt, so they asked no one.

A unit that is asked after a caller who is not its own now passes the question up (`pass_on_question`). That also serves a unit which has lost those times in a restart.
It costs one mayday and one question on each link up, every 10 s while someone is in doubt.

## The needless doubts
A log of each hop's date showed that in both seeds a radio carried the cancelled order to another crew, which takes no age from a radio. In 710941 no fault was set, and the crew had a dated copy 0.6 s later.
That is the open part of 1741. A radio would have to wait for a date that may not come, which was tried there and taken out.

## Test
`moved_crews::an_old_team_mate_learns_where_a_caller_went_who_joined_a_crew_during_its_move`, which fails without the fix, as does the seed. `open_seeds` has the two scenarios, and
`open_a_cancelled_order_that_a_radio_has_carried_brings_no_needless_doubt`.

## Only late
Ten more seeds were late, and are not traced. Five had a bad link: 710362, 710425, 711503, 711548 and 711820. In 711548 a notice had not come by the end.
Five had none. In 711759 and 712078 a list was still partial at the check, in 711773 and 711825 a status stayed stale, and in 712017 a retired radio was late to be released.
