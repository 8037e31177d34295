Status: open

# 2065: A salvage on a full disk leaves out a record that does not fit

## Found by
Reading, while fixing [2055](2055-salvage-erases-the-record.md).

## How it showed
The node runs on without its earlier record. Only the damaged store has that, as the log says. If half the reserve can't be had otherwise, that store is deleted.

## Cause
A salvage is a copy, and its only room is the reserve.

## Fix
None yet. It could free each page of the damaged file once its rows are copied, by punching holes. A salvage must then be able to go on after a crash, and a page of a long row must outlast the page that leads to it.

## Test
`open_a_record_that_is_larger_than_the_reserve_outlasts_a_salvage_on_a_full_disk`.
