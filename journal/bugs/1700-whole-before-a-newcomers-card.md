Status: fixed

# 1700: A whole roll call lacked a newcomer that its crew had heard

## Found by
[The outside check](../outside-check-release.md), on nets. It was first listed under [1520](1520-roll-calls-after-moves.md) and [1550](1550-nets-that-do-not-recover.md).

## How it showed
A crew's status had a newcomer's link up for 8 s. Roll calls on the crew and above were whole meanwhile, had no one pending, and were dated after the link came up.

## Cause
A crew's answer and its watermark stood for the cards that it held. A session opens before the card comes, and on a net the card can wait for several turns.

## Fix
A radio is *unplaced* while a crew has a session with it and can't yet say where it belongs (`peer/unplaced.rs`). That is so while it
names a crew that its card does not. The crew's watermark, and its own `targets_age_ms`, stop at when it first heard such a radio. Its answer to a command waits for those that it had heard by then.

A radio that falls silent before its card has come counts for twice the time in which a link is given up, which is 20 s on a private link. If it had named this crew as its own, the crew then lists it as one that may be a target, so it is under `maybe_left` until its card comes. The crew does so for new orders too, until it restarts or has other news of the radio, or for a minute if that is of another division.
`roll_calls::lasting::a_newcomer_that_names_its_crew_and_falls_silent_before_its_card_is_named` shows the first. In 200 runs on private links, no real radio's advert came without its card.

The frame with the advert could still be lost, and a later one bring the link up. So [the hello now names the crew](../greetings.md), and after a move every frame does until one is acknowledged.

## What failed
These were weighed, and not built.

| option | why not |
| --- | --- |
| Count the radio as a member by its advert | An advert has no version, so an old disk's would move the radio back. The first frame often has no advert |
| Send the card in the handshake | Every hello would grow, most of them to spare crews, and a card can be longer than a frame |
| Hold every answer while any radio is unplaced | A stream of movers would hold it for good |
| Wait for a silent radio without end | One that drove past and was switched off would keep a crew's roll calls partial and its summaries old |

## Cost
A few bytes in each hello. A roll call stays partial until a newcomer's card has come, or for 20 s if the radio goes before that.

## Test
`roll_calls::newcomers::no_whole_roll_call_lacks_a_newcomer_whose_link_was_up_by_its_date` failed on its first seed without the fix. `a_radio_that_passes_a_crew_and_is_gone_leaves_no_roll_call_partial` guards the limit.
`a_newcomer_that_falls_silent_after_its_first_frame_is_named` was an expected failure, and `a_radio_that_changes_crews_within_its_team_and_falls_silent_after_one_frame_is_named` covers a move without a hello.
