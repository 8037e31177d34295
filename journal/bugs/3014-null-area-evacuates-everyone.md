Status: fixed

# 3014: `"area": null` evacuated the whole target

## Found by
A model that passed on the geometry of a published zone that had none.

## How it showed
An evacuation with `target: "ic"` and `area: null` went to everyone.

## Cause
The field was an `Option`, which reads null as left out. A check of every field that narrows a write found three more of its kind.
`targets: []` beside a `target` or an `area` counted as left out. So did `target: ""` beside an `area`, which then covered all of the issuer's unit,
and `echelon order evacuate "" --area FILE` did the same.

## Fix
A field that is given must name something. Misspelt fields were refused already, and so were a message or a clearing that names nothing.

## What failed
Refusing `expires_s: null` was weighed. It changes no one's being bound, the order stands until it is cancelled, and the project's own client has always sent it.

## Test
`nothing_that_narrows_an_order_widens_it_by_being_null_empty_or_misspelt` in `crates/cli/tests/areas.rs`. The test after it covers messages and clearings.
