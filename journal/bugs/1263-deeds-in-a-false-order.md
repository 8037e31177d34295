Status: fixed

# 1263: A post's deeds are listed in a false order

## Found by
The outside tests of `bc7168ee`, on real processes.

## How it showed
`post deeds` swapped two enrolments that were 0.15 s apart, so `--after` the later one took the earlier off the roster. After the deputy had been cut off for a minute, it gave deeds of 76 s and 35 s ago an age of 9 s, with the thief's first.

## Cause
An amendment carries no age, so the deputy dated it by its arrival. `post revoke` then took the list's order as a fact. Reading showed two more of this kind: a cancellation had the age of its order, and a deed of unknown age counted as the oldest. Both kept a thief's deed.

## Fix
Each deed has a least and a greatest age. An amendment was made before it came, and at most 30 s before the posts last agreed over a link that had been alive for that long.
`--after` decides only the deeds whose ages don't overlap that of the last valid one. It refuses until a person has ruled on the others.

## What failed
Nothing that was built. An age on the wire would narrow the bounds, but costs bytes on every amendment, and is lost at each restart. A signed serial would change a released format, and a thief can sign under an old one.

## Cost
A person rules on the deeds within about 30 s of the last valid one, and on most cancellations. A post that has just started can place no amendment. The 30 s is an allowance and no proof, and a thief who changes the program can give an order any age.

## Test
`a_deed_s_age_is_within_its_bounds_through_an_outage`, and the refusal in `the_authority_shuts_a_stolen_post_out_and_all_that_it_retired_or_revoked_comes_back`.
