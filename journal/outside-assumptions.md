# What nets, positions and maps assume of other software

## The problem

The code for modems, receivers and map files was tested mostly against inputs that its own authors made. Those share its misreadings. So a model that had written none of it read it against the other side's source or specification.

## What was read

| of | read | found |
| --- | --- | --- |
| gpsd | how its NMEA driver reads `GGA`, and `gpsd_proto`'s report | A [typed-in point passed for a fix](bugs/1670-typed-in-point-passes-for-a-fix.md). The library takes every mode but 2 and 3 as no fix, as we assumed |
| KISS and `direwolf` | its `kiss_frame.c`, of a version after 1.6 | The commands and their units agree, and it needs both delimiters, which we send. It prints each setting, and warns of ours as extreme, but obeys |
| MBTiles | a text of 1.3 | [A second name for vector tiles](bugs/1671-vector-tiles-give-a-blank-map.md). Rows count from the south, and the tables may be views, as we assumed |
| `geojson` | not read, but tried with eight odd files | [An empty polygon counted](bugs/1672-empty-polygon-counts-as-a-second.md). A null `id` or `bbox`, and no `properties`, are taken. An empty point, a null altitude and a list as `properties` are refused by line and column |
| `geo` | the validation of polygons | It checks each ring before it relates them, and passes an empty polygon, which we refuse first |
| `serial2` | opening, and raw mode | [The settings came before the lock](bugs/1673-locked-port-loses-its-baud.md). Raw mode is 8N1 with no flow control, and the port never blocks |
| systemd | `systemd.exec` | The node's unit allows no Unix sockets. Plain DNS needs none, but a resolver that is reached through one, such as Avahi for `.local`, can't be asked. This was not tried, and is not changed |

The sources of `csv`, `jiff`, `nix`, `hashlink`, `caseless`, `encoding_rs` and `raptorq` were not read in this pass. [KISS modems](kiss.md) covers `slip-codec`.

## Left as it is

- A file's old `crs` member is ignored. A projected one is refused by its numbers, but degrees of another datum are taken as WGS 84.
- A fix's own estimate of its error is ignored. Dropping poor fixes would hide a holder under trees from the map, and the wire has no room for the estimate.

## Files as people save them

One GeoJSON file was written again in 55 ways, and each was given both as an area and as the map's overlay. Each time 42 gave the expected result, and 13 that are not GeoJSON were refused. None was misread.

## Fuzzing

Three targets are new: `air`, `calls` and `texts`. `air` mends each frame's check, and `wire` now signs changes to the tree again, as no fuzzer would guess either. That signing replaces the versions that a change has seen, so those are only fuzzed unsigned.
`air` has no keys, so it does not reach what is inside a sealed broadcast. [Testing](../docs/dev/testing.md#fuzzing) has the counts. The runs were short.
