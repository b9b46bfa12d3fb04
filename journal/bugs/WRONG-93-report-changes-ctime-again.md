# WRONG-93: A report changed the times after the last write

**Found.** An independent tester of the assumptions about NFS and FUSE. `tar` and `git` took an unchanged file for a modified one, and the writeback of a
mapping replaced an mtime that was set.

**Cause.** `stat` showed the time of an unreported write as the ctime, and the report then set the service's own. A change of the mtime reported earlier writes,
but not dirty pages.

**Fix.** As on NFS, `stat` first reports the mount's writes, so it shows the final ctime. A change of the mtime first writes the mappings back.

Showing the earlier ctime from the mount's memory would last only while the kernel has the inode, and mounts would disagree.

A second tester found that in an outage each such `stat` waited for the timeouts of all earlier ones. Its whole report now has one timeout
(tests/reproducers/data/stats-of-written-file-add-up-timeouts.py).

**Cost.** A `stat` or an `open` that follows a write waits for a saved mutation. The `close` then needs none.

**Test.** tests/reproducers/public/size-report-changes-ctime-again.py and tests/reproducers/public/mapping-writeback-replaces-set-mtime.py
