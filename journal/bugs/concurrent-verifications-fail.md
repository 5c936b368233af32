# Overlapping verifications reported a healthy cluster as incomplete

Found by an independent model-run test of the operator's tools.

## How it showed

Of six `admin verify` commands that ran in pairs, two to four ended with "no digest before the timeout". A delayed copy
of the start request has the same effect on one command, which may explain an earlier [unexplained
case](../promise-check.md).

## Cause

A replica keeps only its latest digest, and the client waited for that of its own log index.

## Fix

The client adopts a later index that any replica reports. That entry was also committed after the command began.

## Cost

None.

## Test

`adopt_digests_of_later_verification`.
