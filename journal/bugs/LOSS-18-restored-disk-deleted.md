# LOSS-18: the agent deleted a restored disk of a member that had moved

**Found by** an independent tester of clusters on several machines.

**Symptom.** All disks were restored from a copy that predated a drain. The agent deleted the disk of the drained
member, and after `resume` the shard stayed at two copies.

**Cause.** A removal in the cluster map is final although the log had gone back, and the agent deleted on the word of
the map. The log's next member index already had a machine, so every rebuild was refused.

**Fix.** The agent deletes a disk only when the shard's serving leader confirms the removal. If the map knows members
that the log has not added yet, the leader's agent adds them as learners again (`RebuildStep::Readmit`), and cancels
those that the map has removed.

If all members have moved, none has data. `cluster resume` then copies the most advanced disk of a removed member to the
first member, and the forced start adopts the members of the map. The source stays until the shard has confirmed its removal.

**Test.** `restored-disks-of-moved-members-never-serve.py`,
`restored_disk_of_a_moved_member_stays_until_the_shard_has_replaced_it` in `tests/cluster/disks.rs`, and
`restored_log_repeats_the_changes_that_the_map_has` in `control/src/rebuild/plan.rs`.

**Cost.** The disk of a removed member stays while its shard has no leader. A removed member never starts, so a
copy from before a move needs `cluster resume`, or the agents' state files restored too. Agents have four more requests.
