# HANG-8: `cluster resume` left a shard stopped, and then reported success

**Found.** An independent tester of the operator's tools. After the loss of a cross-shard operation the command timed out, and
its repetition exited with 0 while the shard served nothing.

**Cause.** Only a forced leader accepted the rollback that its peers reported, and the replica with data was not forced. The
command took any leader for a serving one.

**Fix.** All running members are forced, and the command itself accepts the rollback of a shard that it resumes. It forces all
stopped shards before it waits for one, and exits with 0 only once every shard serves. For a restored shard that it did not
resume it fails and names `accept-rollback`, since putting the current disks back may be the better remedy.

**Test.** tests/reproducers/backup/resume-leaves-shard-stopped.py.
