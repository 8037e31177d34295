# A leader's request is the leader's, and a read fits the air

A leader's radio was a thin client of one relay. That gave [an order twice](bugs/6201-a-leaders-order-is-given-twice.md), [out of order](bugs/5005-a-leaders-orders-swap-across-a-restart.md),
[behind accounts](bugs/6202-accounts-hold-up-a-leaders-evacuation.md), and [no roll call of a division](bugs/6203-a-divisions-leader-gets-no-roll-call.md).

## Turns

| option | verdict |
| --- | --- |
| The radio saves its queue, or its last request | An order would wait for a disk, and an old disk undoes it |
| The relay compares deadlines | They are to the second, and err early by a round trip, so two starts can't be told apart |
| The relay gives a turn with each response, and takes a write only at a higher one than its last | Chosen |

A turn also ends every earlier write of its lane. So the relay keeps one write for each lane, and its cap of 256 went.

## Roll calls

A link delivers about 1.5 kB a second, and each takes a reply whole. So three links in 10 s allow under 2 kB.

Pages of names would break every client that takes an empty `not_safe` for an all-clear, and would need 10 to 20 reads. A set of ids for each list repeats itself, as `pending` is nearly `lacks_order`.
So each radio is one character, which stands for its row without position, ages and words. Deflate does the rest, and the API's lists stay whole. Details fill what is left of the page.

The radio names them from its own roster, and a checksum says whether it has named them as the relay does. If not, it asks again with those that it lacks spelled out.

## Figures

In the simulator, at 20 kbps and 30% loss, three links from the relay of a division of 2,000:

| read | before, on real processes | after |
| --- | --- | --- |
| The roll call with names and places, 2,243 nodes running, 14 reads before, during and after the answers | never | 2.8 to 7.3 s |
| The same with 101 radios on | never | 4.3 to 7.3 s |
| A new mayday among 400, from its call, while the roll call is read without a pause; 20 calls | over 150 s | 3.1 to 6.6 s |

On real processes behind emulated links, with 12 of that division's nodes running and five tries of each, the roll call took 2.4 to 5.5 s by the API and 2.9 to 4.4 s by `orders`.
A new mayday among 400 took 2.6 to 5.5 s from its call by the API, and `maydays` printed it in 2.2 to 4.2 s.

The first try missed the 10 s for a mayday. Its read waited out the rests that roll calls had earned, so a first page now waits only for its own kind.

We also tried other classes for reads, with those 20 maydays:

| request, reply | first page | median | slowest |
| --- | --- | --- | --- |
| roster, repair, as before | 830 B | 4.5 s | 6.6 s |
| roster, roster | 830 B | 5.1 s | 7.5 s |
| urgent, urgent | 830 B | 3.8 s | 4.8 s |
| urgent, urgent | 420 B | 3.7 s | 5.8 s |

The classes stayed. The urgent one is faster by sending copies, and a read would then compete with receipts.
