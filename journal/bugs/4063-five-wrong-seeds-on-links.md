Status: open

# 4063: Five wrong results in 2,500 fresh seeds on links

Each is drawn by `echelon sim --swarm-scenario SEED --audiences --extras`, and was seen on `99269c9f`. None is traced, so the fault may be the node's or the checker's. None has a test.

| seed | result |
| --- | --- |
| 711945 | A strike team ends without a message that one of its radios sent to its crew. Trace this first, as it may be a loss |
| 711087 | A crew lists an evacuation of an area that does not bind it |
| 712314 | A radio is still catching up at the check |
| 710941, 711630 | Six radios doubt an order needlessly, with `maybe_unseen`. It looks like [1741](1741-units-keep-a-loose-date.md) |

Ten more were only late. Five had a bad link: 710362, 710425, 711503, 711548 and 711820. In 711548 a notice had not come by the end.
Five had none. In 711759 and 712078 a list was still partial at the check, in 711773 and 711825 a status stayed stale, and in 712017 a retired radio was late to be released.
