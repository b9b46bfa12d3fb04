# LOSS-60: `cluster resume` selects one copy over two current disks

**Found by** an independent tester of the fixes to restored shards, as a lead.

**Symptom.** A shard had run on older copies, which reached a later term than its current disks. With two current disks back, it
stayed stopped, and `cluster status` advised `cluster resume`. With `--accept-data-loss`, that selected the copy (4:7 over 2:8) and lost the saved file.
The command's warning is true, but does not say that the loss is avoidable.

**Cause.** The restart rule, the election and `cluster resume` order logs by term first, so the copy leads. The current disks
refuse its appends ([LOSS-55](LOSS-55-copy-truncates-returned-current-disks.md)), until the forced era decides for the copy.

**Open.** No fix was tried in code. A replica's status says neither that its disk is current nor that it has diverged, and a forced
start cannot elect a log behind that of a running member. A fix must change both, which there was no time to test.
The manual says to empty the remaining copy.

**Test.** `tests/reproducers/store/resume-selects-copy-of-later-term.py` is an expected failure.
