# `DeleteObjects` refused a key with an escaped emoji

Found by an independent model-run test of the clients.

## How it showed

A body with `&#128512;` was `MalformedXML`, so none of its keys was deleted. Python's `ElementTree.tostring` writes such references.

## Cause

s3s accepts references from U+100000 instead of U+10000. Its release 0.17.0 has the same range, so an upgrade does not help.

## Fix

The gateway decodes `DeleteObjects` in a custom route of s3s, which expands those references first. The body cannot be
rewritten before s3s sees it, because the signature covers it. The route applies the same request filter.

## Test

`test_deletion_resolves_each_character_reference_once`. `test_request_that_is_not_understood_changes_nothing` checks the route's filter
and the digest of its body.
