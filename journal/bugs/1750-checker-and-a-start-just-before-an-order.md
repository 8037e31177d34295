Status: fixed

# 1750: The checker faults a doubt that a start just before the order causes

## Found by
Swarm seed 1746785.

## How it showed
A radio left a team. Nearly every node restarted 30 s later, and the team gave a notice 0.45 s after that. At the check, `ic` had the radio under `maybe_left`, and the issuer did not name it.

## Cause
The checker, by our reading of the code; we did not log the bounds. After its start, `ic` knows only that the move came before that, and an order's date can be up to 20 s early. So it can't put the two in order.
The checker allowed a post such a doubt after a move within 20 s of the issue, but after a start only if that came later than the issue.

## Fix
A start counts from 20 s before the issue, as a move does.

The checker had been right. The node kept a doubt to itself, which bug 1723's fix has ended.

## Test
Two more cases in the checker's `a_node_keeps_a_doubt_to_itself_only_after_a_restart_or_a_move_close_to_the_issue`. After a start 22 s before the issue, the doubt is still wrong.
