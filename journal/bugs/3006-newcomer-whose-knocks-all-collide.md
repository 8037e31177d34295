Status: fixed

# 3006: A whole roll call lacks a newcomer whose knocks have all collided

## Found by
A model that traced scenarios on nets. It is the rest of [2560](2560-crowded-net-leaves-a-radio-out.md).

## How it showed
Fifteen radios joined an evacuated crew, three at a time. The roll call was whole without one that had come 133 s before. All nine of its knocks had collided, often with members' frames.

## Cause
The guard against a crowd needed four newcomers to have been heard, and lapsed 90 s after the last. Neither says whether someone is still outside.

## Fix
The guard begins when a crowded net has lately had any newcomer. It ends only when 64 *free* doors have gone by since the last one. A door is free if its round left no station waiting, so that no member had cause to knock.
At most eight count in a round, as a radio knocks only once in each. A newcomer knocks about once in ten doors, so one with no rivals has had six tries by then.

| whole roll calls that lacked a radio | 15 radios, three at a time | 48 radios, twelve at a time |
| --- | ---: | ---: |
| before | 2 of 6 seeds | 6 of 6 |
| ended by free doors, and begun by four newcomers | 0 of 3 | 2 of 6 |
| ended by free doors, and begun by one | 0 of 5 | 1 of 5 |
| **and with [thin rounds](3200-a-crowd-jams-the-doors.md)** | 0 of 6 | 0 of 6 |

In the one that was left, the crew heard no one at all for 67 s. Every run still misses deadlines, as [1160](1160-crowded-nets-fall-behind.md) says.

## What failed
- We kept the threshold of four at first. In both seeds that then failed, the crew heard only one to three of 48 radios in over two minutes. The larger the crowd, the fewer are heard.
- To end the guard when the net is no longer crowded was weighed. One idle round ends that state, and a slow net with 25 radios is crowded for ever, by the length of its rounds alone.
- A knock could say how many went before it in vain. The one knock that was heard in seed 1 was a radio's second, so that would have shown nothing.

## Cost
No bytes. A crowded net's roll calls are partial from a newcomer's arrival until it has caught up and has had air to spare. One that never has any stays partial. We did not measure by how much that lengthens a wait.

## Test
`no_whole_roll_call_lacks_a_newcomer_whose_knocks_all_collide`, in `net_movers`. It failed with the threshold of four, and the released program fails both of its scenarios.
