Status: fixed

# 347: A call of a radio's earlier start is listed as its newest

## Found by
A model testing from outside, on real processes, in 2 runs of 2. The fix of [517](517-console-folds-newest-mayday.md) made the console hide the newest call.

## How it showed
Behind a ridge a radio made three different calls, restarted, and called "TRAPPED". After the heal, command's card showed the three old calls and "1 other call".

## Cause
The calls of the earlier start had no age, so the list put them by arrival, and they usually arrived last. The console trusted that order, and unfolded three texts.

## Fix
If one of a radio's calls has no age, its calls share out their places in the list by the ranks of their starts, and by number within a start.
A node may lack those ranks, so the console also shows every different text of such a caller. More than four lines scroll inside the card.

A team-mate gets no tracks, so at first its API and `echelon maydays` could still list the older calls first. The rank now travels with each mayday, and is saved with it.
Where two starts' ranks tie, as after a lost disk, or one is missing, their calls have the doubt `unordered`, which names the others. A rank is unsigned, so none is taken from a team-mate.

## What failed
Nothing.

## Cost
Such a card is longer. The rank is 1 B on the air and on disk (counted).

## Test
`a_call_of_a_later_start_is_listed_ahead_of_undated_ones_that_came_after_it`, and "no words are folded away while any of the calls may be the last" in `callers.test.js`.
Both failed before the fix. The first now covers a team-mate too, before and after a restart; that part was an expected failure. `calls_of_two_starts_that_nothing_puts_in_order_say_so` has the doubt.
