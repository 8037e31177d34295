Status: fixed

# 820: A radio that joins a crew waits for the words of a cancelled order

## Found by
The pinned scenario `scenarios/once-failed/7604.toml`, which was late after the fix of [703](703-wiped-radio-confirms-unshown-cancellation.md).

## How it showed
A notice to a crew was cancelled at 102 s. A radio from another team restarted at 149 s, and later joined that crew. The issuer listed it at 203 s, and still had it as pending the cancellation at the check, at 252 s.

## Cause
The radio had started since the issue, so it had to show the cancellation before confirming it, which takes the order's words. A cancellation goes without them to a radio that is in the target, as that is taken to have had the order.
This one had come after the end. It got the words at 250 s, from the comparison of ended bodies. Our first guess, that the radio had left the target, was wrong.

## Fix
A radio that owes its receipt for a cancellation, and has lacked the words for 4 s or three rounds of its net, asks for them (`sync/missing/words.rs`). A unit that lacks them too passes the question towards the issuer.
They come in the roster's class, behind orders, maydays and urgent receipts. A node asks for eight orders at a time.

A radio still confirms nothing until it has compared its commands, so on a net that is too slow for that it stays `pending`, and truly so.

## What failed
- In the class of the ancestors' copies, the words came at 249 s, and the scenario was still late.
- The first fix had a unit push the words when it learned that a newcomer was listed. That missed a list that came before the radio, and every order to a team or a higher unit.
  The outside check then saw a newcomer wait 146 s on a net, where a busy link puts off its routine comparison for five minutes. The question replaced that push.
- Sending the words with every cancellation to a newcomer was not tried, as it puts bytes ahead of the orders that stand for the new crew.

## Cost
By count, a question of about 12 B and one body with its cancellation, for each such order and radio.
On private links of 2.4 and 4.8 kbps it made little difference: in 24 runs the receipt took up to 46 s without it, and 39 s with it.

## Test
`roll_calls::newcomers::radios_that_join_the_target_of_a_cancelled_order_on_a_net_confirm_that_in_a_minute`. Without the question, its scenario failed on one seed of eight, and with it on none.
In a busier one (`2x2x3x5`, four movers), a mover was pending some cancellation at the check on four seeds of four without it, and on two with it. On all eight runs some mover was still catching up.
