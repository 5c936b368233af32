# The S3 gateway executed a virtual-hosted request in another bucket

Found by an independent model-run test of the clients.

## How it showed

boto3 used virtual-hosted addressing with the endpoint `http://localhost:9000`. A put of `photos/cat.jpg` into the bucket
`backup` overwrote `cat.jpg` in the bucket `photos`. A delete of the key `empty` deleted the bucket of that name. Both succeeded.

## Cause

The gateway ignored `Host`, so it read the key's first component as the bucket. Many resolvers map `*.localhost` to loopback.

## Fix

A `Host` below `localhost` is `NotImplemented`. Other names stay accepted, because the gateway cannot tell a bucket's name
from that of a reverse proxy, and only an operator can point them at it.

## Cost

A path-style endpoint such as `gateway.localhost` is refused too. [s3-virtual-host-names.md](s3-virtual-host-names.md)
corrects the set of names.

## Test

`test_request_that_is_not_understood_changes_nothing`.
