# HANG-109: A stalled data directory blocked every call

**Found.** An independent tester of the assumptions about NFS and FUSE. A `mkdir` waited until the frozen filesystem was thawed.

**Cause.** Reads, writes, opens and `statfs` used the data directory on the threads that receive requests, and could occupy all of them.

**Fix.** The last such thread never does; it passes the call to a pool. Calls on objects and discards of pages have separate shares of that pool, because a
discard waits for reads. A call on the contents still waits for the data directory without a limit, since a write that had timed out could take effect later.

**Test.** tests/reproducers/public/stalled-data-directory-blocks-all-calls.py
