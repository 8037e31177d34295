Status: fixed

# 716: Through default nginx, the stream holds a mayday back

## Found by
A model testing from outside.

## How it showed
With nothing but `proxy_pass`, a reader of the stream did not get a mayday for the minute that it waited.

## Cause
nginx buffers a reply until it has 4 kB or more, unless the reply says otherwise.

## Fix
The stream has the header `X-Accel-Buffering: no`.

The console also could not find its node under a proxy's sub-path, as it called paths from the root. It now calls them relative to its page. Nodes behind one proxy then share
an origin, so what the browser stores, the token included, is kept by path.

## What failed
Nothing. Padding each entry to fill a buffer would serve proxies that ignore that header, but no size is right for all of them.

## Cost
23 B for each stream, counted.

## Test
`test_a_mayday_comes_through_nginx_as_it_is_installed`, in `interop/test_operations.py`, fails on `ab17874`.
So does "under a proxy's sub-paths…", in the console's `places.test.js`.
