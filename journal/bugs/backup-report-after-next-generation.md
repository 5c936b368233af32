# A later generation hid times that an earlier one could restore

**Found by** an independent model-run test of the numbered manifests.

| Symptom | Cause | Fix |
|---|---|---|
| One S3 reply to a finishing job was delayed while a second job completed a scan. A restore of the latest time omitted a write that the first had reported, and a restore of its time was refused after 4 s instead of an hour | The job looked for the next plan before it appended its last changes. A restore prefers the later scan | It looks again after it has read what it reports, and joins that generation |
| A job with `--hold 3s` completed a scan beside `--follow --hold 1h`. The times until the follower's next scan were refused after 3 s | A restore selected the latest scan, although only an earlier one had an unexpired hold | It then uses an earlier scan that has all those times |

**Cost.** One more request for each run.

**Rejected.** Always selecting the longest hold: an operator may have released exactly that one, and an earlier scan replays more changes.

**Tests.** `join_a_generation_that_starts_during_the_last_requests_of_a_job`, `restore_from_an_earlier_scan_after_the_shorter_hold_of_a_later_one_has_expired`.
