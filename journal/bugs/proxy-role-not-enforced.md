# A proxy started operations above its own role

Found by an independent model-run test of the clients.

## How it showed

An administrator's `delete_bucket` of a missing bucket through a proxy with a lower role was `no_such_bucket`, not `permission_denied`.

## Cause

The proxy checked only the caller's role, and left its own to the nodes. They see single requests, and a deletion starts with a read.

## Fix

A connection has the lower of the two roles, in all three protocols.

## Cost

After a proxy reloads credentials with a higher role, its open connections keep the lower one.

## Test

`give_caller_the_lower_of_its_own_role_and_that_of_proxy`.
