Status: fixed

# 711: A fix that waited through a suspend is saved as new

## Found by
A model testing from outside.

## How it showed
A radio slept for 40 s while a fix lay in the gateway's socket. On waking, command showed that fix as new.

## Cause
The gateway ran each handset's clock on tokio's, which is `CLOCK_MONOTONIC` and stands still while the machine sleeps. So the fix seemed prompt. The same clock aged the markers and alerts that it sends out, which would have looked fresher by the length of the sleep.

## Fix
Every age in the gateway is now a `Moment`, which is `CLOCK_BOOTTIME` as the node's clock is. Tokio's clock is left for waits, such as how long a node is given to get a mayday back. A sleep must not count there, as the node hears nothing during it.

## What failed
Nothing. Unit tests move tokio's clock by hand, so in those alone a `Moment` reads that one. The test of the fix therefore uses real processes.

## What that left
The API took no age for a position. A sleep that begins between the gateway's last look at its clock and the node's read of the request makes that one fix look new. The handset's next report replaces it.

## Cost
Nothing.

## Test
`test_a_fix_that_waited_through_a_sleep_is_old`, in `interop/test_tak_points.py`, fails on `ab17874`. It stops the gateway and takes that time off `CLOCK_MONOTONIC`. No machine was really suspended.

## A second reading
We took this rest for a limit, and a second reader, a model, did not accept that. One TAK fix looks new if the machine falls asleep just as the gateway hands it to the node.
That the API takes no age is no proof. An event can now say when it was measured, as `uptime_ms`, and the gateway does. The node saves telemetry that is over 10 s old by that with no age.
At first that time was the machine's uptime, which would have taken the age from every fix of a gateway on another machine. It is now the node's own.
To date it back was weighed, but a device's events are coded in the order of their times. `values::a_fix_that_was_measured_long_before_its_saving_has_no_age` covers it.
