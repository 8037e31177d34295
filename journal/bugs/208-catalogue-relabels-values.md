Status: fixed

# An edit of the catalogue gave saved values another meaning

## Found by
A model testing from outside, on real processes.

## How it showed
With `dozer` put at the head of the capabilities on every node, a medic became a dozer. With an unused reading removed, 80 kph showed as 9.

## Cause
Values are saved by their place and in steps, and a store did not know what those had stood for.

## Fix
Each start saves its catalogue. The next one finds the first place whose name, resolution or worst direction differs, and is refused if any saved value,
or the roster, uses that place or a later one. The error names the entry. A disk of an older release takes the catalogue of its first start.

## What failed
- Converting the values. Enrolments and maydays are signed with their places in them, and the roster's file has places too.
- Refusing every edit but an addition. Removing an unused last entry has always worked.

## Cost
One row, in the table `L` of records 3. The first start after such an edit reads all critical events and history.

## Test
The suite `catalogues`.
