# HANG-97: a listing that needs more blocks than the cache holds never ends

**Found by** the simulator, in seed 9610443 of the [audit](../audit.md).

**Symptom.** A `readdir` stayed parked for its whole timeout of 20 s, while its leader read the same blocks 7,000 times
a second. Other calls were served.

**Cause.** Not the size of the page: the cache keeps every block that a waiting read has used. But a repeated scan skips the ranges of
tombstones that it has passed, so their blocks are evicted. That profile remembers only two such ranges, and the third discarded them all.
The scan then needed the evicted blocks again, without end. In production it takes 65,536 ranges in one scan or in concurrent ones.
The seed passes with a higher limit of ranges, but was not traced again.

**Fix.** The ranges are discarded at most once per second. Until then a further range is not remembered, so the scan keeps using its blocks.

**Test.** `scan_with_more_deleted_ranges_than_the_store_remembers_finishes` in the store, which fails without the fix. The seed of
`tests/reproducers/simulation/listing-exceeds-block-cache.py` no longer reaches the bug.
