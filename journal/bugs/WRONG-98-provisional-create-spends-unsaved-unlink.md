# WRONG-98: a provisional create spent another client's unsaved unlink

**Found** by an independent tester who checked recorded histories.

**Symptom.** A user was at the inode limit. One client's unlink was executed but unsaved, and another's create got a provisional success. The unlink was lost, and the user had 2 of 1 inodes.

**Cause.** Admission reads the executed account, but the proof of independence covered only the namespace's locks. An unsaved `quota set` leaked likewise, as a tester of the core showed.

**Fix.** The leader remembers each quota's unsaved reductions and changes of its allowance. A raise gets a provisional reply only if the allowance is saved, and it fits without the
reductions that its own client would not replay. Otherwise its reply waits for the flush.

**Rejected.** Treating the account like a locked object would make every async create of one user wait for those of the user's other clients.

**Cost.** An async raise waits for one flush within a flush of a new allowance, and if it needs another client's reduction.

**Tests.** `history/provisional-create-spends-unsaved-unlink.py` and `history/provisional-create-spends-unsaved-limit.py`. The checker's rule `early-provisional-reply` now covers quotas, and detects the mutant
`provisional-spends-unsaved-quota` in 7 of the first 100 seeds of `simulation-quotas.toml`. With external faults that rule gave a false `violation` in CI, because an entry's time is
then that of a later poll. It does not apply in that mode.
