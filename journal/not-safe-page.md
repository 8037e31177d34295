# A page built round those who are not safe

## The problem

With a team behind a ridge, at 1366 by 650, an evacuation's roll call had a paragraph of caveats and room for none of the 15 people who were missing.
It led with how many had the order. A commander needs who is missing, where they last were, and what to do.

## What was chosen

- **The number that is not safe leads,** and that list opens first. The older lists stay, a press away, as they still say who lacks a cancellation or has moved.
- **A line for each unit that is cut off** stands for its people: how many, where, and who is nearest. A radio counts as present for a minute after its unit is lost,
  so the nearest would have been the lost team's own members. Everyone in a unit that is cut off is left out, and so are callers and those who are unable.
- **The caveats fold behind one line,** but for those about the route itself. The all-clear is still withheld while there is any.
- **One alert for each evacuation names all who have fallen silent.** One for each person would be 2,000 alerts for a lost division, which is all that the browser remembers as read.
  An alert whose key was just the list of names would sound again whenever someone came back, so it has only those of whom the reader has not been told.
- **No one is ticked at first** when several are accounted for. "Tick all" is one press, and is the reader's own.
- **A zone is pressed on the map while its question is set aside,** and not closed. The question keeps its words, and its idempotency key.

## What failed

- The first layout had room for three rows, as its buttons wrapped and its two figures each took a line.
- "EVACUATE: ROUTE CHANGED" took three lines of a small phone, and pushed the bearing out of view. The mark is now a strip below the heading.
- Locate first moved every caller to one side of the map. It now does so only if the device's card would cover them.

On a leader's phone, screenshots showed two faults that the first tests had passed:

- An earlier request's "Your evacuation is given" was on the screen, while a later one that had failed was named in a strip as "Your evacuation is …". The outcome now comes first, and only the latest request can show as given.
- When the relay was lost, the radio answered by itself. The unit's mayday left the page, and the list said "1 of 1 not safe here". Both now stay as they last were, and say so.

## What it costs

With a real `ic` of 40,000 devices, all lacking the order, and made-up positions, the page's main thread used 3.8 s of CPU in 20 s with the roll call open, against 3.9 s before.
That is one run of each, under the profiler, on a machine with four times as much work as cores. Frame rates there were 39–59 a second, against 34–59, which shows only that it is not much worse.

## The tests that changed

Ten tests opened an evacuation's roll call and expected the list of those who lack it, or an unfolded doubt. Each now presses that list or unfolds the doubt first, and checks what it did before.
A new one holds the new all-clear to the same rules.
