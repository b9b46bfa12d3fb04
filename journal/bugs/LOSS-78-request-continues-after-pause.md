# LOSS-78: requests that began before a mount's pause destroyed the next holder's data

**Found** by an independent tester of the mount.

**Symptom.** Mounts were paused until their locks were reclaimed. When they resumed, a pending `fallocate` zeroed 9 to 14 of 64 files that the next holder had synced.

**Cause.** The mount checked its lock when a request arrived, and then waited for the service and for other threads.

**Fix.** A request gets a permit when it arrives, with the locks that the mount has on its file. The permit is checked immediately before each system call on the object, also
if the holder has closed the file since.

**Still open.** The mount can stall between that check and the effect of its system call, for longer than the revocation takes. Only the data directory could refuse such
a call, and a filesystem has no conditional write. Replacing the object would cut the old holder off, but also every other mount that has the file open, whose writes would be lost.
The stall must begin within that system call or the few instructions before it, and last for 2 to 12 s after an eviction, or for 50 s without one.

**Tests.** tests/reproducers/data/paused-holder-writes-after-reclaim.py pauses the mount while its request waits for the shard. The tester's script paused busy mounts at random, and so
could also hit the open part. That has the expected failure stalled-system-call-outlasts-revocation.py.
