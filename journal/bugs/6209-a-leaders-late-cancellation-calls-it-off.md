Status: fixed

# 6209: A leader's late cancellation of one route called the evacuation off

## Found by
A tester, which is a model, on real processes at `32c7234d`.

## How it showed
Two routes stood. A leader who was out of range cancelled one, to keep the other, while `ic` cancelled that other. When the request arrived, the evacuation was called off, which neither had meant.

## Cause
The relay named the rivals that stood when it signed, up to five minutes later.

## Fix
The request carries the rivals that the radio held or had read of when it was asked, less those that it had itself asked to cancel. The relay signs a withdrawal in their favour.

## Test
`orders/leaders/cancellations.rs`.
