# HANG-41: a scrub's blocked read stopped a shard of five

**Found.** An independent tester of the store, with two of five replicas down and the reads of a third blocked. From that replica's next scrub
on, no mutation committed. The fix of [LOSS-21](LOSS-21-damage-above-the-watermark.md) caused it, so no release has it.

**Cause.** With five replicas, a flush is reported only under a durable watermark. Its write waited for the scrub's read of the superblock,
which has no timeout.

**Fix.** A required watermark is written at once, and the scrub ignores the result of a read that the write overlaps. This change was made
before the report, which concerned an earlier build.

**Tests.** `blocked_scrub_of_the_superblock_delays_no_required_watermark` in the store crate, and `store/blocked-scrub-read-stops-shard-of-five.py`.
