Status: open

# 6541: Three cases that the fixes for leaders and handsets leave

## Found by
The models that made those fixes, and a model that tested them on real processes.

## How they show

| case | cause |
| --- | --- |
| A leader repeats a request after the radio has restarted and its target has moved. The order can be given again, though it was cancelled | The second relay knows the request only while it holds the first order. It does not an hour after that has ended, or while the two relays are parted ([6201](6201-a-leaders-order-is-given-twice.md)) |
| The leader of two units can't name people of both in one account | An account goes to one relay ([6204](6204-the-leader-of-two-units-reaches-one.md)) |
| A TAK gateway holds an evacuation whose age no one knows until its radio is ready | It can't tell that from an old disk's ([6306](6306-clients-hide-a-standing-evacuation.md)) |

## Fix
None yet.

## Test
None.
