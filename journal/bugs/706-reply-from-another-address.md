Status: fixed

# 706: A unit with two addresses answers from the wrong one

## Found by
A model testing from outside, on real processes.

## How it showed
A crew listened on `0.0.0.0`, and a radio dialled its second address through a NAT. The NAT refused all 106 answers in 60 s, as they came from the first address, and the radio's mayday never arrived.

## Cause
A socket on a wildcard address sends from whichever address the routes prefer, and the daemon never asked where a datagram had arrived.

## Fix
The socket asks the kernel where each datagram arrived (`IP_PKTINFO`, through `nix`), and answers that sender from there (`driver/socket.rs`). The protocol's core is unchanged.

- A dial of a configured address still leaves from whichever address the routes prefer. Otherwise a radio that has moved to another network, and still has its old address, would keep using that.
- If the kernel refuses the address, because the machine has lost it, the answer goes as a dial does.

## What failed
Two other ways were ruled out by reading, and not built.

- `quinn-udp` gives the same addresses with less code of ours. But it also forbids fragments and joins datagrams, so a radio's `mtu` that is over the path's would have turned from slow into dead.
- One socket for each of the machine's addresses needs to follow addresses as they come and go.

## Cost
Nothing on the air. About 100 B of memory for each sender, counted, up to 4,096 senders. Each answer makes one small allocation. Time was not measured.

## Test
`each_caller_is_answered_from_the_address_that_it_dialled` also shows the old behaviour, as that of a dial. `an_address_that_the_machine_has_lost_holds_up_no_answer` covers the second point.
