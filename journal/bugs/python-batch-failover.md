# The Python client never moved a batch to another endpoint

Found by an independent model-run test of the clients.

## How it showed

With its endpoint cut off from the shards, each `batch_put_objects` returned `RetryLater` after 10 s. All 15 attempts of
three calls went to that endpoint.

## Cause

The client advanced only after an error of the whole response. A batch gets status 200, with an error per request.

## Fix

It also advances if any result is `retry_later` or `outcome_unknown`. Requiring all results to fail would keep it at a
node that reaches only some shards. A load balancer sees the same 200, and must rely on `/health`.

## Cost

One overloaded shard now moves a client to the next endpoint, as it does for single calls.

## Test

`test_move_a_batch_to_the_next_endpoint`.
