Status: fixed

# 2060: The record went by today's names

## Found by
A model testing from outside, with the outside cases `upkeep/returned_unit_loses_its_record`, `upkeep/post_revoke_rewrites_the_record` and `week/record_says_a_working_radio_was_lost`.

## How it showed
A returned crew lacked its first tour. A voided radio's lines got a code for a name. A holder with a new radio was last said to be out of contact.

## Cause
Entries have only ids, and were named as they were read.

## Fix
A filter takes every unit that has had the name. A revocation writes a `voided` entry with each name that it takes away, which the index keeps for good. A radio that is shut out gets no `contact_lost`.

## Cost
Records are of version 5. Each page reads the voided names.

## Test
In `record::hindsight`, three tests failed without the fix. All three cases are right.
