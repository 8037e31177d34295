Status: open

# 6540: What is left of the false all-clears

## Found by
The model that made an evacuation one thing, by reading, and a model that then tested it on real processes.

## How they show

| case | cause |
| --- | --- |
| Someone is accounted for on an evacuation that they have yet to answer, and says `unable` to an earlier one. The account stands | To answer the later one for them would silence its alarm ([6010](6010-an-account-outlasts-unable-on-another-evacuation.md)) |
| Before an upgrade from `32c7234d`, someone says `unable`, then `safe`, and then `unable` on a rival route. They stay safe | That release numbered each route's answers from 1 ([6000](6000-setbacks-stayed-on-their-route.md)). The changelog's steps avoid it |
| A radio that a thief revoked is later revoked again while silent. It passes as having been outside the area | The old mark counts again ([6003](6003-good-news-outlived-its-reason.md)) |
| A revoked radio that had only the old route is not on the roll of a new route that has been called off | Noted by that fix, and not traced |

One more errs on the safe side: after 255 starts that each said `unable`, that person can't be made safe on that order.

## Fix
None yet.

## Test
`open_bugs::records::open_an_unable_to_an_earlier_evacuation_ends_an_account_on_a_later_one` has the first. The others have none.
