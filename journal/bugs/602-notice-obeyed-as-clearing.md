Status: fixed

# A notice's text was obeyed as a clearing

## Found by
A model testing from outside, on real processes.

## How it showed
A reply of "Mayday ID is cleared. Is that right?" closed a real mayday. "Mayday 14.30 is cleared. Resume work" was taken to clear one too.

## Cause
Release 0.2 cleared a mayday with a plain notice of those words, and nothing told a new notice from an old one. The id was also read loosely.

## Fix
A new notice whose text would read so is signed as another action, `LiteralNotice`, which clients see as a notice. An id counts only as a node spells it,
and only for a device. A notice of those exact words that `5f514d1` issued can't be told from one of 0.2, and still clears.

## What failed
- Changing or refusing the text. Users' text stays text.
- Trusting only the notices that were on the disk at the upgrade. A node with an empty disk would list the old maydays again.
- Giving such a notice an expiry, which old clearings lack. It would be a repeat wherever its age is in doubt.

## Cost
One more variant in wire 4 and records 3. Other notices keep their bytes.

## Test
`old_clearings::a_new_notice_clears_nothing_whatever_it_says`, and "a notice in the words of a clearing clears nothing" in `writes.test.js`.
