Status: fixed

# 1200: The audit called a repeated doubt wrong

## Found by
`python -m audit --short`, on a crowded machine.

## How it showed
A radio left a crew 24 s before `ic` evacuated that crew. The crew, its division and `ic` all restarted, the last on an empty disk. Every node then named the radio under `maybe_left`, and the audit refused that on all but `ic`.

## Cause
The audit was out of date. Since `dab630f5` the issuer sends these names to all who hold the roll call, and the manual says so. No run had drawn this case since.

## Fix
A lower unit may give such a name only if `ic` or the issuer gives it too. Those two are judged as before.

## Test
`test_a_lower_unit_only_repeats_a_doubt`, in `audit/tests`.
