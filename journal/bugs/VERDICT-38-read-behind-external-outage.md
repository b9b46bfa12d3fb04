# VERDICT-38: a read behind an external outage gave a false `violation`

- **Found by:** a developer, when a test of VERDICT-31 failed. Commit `7c3aa55b` has the bug too.
- **Symptom:** With external faults, a machine was disconnected for longer than the deadline. A listing on a healthy shard waited for a rename in doubt, and gave `unexplained-timeout`.
- **Cause:** A read without a recorded lock wait counts as needing only its own shard, but with external faults the servers record no waits.
- **Fix:** Without those records, every read may need all shards.
- **Test:** `tests/reproducers/harness/read-behind-external-outage-is-a-violation.py`.
- **Cost:** With external faults, an outage of one shard excuses the timeouts of reads on the others, as it did for mutations.
