# OTHER-26: inotify got no `IN_DELETE_SELF`

**Found.** An independent tester of the mount, as a regression of the WRONG-9 fix. Two processes removed a file's two links
within 10 s.

**Cause.** The second lookup reported one link more, although the kernel had long counted the first unlink.

**Fix.** An unlink counts as applied once its reply is sent and its thread sleeps or has exited, because that thread does not
sleep before the decrement.

If that thread is still runnable or cannot be inspected, the next unlink corrects the count. Its caller holds the inode's lock, so
the kernel has counted all earlier ones, and the mount refreshes the inode before it replies.

**Test.** tests/reproducers/mount/last-unlink-sends-no-delete-self.py and busy-unlinker-hides-delete-self.py.

**Cost.** Such an unlink takes three more round trips.
