# LOSS-56: `cluster resume` counted a learner as a copy

- **Found by:** an independent tester of the operator's commands.
- **Symptom:** after a power loss during a drain, only the learner and a lagging voter returned. `cluster resume` said that later
  operations exist only if a disk is an old copy. An operator who therefore resumed lost saved operations that the absent voters had.
- **Cause:** a learner that is ahead of the running voters is kept so that it can lead, and the statement counted every kept disk.
  A learner is in no quorum.
- **Fix:** the command makes that statement only if the voters without a running copy form no quorum, in each membership of the most
  advanced log's last configuration.
- **Test:** `learner_is_no_copy_of_the_saved_operations` in crates/cluster/operator/src/resumption.rs, and
  `tests/reproducers/machines/resume-counts-learner-of-sole-replica.py`.
- **Cost:** none.
