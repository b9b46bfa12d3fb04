# WRONG-99: a create got `EDQUOT` after a cross-shard unlink had returned

**Found** by two independent testers, of recorded histories and of quotas.

**Symptom.** A user without any inode got `EDQUOT` if the decision of the last unlink was late, as during a leadership transfer.

**Cause.** The inode's shard counts it until the resolution, but the deciding shard replies before that. Both a recall's report and the local check used that usage for a refusal.

**Fix.** Before a shard refuses a call or answers a recall, it waits for the transactions that were prepared before that task arrived and hold an inode of the quota exclusively. Later
prepares cannot belong to calls that had returned, so the wait is finite. It counts as blocking the prepare, so an undecided transaction is wounded. That breaks the cycle in which it needs
a lock of the call that awaits the allowance.

**Rejected.** Returning the allowance at once, with a flag that forbids a refusal, needs a new message field and another round.

**Cost.** A recall waits for one resolution. If that transaction's deciding shard is down, the allowance returns only after the outage, which a round awaits anyway.

**Tests.** `history/create-after-unlink-gives-edquot.py` and `features/removed-file-still-causes-edquot.py`. The checker now takes a reduction as visible once its call has returned.
It detects the mutant `refusal-ignores-prepared-reduction` in only 2 of 700 seeds of `simulation-quotas.toml`, and in 75 of 100 of the new `simulation-late-decisions.toml`.
