# OTHER-5: `replace-replica` replaced a disk link by a regular file

**Found by** an independent tester of the operator's tools.

**Symptom.** After the command, the replica used the filesystem of the cluster directory, and the link's target kept its
data.

**Cause.** The agent renamed a blank file over the link.

**Fix.** The agent follows the link. It replaces a regular file there, and zeroes the superblock, log and identity copy
of a block device. It refuses a disk that another process has locked, and renames a file that has another member's
identity.

**Test.** `replacement_erases_the_target_of_a_link_and_keeps_a_foreign_file` and
`replacement_erases_a_block_device_in_place` in `tests/cluster/disks.rs`.
