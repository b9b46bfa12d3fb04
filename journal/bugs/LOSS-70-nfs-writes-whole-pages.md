# LOSS-70: On NFS, writes to different bytes of one page undid each other

**Found.** An independent tester of the assumptions about NFS and FUSE. The second mount's write restored the old bytes of the first mount's range.

**Cause.** `nfs_can_extend_write` widens a write to the whole cached page unless the writer holds a range lock on that file, and the mount holds none on the
object.

**Fix.** Direct I/O, as for [LOSS-69](LOSS-69-nfs-lock-keeps-cached-pages.md), sends exactly the written bytes.

**Test.** tests/reproducers/public/nfs-disjoint-writes-overwrite-each-other.py
