Status: partly fixed

# 239: Values that were saved between an upgrade and a first link were relabelled by an edit of the catalogue

## Found by
A model testing from outside.

## How it showed
A node was upgraded while it was cut off, and saved readings. The catalogue was then edited, and the node started with no word. In the test, a wind of 80 kph became a temperature of 80 degrees.

## Cause
By the fix of 222, an earlier release's disk recorded no catalogue until it had reached `ic`, as its old values might be under another. That left the new values with none either.

## Fix
The first start records its catalogue, and how far the old values go: each device's last rank, the version of its capabilities, and the starts with an open mayday (`disk/inherited.rs`).
An edit before the first link converts the later values by name, and leaves the old ones in their places. A catalogue that is too short for the old ones is refused, as before.

The old values are right if the edit puts back the catalogue that they were saved under. If it departs from that one they are relabelled, as by an edit before the first start, which is bug 231.

## What is left
A neighbour may bring old values after the upgrade, and those have no age. So another device's values are converted only if their start has come with an age. If a radio saves a value after its upgrade, and restarts before
its crew gets it, that value keeps its place on the crew, and an edit before the crew has reached `ic` relabels it there. The crew has the same rows as if that restart had been the upgrade. Telling them apart needs a mark on the wire.

## What failed
The first version converted all that had come since the upgrade. A model that tested it from outside showed that this relabelled an old value which a radio had brought late.

These were ruled out on paper.

- Converting the old values too. A first start under a wrong file would then relabel them when the file was put right.
- Refusing the edit. That locks a mayday in after a first start under a wrong file, which is bug 222.

## Cost
A few bytes for each device in the row `L`, until the node has reached `ic`.

## Test
`what_is_saved_between_an_upgrade_and_a_first_link_keeps_its_names_through_an_edit` and `an_upgrade_under_a_wrong_catalogue_relabels_neither_the_old_values_nor_the_new`, in the suite `catalogues`.
For a crew, `a_crew_converts_only_the_values_that_it_knows_to_be_from_after_an_upgrade`. Expected to fail: `open_a_crew_keeps_the_name_of_a_value_whose_radio_restarted_before_it_sent_it`.
