Status: fixed

# 1720: A child never finds its parent's new address

## Found by
[The outside check](../outside-check-release.md), on real processes. It was first listed in bug 1520.

## How it showed
On nets, a dozer worked directly for a division whose relay was replaced at a new address. It never linked again, so it got no evacuation, and its mayday reached no one.

## Cause
A new relay summons the children that it can dial, and no one can dial a device. On links the dozer's search found some crew, whose session brought the news. On nets a device does not search.
Nets were thus only one case. The same befell a dozer on links with no crew in range, a device whose crew is the only one, and a unit that can't be dialled and has no standby.

## Fix
The enquiry of bug [1262](1262-single-resource-stays-with-a-stolen-post.md) asked only after a post's key. It now asks after any unit's key and address. Every node on a private link sends it once its way up has
ended at or below its parent for 10 s. Each second it asks one of the posts, the higher units and the standby, and it also goes round all other units. Whoever knows better answers with the signed change.

An address can be long, and no answer may be longer than its question. So the first answer is a tip of 7 B, which says how much padding to send.
An address is told only to one who has the digest of that unit's key, so a stranger can't map the incident by asking a post.

## What failed
Nothing that was built. These were weighed:

| option | why not |
| --- | --- |
| Let a device on nets search | Crews on nets need have no IP, and it leaves the other three cases |
| Replicate each device's address, for the new relay to summon it | It needs a new record, and fails behind NAT or after a restart on another port |
| Let the device open a session with a post | A post keeps no state for devices, and has no crew in which to serve one |

## Cost
By count, such a node sends two packets of 17 B a second if it is also searching, and up to nine if not. A node with a way past its parent sends none, unless a post serves it directly.
A child with no route to any other unit is still not told. It is absent and `pending` until someone gives it `--peer`.

## Test
The four of `season::new_addresses`, on real processes. Each failed without the fix.
