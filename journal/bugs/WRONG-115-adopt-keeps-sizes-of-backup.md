# WRONG-115: `data adopt` kept the sizes of the backup

**Found.** An independent tester of the manual. A file that had grown in the copy of the data directory read as its old 5 bytes, and an append of 2 made it 12.

**Cause.** That of [WRONG-85](WRONG-85-length-and-size-disagree.md): nothing compared a size with its object.

**Fix.** A mount now uses the object's length. So that `stat` and quotas are right before a file's first `open`, `data adopt` also saves the length and the
mtime of each object that differs.

**Cost.** `data adopt` measures each object, and reads each file's attributes once more.

**Test.** tests/reproducers/data/adopt-keeps-sizes-of-backup.py
