# OTHER-9: listings returned removed names and lost positions

**Found.** An independent tester of the mount. `getdents` returned 629 names that had been removed before the call, and a
position in a listing of 60 KiB was invalid after 68 rewinds.

**Cause.** An open directory served a page of any age. Its name log appended a whole page again if the first name had changed.

**Fix.** Each request reads its own page, of as many entries as its reply can hold. While the log is in memory, it stores each
name once.

**Test.** tests/reproducers/mount/getdents-returns-removed-entries.py and
tests/reproducers/mount/rewinds-invalidate-small-listing.py.

**Cost.** A round trip for each request of the kernel, including the one that finds the end, instead of one for 1,024 entries.
