# The radio emulator, and starting thousands of processes

## The problem

An order's budget is 500 ms over four hops, and its floor is 410 ms. An emulator that adds 5 ms to each hop would take
a fifth of what is left. The worst moment is the one that is measured: an order to 2,000 devices, repeated eagerly, is
thousands of packets within a few tens of milliseconds. So the aim was about 1 ms of lateness at 100,000 packets/s,
without root, and with no way for a node to get round the link.

All figures are from a 32-core virtual AMD EPYC machine that was running other builds (load 2 to 20).

## Where the links live

These were settled by reasoning; only the last was built.

| option | why not |
| --- | --- |
| `tc netem` in network namespaces | needs privileges, and would be a second model beside the simulator's. Shared fades and half duplex don't fit its one-way queues |
| a lossy socket inside the node | the node could get round it, and the tested program would not be the shipped one |
| a pair of sockets for each link | a division has over 10,000 links, which is more than 20,000 descriptors |
| one wildcard socket with `IP_PKTINFO` | it would listen beyond loopback |
| **one proxy socket for each node** | chosen: the destination names the receiver and the source names the sender |

Each node has its own `127.N.x.y` and a port below the ephemeral range, so nothing takes its address while it is dead,
and concurrent runs don't meet.

A packet enters the model at the kernel's receive timestamp, not when a thread reads it. Reading can then lag by up to
the link's delay at no cost, so a thread always serves due packets first. It also makes the reported lateness complete:
time in the proxy's buffer is inside it.

## Threads

`examples/emulator_load.rs`, 3 s for each run. Lateness p99 in ms, one figure for each run:

| threads | 100,000 packets/s | 300,000 packets/s |
| --- | --- | --- |
| 1 | 1,974 | |
| 2 | 0.16, 0.16, 0.14 | |
| 4 | 0.28, 0.16, 0.14 | 721 |
| 8 | 1.12, 0.15, 0.15 | 0.17 |
| 16 | 3.10, 0.14, 0.15 | 4.05 (253,000 offered), 0.17 (284,000 offered, 5 s) |

One thread can't carry 100,000 packets/s, and four can't carry 300,000. The first round suggested that more threads
make the tail worse, and I nearly capped them at four. Two more rounds showed no such effect; the machine's load had
been rising during the first. The default is half the cores, 16 at most.

Sleeping in whole milliseconds, as `epoll_wait` does, against `ppoll` on the epoll descriptor:

| packets/s | whole ms: p50, p99 | `ppoll`: p50, p99 |
| --- | --- | --- |
| 5,000 | 0.33, 1.12 | 0.13, 0.22 |
| 100,000 | 0.14, 0.55 | 0.10, 0.27 |

Those runs have no processes to wake. With the real daemon and store round a stand-in node (it saved events, relayed a
packet for each, and flooded each order five times), p99 was 1.4 ms for 2,242 processes. For 450 processes pinned to two
cores it was 9.7 ms, so a small machine can check promises, but its waits come out too long.

The real node is far harder on two cores. Of two drills of 451 nodes, one never recovered: four minutes after the load
had ended, both cores were full and the links that I looked at were down. I first took it for a storm of handshakes. In
fact the emulator had 18% of a core and read one packet from each proxy in turn, so megabytes waited at a crew's proxy.
That made its links one-way, and nodes probe such links several times a second, which kept the emulator behind. It now
takes up to 64 packets in a turn, and on a crowded machine the nodes run at a lower priority. Two runs of two then
finished. I did not try the changes apart, and p99 was still 5 to 7 s, with other work on the machine.

## Starting processes

Every node must die with the drill, even if that is killed, which takes `PR_SET_PDEATHSIG` in the child. The obvious
way is `Command::pre_exec`, and I guessed that its `fork` would cost 1 or 2 ms a node. It cost 13 ms, and the conductor's
thread ran at 77% of a core meanwhile. The likely cause is that each fork write-protects the pages of a process whose
other threads are busy writing to them. A restart in mid-run would have stalled the emulator in the same way.

| way | until 2,242 stand-in nodes were ready | dies with the drill |
| --- | --- | --- |
| `pre_exec`, by `fork` | 29 s, 31 s | yes |
| `posix_spawn` | 2 s | no |
| `posix_spawn` of `setpriv --pdeathsig` | not tried | not if the drill dies before `setpriv` has run, which is likely during start-up |
| **`clone(CLONE_VM \| CLONE_VFORK)`** | 2 s | yes |

The last costs one short file with `unsafe` in it. The signal is tied to the thread that started the child, so one thread
starts them all. Ending that thread is also the ordinary way to stop them, so every run exercises it.

## Fades

Both directions share a fade, but their queues ask about different future instants, out of order. A Markov chain that is
stepped forward can't answer for the past. The model makes the chain a pure function of the seed and the time: the state
is redrawn at the points of a Poisson process that is generated cell by cell. A test checks the mean loss, the mean
length, and that both directions agree.

## Faults without root

- **Full disk.** A small filesystem needs a mount. A file size limit of zero needs nothing, can be changed on a running
  process, and fails overwrites as well. It would fail the node's log too, so output goes through a socket. The checker
  once reported writes that succeeded on a full disk. The stand-in was rewriting identical rows after a restart; with
  distinct rows the violations went away.
- **Wall clock.** Time namespaces move only the monotonic clocks, the opposite of what is needed. libfaketime moves
  the wall clock, and a trial showed `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME` untouched. The loader ignores a missing
  library, so the drill first proves it on `date`. The test of it first took 32 s, because `bash` saw each jump about
  10 s late; Python and Perl see it at once.
