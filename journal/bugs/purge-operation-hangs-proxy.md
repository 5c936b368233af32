# A quadratic loop hung a proxy's thread

**Found by** an independent model-run test of limits. Five purges of 65,535 stripes stopped it for 17 s and more, and late responses to ordinary gets for up to 6.5 s.

**Cause.** While no operation ran, every input visited every slot that the table of calls ever had. A purge's stripe count was not validated.

**Fix.** The client's own calls are in a set, which is emptied when their retries stop. The stripe count must be 1 to 1,024.

**Failed attempt.** The first test called `handle_timers` without a due timer, which never reached the loop, and passed without the fix.

**Cost.** None.

**Tests.** `reject_purge_with_invalid_stripe_count`, and `handle_input_without_operations_in_time_independent_of_earlier_calls`, whose ratio is about 1,000 without the fix, against a limit of 30.
