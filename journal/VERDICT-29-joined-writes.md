# VERDICT-29: `disk serve` can omit the state between two writes inside one sector

- **Found by:** the [review of changed promises](review-of-test-changes.md). `docs/disk-model.md` promises every state of a
  write-back cache, and had gained this exception with the fix of [VERDICT-1](VERDICT-1-adjacent-writes.md).
- **Symptom:** A faulty program can pass on `disk serve`, because the state between the two writes never occurs.
- **Cause:** A FUSE request does not name its system call, and those kernels have no counter that tells the calls apart.
- **Fix:** None. `crash-test` knows when it cannot tell, and does not pass then.
- **Test:** None. The test machines run Linux 7.3, where `adjacent_writes_in_one_sector_keep_their_order_with_the_flushes_of_another_disk`
  finds that state for every interface. The case of a container was not tried.
