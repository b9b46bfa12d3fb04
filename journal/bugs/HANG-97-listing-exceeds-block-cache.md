# HANG-97: a listing that needs more blocks than the cache holds never ends

**Found by** the simulator, in seed 9610443 of the [audit](../audit.md).

**Symptom.** A `readdir` stayed parked for its whole timeout of 20 s, while its leader read the same blocks 7,000 times
a second. Other calls were served.

**Cause.** By the trace, the page needs more blocks than that profile's cache of 8 KiB holds. A read that misses a block
runs again from its start, and each load evicts a block that it has already passed. Whether a page can exceed a
production cache was not examined.

**Fix.** None was tried; **the bug is open**. The read would have to keep its blocks or its position across loads.

**Test.** The expected failure `tests/reproducers/simulation/listing-exceeds-block-cache.py`. It passes with a cache of
1 MiB.
