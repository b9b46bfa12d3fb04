# LOSS-19: an interrupted restore became an empty cluster

**Found by** an independent tester of the operator's tools.

**Symptom.** `cluster restore` was killed between the first rename of a disk and `deployment.toml`. Its repetition
refused the disks, and `cluster up` deleted them and served an empty namespace.

**Cause.** Nothing told the unused disks of a restore from those of a failed `cluster up`.

**Fix.** The command stores `incomplete-restore.toml` before the first rename, and removes it after the manifest. With
that file, `cluster up` refuses to create a cluster, and a repeated restore deletes the disks that no server has opened.
A creation also waits for the private agent of a killed command to exit, instead of calling it at port 0.

**Test.** `interrupted_restore_is_repeatable_and_never_becomes_an_empty_cluster` in `tests/cluster/disks.rs`.
