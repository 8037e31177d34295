# What the code assumes of its libraries

Each assumption was read against the source of the version in `Cargo.lock`. **Mismatch** marks where the code was wrong.

## SQLite 3.55.0, through rusqlite 0.44

| The code assumes | The source says | |
| --- | --- | --- |
| what a store holds when it opens is durable | `walIndexRecover` reads the log and never syncs it. A process killed between its write and its sync leaves a whole commit in the page cache | **Mismatch.** The next start could confirm an order, or repeat a reply for an idempotency key, and a power cut could then take it back. The window lasted until that start's first commit, and for as long as the disk refused commits. `Store::open` now syncs the log first; `tests/failing_disk.rs` fails without that |
| `PRAGMA journal_mode = WAL` works or gives an error | it answers with the mode in force, and `execute_batch` takes one step and drops the row | **Mismatch**, not seen to happen. The store would have stayed in rollback mode, where `FULL` does not sync the journal's removal. The mode is now read back |
| a commit returns after its sync | with `synchronous = FULL`, each commit syncs the log. The setting is for one connection, and `connect` sets it on each | holds |
| a new log's name is durable | `unixSync` syncs the folder with the first sync after each opening of the log. It ignores an error there | holds, short of a disk that fails only that one sync |
| a failed commit leaves nothing | a dropped `Transaction` rolls back. After a failed sync the frames are still in the log | known already, and handled ([store](store.md)) |
| a failed checkpoint does not fail its commit | `sqlite3WalDefaultHook` drops the result, and the log keeps the frames | holds |
| a read never waits for the writer | rusqlite sets a busy timeout of 5 s, but a reader of a log is only ever busy during recovery or the last close. Both happen while there is no reader | holds |
| nothing drops the file's lock | `unix-excl` holds a POSIX lock, which closing any descriptor of that file would release | holds: `Origin` only calls `stat`, and the new sync opens the log, which has no lock |
| a power cut spoils only the bytes being written | `SQLITE_POWERSAFE_OVERWRITE` is on, so commits share sectors | an assumption of the hardware; see below |

Turning the last one off (`psow=0`) pads each commit to a sector. `cargo run -p echelon-store --example wear`:

| device | KiB a commit | CPU µs a commit |
| --- | --- | --- |
| as it is | 8.5 | 70 |
| `psow=0` | 13.0 | 133 |
| `psow=0`, 4 KiB pages | 16.7 | 84 |

It stays on. A whole device wrote 13.1 KiB an event against a budget of 16, so half as much again does not fit. Padding
would guard against a spoilt 4 KiB sector, but a card that spoils data it was not writing works in pages and blocks
larger than that. Such a loss is never read as true: the log's checksums end it early, which is an old disk, or the
store's own hashes find it.

## snow 0.10.3 and ccm 0.6.1

snow makes the keys, and ccm seals the frames. No mismatch.

| The code assumes | The source says |
| --- | --- |
| a wrong answer leaves a dial as it was, since each welcome is tried on every dial | `read_message` restores a checkpoint on any error |
| the raw keys are those of a finished handshake | `dangerously_get_raw_split` does not check that, and gives keys at any stage. Both callers come after the second message has succeeded |
| the cipher does not look for replays or repeated nonces | it does not. The session counts its frames, keeps a window, and checks it after the tag. Keys and counters are never stored |
| sealing can't fail | with an 8-byte nonce, ccm takes 2⁵⁶ − 1 bytes. The handshake's messages are at most 166 bytes, in a buffer of 192 |
| short or long input is an error, not a panic | lengths are checked in `_read_message` and `decrypt_ad` before any copy. A frame shorter than its tag is an error, and ccm compares tags in constant time |
| a point of low order gains nothing | the zero result is not refused. In IK each side's keys also depend on both static keys, and the authority certifies those |
| its randomness is the resolver's | `Dh25519::generate` draws from nothing else, and the daemon seeds that from the kernel at each start |

## hyper 1.13.1, hyper-util 0.1.23

| The code assumes | The source says | |
| --- | --- | --- |
| no connection is idle for over 60 s | the only timer is for reading a head. A client that asks and never reads, or a stream whose reader has vanished, keeps its place | **Mismatch.** 512 of them would have locked everyone out of the API. Sockets now have `TCP_USER_TIMEOUT` |
| serving does not depend on the wall clock | each reply gets a `Date`, from httpdate, which panics before 1970 and after 9999 | **Mismatch.** The header is off, as HTTP asks of a server with no reliable clock |
| the client drops connections that were idle for 50 s | its docs say that this needs a timer, and it had none. The pool also checks at each checkout | it worked, but by more than is promised. It has a timer now |
| the client never repeats a write | it retries only a request of which nothing was written | holds |
| a held read ends when its client goes | with `half_close` off, an end of input drops the call | holds. So a client that shuts its sending side gets no reply; `docs/api.md` now says so |
| a body may come in any pieces, or break off | frames are as they were read, and a short body is an error | holds |

## quick-xml 0.43

| The code assumes | The source says | |
| --- | --- | --- |
| what it writes is XML | it escapes markup, and passes control codes, which XML 1.0 forbids even as references | **Mismatch**, found before use. One such byte in an order would have made a handset drop it. They are replaced with U+FFFD |
| it can find the events in a stream | it has no bound on an event's size and no way to go on after an error | the gateway frames the stream itself, and parses each event whole |
| text comes in one piece | each entity is an event of its own, as is CDATA | the pieces are joined |
| hostile nesting or entities cost nothing | it does not recurse, and expands no entity that a document declares | holds. The tree that is built from it stops at three levels, because dropping a deep one would recurse |
