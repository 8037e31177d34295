Status: fixed

# 6208: `post revoke` voided honest history that had yet to come

## Found by
A tester, which is a model, on real processes at `32c7234d`.

## How it showed
131 added crews had gone home. A new `ic` listed 14 of the old one's 262 deeds, and not as stale. A revocation that kept them all voided the rest, and a retired radio was back on the roster.

## Cause
The list was stale only while the present picture was. The records of those who have gone home come after that.

## Fix
The post's lists of the gone come with the picture. The deeds are stale until each unit and radio on them has its addition or enrolment, and its retirement.

Those lists can't say whether a gone unit's moves or rates have all come. To void one of those brings no one back.

## Test
`a_new_posts_list_of_deeds_is_stale_until_the_history_of_those_who_have_gone_is_back` in `trust/new_relays/posts.rs`.
