# SECURITY-5: the kernel checked permissions against an old mode

**Found.** A review of the journal. A user opened root's FIFO after another client had set mode 600 and removed it.

**Cause.** The mount answered for a deleted inode from what it had last seen, and the open of a FIFO sends no request that the
service could check. The kernel also applies the reply to a setattr or a link whatever its age, so a preempted caller could
bring back an old mode.

**Fix.** A deleted inode has its real last mode, or gives `ESTALE` (WRONG-8). Before the mount refreshes a changed inode, it
waits until the caller of the latest setattr or link has applied its reply: until that thread sleeps or has run for a clock
tick. A mount without `CAP_DAC_READ_SEARCH` cannot reach an inode without taking locks, so it still cannot refresh one.

**Test.** tests/reproducers/mount/removed-fifo-opens-with-old-mode.py, and late-setattr-reply-hides-chmod.py, which failed in
its third round before the wait.

**Cost.** After a change of an inode's mode, owner or size, calls on it can wait until such a caller gets a core.
