Status: fixed

# 210: Repeating `enrol --key` does harm, or says what is not so

## Found by
A model testing from outside.

## How it showed
- After a later replacement, the repeat moved the live folder aside and put the revoked key in its place.
- After a full disk, it took half a folder for a whole one.
- With `--out`, or while the radio ran, it said that the device "was not enrolled".

## Cause
`ic` gave a repeat its first reply, dead key and all. The folder was written in place, and judged by its key file alone. And the check that
the folder can be made comes before the call, so that no key is killed in vain, but could not tell a repeat's own folder from another's.

## Fix
`ic` refuses a repeat whose radio has been retired since, with `conflict`. The folder is made beside its place and renamed, and its predecessor is set aside only then.
It keeps the request and its reply in `enrolment.json`, and a repeat that finds them there does not call `ic` at all.

A second tester repeated the request after a revocation, and was told to start the dead radio. Such a repeat now reads the roster, which names each enrolled radio.
It is refused if the call sign is gone or has another radio, and while the roster is stale.

## What failed
At first such a repeat only skipped the check that the radio is not running. A model that tested that from outside restored `ic`, which had then lost the key,
took the repeat for a new replacement, and revoked the running radio.

Letting any `--key` pass over an existing folder was rejected: a new key with `--replace` would kill the running radio, and then have nowhere to write.

## Cost
One small file in an enrolled folder. A repeat after a replacement gets a refusal in place of its first reply, and so does any repeat until `ic` has heard every unit.
A roster has the new field `radio` for each enrolled radio.

## Test
`revoke::a_repeated_enrolment_gives_out_no_key_that_has_died_since`, and the daemon's
`an_enrolment_that_is_repeated_makes_its_folder_whole_and_then_leaves_it_alone`. `radios_are_added_replaced_and_revoked_while_the_incident_runs` has the repeat after a revocation.
`a_repeated_enrolment_offers_no_radio_that_has_been_replaced_into_another_folder` has the replacement and the stale roster.
