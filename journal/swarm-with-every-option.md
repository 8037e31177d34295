# Fresh seeds with every option

The aim is no wrong result in 20,000 fresh seeds. It is not met. These runs were on links, with `--audiences --extras --season deputy,add_unit,move_unit,retire,replace_relay`.

| build | seeds | wrong | late |
| --- | --- | ---: | ---: |
| `6c00bc3d` | 2620000 to 2621500 | 23 | 21 |
| `4e814414`, with the fix for 2411 | 2622000 to 2622799 | 11 | 8 |

We shrank each wrong seed of the first run by dropping steps and load while its symptom stayed, and played the result again on `4e814414`. Twelve were still wrong.
The other eleven passed. Nine of those had kept over 20 steps, so they probably rest on one draw of the losses, and we don't count them as fixed.

| seeds | symptom | on `4e814414` | bug |
| --- | --- | --- | --- |
| 2620988 | A lost move has no alarm | wrong | [2621](bugs/2621-checker-and-a-settled-conflict.md) |
| 2620208, 2620383, 2621406 | Maydays stay `stale` | wrong | [2622](bugs/2622-gone-callers-mayday-keeps-lists-partial.md) |
| 2620200 | A name drops out of a roll call | wrong | [2623](bugs/2623-retired-radio-drops-out-of-a-roll-call.md) |
| 2620358 | A cancellation does not await a radio | wrong | [2624](bugs/2624-cancellation-does-not-await-a-retired-radio.md) |
| 2620487 | A summary is false | wrong | [2625](bugs/2625-newcomer-to-a-retired-crew-keeps-its-summary.md) |
| 2620054, 2621254 | A message has a false receipt | wrong | [2626](bugs/2626-stolen-relay-confirms-a-message.md) |
| 2621452 | Maydays stay `partial` after a flood | wrong | [2627](bugs/2627-maydays-partial-after-a-flood.md) |
| 2621030 | A radio takes its old chain's order | wrong | [2628](bugs/2628-old-chains-evacuation-binds-too-many.md) |
| 2620272 | A radio takes an evacuation that does not bind it, 6 s after its issue | wrong | not traced |
| 2621049 | The same, after 0.5 s | right | not traced |
| 2620028, 2620768, 2620868, 2620910, 2621057 | A message stays pending | right | not traced, but like [2408](bugs/2408-warning-that-arrives-after-a-move.md) |
| 2620053, 2621482 | Maydays stay `partial` | right | not traced |
| 2620866, 2621259 | At `ic`, a team's notice stays `partial` | right | not traced |
| 2620059 | A division lists a notice that does not bind it | right | not traced |

Of the second run's wrong seeds, only those with a link are traced.

| seeds | symptom |
| --- | --- |
| 2622046, 2622209 | A cancellation does not await a radio that can't have confirmed it. The checker was wrong ([2721](bugs/2721-checker-and-a-retired-radio-that-was-no-target.md)) |
| 2622138 | A radio no longer had its own message ([2720](bugs/2720-own-message-missing-after-a-start.md)) |
| 2622445 | A summary at `ic` looked fresher than it was |
| 2622470, 2622507 | A message has a false receipt ([2626](bugs/2626-stolen-relay-confirms-a-message.md)) |
| 2622092 | Maydays stay `partial` |
| 2622109 | A lost move has no alarm |
| 2622130 | A division lists a reassignment that does not bind it |
| 2622641 | A radio takes an evacuation of an area that does not bind it |
| 2622724 | The history ends before the check |

Of the earlier wrong seeds, 2381099, 2381421 and 2381465 are right on `6c00bc3d`, both whole and shrunk.
The swarm still draws no single resources, new addresses or replaced posts.
