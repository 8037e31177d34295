Status: fixed

# 6203: The leader of a full division never got its roll call, nor a new mayday among 400

## Found by
Testers, which are models, on real processes at `32c7234d`.

## How it showed
Each read waited 19 s, and gave the radio's own part. Meanwhile that leader's lists of maydays failed too.

## Cause
A reply had a row of JSON for each name or mayday, and was 11 to 29 kB. Each link took it whole before the next began, so it came after the read had ended. It was still charged to the leader's share of the air.

## Fix
A roll call crosses as one character for each radio, with details for the gravest. Maydays come in short pages, and a first page waits for no other kind of read. [The decision](../a-leaders-request.md) has the figures.

## Cost
In a large unit, a read has the positions and words of only the gravest few. The rest take more reads, with `from`.

## Test
`orders/leaders/reads.rs`.
