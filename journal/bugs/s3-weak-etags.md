# `If-Match` accepted a weak ETag

Found by an independent model-run test of the clients.

## How it showed

A get, put, delete or copy with `If-Match: W/"ETAG"` succeeded. RFC 9110 requires the strong comparison, which no weak ETag passes.

## Cause

`If-Match` and `If-None-Match` shared one comparison, which ignored the prefix.

## Fix

`If-Match` skips the weak members of its list. `If-None-Match` still accepts them.

## Test

`test_weak_etag_matches_only_if_none_match`.
