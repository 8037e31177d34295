Status: fixed

# 6003: Good news outlived its reason

## Found by
Models testing real processes from outside.

## How it showed, and why
| what showed | cause | fix |
| --- | --- | --- |
| A radio that a thief had revoked stayed `outside` when it fell silent | The release put it on a rung that only grows | Before the expiry, that rung counts only for a radio that is released |
| A newcomer was accounted for as "Gone home" | An account passed to every later radio of that call sign | It stops at a radio that was retired |
| A route that replaced a retried order left the first try standing on every radio | Only the retry's words show that they are twins, and no radio got those | Radios get a replaced twin's words, and the entry names both |
| A retry counted as confirmed by a radio that had only the expired first try | Twins' receipts were joined | That radio is pending |

## What is left
If the radio that a thief revoked is later revoked again while silent, the old rung counts again.

## Test
`a_radio_whose_revocation_is_void_is_outside_only_while_it_is_heard`, `no_account_passes_from_someone_who_has_gone_home_to_a_newcomer_with_that_call_sign`, `a_route_that_replaces_only_a_retry_takes_the_first_try_off_every_radio` and `a_retry_that_outlasts_its_first_try_awaits_a_radio_that_has_only_that`.
