# Where the time of an evacuation goes, at full size

## The question for a cluster

With 40,000 devices reporting as real processes, how does the wait for an evacuation and for its roll call divide among computing, disks, the air and waiting,
hop by hop? How far is it from the least that the links allow, and why are the last devices last?

One machine can't say. Its 32 cores can time about 2,000 devices, which then share one disk. The simulator holds all 44,822 nodes, but its computing takes no time.
Waits can be measured at about 35 nodes a core, so the smallest cluster is that of [the last run](hosts.md#the-third-run): 160 machines of eight cores, and one for each post.
