# One gate for a crew's word

A link queues keys by class, and loses frames, so any record can overtake any other. Most don't mind. But some say "all is known of this crew", and are false if a card is still on its way.
Bugs 1221, 1742, [1580](bugs/1580-roll-call-names-an-unheard-leaver.md) and [1748](bugs/1748-checker-and-a-callers-former-crew.md) were each one such pair.

The rule is that no word about a crew crosses a link while that link owes a card of someone who is in the crew, or has been. All of them go by `Outbox::owed_cards`.

| word | what waits |
| --- | --- |
| a crew's receipt of an order | that crew's id, while the radios' receipts go on |
| a crew's receipt of a message | the message's receipts |
| a unit's word that it has saved its move | the record. It stays owed, so verdicts and fences wait for it |
| presence | the mover is left out of the report, once its card is 5 s overdue |
| a watermark | it does not rise |

No order, cancellation or mayday waits. The cost is a round trip for the word, and only when such a card is on its way.

A word is held when it is about to go, and not when it is queued, as there are many places that queue and one that sends. It leaves the queue meanwhile. We first meant to leave it there and skip it,
but a lossy link sends the oldest key again and again, and would never have come to the card.

The other design is for the word to name the cards that it rests on, and for the receiver to wait. That also covers a new session, whose comparison brings cards that a report can overtake. It was not built, as it adds a digest to each word on every hop.
