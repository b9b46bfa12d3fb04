# SECURITY-5: the kernel checked permissions against an old mode

**Found.** A review of the journal. A user opened root's FIFO after another client had set mode 600 and removed it.

**Cause.** The mount answered for a deleted inode from what it had last seen, and the open of a FIFO sends no request that the
service could check.

**Fix.** A deleted inode has its real last mode, or gives `ESTALE` (WRONG-8).

**Test.** tests/reproducers/mount/removed-fifo-opens-with-old-mode.py.
