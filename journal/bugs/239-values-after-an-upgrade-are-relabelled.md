Status: fixed

# 239: Values that were saved between an upgrade and a first link were relabelled by an edit of the catalogue

## Found by
A model testing from outside.

## How it showed
A node was upgraded while it was cut off, and saved readings. The catalogue was then edited, and the node started with no word. In the test, a wind of 80 kph became a temperature of 80 degrees.

## Cause
By the fix of 222, an earlier release's disk recorded no catalogue until it had reached `ic`, as its old values might be under another. That left the new values with none either.

## Fix
The first start records its catalogue. An edit before the node has reached `ic` converts later values by name, and leaves those of an earlier release, which are *unnamed*, in their places. A catalogue that is too short for those is refused, as before.

Until then the node keeps which starts are unnamed (`disk/old/inherited.rs`), and the wire says so with each critical event, mayday and first entry of a track. So a neighbour knows, and nothing is guessed from ages or ranks.
A hash of the catalogue would say no more than this one bit. A link comes up only between equal catalogues, and the hash of an earlier release's is just what no one has.

A card has no such bit. If an edit would change capabilities that a neighbour has brought, the node forgets them, as an old disk would have. They come again from their device, which knows whether it set them under this release.

The old values are right if the edit puts back the catalogue that they were saved under. If it departs from that one, the node can reach `ic` only if every node has had the same edit. Bug 231 has that case.

## What is left
The capabilities of another disk that a radio asks its holder about are converted by name, even if an earlier release set them. They are shown only as a question.

A disk that `ab17874` has upgraded, and that has not reached `ic` since, has no marks. Its starts are sorted once, by that build's evidence.

## What failed
The first version converted all that had come since the upgrade. A model that tested it from outside showed that this relabelled an old value which a radio had brought late.

The second kept each device's last rank at the upgrade, and took a later start for new only if it had come with an age. A radio that restarted before its crew got a value had lost that age, and the crew relabelled the value.

These were ruled out on paper.

- A mark in a start's incarnation. Old incarnations are random, so some would pass for marked.
- A bit in the card. Nodes that had and had not reached `ic` would then hold different cards of one version.
- Converting the old values too. A first start under a wrong file would then relabel them when the file was put right.
- Refusing the edit. That locks a mayday in after a first start under a wrong file, which is bug 222.

## Cost
By count, 0.07 bits for each critical event and first entry, and a byte for each item `Start`. The row `L` has 6 or 7 bytes for each start that is not as the rest of its disk, until the node has reached `ic`.

## Test
`what_is_saved_between_an_upgrade_and_a_first_link_keeps_its_names_through_an_edit` and `an_upgrade_under_a_wrong_catalogue_relabels_neither_the_old_values_nor_the_new`, in the suite `catalogues`.
For a crew, `a_crew_keeps_the_name_of_a_value_whose_radio_restarted_before_it_sent_it`, which was an expected failure, and `a_crew_keeps_the_place_of_a_value_that_an_earlier_release_saved_on_its_radio`.
Two more are for cards, and one for the row that `ab17874` left.
