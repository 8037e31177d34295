Status: fixed

# 717: Names differ by letter case outside English

## Found by
A model testing from outside.

## How it showed
`GROSSE 3` did not find `Große 3`, and a roster could have both. So it was with a Greek final sigma, and with a Turkish dotted I.

## Cause
Names were compared in small letters, which is not Unicode's case folding.

## Fix
`name::fold` folds case with the `caseless` crate. Unicode's default folding keeps `ı`, `i` and `İ` apart, as only the language says which belong together. All three are one here, which at worst refuses two Turkish names that differ in nothing else.

A released incident may have two names that now fold alike, in its directory or by enrolment. So `name::matching` first takes a name that has the wanted letters, as the releases did. It takes a folded match only if there is one such name, and a third spelling of two finds neither.

The directory's format is unchanged. Its tags stay those of the small letters. The first search that they can't answer reads the names once, and tags the few whose folding differs.

## What failed
Tagging by the new folding was ruled out on paper. It needs a new version of the directory, and still needs this pass for released ones. A lookup by folding alone would have given `Große 3`'s orders to `Grosse 3`.

## What is left
Greek capitals are often written without their accents. That is no matter of case to Unicode, so `ΟΜΑΔΑ` does not find `Ομάδα`. The error says that no one has that name.

## Cost
One pass over the directory in each process that is asked for a name which it lacks, and 8 B for each name whose folding differs. Time was not measured.

## Test
`two_names_that_differ_only_in_case_are_one_in_any_script` in `crates/incident/tests/roster.rs`, and the tests of `name.rs` and `listings.rs`. `names_that_fold_alike_in_a_released_incident_stay_two`, in `crates/cli/tests/roster.rs`, opens an incident that `ab17874` made.
