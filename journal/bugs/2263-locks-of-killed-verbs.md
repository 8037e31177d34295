Status: fixed

# 2263: Two archives shared a draft, and an enrolment hung on a lock

## Found by
A model that tried to break the fixes, on real processes.

## How it showed
Two runs of `archive` with one file name lost the first one's lines. `enrol --out` inside a running node's folder hung, with the old radio shut out.

## Cause
Our fix of [2064](2064-killed-verbs-leave-files.md) caused both. The draft had no lock, and the folder that we did lock may be one that a node holds.

## Fix
An archive locks its draft. An enrolment locks one of the incident's shared files, which nothing else does.

## Cost
None.

## Test
Two tests in `killed_verbs.rs`, which were written with the fix. The tester's two scripts failed without it.
