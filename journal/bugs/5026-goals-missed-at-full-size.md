Status: open

# 5026: Two goals that are missed: memory at full size, and the time to serve a returning team

## Found by
A model that read the journal and the code at `32c7234d`.

## How it showed
- [With 40,000 devices](../hosts.md), a post took 160 to 169 MiB against a goal of 128, and a division 66 against 32.
- [A team that returns](../release-timing.md) is served 0.3 to 0.8 s later than at `431e3c65` (5035).

## Cause
Neither is traced.

## Fix
None yet.

## Test
None. The first needs the full size.
