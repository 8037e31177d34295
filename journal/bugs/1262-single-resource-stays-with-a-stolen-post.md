Status: fixed

# 1262: A single resource stays with a stolen post

## Found by
The outside tests of `bc7168ee`, on real processes.

## How it showed
A dozer worked directly for `ic`, whose spare had a new address. 150 s after the revocation it lacked the new post's evacuation, and had taken a later order of the thief's, in three runs of three. It could hear every crew.

## Cause
The units above that dozer run in the post's own process, so no honest node stood between it and the thief. Under any other stolen host it would lose its way to a post, and search. Here it seemed to lack nothing.
A revocation with no spare also ended only the sessions with the post itself, and not those with the units that it hosts.

## Fix
Such a radio keeps asking the other crews whether the post still has the key that it knows. A crew that knows better invites it, and it asks again with enough padding for the warrant to fit the answer. It then shuts the thief out and searches, like any other.
A revocation's parts take up to 5 kB, so it has one more part, which speaks for one digest in four billion and fits a packet.

## What failed
Nothing that was built. These were weighed:

| option | why not |
| --- | --- |
| The new post summons the radio | No one but the thief knows the radio's address |
| The radio keeps a session with some other crew | It must first find one, and again whenever it drives on. Each such crew would keep state for it |
| An invitation alone makes it leave | Anyone could forge one |
| Always ask with the padding | 208 B for each crew in place of 9 B |

## Cost
By count, each such radio sends a packet of 9 B every second for each ten crews, and eight at most. One round of 2,000 crews takes 250 s, so a radio that hears only one of so many may need several minutes. Incidents without such radios send what they did.

## Test
`a_single_resource_leaves_a_stolen_post_for_its_spare_at_another_address` and `a_single_resource_leaves_a_revoked_post_that_has_no_spare`, on real processes. Only the first was seen to fail for this cause, as the second needs a new option.
