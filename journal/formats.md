# Formats that change apart

One set of serde derives used to define the wire, the disk and what is signed. Adding a field for the wire's sake would have compiled, passed
every test that starts from an empty disk, and made released disks unreadable and their signatures invalid.

## Options

| option | for | against |
| --- | --- | --- |
| golden bytes alone | no new code | they detect a change, but give no way to make one |
| a frozen copy of each type, with conversions | plain serde | about 30 copies and 60 conversions, and each saved event would be cloned |
| serde's `remote` derives | no clones | a type inside an `Option`, `Arc` or tuple needs a wrapper for each such place |
| a list of each type's fields for each format, which a macro turns into an encoder | one line a type, and no caller changes | about 300 lines of our own, for containers and the macro |

The last was built, with golden bytes too. The others were only reasoned about. Numbers and text still go through postcard. A list names each field's
type and builds the whole value when it reads, so a field that is added, removed or given another type is a compile error in every format that holds it.
The disk and signatures have separate lists, though nine lines are the same today, because a disk can be migrated and a signature can't.

## Showing that no byte changed

The golden files were written by the old serde code, from the same tests, before it was replaced. They cover every table with a structured value, every
variant and every kind of statement. The packet traces of 24 runs (`--example traces 12`) are identical before and after, and took 24.6 and 24.8 core-seconds.

## What is still shared

- Sets, readings and a reassignment's movers have one encoder in the `layout.rs` files for both the disk and signatures. The wire has its own.
- The hash that goes with an idempotency key is of the request's serde encoding. Golden bytes pin one request of each kind.
- Digests hash serde encodings, and so belong to the wire. The two in a saved summary may be wrong after such a change, until the next summary comes.

## Amendments

An amendment had one serde encoding for four uses: the wire, the disk, `ic`'s signature and an enrolled radio's key. The last two are made in
`incident`, below `node`, so the macro moved down there. Each use but the wire now has its own list. The key's list also gives the bytes from which its
secret is derived. The golden key and signatures are unchanged. The disk had no golden row for an amendment, and has two now, whose bytes were taken from that old file.

## An item that can't be read

Items have no length, so one that can't be read hides the rest of its frame. That frame used to be acknowledged, and the sender then took all of it for delivered.

| option | for | against |
| --- | --- | --- |
| a length on every item | any item can be skipped | a byte more on every order |
| a length on kinds that are added later | no cost today | it does nothing for a known kind that is garbled, and a skipped item would still count as delivered |
| end the session | no change to acknowledgments | one bad item that keeps coming would stop all orders on that link |
| **don't acknowledge the frame** | no bytes, and nothing counts as delivered that was not | what shares a frame with such an item keeps being sent |

Only the last was built. A link could already disown a frame, but not the highest, which an acknowledgment names without a bit. It now names the highest
that it owns up to, with that frame's own time of arrival, so ages and round trips stay true. A replay of the frame is still refused. If no frame can be read, the
link counts as dead and a detour is taken.

An item that came in pieces is alone, and hides nothing. It is still dropped and counted, like one that is read and found ill formed.
