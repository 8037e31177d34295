Status: open

# 2591: An archive can erase an unread record

## Found by
A model that tested real processes at `6c00bc3d`.

## How it showed
`archive` during `store_unread` erased 150 orders that its file lacked, as the store opened while the file was synced. A fix that ties the request to one start passed that case, but has not been through the other tests.

## Fix
None yet.

## Test
None.
