Status: fixed

# 510: A stream that is resumed in its first page skips an evacuation

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A stream was resumed from an id with `had=100` after the node had lost its disk. It skipped an evacuation, and sent no `resync`.
`5f514d1` is right, so it came with the fix of 506.

## Cause
An id within a page of the inbox was the cursor before that page and a count, `had`. Nothing tied the count to a disk. The first page has no
cursor, and a restored disk can share the cursor of a later page but not the entries after it.

Three more places lost `rewound`. A read with `wait` that found nothing moved its cursor on and forgot it, both in the node and in
`event_pages.rs`. `events` and `inbox` never printed it.

## Fix
Such an id also has the cursor of the page's end, as `of`. The count is used only if this disk shares that cursor. Otherwise the stream sends
`resync` and the whole page. A rewound read returns at once, and the verbs print `REWOUND`.

## What failed
A cursor for the start of the first page was ruled out on paper, as every disk shares the start of its inbox.

## Cost
One more read of the inbox when a stream resumes within a page, and about 16 bytes in such an id.

## Test
`an_id_within_a_page_of_a_lost_disk_skips_nothing_on_the_next`, `a_page_of_events_that_is_empty_and_rewound_does_not_wait`,
`a_read_that_may_wait_says_at_once_that_it_is_rewound` and `a_listing_that_could_not_go_on_from_its_cursor_says_so`. Each failed before the fix.
On real processes, with 120 entries and a lost disk, the evacuation was skipped before the fix, and came after a `resync` with it.
