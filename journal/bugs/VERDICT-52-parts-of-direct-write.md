# VERDICT-52: `crash-test` missed some parts of a split direct write

**Found by** an independent tester of the fix of [VERDICT-47](VERDICT-47-split-direct-write.md).

**Symptom.** It still tore a sector of one `O_DIRECT` call: if a short part in the middle ended inside the sector, or if
another thread's command came between two parts.

**Cause.** The block layer splits each bio of a write separately, so the last part of a bio can be short. And the disk
holds back only the sector of the latest request.

**Fix.** A short command that continues a long one counts as a part too. **The second case is open.** A command does not
name its write, and another thread's flush between the parts must make the first one durable. A real drive with 512-byte
logical blocks gets the same commands and can leave that state. Only larger logical blocks prevent it, and they refuse
valid programs.

**Test.** `short-loop-command-tears-sector.py` in `tests/reproducers/harness`, and the expected failure
`concurrent-direct-writers-tear-sector.py`.
