Status: fixed

# 3022: Looking at a person turns "Evacuate everyone" into an evacuation of that person

## Found by
A model that used the pages as a safety officer would.

## How it showed
After a look at a caller, the red button was for that one device, also after a reload.

## Cause
The bar's buttons went by the highlighted device, or else the unit.

## Fix
The bar is always for the chosen unit. A device's card has its own two buttons. That deletes the rule, where a timer or a warning would have kept it.

## Test
A test in `alerts.test.js`, which fails on `431e3c65`. Five older tests pressed the bar's button for a device, and now press the card's or choose a crew.
