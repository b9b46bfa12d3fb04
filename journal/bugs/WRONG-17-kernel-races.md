# WRONG-17: races on the mount gave `ESTALE`, `EPERM` or an old `getcwd`

**Found.** Reviews of the journal and of the tests. Three tests had been changed to accept such results.

**Cause.** A directory that another client had removed was always stale, because its last parent was unknown. A `mkdir`,
`mknod`, `symlink` or `link` of a moved directory's new name failed if `__d_unalias` (fs/dcache.c) missed a lock, and
`do_mkdirat` and its like do not retry that lookup.

A call through a moved directory also gave `ESTALE` if the move did not get its locks within fixed timeouts of 0.25 to 15 s. One
rename that waits for a shard is enough for that. Renames in a loop also took the lock from the kernel's own attempts. Both fit the rare
failures of `promise_audit` during outages and of `path_through_several_moved_directories…` under load, but neither test failed
again, in 8 and 6 runs beside busy loops. A load like the audit's, with loops of renames and stalled flushes, gave `ESTALE` in 11 of
57,000 calls before the fix, and in none of 45,000 after it.

**Fix.** A removed directory stays usable if the kernel has its last parent (WRONG-8). A lookup that needs a move waits for the pending
mutations that hold its locks (WRONG-34). The timeouts of the mount's own moves exist to end a deadlock with the waiting caller, so
they now run only while no request waits for a shard and no rename completes, and allow at least 8 attempts. A move that outlasts the
client's timeout gives `ETIMEDOUT`. A move of a directory into a removed one below it gives `ENOENT`, from the permission check of
the repeated call. The other rows of the manual's table remain:

| Case | Why the mount cannot decide it |
|---|---|
| `getcwd` after another client's rename | The system call (fs/d_path.c) only reads dentries. It sends no request. |
| `getcwd` after a lookup raced with this mount's rename | A failed revalidation unhashes the dentry (OTHER-17), and confirming the old name would be stale. |
| `EPERM` from `fchmod`, `fchown` or `futimens` | With `default_permissions`, `fuse_do_setattr` calls `setattr_prepare` on the kernel's copy before any request. |
| `ESTALE` after repeated moves, or if the new path is unreachable | Only a lookup moves a dentry, `__d_unalias` only tries its locks, and `retry_estale` allows one retry. The alternative is a wrong `..`. |
| `ESTALE` in a directory that was moved and then removed | Its dentry has the wrong parent, and no name is left to look up. |
| `EPERM` or `EACCES` from a rename whose target changes | The kernel decides equal inodes and `EEXIST` by itself unless the mount hides the target, and then checks the permissions first. |
| `SIGKILL` behind another call on the directory | The caller waits for the inode's lock, which is not killable, and has sent no request. |

**Test.** tests/reproducers/mount/listing-beside-remote-rmdir-gives-estale.py and
tests/mount/moved_directories.rs. tests/mount/stale_dentries.rs demands one result of each call. tests/mount/races.rs no longer repeats a call, and tests/mount.rs again removes
the working directory through the other mount. tests/reproducers/mount/getcwd-gives-old-path.py is an expected failure.

**Cost.** A call that holds the lock which its own move needs can wait until `--timeout` during an outage, instead of 250 ms.
