# The radio decides when, and the node decides what

## The problem

A shared net has one channel for many peers, gives out turns, and has no IP addresses. Four things stood in its way.

- Each `Session` owned a `Channel`, so two sessions could not share air.
- One function of some 75 lines chose when to send, filled the frame, and sealed it.
- Ten files of the core named `SocketAddr`.
- The incident had one radio's settings, which the node read for itself.

## What it is now

| | before | now |
| --- | --- | --- |
| air | in the session | beside it, and lent to `seal` and `open` |
| what the node knows of the radio | four methods of the session, and the incident's `mtu` | a `Grant`: three times and a size |
| sending | `send_frame` | `wants(peer, grant)` and `compose(peer, turn, bytes)`. `send_frame` is the private link's scheduler, in about 20 lines |
| a sender | `SocketAddr` | `Address`: one of our radios, and a sender on it. Only `link/src/radios.rs` knows that it is IP |
| settings | one for the node | one for each radio, from `add_radio` |
| the wait for a turn | unknown | `Estimate::period()`, which is zero until `set_period` says otherwise |

## Options

**Where the channel goes.** A table of channels by radio is what a net needs. But every private link has air of its own, though all use one socket, so that table would have had a row for each peer. The channel is therefore in the peer's `Link` for now, and the session no longer knows whose it is.
It still begins afresh with each session. Keeping it would be more true to the radio, but changes timing, and the times of frames in flight are counted from its start.

**An address.** Opaque bytes would hide IP from the link layer altogether, but the driver would need a coding for them, and the size of the headers would have to travel beside them. A private field does the same job, and a net's short address becomes a second case in one file.

**Which radio dials.** The driver knows, from its table of addresses. The core needs it only to pace hellos, so until a peer has answered it allows for the slowest radio. It already allowed for the longest headers in that way.

**A peer that is heard on another radio.** Its session would be paced by the wrong settings. So a session stays on the radio that it began on, and a frame on another draws a reset and a new handshake.

None of the other options was built.

## What is not done

The daemon and the simulator give each node one radio, so no user can add a second yet. The tests in `link/tests/link/radios.rs` run two. No timer follows the period yet. `Turn` still mixes what is due with when the grant allows it.

## A wrong guess

A search for `.drains(` found no caller, so the channel's count of rests was deleted. `status` reads it as `Session::drains`, without the parentheses. It is now summed at the endpoint, where a shared channel will be counted once.

## How it was checked

The `traces` example gave the same hashes as its parent for 24 seeds, each with and without a bad link. The SHA-256 of its output starts `ebe12f15`. A hello's air time is rounded to whole microseconds, so its arithmetic was kept in the same order.
