# KISS modems

> The first code for this was lost. It has been built again from this entry, and [the last section](#the-second-build) says what differs. The
> figures before that section are of the lost code.

The node times turns on a net from the moments at which it hears frames. So the path between it and the modem must add little
delay, and above all little jitter, and must never hold a frame back to send it later. This entry has what was chosen for that
path, and what a real modem turned out to do.

## Libraries

| Part | Considered | Chosen |
| --- | --- | --- |
| framing | `kiss-tnc` and `ax25_tnc`, which are clients of a modem, and `slip-codec`; judged by their descriptions alone | our own, in 100 lines. The daemon and the emulator need both ends, a cap on a frame's length, and a count of what was dropped |
| serial ports | `serialport` (MPL, with libudev by default), `serial2` | `serial2`. It gives up its descriptor, so a socket and a port share one `Line` |

`serial2`'s raw mode leaves `CLOCAL` as it was. A modem may show the channel's carrier on the line's DCD, which would then hang the
port up, so the daemon sets it. That comes from reading, as a pseudo-terminal has no DCD.

## Never block, never keep

- **Opening and closing run on a short-lived thread.** A name's look-up, a USB driver and closing a port with unsent bytes can each
  take seconds. Tokio's blocking pool has one thread, which large replies need, so it was not used.
- **A frame goes now or never.** Only the tail of one write is kept, if the kernel had no room for it. Closing the line on any short
  write would have been simpler, but it would cut a long burst on a fast radio. A modem that takes nothing for 2 s is opened afresh.
- **A pulled Ethernet cable gives no sign,** and TCP would deliver everything when it came back. The socket gives up after 2 s without an
  acknowledgment, and closes with a reset. The settings that go every 5 s serve as its keep-alive, as a station that hears no call sends nothing.
  With a modem's address removed for 15 s in a network namespace, a head noticed within 3 s, was back about 1 s after it, and sent no backlog.
- **Half a frame can't be told from a short one,** as KISS has no checksum and some modems share one delimiter between frames. It
  goes to the node, which refuses it. Only a half that a lost connection leaves is counted as garbled.

What a modem has already taken is beyond reach. One that hangs and wakes sends its whole backlog.

## What direwolf 1.6 does

Read in its source, and measured on three modems at 19,200 baud, joined by `interop/channel.py`. That mixer ticks every 5 ms, which
accounts for most of the spread below. It has no noise, and no sound card's buffers.

| Question | Answer |
| --- | --- |
| lengths | 15, 100, 228, 480 and 1,000 B cross whole. 14 and 2,048 B do not |
| order | kept, and three equal frames in a row all arrive |
| what it misreads | A frame is AX.25 to it if the first odd byte is at index 13, 20, ... 69, which is 1 random frame in 16,000. One that also looks repeated went ahead of two queued before it. An odd byte among the first 13 rules this out |
| key-ups | One write is one key-up. Six frames of 60 B came at 55, 80, 110, 135, 165 and 190 ms |
| overhead | about 4 B a frame, where the model has 28. So a burst's later frames come earlier than the model says |
| carrier sense | A second station that was handed a frame up to 15 ms after the first collided 10 times in 10; at 20 ms twice; from 25 ms never |
| answering at once | 40 B there and back took 110 to 162 ms, with a median of 130, where two crossings alone take about 90. It looks for a clear channel every 10 ms |
| its queue | has no bound for frames that are not APRS, and a frame waits up to 60 s for a clear channel |

From one node's write until the other's read, in ms, for 30 frames each (6 in the first row):

| Settings | Bytes | Arrived | Least | Median | Most |
| --- | ---: | ---: | ---: | ---: | ---: |
| its defaults | 100 | 6 | 459 | 911 | 1,570 |
| P 255, slot 0, TX delay 0, tail 0 | 100 | 0 | | | |
| TX delay 10, tail 0 | 100 | 30 | 66 | 68 | 73 |
| TX delay 10, tail 10 | 15 | 30 | 31 | 34 | 36 |
| | 100 | 30 | 66 | 69 | 73 |
| | 228 | 30 | 121 | 124 | 126 |
| TX delay 20, tail 10 | 100 | 30 | 74 | 79 | 84 |
| TX delay 30, tail 10 | 100 | 30 | 86 | 89 | 92 |

Three things in the daemon follow from this.

1. It sets the TX tail too. The default of 100 ms would cover the whole of the next turn. Zero works here, but a real transmitter would clip the frame's end.
2. It never sets a TX delay of zero, even for a key-up of zero.
3. It acknowledges each TCP segment at once. `TCP_NODELAY` on our side was thought to be enough, and a first measurement agreed. But that one
   only sent one way. Once a station has answered, Linux delays its acknowledgments, and direwolf leaves Nagle's algorithm on:

| A burst of five frames of 20 B, to a station that has just spoken | Arrivals, ms |
| --- | --- |
| plain | 50, 95, 95, 95, 95 |
| with `TCP_QUICKACK` after each read | 50, 60, 70, 80, 90 |

A wrong guess: the first run showed no frame arriving in time, and the mixer was blamed. It was direwolf's default persistence of 63 and
slot of 100 ms. That is also what a modem returns to when it restarts, and is why the settings are sent again.

## A crew on direwolf

The first cut of the net protocol ran on these modems unchanged, with `--kbps 19.2 --key-up-ms 20`. These are 20 orders and 20 maydays
each, through the command line, on the dev build and a busy 32-core machine. Devices sent no telemetry.

| Devices | All confirmed, median and most | Mayday at `ic` | Channel busy | Collided | A device's CPU and dirty memory |
| ---: | --- | --- | ---: | ---: | --- |
| 3 | 0.73 and 0.81 s | 0.26 and 0.53 s | 45% | 0.04% | 0.20%, 1.6 MiB |
| 10 | 1.43 and 1.86 s | 0.49 and 1.31 s | 54% | 0.3% | 0.17%, 1.6 MiB |

The serial test joins two pseudo-terminals with a thread, and does not use direwolf's own (`-p`). That one replaces `/tmp/kisstnc` for the
whole machine, and can't be unplugged while the modem lives.

## Smaller decisions

- **Only `init` and `up` refuse a crowded net.** A node that refused to start because its crew had grown would be worse than a slow one, and
  scenarios must be able to try slow radios. Too small an mtu is refused everywhere, as nothing would work.
- **`--mtu 233` leaves private links at 256,** their least. Where there are nets, the links that remain are IP hops.
- **A slow serial line gets a warning, not a refusal,** as modems on USB ignore the baud.
- **Channel labels are in the directory, as one text.** `settings.toml` would let people edit them, but every device would then parse
  4,820 entries at each start. A directory has format 3 only if it has labels. The price is that a label can't change after `init`.
- **The `channel` column is read only with `--nets`.** Rosters that list each person's voice channel worked before, and would now be refused
  for giving one crew two.
- **"Turn your radio to" follows the crew that the device is in,** not the order. An overridden reassignment still stands, and would name the wrong channel.
- **The systemd unit had `PrivateDevices=yes`,** which hides every serial port. It now has the group `dialout` instead. A list of device classes
  was passed over, as systemd looks their names up when the unit starts, which may be before the radio's driver is loaded.

`variants` wrote 52 forms of a roster with the new column. None changed a label silently, and each refusal named its row or its cause.

## The second build

`crates/kiss` has the framing for both ends, with no IO: data frames on port 0, P and the slot time. The first build judged the libraries by their
descriptions. This time the source of each was read, and that changed the choice.

| crate | what its source shows |
| --- | --- |
| `kiss-tnc` 0.2.2 | Only the host's end: it refuses every frame but data, so a modem could not read P. It needs Tokio, has no cap on a frame's length, and refuses a frame that shares its delimiter with the last |
| `ax25_tnc` 0.4.0 | Its KISS module is private, and owns its socket or serial port |
| `serial-line-ip` 0.5.0 | SLIP into a fixed buffer. It fails on a stream that doesn't begin with a delimiter, and a bad escape doesn't say how many bytes were used |
| **`slip-codec` 0.4.0** | Chosen. KISS's delimiter and escapes are SLIP's. It needs no other crate, works on slices, and keeps its state between reads |

`slip-codec` can't serve as it is, for two reasons.

- A sink that is full makes it fail without skipping to the next delimiter, so the rest of a long frame would pass for a new one. Our sink takes every byte, keeps those that fit, and notes the rest.
- An escape that a delimiter cuts short uses up that delimiter, and the next frame is skipped too. So each delimiter gets a fresh decoder. Without that, `a_fault_is_counted_once_and_spares_a_frame_that_shares_its_delimiter` fails.

The library therefore does only the escapes, and the decoder is no shorter than the 100 lines of the first build. The first byte, the cap and the counts are ours.

**What comes before a connection's first delimiter is garbled,** even if it looks like data, as a serial port may be opened in the middle of a frame. The price is the first frame of a modem that sends no opening delimiter.

### The daemon's end

`crates/daemon/src/driver/modems.rs` follows "Never block, never keep" above, on `serial2`. The emulator ignores the TX delay and tail, as the scenario sets the key-up.
These choices are new. Each was weighed, and only the chosen way was built.

| question | chosen | passed over |
| --- | --- | --- |
| no `parent` or `own` radio is configured | The node refuses to start, and says what to give. Waiting can't mend that, as it can an unplugged cable | A warning. The device would take maydays that no one could ever hear |
| an address with no baud | refused | A default. Modems come set to 9,600, 57,600 and 115,200, and a wrong one looks like a dead channel |
| retrying | the opening thread tries twice a second until it succeeds, and then ends | a timer in the driver, and a new thread for each try |
| a fault that goes on | one line in the log each minute | A line at each power of two, as for UDP. After a season's 64 unpluggings the next 63 would be silent |
| where channel labels are kept | one text of `UNIT = LABEL` lines in `settings.toml` | The directory, as before. That needs a new format, can't be edited when the radio plan changes, and has no place for a unit that arrives later. With 40,000 devices the text takes 105 kB; its cost in memory was not measured |
| how a person learns to turn the knob | the reassignment names the channel, and `status` has a doubt while the crew is unheard | a field of the inbox entry, which would be wrong once a later move had won |

**On direwolf again.** `interop/channel.py` ticks every 4 ms, and fills the silence with hiss, as an open squelch does. These are from one client's write until another's
read, in ms, for 20 frames each at 19,200 baud with a tail of 10 ms. The machine's load average was 86. All arrived, and frames of 14 B still don't.

| TX delay | bytes | least | median | most | the model, with that key-up and no delay |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 10 | 15 | 28 | 28 | 36 | 28 |
| 10 | 100 | 64 | 64 | 68 | 63 |
| 10 | 228 | 115 | 116 | 123 | 117 |
| 20 | 15 | 39 | 40 | 48 | 38 |
| 20 | 100 | 68 | 72 | 77 | 73 |
| 20 | 228 | 124 | 128 | 136 | 127 |

A wrong guess, again: the first run took 190 to 290 ms, and I blamed the hiss for a false carrier. The measuring script had sent its four settings with one delimiter between
each two. direwolf then takes only every second frame, so the slot time and the tail stayed at 100 ms. The daemon gives each frame both of its delimiters.
