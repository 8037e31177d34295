Status: fixed

# 512: A text, a key or a broken number is not taken as it was meant

## Found by
Models that tested from outside, and second readers of the fixes of 502 and 508.

## How it showed
`echelon mayday "-10 C"` exited 2, and `mayday "-help me"` was taken for options too. `--key ""` counted as no key, so a repeat wrote twice.
A mayday with `-nan(ind)` or `1.#QNAN` in its readings got 400.

## Cause
Clap takes whatever starts with a hyphen for an option. HTTP can't tell a blank header from none. The lenient reader knew only Rust's spellings of NaN.

## Fix
In a verb that takes a text, an argument that can't be the name of an option is text. A blank key is refused, except with a critical event,
where a second copy does less harm than none. Any bare word in a critical event's position or readings costs only that value.

## What failed
Clap's `allow_hyphen_values` would make the options after the text a part of it, so that a mayday could go to the wrong node.
It landed for `emit --text`, where an empty variable then made `--kind=mayday` the text of plain telemetry. The first form of the marking also
marked the values of options, so `mayday help --key -12` saved nothing. A model testing from outside found both, and the marking now follows the verb's options.

## The kind "May Day" at an upgrade
A reader asked what becomes of a critical event of that kind, which became a mayday only with the fix of 508. On real processes, one that
`ffcb3ca` had saved is open on every node after the upgrade, and one that `5f514d1` had saved stays the plain event that it was. Both held for
an event that had yet to leave its radio, and after `ic` lost its disk. A repeat with its key gave the first reply. Nothing was changed.

## Cost
Not measured. Only a body that would have been refused is read again.

## Test
`cli/tests/arguments.rs`, and the tests in `daemon/src/http/lenient.rs`. They failed before the fix.
