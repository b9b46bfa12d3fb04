# VERDICT-29: `disk serve` can omit the state between two writes inside one sector

- **Found by:** the [review of changed promises](../review-of-test-changes.md). `docs/spec/disk-model.md` promises every state of a
  write-back cache, and had gained this exception with the fix of [VERDICT-1](VERDICT-1-adjacent-writes.md).
- **Symptom:** A faulty program can pass on `disk serve`, because the state between the two writes never occurs.
- **Cause:** A FUSE request does not name its system call, and those kernels have no counter that tells the calls apart.
- **Reproduced:** With a loop device and `disk serve` in a PID namespace, 24 power losses after two adjacent writes of 512 bytes never left
  only the first, and the command exited with 0.
- **Fix:** The disk already knew when it could not tell. `disk serve` now logs a warning at the first such write, and exits with 3, as
  `crash-test` does. Failing the write would refuse valid input, and separating the requests could tear a sector.
- **Cost:** The state still does not occur there, and a script that waits for `disk serve` gets 3 instead of 0.
- **Test:** `tests/reproducers/harness/served-disk-joins-writes-of-loop-device.py`. No kernel before 6.15 was available.
