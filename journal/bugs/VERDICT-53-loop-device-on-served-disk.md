# VERDICT-53: a split direct write tears a sector on `disk serve`

**Found by** an independent tester of the fix of [VERDICT-47](VERDICT-47-split-direct-write.md).

**Symptom.** A `power-off` between two commands of a loop device, which were parts of one `O_DIRECT` call, left a torn
sector.

**Cause.** That of VERDICT-47. The user creates the loop device, so `disk serve` cannot choose its block size.

**Fix.** None; **the bug is open**. Joining long commands still tore a sector in 11 of 120 power losses, instead of 14
of 30, and made plain use inconclusive ([VERDICT-51](VERDICT-51-buffered-use-is-inconclusive.md)), so it was undone. A
device from `losetup --sector-size 4096` has no such split.

**Test.** The expected failure `tests/reproducers/harness/power-off-between-loop-commands-tears-sector.py`.
