Status: fixed

# 2381: The checker blames four kinds of right answer

## Found by
Seed 100 of `--season move_unit`, and seeds from 2380001 with areas, messages and every change to the tree, at `10142a9f`.

## How it showed
| seeds | what the checker blamed | why the node was right | what it allows now |
| --- | --- | --- | --- |
| 100 | Two radios joined a crew 1.2 s and 2.3 s after it had saved its move, and took an evacuation that `ic` had just given to its old team | `ic` still awaited that crew, as the word had not reached it. Both radios took the order as they joined, before they could hear the crew | An evacuation counts as on its way if its issuer's first roll call awaited the moved unit or a crew of it, and the issuer need not have heard of the saving |
| 2380006, 2380122, 2380208, 2380281, 2380393, 2380408, 2380535 | A sender still waited at the check | It awaited retired radios that had gone home. Those that we traced had joined a serving crew. An evacuation awaits the same radios | It may await a retired radio that its unit last knew to be in a serving crew, and whoever can have gone home unheard. It must have its unit's receipt, and be stale for no other reason |
| 2380339, 2380479 | A message was lost, though a mate's radio still had it | The sender and every unit that had it were put on older disks. A message is not signed, so a radio can't pass on another's | It must survive on its sender's disk or a unit's |
| 2380112, 2380294, 2380309 | A roll call was partial for good | A stolen relay had signed or cancelled the order, so it spread no further, and a new or emptied crew never got it. The roll call named that crew | Only for such an order, and only if a crew of the awaited unit does not list it in the same state at the check |

## What failed
For seed 100, we first asked whether the roll call had the radio as pending. It had not, as both radios were newcomers. Allowing a plain 60 s after each move would have made two wrong histories of the checker's own tests pass.

## Test
Each row has a history marked `Bug 2381` in `crates/checker/tests/histories`, beside ones that differ in one fact and are still wrong. None covers the retired radio in a serving crew, which seed 2380408 shows.
