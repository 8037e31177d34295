# Areas, terrain and wall maps in the console

## Who is in an area
The page has every position, so it could mark those inside a polygon by itself. It asks the node instead. The rule, with its 100 m and its old fixes, is then written once, and a polygon that crosses itself is refused while it is drawn.

An area's order goes to all of the node's devices, whichever unit is chosen in the tree. A chosen unit is easily forgotten, and would leave others in the fire.

## What looking at it showed
On a phone, the panel under the map and the legend left 150 px to draw in. The legend now gives way while an area is drawn. The panel has a fixed height, as the ground would otherwise move under the corners.

## Terrain
| option | verdict |
| --- | --- |
| A map library, such as Leaflet or MapLibre | Weighed only. The console has no build step and no outside script, and its own painter already draws 40,000 marks |
| Draw each image tile between its own corners on the present map | Built. The map is not Mercator, but over one tile at a fire's scale that differs by little. Vector tiles are refused with the cause |

Two tiles load at a time, as a browser has six connections and an order must get one. The node opens each file for each read, so a new perimeter needs no restart.
A bad file on the command line is refused. One in `node.toml` is only reported on the map, as a post must start after a power cut whatever has become of its map.

## A token that only reads
It follows from `api.token`, as the metrics token does. So an older folder has one at once, with no restart, and a new `api.token` ends both. The price is that it can't be changed alone.

## The feed to a TAK Server
It is a handset's connection turned round, whose name is All Chat Rooms. So markers, alerts, shapes and orders are written once. It acts on nothing that the server sends, as anyone on an agency's server could otherwise write into the incident.
It is tested against `taky`, and has not met the official TAK Server.
