# LOSS-27: `cluster resume` erased an intact disk after a transient read error

**Found.** An independent tester who followed leads from the code. A replica's reads failed only during its start. `cluster
resume` printed that it had no data, and overwrote the only copy of a saved file.

**Cause.** A replica reads its disk once at its start, and its status did not tell a disk that does not open from an empty one.
A replica that was still recovering counted as absent.

**Fix.** With `--accept-data-loss`, `resume` and `force-start` first restart the replicas whose disks did not open, and wait for
every recovery. The report names a disk that still does not open. Such a disk is forced, and so erased, only if the quorum needs
it.

**Test.** tests/reproducers/leads/resume-erases-disk-after-transient-read-error.py.

**Cost.** A replica whose recovery hangs makes the command time out, until the operator stops that replica.
