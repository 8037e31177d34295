Status: fixed

# 721: A new order landed below the fold

## Found by
A model testing from outside, in the console.

## How it showed
With two evacuations standing on a phone, a notice or a reassignment changed nothing on the screen.

## Cause
Evacuations sort first, and the page's only sign of news was to scroll to the top. Warnings had the same fault in their own pane.

## Fix
A strip with a row of its own names any unread heading that is out of view, and a tap goes to it. [The layout](../console-layout.md) has the design.

## What failed
The first strip showed the gravest item and the newest. After a reload all are equally new, so a notice hid behind "+2". It now shows the newest grave item and the newest lesser one.

## Cost
Nothing on the air or the disk. The strip takes 44 or 86 px while it has something to say.

## Test
`phone-view.test.js`: "a notice or a reassignment that lands below two evacuations…" at four sizes, and "a warning that comes below other warnings…". Both fail on `ab17874`.
