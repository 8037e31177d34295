Status: fixed

# 2063: A hosted store's faults reached no counter

## Found by
A model testing from outside, on real processes: the outside case `stores/hosted_store_faults_are_not_counted`.

## How it showed
A hosted store was salvaged, and `store_salvages`, on which the manual says to alert, stayed 0.

## Cause
A host's status took only the links and two flags from its hosted units.

## Fix
It adds their counters of the disk and of all that they refuse, and their `clashes`.

## What failed
To add every counter would count each record two to four times, as each passes through the host too.

## Test
`single_resources::a_host_counts_the_faults_of_its_hosted_stores`, on real processes, failed without the fix.
