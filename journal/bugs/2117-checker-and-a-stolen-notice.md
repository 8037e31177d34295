Status: fixed

# 2117: The checker takes a stolen relay's notice for proof of a clearing

## Found by
Swarm seed [94001974](2117-94001974.toml), at `a63f5bab`. Four of eight other seeds of that scenario also break `critical`.

## How it showed
At the check, the checker blamed 16 lists for a mayday that was listed "after its clearing".

## Cause
The checker. A cut-off crew cleared the mayday at 59.5 s, which also gave the caller a notice. A paused `ic` replaced that relay as stolen at 62 s, and held neither. So the mayday is rightly open again, as the manual says.

The crew's three radios still list the notice, with the doubt `stolen_order`, which is right too. But `cases` in `judge/maydays.rs` held that no clearing is lost while its notice survives, and did not ask whether that clearing had been distrusted.

## Fix
That rule passes over a mayday that only a stolen relay has cleared. Such a mayday must now be open at the check.

## Test
`units::open::the_checker_accepts_a_mayday_that_is_reopened_beside_its_stolen_notice`, which was an expected failure.
