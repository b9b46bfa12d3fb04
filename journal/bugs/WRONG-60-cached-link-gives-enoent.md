# WRONG-60: `link` gave `ENOENT` on a caching mount

- **Found by:** an independent tester of the mount, as a lead.
- **Symptom:** With `--cache-timeout`, a quarter of the links of an existing file failed while other processes removed its other links and listed its directory. A few failed without listings, also on a mount that cannot identify its callers.
- **Cause:** The fix of WRONG-9 needs the inode before its unlink, and such mounts learnt it only from the reply. Listings with attributes bypassed that fix, as did the first reply after the mount's own setattr.
- **Fix:** Those mounts look the name up before an unlink or a replacing rename. A listing omits the attributes of a file with a pending unlink, and a setattr's reply counts as applied.
- **Test:** `tests/reproducers/mount/cached-mount-link-gives-enoent.py`.
- **Cost:** One more round trip for those calls on those mounts.
- **Second fix:** A reply that brought another client's change of the mode, owner or size was still applied during an unlink, and 2% of the links failed beside a loop of chmods. The mount now brings that change by its own `fstat`, whose reply has one link more and is not cached, and has the kernel discard the caller's. The test is `cached-link-beside-remote-chmod-gives-enoent.py`.
