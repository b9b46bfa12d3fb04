# WRONG-35: `link` gave `ENOENT` on a mount without `CAP_DAC_READ_SEARCH`

**Found.** An independent tester of the mount, while another client changed the file's size.

**Cause.** During an unlink, the kernel must discard a reply with the lower link count (WRONG-9). Such a mount could not refresh
the size in any other way, so it let the kernel apply a reply with a new size.

**Fix.** It now refreshes the inode through an alias (SECURITY-5), and the kernel discards that reply too.

**Test.** tests/reproducers/mount/unprivileged-mount-link-gives-enoent.py.
