# HANG-108: one paused mount, or one stopped shard, stopped all deletion of contents

**Found** by an independent tester of the mount.

**Symptom.** The contents of removed files stayed for as long as the collecting mount was paused, or any shard was stopped.

**Cause.** The collector held an `flock` that never expires, and read the merged changelog, which needs every shard.

**Fix.** The collecting mount rewrites the file `collector` every second, and another takes over after 4 s without a change. It reads and acknowledges each
shard in a task of its own. That needs no order, because only an inode's own shard records that it is freed.

**Cost.** One small write per second to the data directory, and one read per second for each mount. After the collecting mount has ended, deletions pause
for 5 s instead of 1 s. A mount of an earlier release collects beside a new one.

**Tests.** tests/reproducers/data/paused-mount-stops-collector.py and stopped-shard-stops-collector.py.
