# VERDICT-46: pipelined AIO writes left a torn sector

**Found by** an independent tester of the harness.

**Symptom.** AIO writes of whole sectors, from a buffer that is not aligned to a page, left a torn sector on `disk
serve`, and made `crash-test` fail a correct program on a raw disk. No power loss can leave that state (B4, H1, H7).

**Cause.** The fix of [VERDICT-1](VERDICT-1-adjacent-writes.md) reads the caller's counters to tell calls apart, and
assumes that the caller waits for each request. But fuser asks for `FUSE_ASYNC_DIO` by default. The thread then submits
its next write between two requests of one call, which looked like two calls.

**Fix.** The disk refuses that capability. `fuse_direct_IO` then sends each request of any call synchronously, with the
inode lock held. That also restores the other use of this lock: a power loss waits for the end of a call that has
written a part of a sector.

**Test.** `tests/reproducers/harness/aio-write-tears-sector.py`.

**Cost.** `io_submit` on a served disk returned only when its writes were done. The fix of [VERDICT-48](VERDICT-48-concurrent-writes.md) accepts the
capability again, and joins such requests.
