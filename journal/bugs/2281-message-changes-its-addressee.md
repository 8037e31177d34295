Status: fixed

# 2281: A message for `ic` went to the sender's own crew

## Found by
A model testing from outside, in Chromium, with the case `message_for_ic_goes_to_the_crew`.

## How it showed
The holder chose `ic`, and the crew was put directly under its division while they typed. The field went back to the crew. No release had this.

## Cause
The list of addressees had been made to follow the chain. Its options had no keys, so they were reused by place, and the browser holds a choice as an element.

## Fix
`dom.js` now knows every option by its value, which mends each list on every page. An addressee that was chosen also stays in the list if it leaves the chain, so only the holder changes it.

## What failed
Keys alone were ruled out on paper: when the chosen option goes, the browser picks the first.

## Cost
None that is known.

## Test
In the console's `chains.test.js`, "a message keeps its addressee when the chain grows shorter" and "no other addressee takes the place of one that leaves the chain" failed without the fix.
