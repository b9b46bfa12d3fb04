# LOSS-60: `cluster resume` selects one copy over two current disks

**Found by** an independent tester of the fixes to restored shards, as a lead.

**Symptom.** A shard had run on older copies, which reached a later term than its current disks. With two current disks back, it
stayed stopped, and `cluster status` advised `cluster resume`. With `--accept-data-loss`, that selected the copy (4:7 over 2:8) and lost the saved file.
The command's warning is true, but does not say that the loss is avoidable.

**Cause.** The restart rule, the election and `cluster resume` order logs by term first, so the copy leads. The current disks
refuse its appends ([LOSS-55](LOSS-55-copy-truncates-returned-current-disks.md)), until the forced era decides for the copy.

**Fix.** A detailed status says whether the disk is current, and names the last entry that clients can observe. A disk that is not
current has appended no such entry since it was copied, so that position orders a copy and a current disk whatever terms the copy has
reached. A copy that is behind by it, but ahead by its last entry, is a *stale copy*. `cluster status` names it, and `cluster resume` and
`force-start` make it behave like a disk that does not open: it stops answering with its log, and is formatted once another member has
verified its own disk. That loses no saved operation even if the disk was only moved, because the current log then has all of them.
The same rule covers one current disk beside two copies, which have a quorum and report a rollback.

**Failed first.** The last entry with any label does not order them. A leader on a copy appends its checks of the other shards as
`Internal` entries.

The first version also left the reported case open, and passed only because its reproducer had missed the race, which it now requires.
Two current disks made the history current, and the copy had reached the floor because it was the floor, so it recorded its own start and counted
as current. A disk now becomes current only after it has applied an entry of its leader's term.

**Not chosen.** A flag for the follower's divergence exists only while the copy leads, so it misses one copy, one current disk and an
absent member. Ignoring every disk that is not current would lose an operation that a moved disk saved with an absent member.

**Limit.** If the copy's log no longer retains an observable entry, its base counts instead. A base from after the restore hides the copy.

**Test.** `tests/reproducers/store/resume-selects-copy-of-later-term.py`, `resume-selects-quorum-of-copies.py`, and
`copy_is_erased_only_if_a_current_disk_of_its_era_has_more_operations`.
