# A record that was dated early expired early

**Found by** an independent model-run test of the [fix to late dates](one-wrong-clock-dates-record.md), before any release had it. One voter was down, and the clock of another had missed a downtime of 120 s. A put without a request ID through that node was dated 120 s early, and expired 120 s early. 0.4.0 kept the record.

**Cause.** The node generates the ID, so its one wrong clock counts twice. The lifecycle clock has missed the same downtime, and follows the median an hour later. That aged the record by the error.

**Fix.** The lifecycle clock stores the range of the dates that the later clock has contradicted, and sums its own corrections since then. A row of that range ages from its date plus that sum. If the later clock was the wrong one, the sum is 0 and the range is discarded.

**Rejected.** Taking the later clock again brings back the late dates. `retry_later` would stop a bucket's writes during a zone's outage beside one wrong clock.

**Cost.** A tagged field of the machine state, which is absent until it is needed. A leader of 0.4.0 drops it. Several such events share one range, so the records between them expire late by the largest error. `modified_at` itself stays early.

**Tests.** `expire_a_record_at_its_true_age_whichever_of_two_clocks_was_wrong` and `expire_nothing_early_if_the_first_rule_was_set_between_two_clocks`.
