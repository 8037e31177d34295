# Keeping what is new in view

## The problem

Four bugs (721, 722, 723 and 727) were found by opening the console on small screens with much going on. Each earlier fault of the kind had been
mended by giving one more part a greatest or least height. That can't work: the bounds added up to more than a small screen, any new part came without
one, and a bounded pane hides its own second item. No test could have seen it, as "visible" to the test driver includes "scrolled out of sight".

There are two kinds of fault here. Text pushes something off the screen, or something arrives where no one is looking.

## Text pushes nothing off the screen

Each page is a grid as large as the screen, which never scrolls. Only the bar, the strip of news and the MAYDAY button have rows of their own, and no text
can make those taller. Everything else is in a pane that scrolls, and the panes share what is left. A phone on its side has two columns.

## Nothing arrives unseen

| option | why not, or why |
| --- | --- |
| sort the newest first | a notice would push an evacuation down |
| scroll to whatever is new | it moves the answers under a finger (bug 612), and the second of two arrivals hides the first |
| fold older cards to one line | enough cards still overflow, and an evacuation's words would be hidden |
| a toast that fades | it is gone before someone who is cutting line looks at the phone |
| a list of news that each part must report to, with its own rule for "seen" | each part would have to guess whether it is on the screen, which is the mistake that was being made |
| **mark the heading, and ask the browser whether it is in view** | chosen |

These were weighed on paper, and only the last was built. After each drawing the page looks at every unread marked heading, and asks what is on top at that
point of the screen. That covers scrolling, clipping and covering alike, whatever the layout becomes. Those that fail are named in the strip. The strip only
takes room from the panes, so it can hide more headings but never reveal one, and the drawing settles. A lone evacuation is in view, so it gets no strip.

A heading counts as read once it has been in view while the page was touched. Being in view is not enough, as a phone lies in a pocket. A unit's reports and
notices have no heading outside the tabs, so they wait in the strip until they are opened.

## What failed

- The strip first showed the gravest item and the newest. The screenshots showed a notice hidden behind "+2" after a reload, when all are equally new.
- It first counted an item as new from when it left the view, so an old card that the strip pushed out would have been named before the news that pushed it.
- The screenshots showed the strip running off the side of a unit's page at 320 and 390 px, and "Other order" cut to "Ot…". The tests had passed both.
- Two new tests hung because they clicked twice in one place within 0.7 s, which the page rightly takes for a double click. They press keys now.

## What is left

At 320 by 568, with a warning, two rows of news, and a mayday of the holder's and of a team-mate's, every heading is in view but each pane shows only a few lines.
An open question covers the strip. The page's speed with 40,000 devices has not been measured again; the look after each drawing forces a layout only while a heading is unread.

## Doubts and roll calls

One function, `doubtsOf`, draws any reply's or row's doubts, whatever their codes. A doubt in the status may be all that a holder is ever shown of an
evacuation, so one whose code or text speaks of an evacuation gets an order's card, sound and title. A list of codes was ruled out, as the next code would be missed in silence.

An inbox entry and a report are each read once, but a doubt can end and a radio can be revoked later. So an order's card takes its doubts from the list of
orders, and the last 200 reports are read again every 5 s while their tab is open.

A full green bar is an all-clear even beside a warning. So the bar stops at 90% unless the roll call is whole, current and free of doubts.
