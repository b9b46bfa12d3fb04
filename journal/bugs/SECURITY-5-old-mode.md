# SECURITY-5: the kernel checked permissions against an old mode

**Found.** A review of the journal. A user opened root's FIFO after another client had set mode 600 and removed it.

**Cause.** The mount answered for a deleted inode from what it had last seen, and the open of a FIFO sends no request that the
service could check. The kernel also applies the reply to a setattr or a link whatever its age, so a preempted caller could
bring back an old mode.

**Fix.** A deleted inode has its real last mode, or gives `ESTALE` (WRONG-8). Before the mount refreshes a changed inode, it waits
until an outdated reply to a setattr or link is applied: until its caller sleeps, or until a thread of the mount gets the inode's lock,
which that caller holds. The second works for callers that the mount cannot inspect.

A mount without `CAP_DAC_READ_SEARCH` cannot open a file handle, so it refreshed nothing. It now opens a directory by its path, and any
other inode under an alias in a directory that only its own threads see. A lookup of an alias cannot serve for a directory, because the
kernel would move the dentry there.

**Open.** A directory whose path the mount's process may not search, and a user's mount after its mountpoint is gone. Failing the
getattr instead would fail `fstat` after each chmod. tests/reproducers/mount/mount-without-search-permission-checks-old-mode.py is an
expected failure.

**Test.** In tests/reproducers/mount: removed-fifo-opens-with-old-mode.py, late-setattr-reply-hides-chmod.py,
unprivileged-mount-checks-old-mode.py (round 2 failed without the fix) and hidden-caller-hides-chmod.py (round 165).

**Cost.** After a change of an inode's mode, owner or size, calls on it can wait until such a caller gets a core, for at most 10 s.
Without the capability, a refresh takes a few more round trips, and for a directory up to 3 s if a shard of its path is stopped.
