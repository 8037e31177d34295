Status: partly fixed

## Found by

A model testing from outside.

## How it showed

After a restore, a resumed stream sent old maydays again with no `resync`. A long inbox had 299 entries in a row with no id. A reader that
stalled for 30 s got a mayday with an age of 40 ms and no `resync`.

## Cause

The node moved an unknown cursor back without saying so. Only the end of a page had an id. A stall shows only once the kernel's send buffer
is full too.

## Fix

A page says that it is `rewound`, and the stream then sends `resync`. An id can count entries into a page of the inbox. The stalled reader
is still open, and a page of telemetry can still run over 100 entries.

## What failed

Refusing such a cursor would have broken clients that rely on going on from the last shared entry. The stall needs the count of unsent bytes
in the socket, which was not attempted.

## Cost

Not measured.

## Test

`a_cursor_of_a_lost_disk_is_said_to_be_rewound` and `a_long_inbox_has_an_id_in_every_hundred_entries_and_a_rewound_one_a_resync`.
`open_a_reader_that_stalls_with_little_to_read_is_told_to_resync` is expected to fail.
