# HANG-64: a start record that failed was never written

**Found.** An independent tester of the [start records](LOSS-28-restored-shard-serves-before-check.md). A later ordinary restart waited for a shard that was down.

**Cause.** The server tried the write only once.

**Fix.** It repeats a failed write every 500 ms.

**Test.** tests/reproducers/store/failed-start-record-is-never-repeated.py.

**Cost.** None.
