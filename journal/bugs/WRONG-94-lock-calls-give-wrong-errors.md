# WRONG-94: lock calls gave `EIO`, `ENOLCK` or a conflict without a reason

**Found** by an independent tester who tried the known bugs of other filesystems.

| Symptom | Cause | Fix |
|---|---|---|
| After an eviction, a process that had unlocked its only range got `EIO`. | Only an unlock of the whole file ended an owner's locks for the mount. | The mount keeps each owner's ranges. |
| `flock` on a lock file that its holder had just removed gave `ENOLCK`. | The service had freed the file before its open, so it could have no handle. | Such a file exists only in its mount, which now locks it by itself. It still refuses if the shard does not report the file as deleted. |
| `F_OFD_GETLK` reported a lock that the same process had released with `close`. | The test overtook the background RELEASE. | A FLUSH precedes that RELEASE. A call that meets a conflict within 0.5 s after a FLUSH of the holder's file waits for it, and tries again. |

**Still open.**

- Two mounts that have both opened a file after it was freed can both lock it, where each got `ENOLCK` before. The service has nothing left to lock. The old result was worse: the usual
  protocol notices a removed file and tries again, while programs take `ENOLCK` for a filesystem without locks. two-mounts-lock-one-removed-file.py is the expected failure.
- FUSE does not say whether a FLUSH is that of the last descriptor, so the last fix needs its time limit. A RELEASE that the mount handles even later can still be overtaken.

**Cost.** A call that must not wait can take 0.5 s to report a conflict, just after a holder on the same mount has closed a duplicate of its descriptor.

**Tests.** In tests/reproducers/public: released-range-lock-gives-eio-after-eviction.py, removed-lock-file-gives-enolck.py and closed-lock-is-still-reported-on-own-mount.py.
