# `DeleteObjects` ignored the encoding and the line ends of its body

Found by an independent model-run test of the clients.

## How it showed

A body that declared ISO-8859-1 and named `Ã©` deleted `é`. A key with a literal CRLF, which XML defines as one line feed,
deleted the key with both characters. A `charset` in `Content-Type`, and U+0085 in XML 1.1, had the same effect.

## Cause

s3s skips the XML declaration, decodes every body as UTF-8, and does not normalize line ends.

## Fix

The check of every XML body answers `NotImplemented` to XML 1.1, to an encoding that might yield another text than UTF-8,
and to a literal carriage return in a `Key`. CRLF between elements is still accepted.

Normalizing the carriage return would follow XML, but a client that does not escape `Icon\r` would then delete `Icon\n`.

## Cost

Such a client can no longer delete that key with `DeleteObjects`. boto3 writes `&#xD;`, and is not affected.

## Test

`test_ambiguous_key_is_not_deleted` fails in all seven cases without the fix.
`test_deletion_accepts_compatible_encoding_and_crlf_between_elements` covers what must keep working.
