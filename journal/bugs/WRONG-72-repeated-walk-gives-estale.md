# WRONG-72: a repeated path walk gave `ESTALE`

- **Found by:** the promise audit, in 1 of 32 runs on a heavily loaded machine. That run's cause is not proven.
- **Symptom:** A load like the audit's, with moving ancestors, eight loops of renames and busy cores, gave `ESTALE` in 6 of 19,000 calls of `stat`.
- **Cause:** After the kernel has used its only retry, the mount relocates the moved children of the directories that the walk enters. It missed the retry if another thread had relocated the first directory. It skipped a child whose move another thread had tried in vain, and every directory above the first moved one. It gave up after 3 s behind a stalled rename. And a directory could still arrive between that listing and the lookup.
- **Fix:** The retry is recognized from the refused lookup itself. Each directory of the walk is listed until it has no moved child, and a pending rename suspends the timeout. If the lookup then finds a directory that has arrived since, it gives `ENOENT`: the name was absent during the call, unless it belonged to a directory that is now deleted. The same load gave no `ESTALE` in 56,000 calls.
- **Test:** `tests/reproducers/mount/repeated-walk-gives-estale.py`, for the last two causes.
- **Remainder:** WRONG-17, for a directory that leaves and returns in that interval, or that arrives in one with changed permissions or over 256 subdirectories.
- **Cost:** A repeated call takes at least three more round trips for each directory. It waits for a stalled rename if one of them has a moved child, even one that it does not need.
