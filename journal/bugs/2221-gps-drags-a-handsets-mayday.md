Status: partly fixed

# 2221: A radio's own GPS dragged a handset's mayday away from the caller

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
An engine's radio had `--gps`, and a handset 330 m away raised an emergency. `ic` had its last position at the engine in 20 of 30 reads, with no doubt.

## Cause
A device has one position. The gateway settled which handset gives it, and knew nothing of the receiver. So a handset could also drag a mayday that the engine's crew had raised on the radio.

## Fix
A radio's list of maydays gives the receiver's fixes of the last 10 s. A call follows the radio only while its caller's last point is within about 50 m of that trail, so a handset in a moving engine is still followed. Otherwise the gateway raises it apart, at once or as soon as the two have parted. Every node then draws the alert's earlier maydays at that point too.

While a mayday that was raised on the radio is open and the receiver has a fix, no handset gives the position.

## What failed
Two other designs were weighed by reading. To raise every call apart would stop following an engine that flees. To let the receiver give way would hide the engine from orders to areas.

## Cost
A parting opens one more mayday, and so does an alert after a return. A caller who is apart is followed only by new alerts, for up to eight maydays, as a second handset is. A caller whose handset dies in the cab looks like one who was left behind, and stays at the last point that it gave.

## Still open
An engine that drives off from a silent caller carries the mayday for about 11 s before the gateway can tell, and for as long as the gateway is down.

## Test
`interop/test_tak_parting.py`, and `test_a_handset_s_mayday_stays_with_it_though_the_radio_has_a_receiver` in `interop/test_gpsd.py`. In the first, `test_open_2221_a_silent_caller_is_not_carried_off_while_the_gateway_is_down` is the expected failure.
