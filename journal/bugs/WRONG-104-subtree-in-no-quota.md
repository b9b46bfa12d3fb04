# WRONG-104: a subtree ended in no quota

**Found** by an independent tester of quotas.

**Symptom.** `quota set --project` succeeded but missed a directory that a job moved meanwhile. `quota remove --project-id` left the tree outside the outer project.

**Cause.** The assignment repeated its walk until one pass changed nothing, but that pass can miss a moving entry too. The removal reassigned the tree only if it was named by its path.

**Fix.** Until the walk has finished a directory's tree, its project attribute has a ninth byte, and a rename of one of its entries gives `EXDEV`. Unvisited directories have another project than
visited ones, so no entry passes between them either. One pass is then complete, for files as for directories. A removal by id releases the tree like one by path, and both change only the inodes of that project.

**Rejected.** Refusing to move an inode whose project differs from its directory's makes each rename read that inode, often on another shard, and permanently breaks files that are linked in two projects.
Validating a pass by the directories' ctimes never ends in a busy tree.

**First attempt.** A directory lost the byte as soon as it was listed. An independent tester of the fix showed that a subdirectory then escaped the walk after an interruption, and that a
repeated `quota set` skipped an unfinished tree, because its top looked finished. The top now loses the byte last. A second tester then showed that this last write erased an
inner project that was set meanwhile, so the walk first checks that the directory is still its own (`features/outer-assignment-erases-inner-project.py`). Overlapping commands on nested trees can still miscount.

**Cost.** Two changes of each directory instead of one. Renames within a directory also fail until its tree is finished, and after an error until the command is repeated.

**Tests.** `features/repeated-assignment-misses-moving-directory.py`, `features/repeated-quota-set-skips-unfinished-assignment.py`,
`features/project-assignment-misses-moving-directory.py` and `features/quota-remove-by-id-leaves-tree-outside-outer-project.py`. The simulator's job `quota` sets the ninth byte too.
