# HANG-110: threads waited for a lock that their own process had received

**Found** by an independent tester who tried the known bugs of other filesystems.

**Symptom.** Eight threads waited in `F_SETLKW` for one range. After its release, four went on waiting until their own process unlocked.

**Cause.** A waiter chose the handle for its tests once, when its owner had no lock. It then took the owner's lock for a conflict.

**Fix.** It chooses the handle for each test.

**Test.** tests/reproducers/public/lock-waiter-blocks-on-own-process.py.
