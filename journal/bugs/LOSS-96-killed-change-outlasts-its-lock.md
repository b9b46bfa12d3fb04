# LOSS-96: the change of a killed process continued after its lock had moved

**Found** by an independent tester of the mount, by reading. This is one part of LOSS-96, and includes the part of LOSS-97 about a close that unlocked after its flush had timed out.

**Symptom.** A holder was killed in a slow `fallocate`, write or truncation. Its exit released the lock, and the system call on the object then destroyed the next holder's data.

**Cause.** The mount answers a killed caller at once, and nothing made the release wait for the rest of its request. A close also released its locks whatever became of its flush.

**Fix.** A release first waits for the pending changes of its file, and for those of killed callers on any file, because a lock file protects other files. If that or the flush
times out, the close fails, and the mount keeps the locks and tries again.

**Cost.** While the change of a killed caller is stalled, no lock of that mount is released.

**Test.** tests/reproducers/data/killed-change-outlasts-its-lock.py.
