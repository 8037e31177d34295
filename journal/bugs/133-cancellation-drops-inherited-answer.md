Status: fixed

# 133: A cancellation erased the answer of a call sign whose radio had been replaced

## Found by
A model that read the code. It was then shown on whole nodes in virtual time.

## How it showed
A radio answered an evacuation with `unable`, joined another crew and was replaced. The roll call kept its receipt and its answer until the order was cancelled, and then had neither.
A replacement after the cancellation erased them too.

## Cause
The fix of [419](419-replacement-erases-unable.md) let an earlier radio speak for its call sign only in the roll call of a command that was not cancelled.

## Fix
It does so in any roll call (`views/roll_call.rs`). Who must confirm the cancellation has not changed.

## What failed
Nothing else was tried.

## Cost
No traffic or format changes.

## Test
`last_word_roll_calls::a_cancellation_before_or_after_a_replacement_keeps_the_call_sign_s_answer` failed without the fix.
