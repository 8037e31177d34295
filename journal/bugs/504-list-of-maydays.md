Status: partly fixed

## Found by

A model testing from outside.

## How it showed

With 130 callers and long texts, a strike team listed no mayday of some, and had no next page. A mayday that was held up came before a newer
one. A device forgot `cleared` at a restart.

## Cause

The page's size cut the list, which was in the order of arrival. The device's own clearings are listed from memory.

## Fix

The first page has each caller's last, and `rest` leads to pages in the order of the ids, which the verb reads to their end. Maydays of
known age are sorted by it. `cleared` is still lost at a restart.

## What failed

A cursor in the first page's own order would skip a mayday whenever another was cleared between two reads. The clearings on disk have no
time and no order, so `cleared` and its `learned_ms` can't be rebuilt from them. That needs a new row, which was not attempted.

## Cost

The first page can be over its size: about 1.3 KB for each caller with the longest plain text, up to 1,000 callers.

## Test

`api_long_lists.rs`. `open_a_device_still_says_who_cleared_its_mayday_after_a_restart` is expected to fail.
