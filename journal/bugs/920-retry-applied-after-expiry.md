Status: fixed

# 920: A retry was `applied` a second time, once its first try had expired

## Found by
A model testing from outside, on real processes.

## How it showed
An order with an expiry ran out. Its issuer lost its disk, and a client repeated the order under its key before the first try was back. Every inbox then read `applied`, `applied`.

## Cause
[790](790-retry-revives-an-order.md) made an expired twin stand for nothing, so that the retry is shown. That also let it pass for new. We wrote it down as a limit, while the manual went on promising one write until the sweep.

## Fix
The retry stands at its issuer, so it must be shown. It is a `repeat` if the inbox has any twin of it, or if a twin's receipts have this radio. A retry that comes just before the expiry already became one.

## What failed
Hiding it was ruled out on paper: the issuer's roll call would then wait for ever on an order that it lists as standing.

## Cost
None on the air or the disk.

## Test
`a_retry_that_comes_after_its_first_try_has_expired_is_a_repeat` failed with two `applied`.
