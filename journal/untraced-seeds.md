# Five untraced results

| result | at fault | outcome |
| --- | --- | --- |
| 370090 with `--answers --routes --leaders`: the record lacks an account | the node | fixed: [3730](bugs/3730-record-lacks-an-early-account.md) |
| 370068, likewise: a `safe` is too new | the node | fixed: [3702](bugs/3702-safe-looks-half-a-second-newer.md) |
| 107 with `--reach`: the record lacks an `unable` | the checker | The line was there, under the first route. The unreadable disk played no part. The saved history passes since the checker follows an `unable` across routes |
| 5 with `--reach`: a needless repeat | the node, late and not wrong | It fits [K32](bugs/K32-needless-repeats.md), which is open |
| 1007 with `--reach --nets`: a radio is `pending` for good | the checker | fixed: [3732](bugs/3732-checker-forbids-an-undecided-radio.md) |

Seed 370028 was logged with the symptom of 3730. It passed on the last build that had no fix, so it was not traced.

## Lines for accounts (3730)

| option | why not, or why |
| --- | --- |
| Note every name, whatever the unit's right | It is the least code. But a captured relay could write anyone into the record as accounted for |
| Ask again at each tick | A read could show the account before its line. A captured relay's million names would be tried at every tick |
| **Ask again when the proof can have come** | Chosen. A card or a new radio tries only that person's radios, and only a change to the tree tries all. The line is saved with its proof |

## The date of an expired order (3702)

The first report blamed a pause and long queues. What mattered was that the order had expired.
My first test passed without any fix: I thought that a lapse sends the expired order again, and it sends only the old route's cancellation. A radio that is off at the expiry does get a copy.

| option | why not, or why |
| --- | --- |
| Send the true slack | It is the right one, and fixes [3731](bugs/3731-expired-copy-dates-an-order-early.md) too. It redraws the pinned scenarios, and there was no time to run them all |
| Never lower a bound by an expired copy | A radio that has restarted has no bound, and would take the false one |
| Date no answer to an expired order by the bound | It is one line, but every late `safe` would look up to 20 s older |
| **Keep a second bound for evacuations that have had an expired copy** | Chosen. Only the seconds in such answers change, and the slack of a copy that a node passes on just before its own expiry |

With both fixes, 23 of the first 24 seeds with `--answers --routes --leaders` gave the same report as before. Seed 8 had 3702, and its history differs in that one age.

## A repeat while the division is cut off (seed 5)

Two of a crew's three radios moved to other divisions, and had the order at 28.1 s. The third showed it as a repeat with `age_unknown` at 35.05 s, 0.5 s after its division was bridged.
Until then only the movers could have brought the order, and no unit believes a device's word on an age. I did not trace the frames.

## A receipt that outlives the issuer's disk (seed 1007)

Two reassignments were given a second apart, and the first was held up for 5 s on a net. The radio could not tell which was later, so it stayed and asked its holder. Such a radio is `pending`.
The checker allowed that only if the issuer was sure to have kept the receipt, and `ic` had lost its disk. But a receipt that may be lost may also survive, as this one did on `d1`.
The checker now takes `pending` there too, and only while the radio's last status still asks.
