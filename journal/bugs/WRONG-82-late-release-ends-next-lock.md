# WRONG-82: a late release ended the next lock of a reused owner

**Found** by an independent tester of the mount.

**Symptom.** Two mounts held an exclusive lock. A loop of `open`, `flock` and `close` showed it in 2 to 8% of its rounds, beside a writer of a shared mapping. So did a
process that followed one that was killed in `close`.

**Cause.** The kernel derives a lock owner from the address of a `struct file` or of a file table, and reuses that at once. The mount looked the owner up late: when the
background RELEASE arrived, or after the FLUSH had awaited a report.

**Fix.** An owner is looked up only while the kernel waits for the request that names it.

- An `flock` belongs to the mount's own file handle, which never repeats.
- A FLUSH detaches its owner when it arrives.
- FUSE does not tell an open file description lock from a process's. So each range records the file through which it was locked, and a RELEASE unlocks only those ranges.

**Tests.** tests/reproducers/data/late-release-drops-next-flock.py, for both kinds of lock, and killed-close-releases-next-process-lock.py.
