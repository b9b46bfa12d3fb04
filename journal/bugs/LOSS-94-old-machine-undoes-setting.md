# LOSS-94: a machine with an older state undoes a confirmed setting or job limit

**Found by** two independent testers, of the operator's commands and of suspicions from the journal.

**Symptom.** Machines that returned after `force-drain` replaced a confirmed job limit by their abandoned ones. And a machine that returned with a copy of its directory
voted for a second successor of one state, so that one of two confirmed settings was lost.

**Cause.** A merge compared job limits by their version alone. And `register.bin` could not tell that it was a copy.

**Fix.** Job limits carry the generation of the last decision, which precedes their version. `register.bin` names the identity of its file, and a mismatch makes the
acceptor blank: it then counts only if all machines answer, until a decision enrolls it. A missing file does that too, unless `placement.toml` is of a release without a register.

**What remains.** The rollback of a whole filesystem keeps that identity. Let A and B confirm a change while C is down, let B be rolled back, and let A be down. B and C then have exactly
the files and messages of a run in which the change was never made and B has merely restarted. Any rule that refuses the first run refuses the second. On three machines, no change would then be possible
after a reboot while one machine is down, not even the removal of that machine. The manual's steps for a rollback therefore delete `register.bin`.

**Test.** `tests/reproducers/operator/abandoned-job-limits-replace-later-ones.py` and `suspected/snapshot-of-machine-loses-confirmed-setting.py`.
`suspected/filesystem-rollback-loses-confirmed-setting.py` shows what remains.

**Cost.** After its files were copied or moved to another filesystem, a machine has no vote until one change or `cluster up` has succeeded with it.
