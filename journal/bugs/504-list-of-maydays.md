Status: fixed

## Found by

A model testing from outside.

## How it showed

With 130 callers and long texts, a strike team listed no mayday of some, and had no next page. A mayday that was held up came before a newer
one. A device forgot `cleared` at a restart.

## Cause

The page's size cut the list, which was in the order of arrival. The device's own clearings are listed from memory.

## Fix

The first page has each caller's last, and `rest` leads to pages in the order of the ids, which the verb reads to their end. Maydays of
known age are sorted by it. `cleared` is filled up to eight from the clearings that the disk already has, in the order in which their maydays
were raised, so it also comes back after a lost disk. Their `learned_ms` is 2^53 - 1, for unknown, and the phone leaves them to the unit's notice.

## What failed

A cursor in the first page's own order would skip a mayday whenever another was cleared between two reads. A new row for the time of a clearing
was ruled out on paper, as no node knows how long it was off. A `learned_ms` of null landed first. A model testing from outside found that the
gateway of `5f514d1` could then read no list, and so sent no 911.

## Cost

The first page can be over its size: about 1.3 KB for each caller with the longest plain text, up to 1,000 callers.
After a restart, a read on a device that has had maydays cleared takes up to eight rows from the disk, and scans its clearings if it has over 64.

## Test

`api_long_lists.rs`. `a_device_still_says_who_cleared_its_mayday_after_a_restart`, whose first form failed before the fix.
