Status: fixed

## Found by

A model testing from outside.

## How it showed

Past the cap on telemetry, `origin=NAME` lacked the ranges of the radio that had been replaced.

## Cause

The ranges were read for the present radio's id alone.

## Fix

They are read for every radio that has had the name.

## What failed

Filtering a scan of all tracks was rejected, as `ic` has over 40,000.

## Cost

Not measured.

## Test

`past_the_cap_on_telemetry_an_origin_still_has_its_replaced_radio_s`.
