# VERDICT-74: `failover-test` passed state outside the disk, and blamed a starved service

**Found by** a review of the journal, and an independent tester of the harness.

**Symptom.** A service with its data in `/tmp` passed if it wrote any file on its simulated disk. A machine that starved the nodes gave a `liveness` violation.

**Cause.** Only pending writes showed that the disk was in use. The timeouts ran whenever the tester itself ran.

**Fix.** fanotify reports what each machine reads and writes outside the disks. A file that a ready node wrote, and that is read after its power loss, makes the
test `inconclusive`; a log that nobody reads does not. The timeouts stop for as long as a thread of a node or of the client waits for a core.

**Test.** `state_outside_the_simulated_disk_is_inconclusive_but_a_log_is_not` and `time_in_which_the_service_waits_for_a_core_does_not_count_against_it`.

**Rejected.** A private root for each boot would discard what a service has rightly synced in `/var/lib`, and so give a false `violation`.

**Limits.** State that is only in the names of files, or on NFS or FUSE, is not seen. A crash test has no such rule, because its workload may rightly keep
the expected values outside its disks.

**Found in the fix,** by an independent tester: a mapping raises no event, so each check now lists the mappings of the nodes; only the first writer of a file was kept, and the timeout of one attempt
stayed wall time, so a starved `read` was killed each time. The tests are `harness/mapped-write-to-dirty-outside-page-passes.py`, `harness/mapped-outside-state-passes.py`, `harness/second-writer-of-outside-file-passes.py` and
`harness/starved-read-is-a-violation.py`.
