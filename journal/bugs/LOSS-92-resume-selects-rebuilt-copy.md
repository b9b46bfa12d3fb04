# LOSS-92: `cluster resume` selects a rebuilt copy over two current disks

**Found by** an independent tester of suspicions from the journal. It is what remained of [LOSS-60](LOSS-60-resume-selects-copy-of-later-term.md).

**Symptom.** While a shard ran on copies, one replica was rebuilt from a snapshot. After two current disks had returned, `cluster resume` continued from that replica, and lost a saved file.

**Cause.** A log without a retained operation reported its base as its last one. The base of the rebuilt replica was the snapshot's position, in the copies' later term.

**Fix.** A snapshot carries the position of its last operation, and the manifest stores it ([LOSS-91](LOSS-91-copies-overwrite-returned-disks.md)). A disk that is not current also updates it with each
checkpoint. The restart rule and `cluster resume` share one definition of a stale copy, in which the disk with the later operation need not be current.

**Test.** `tests/reproducers/suspected/resume-selects-rebuilt-copy.py`.
