Status: fixed

# 2080: An area could not be sent from a laptop while maydays were open

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
"Evacuate this area…" was below the window, and nothing scrolled.

## Cause
The maydays took up to 42% of the middle column and would not shrink. The map asked for 75% of the window while an area was drawn, and the frame clips what overflows.

## Fix
The map's least height goes by its column, not by the window. The maydays shrink to 90 px while an area is drawn. Where banners leave too little even for that, the column scrolls, and the area's buttons stick to its lower edge.

## What failed, or was set aside
With two short maydays, a viewport of the whole 1366 by 768 still showed the button on the released build. It failed at 1366 by 650, which is what a browser leaves of that screen. The test has both.

## Cost
Fewer mayday cards are in view while an area is drawn. The strip names any unread one.

## Test
In `crates/console/tests/questions.test.js`: "an area can be sent from a laptop while maydays are open"; "where warnings and evacuations leave an area no room, its button is scrolled to". Each failed on the released build.
