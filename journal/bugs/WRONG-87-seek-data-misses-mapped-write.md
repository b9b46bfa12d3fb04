# WRONG-87: `SEEK_DATA` missed a write to a mapping

**Found.** An independent tester of file contents. `cp` copied zeros.

**Cause.** The mount asked the object while the page was still dirty in the kernel.

**Fix.** If the file is open for reading and writing and may have cached pages, `SEEK_DATA` and `SEEK_HOLE` first make the kernel write them back.

**Cost.** That also drops the file's cached pages.

**Test.** tests/reproducers/data/seek-data-misses-mapped-write.py
