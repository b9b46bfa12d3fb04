# WRONG-17: races on the mount gave `ESTALE`, `EPERM` or an old `getcwd`

**Found.** Reviews of the journal and of the tests. Three tests had been changed to accept such results.

**Cause.** A directory that another client had removed was always stale, because its last parent was unknown. A `mkdir`,
`mknod`, `symlink` or `link` of a moved directory's new name failed if `__d_unalias` (fs/dcache.c) missed a lock, and
`do_mkdirat` and its like do not retry that lookup.

**Fix.** A removed directory stays usable if the kernel has its last parent (WRONG-8). Those four calls get a placeholder
directory, which needs no move and gives `EEXIST`. The mount recognizes them by the number in `/proc/PID/syscall`. A `stat`
holds no lock, so a move on its path now waits seconds instead of 250 ms for one; its test had failed once on an overloaded
machine. The other rows of the manual's table remain:

| Case | Why the mount cannot decide it |
|---|---|
| `getcwd` after another client's rename | The system call (fs/d_path.c) only reads dentries. It sends no request. |
| `getcwd` after a lookup raced with this mount's rename | A failed revalidation unhashes the dentry (OTHER-17), and confirming the old name would be stale. |
| `EPERM` from `fchmod`, `fchown` or `futimens` | With `default_permissions`, `fuse_do_setattr` calls `setattr_prepare` on the kernel's copy before any request. |
| `ESTALE` after repeated moves, or if MOUNTPOINT is unreachable | Only a lookup moves a dentry, `__d_unalias` only tries its locks, and `retry_estale` allows one retry. The alternative is a wrong `..`. |
| `ESTALE` in a directory that was moved and then removed | Its dentry has the wrong parent, and no name is left to look up. |
| `EPERM` or `EACCES` from a rename whose target changes | The kernel decides equal inodes and `EEXIST` by itself unless the mount hides the target, and then checks the permissions first. |
| `SIGKILL` behind another call on the directory | The caller waits for the inode's lock, which is not killable, and has sent no request. |

**Test.** tests/reproducers/mount/listing-beside-remote-rmdir-gives-estale.py and
`mkdir_finds_a_moved_directory_during_a_rename`. tests/mount/races.rs no longer repeats a call, and tests/mount.rs again removes
the working directory through the other mount. tests/reproducers/mount/getcwd-gives-old-path.py is an expected failure.
