Status: open

# 6011: Only `ic` keeps the answers of those whose units have gone

## Found by
A model testing the operator's tools on real processes.

## How it shows
With no deputy, someone answers `unable` and their radio dies. Their division is retired as gone, or they work directly for `ic` and are revoked. If `ic` then loses its disk, they are on no roll call, and `--wait safe` exits 0. A gone division's open maydays are lost too.

## Cause
A witness (`replica/wards.rs`) keeps a ward's critical events, but not its receipts and answers. No one takes over from a division that goes home.

## What to try
Add the wards to `share_of_receipts` and `wants_account`, keep their lines out of a witness's record, and count a retired division's radios as wards. No fix has been tried.

## Test
`open_one_lost_disk_drops_no_unable_of_a_division_that_has_gone_home`.
