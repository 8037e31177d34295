Status: limit

# 506: A stream gives no `resync` for a stall that it can't see

## Found by

A model testing from outside.

## How it showed

After a restore, a resumed stream sent old maydays again with no `resync`. A long inbox had 299 entries in a row with no id. A reader that
stalled for 30 s got a mayday with an age of 40 ms and no `resync`.

## Cause

The node moved an unknown cursor back without saying so. Only the end of a page had an id. A stall shows only once the kernel's send buffer
is full too.

## Fix

A page says that it is `rewound`, and the stream then sends `resync`. An id can count entries into a page of the inbox. A stream now waits
until the kernel has sent each page, by `TCP_NOTSENT_LOWAT`, before it reads the next. So a stall shows as soon as the reader's window shuts, and what
follows has a true age. In the case that first showed it, the mayday came with an age of 30,006 ms and a `resync`. A page of telemetry can still run over 100 entries.

That left a reader whose kernel has room, as it takes every byte at once. The API is on loopback by default, so that kernel is the node's own, and `sock_diag`
says how much of the reader's buffer is unread (`http/unread.rs`). A stream now waits until such a reader has read each page, so it gets true ages and a `resync`.

## What can't be fixed

Two stalls give no `resync`.

**Beyond a tunnel.** Take two runs. In one, the program at the far end reads each entry at once. In the other it reads them a minute later. A tunnel, or the kernel of another
machine, takes and acknowledges every byte while it has room, and a reader of server-sent events sends nothing after its request. So the node gets the same packets at the same
times in both runs, and must send the same bytes. If those have a `resync`, it is false in the first run, and a reader that keeps up would read the whole picture again after every entry.
A date on each entry would not help, as nothing may depend on two machines' wall clocks agreeing.

**A buffer that is full until the reader is cut off.** TCP delivers in order, so a `resync` would come after the bytes that the reader has not taken. It never takes them.

So the node promises only what it can know, and both promises hold in either case. An age is as of when it was sent. A reader that resumes by its last id has nothing skipped, and its
new stream starts with a `changed` that names every part. A client that may stall must keep its own clock, or use `GET /v1/events`.

## What failed

Refusing such a cursor would have broken clients that rely on going on from the last shared entry. Timing the whole page landed first, and gave a steady reader
of 15 KB/s six `resync`s in 47 s. Each 8 KiB is now timed, which `a_reader_that_is_slow_but_steady_is_not_told_to_resync` shows.

The `resync` was at first sent only once the reader had read on, so a local reader that was cut off after 60 s never got it, as a tester found. It is now sent 5 s into the stall.
`a_reader_is_told_to_resync_while_it_is_still_stalled` failed before that. If the reader's buffer is full until it is cut off, nothing can be added to it.

## Cost

Two system calls for each page of a stream, and six or more for a reader on the same machine, whose next page waits for a timer of 1 ms or more. Time was not measured.
The packaged service may now open netlink sockets. A local reader that takes nothing is cut off after 60 s, even if its buffer has room.

## Test

`a_cursor_of_a_lost_disk_is_said_to_be_rewound` and `a_long_inbox_has_an_id_in_every_hundred_entries_and_a_rewound_one_a_resync`.
`a_reader_that_stalls_with_little_to_read_is_told_to_resync` failed before the fix, as an open test.
So did `a_reader_whose_own_machine_takes_all_is_told_to_resync`.
`a_reader_that_stalls_behind_a_tunnel_gets_every_entry` and `a_reader_that_is_cut_off_with_a_full_buffer_resumes_with_nothing_skipped` require what is promised of the two limits.
