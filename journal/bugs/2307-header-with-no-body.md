Status: fixed

# 2307: A command whose body no unit holds is never swept

This was refuted, so nothing was changed.

## Found by
Reading [compaction](../compaction.md), which says so of an issuer that has lost its disk.

## What was tried
`ic` gave its first order to a cut-off division, and its second to another, which got the first one's header alone. `ic` then lost its disk. It got the header back, and every node had dropped it 90 minutes later. A sweep goes by the header already.

## What stays
A header with no expiry stays, as any order does that has not ended. A radio that is switched off may hold its body, and a sweep would show that radio's holder a cancellation which no one gave.

## Test
`forgetting::an_order_of_which_only_the_header_has_outlived_its_issuers_disk_is_swept_once_it_has_expired`.
