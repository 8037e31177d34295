# Published zones as areas

## The problem

An order has room for one polygon of 64 points, about 260 B. In an earlier trial, 131 of 188 published evacuation zones and 195 of 249 fire perimeters were refused for that.

## Options

| option | why not |
| --- | --- |
| More points in an order | A perimeter has thousands. The order goes to every radio of its target, over 20 kbps |
| Simplify the outline | That cuts corners, and leaves people out |
| The convex hull | It takes in the whole mouth of every valley, and all the ground between parts |
| One order for each part | Several roll calls, and several cancellations |
| **Grow it, join its parts by strips, and simplify by less than it grew** | Chosen. The result is checked to cover the file |

It is done by the command, and not the node, whose one thread also carries orders. The API keeps its limit.

## What failed

The first version grew the original shape afresh for each margin, from the widest down. It took about 20 s for a shape of a few thousand points, nearly all of it in growing the shape.
Growing each margin from the one before, in steps of 15%, takes about 0.2 s, and gives outlines a few points larger: 13–23% more ground than the shape, against 14–19%.

| made-up ragged shapes, six of each | points in the file | larger by |
| --- | ---: | ---: |
| one part | 383–2,404 | 13–23% |
| two parts, 5 radii apart | 940–5,366 | 39–45% |
| three | 228–7,833 | 53–67% |
| four | 1,536–11,896 | 75–96% |

Those are the shapes of the test in `outline.rs`. The published files themselves were not at hand.
