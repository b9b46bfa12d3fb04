# WRONG-108: on a node with root squash, the client's own reads failed

Partly fixed.

- **Found by:** an independent tester of the features.
- **Symptom:** New directories ignored their default stripe count, and a directory with mode 744 could not be listed. Root passed `access`, `chdir` and the
  `open` of a directory that only another user may use.
- **Cause:** The client read the default as root, which was squashed. The mount asked for `..` with the caller's credentials, which needs the permission
  to search. It skipped the check of a directory's `open` for uid 0.
- **Fix:** The read of `user.flushline.stripes` is exempt from the squash, the mount asks for `..` as root, and it checks the `open` of a squashed root.
- **Cost:** A squashed node can read the default stripe count of any directory whose id it knows. Servers must be upgraded before such nodes,
  because an older one closes the connection at that read.
- **Still open:** Root passes `access` and `chdir`. With `default_permissions`, Linux decides both itself and sends only a lookup and a getattr, exactly as
  for a `stat`, which must succeed. No reply can take `CAP_DAC_OVERRIDE` from one caller. Without that option Linux would ask the mount, but nothing
  would check the `open` of a FIFO or a socket, and `FUSE_POSIX_ACL` turns it on anyway. Each later open, lookup or mutation is refused.
- **Tests:** `features/squashed-node-ignores-default-stripes.py`, `features/squashed-mount-cannot-list-readable-directory.py` and
  `features/squashed-root-opens-private-directory.py`. `features/squashed-root-passes-access-check.py` is the expected failure.
