Status: fixed

# 3740: A post gives `via` for only about twenty carriers in each division

A link tells who is reached through whom in one item of 180 B (`Vias::BYTES_MAX`). That holds about 22 carriers, and the rest are left out with no doubt.
Those people are still confirmed and present. But their roll call has no `via`, so it looks as if their own crew's relay heard them.

`scenarios/reach-strays.toml` with `shape = "1x4x5x10"` and seed 9101 has 40 strays. `ic` named 23 or 24 of them in each read that we looked at.

## Fix
The report has as many pages as it needs, each with its own version. What still holds stays on its page, so a change costs one item. A report that fits one page takes the same bytes as before.

## Test
`links`: `a_roll_call_gives_the_via_of_thirty_strays`, and `pages_hold_all_of_a_report_and_a_change_alters_one` in `wire/vias.rs`.
