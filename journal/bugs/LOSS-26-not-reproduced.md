# LOSS-26: a follower's directory lacked its last create

Open, and not reproduced. A developer saw `wrong-scan` once, in `reduced_fsync_freeze_campaign_passes` on two cores. The
history was not kept, and 28 repetitions passed ([scale failures](../scale-failures.md)). Two flaws of the harness that would
explain it have been fixed since, so the cause may be gone.

The test ran 18 more times on two cores that other clusters shared, and passed each time. Later, 97 runs of the same
faults and load with other seeds shared two cores, two at a time, while a random server was stopped for 20 to 500 ms almost
throughout, including the final scan. That imitates a follower that lags behind its statuses. All passed, without a gap in a scan.
So did 250 runs of the unchanged test at `6d5d2eaa`, five at a time on four cores.

The test stays in CI, where the same
rule would report a recurrence.
