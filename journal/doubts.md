# One way to say a doubt

## The problem

A second reading of the 29 known wrong answers found that in 12 the node truly can't know: two histories look the same to it. In each, it stated one of them as fact.
The reading suggested a field for each, such as `maybe_late`, `worst_is_bound`, `maybe_cleared_by` and `capabilities_unchecked`. The API already had `maybe_crew`,
`maybe_capabilities`, `maybe_left`, `unordered` and `only_here`. Each of those had needed its own code in the command line, both pages of the console and the TAK gateway.

## Options

These were weighed by counting the places to change, and only the last was built.

| option | places to change for 12 doubts | why not, or why |
| --- | ---: | --- |
| a field for each | 12 in the node, and up to 48 in clients | a client that lacks one shows a guess as fact, and an outside client lacks every new one |
| more fields in `partial` | the same | it is about what a reply may lack, and sits on whole replies. Most doubts are about one row |
| one list, with an enum of codes and the words in each client | 12, and up to 48 sentences | a Rust client fails to parse a code that is newer than it is |
| **one list, with a code as text and the sentences from the node** | 12, and 4 once | chosen. A client shows `text` whatever the code is |

## What follows

- The words are written once, beside the code that knows why it is in doubt. They are in English only, and a client that translates goes by `code`.
- The command line finds doubts by walking the reply's JSON, so no verb can forget one. That builds a JSON tree of each reply that is shown to a person, and was not timed on a large roster.
- Lists of names in a roll call stay fields of their own, since programs count them.
- The released fields stay, as programs rely on them.
