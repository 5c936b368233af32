# A proxy could not return a list of 920,000 buckets

Found by an independent model-run review of recent fixes.

## How it showed

With 920,000 buckets of 63-byte names, `zonemeta bucket list` through a proxy ended in `retry_later` after its timeout, every
time. It worked with 120,000 buckets, through the nodes, and over HTTP.

## Cause

The proxy returned the whole list in one frame, and a client accepts at most 64 MiB.

## Fix

The client asks the proxy for each of the controller's pages, as it does without a proxy. A proxy of 0.2.0 serves those
requests too. A client of 0.2.0 still asks for the whole list.

## Cost

One round trip to the proxy per page, and one more for the empty last page.

## Test

`list_buckets_through_proxy_in_pages`.
