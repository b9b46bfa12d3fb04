# LOSS-89: `add-machine` after a restore from a copy brings back the abandoned history

**Found by** an independent tester of the operator's commands.

**Symptom.** A shard had moved to new machines since a copy was made. After the restore of that copy, the operator added one of them again. All restored
replicas stopped, the abandoned history served, and the restored disks were deleted.

**Cause.** An agent merged its stored state whenever that had its new index. The restored cluster gives out the same indexes again, to machines with new ids.

**Fix.** A machine that is not active yet discards a stored state that has another id at its index, and commands ignore such a state of an idle agent, as after a killed
`add-machine`. An active machine still merges it, because there the command's directory is the outdated one. The eras of [LOSS-88](LOSS-88-returning-machines-undo-resume.md)
protect the members and disks on every other path by which that state could return.

A second tester showed that this was not enough. Machines that merely booted with the abandoned state had the later revision, and removed the restored machines. So a decision whose voters are all
blank, as copies are ([LOSS-94](LOSS-94-old-machine-undoes-setting.md)), now begins a generation, numbered by the clock. `cluster up` makes that decision if every active machine answers.

**What remains.** The restored history uses the abandoned one's member indexes again. If two abandoned members with such indexes boot, they run until their agents have the later map. In one of ten runs
on busy cores, the shard then stopped, and its status advised `cluster resume`: both new members counted as having lost data. The likely cause is that the old processes acknowledged an entry in their names.
A process would have to name the era of its membership, which was not tried. `returning-machines-take-indexes-of-new-ones.py` shows it.

**Test.** `tests/reproducers/operator/add-machine-undoes-restore-from-copy.py` and `returning-machines-remove-restored-ones.py`.

**Cost.** None.
