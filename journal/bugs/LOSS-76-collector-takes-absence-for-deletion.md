# LOSS-76: the collector deleted the contents of files that a shard had lost

**Found** by an independent tester who tried the suspicions of a design review.

**Symptom.** After `cluster resume --accept-data-loss`, or a mistaken start on old disks, a running mount deleted the contents of files that nobody had
unlinked. The backup or the current disks then brought back names whose reads gave `EIO`.

**Cause.** A new era causes a gap in the changelog. After a gap, the collector deleted every object whose inode did not exist.

**Fix.** A mount, and `data collect` without `--scan`, delete only what a `free` record names. A gap creates the file `changelog-gap` in the data directory,
and both warn until the operator has run `data collect --scan`.

**Rejected.**

- Scanning only after an overflow, in a shard's first era. A machine that returns from a snapshot can be in the same era, and have an overflow too.
- A quarantine for the absent objects. It frees no space either, and every `open` of a file without an object would have to look there, past the
  cached lookups of NFS.

**Cost.** The contents of the files that were freed during a gap take space until the scan.

**Tests.** tests/reproducers/suspected/resume-deletes-contents-of-backed-up-files.py and start-on-copies-deletes-newer-contents.py. Both now
require readable contents; at first they only searched the data directory.
