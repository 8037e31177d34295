Status: fixed

# 722: The MAYDAY button left the screen

## Found by
A model testing from outside, in the console.

## How it showed
On a small phone or one on its side, open maydays or a long clearing pushed the button off the bottom.

## Cause
The button shared a footer with the maydays, whose heights were bounded one by one or not at all. The least heights of the parts added up to more than the screen.

## Fix
The button has a grid row of its own, and all text is in panes that share what is left. On its side the phone has two columns. A question's buttons stay in view too, as **Send mayday** was the next thing to go off the screen. See [the layout](../console-layout.md).

## What failed
The maydays' pane was first a flex column. That shrinks its parts in proportion, so a team-mate's long text squeezed out the holder's own mayday, and the test failed. A grid shares equally.

## Cost
Nothing on the air or the disk.

## Test
`phone-view.test.js`: "MAYDAY and the first order stay in view…". It fails on `ab17874`.
