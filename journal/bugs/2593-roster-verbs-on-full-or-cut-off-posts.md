Status: partly fixed

# 2593: Three faults of the verbs that change the roster

## Found by
A model that tested real processes at `6c00bc3d`.

## How it showed
- A replacement on a full disk shut out the working radio and made no folder. The verb failed and said so.
- A roster on a nearly full `--out` stopped half way, and one enrolled radio had no folder.
- On a cut-off post, `enrol --roster --remove-missing` and `unit replace --stolen` did not warn that the change is on one disk.

## Cause
`SpareFolder::prepare` tried the room only where there was no predecessor, and only for one folder's shared files. The roster's `make` dropped the reply's `only_here`. A post did not wait for anyone to save a stolen relay's replacement.

## Fix
Every verb that makes a folder first writes a nameless file as large as that folder, and keeps it until the post has answered. A roster also checks that the disk has the bytes and the files for all its folders, before its first change.

The roster reports each revocation that no division has confirmed. A stolen relay's replacement is handed over as a revocation is, if the request has `confirm`, as the verb's does. Both give the doubt `only_here`.

Another program can still take the room in the moment between its release and the folder's writing. The verb then says how to finish, as before.

## What failed
At first every stolen relay's replacement waited, which also held back its key. [A pinned scenario](../../scenarios/once-failed/1580430.toml) was then late: lists of commands below a strike team with a full disk stayed `partial` past the check. We did not trace that, and the simulator does not send `confirm`, so the verb can still meet it. The release before this change showed it on none of 60 copies with the replacements moved by up to 2 s.

We later made the simulator send `confirm` for each stolen relay, in a trial build with the fix of [3926](3926-an-order-outruns-a-revocation-to-a-repeater.md), and played that scenario under 40 draws of its losses. None failed.
That neither finds the cause nor shows that it has gone, so this stays open. The next step is to replay it on the first form of this fix.

## Cost
A folder needs about 120 kB free besides the shared files, which is more than it takes. `unit replace --stolen` waits up to 5 s, and a post of an earlier release refuses its `confirm`. `IsSaved` and `Saved` may now name a change to the tree, in the same bytes.

The outside case `operator/enrol_repeat_keeps_half_a_folder` can no longer set itself up. It needs an enrolment whose folder then meets a full disk.

## Test
`crates/cli/tests/roster_faults.rs`.
