# LOSS-26: a follower's directory lacked its last create

Open, and not reproduced. A developer saw `wrong-scan` once, in `reduced_fsync_freeze_campaign_passes` on two cores. The
history was not kept, and 28 repetitions passed ([scale failures](scale-failures.md)). Two flaws of the harness that would
explain it have been fixed since, so the cause may be gone.

The test ran 18 more times on two cores that other clusters shared, and passed each time. It stays in CI, where the same
rule would report a recurrence.
