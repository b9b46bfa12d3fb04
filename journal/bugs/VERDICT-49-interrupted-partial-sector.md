# VERDICT-49: an interrupted write never reached its last sector

**Found by** an independent tester of crash states.

**Symptom.** A write that `power-off at=N` interrupted never reached the sector in which it ended, even with `keep-all`
(H1, H3).

**Cause.** That sector is withheld until the call is known to have ended, because the request may be a part of a call
that covers it whole. The power loss dropped it.

**Fix.** The sector is written at once if the request is known to be the whole call: the caller's system call is a
`write` or `pwrite` of that length, or it is a short command of a loop device. The lengths of iovecs and of asynchronous
calls are only in the caller's memory, so **the bug remains open for those**. Keeping the sector there could tear it,
which is the worse error.

**Test.** `interrupted-write-never-keeps-last-sector.py` in `tests/reproducers/harness`, and for the remainder
`interrupted-vector-write-never-keeps-last-sector.py`.
