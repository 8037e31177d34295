Status: fixed

# 110: A late frame garbled long telemetry

## Found by

A model testing from outside.

## How it showed

With 32 fine readings and one packet in ten delayed by up to 3 s, `ic` showed readings and positions that no one had saved, and once counted 4,294,967,711 events.

## Cause

Each entry is coded against the last that the peer acknowledged, and the receiver uses frame numbers to refuse one that has been overtaken. An entry that came in pieces
had no number. So an earlier frame, which the sender had given up, could arrive after it and replace the base.

## Fix

An entry in pieces takes the number of the frame that completed it. The sender has given up every earlier entry before it cuts the pieces, and sends no later one until all
are acknowledged, so that number lies between the two.

## What failed

A checksum of the base in each entry would catch any such slip, but would cost more than a usual entry does. It was not built, so the two ends still can't tell if they stray.

## Cost

No bytes, and no change of format.

## Test

`readings::long_items::late_frames_garble_no_readings`, which fails without the fix. On real processes `ic` then had 600 of 600 events, and nothing invented.
