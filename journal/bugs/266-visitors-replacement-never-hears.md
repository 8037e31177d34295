Status: fixed

# 266: A visitor's replacement never heard of the last radio's move

## Found by
A model testing from outside, on real processes.

## How it showed
A visitor went home behind a ridge, and `ic` reassigned and replaced it. Long after the heal, the new radio obeyed the overruled order and asked nothing.

## Cause
A card went only to its radio's home division and its crew's. The replacement's home was a third place, the division that `ic` had last heard of.

## Fix
A retired radio's card also goes to the home division of the radio that has its call sign, and is compared and kept there.

## What failed
Nothing else was tried.

## Cost
By count, one more card in a division for each such radio.

## Test
`last_word_radios::a_visitor_s_replacement_hears_of_the_last_radio_s_way_home` failed without the fix.
