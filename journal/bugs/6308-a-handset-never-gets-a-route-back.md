Status: fixed

# 6308: A handset was not told of a route that stood again

## Found by
Reading the gateway, once a thief's change of route had stopped ending the honest one.

## How it showed
A stolen relay changes a route, and is then shut out. The radio shows the old route again, and its handset still has it as `OLD ROUTE`.

## Cause
The gateway lets no order stand again that it has seen end, for fear of an old disk.

## Fix
A replaced route returns when the node lists it as standing, and either has caught up with command or has the replacement as void.

## Test
`test_a_route_that_a_thief_has_changed_stands_again`
