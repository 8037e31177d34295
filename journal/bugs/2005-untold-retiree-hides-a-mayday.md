Status: fixed

# 2005: A list of maydays was whole without a radio that had not heard of its retirement

## Found by
A model that tested real processes from outside: the outside case `moves/mayday_list_is_whole_without_an_untold_retiree`.

## How it showed
A radio lost contact and called mayday, and its crew was retired. After 100 s the list on `ic` was empty and whole.

## Cause
`absent` counted the roster, which a retirement leaves at once.

## Fix
It also counts the retired radios that may still be on the ground, and are out of contact. A message's `pending` had the same mistake.

## What failed
A device was told only of its own word on a retirement. So on a team-mate, a crew that had gone home was awaited for good, and `say --wait` failed. A model that tested the fix from outside found that.
A device now gets every word on a retirement in its own team (`a_radio_does_not_await_a_crew_of_its_team_that_has_gone_home`).

## Cost
Such a list is partial until the radio confirms, or its unit is retired as gone.

## Test
`roll_calls::on_the_ground::a_radio_that_has_not_heard_of_its_retirement_may_have_a_mayday_and_lack_a_warning` failed without the fix.
