# The kernel's copies of attributes and parents

## Problem

In release 0.2.0 an open could succeed after another mount's `chmod 0700` had returned, and `..` could leave a chroot. The
mount also read its callers' memory and kernel stacks. Figures are from Linux 7.3 on a shared 32-core machine at a load
average of 10 to 25. Options without figures were rejected on paper.

## Stale permissions and sizes

The kernel checks permissions against its own copy of the inode, and discards a reply if it has applied any other since the
request began. Prefetched replies made that common. Without them it still happens when a thread is preempted between receiving
an old reply and applying it, which explains the rare wrong denial.

| Option | Result |
|---|---|
| Only delete the prefetch, and let the server check opens | The random test passed 39,108 calls, so this looked sufficient. With `fstat` loops at niceness 19 on a busy core, `SEEK_END` was stale within 4 rounds in each of 3 runs. |
| Drop `default_permissions` | It ends the race and halves the round trips, but nothing checks a FIFO's open, and `..` sends no request. |
| Invalidate the inode | The kernel then discards the current reply too. |
| `ESTALE` after each change | `fstat` and `lseek` are not retried. |
| The mount calls `fstat` twice before it replies (chosen) | 0 of 1,000 rounds were stale, and 0 of 4,669 rounds of `chmod` and `open` were wrong. It costs three round trips per change, and only for an inode that several threads have used. |

The mount reaches the inode by file handle, because a path can need a lock that the waiting caller holds. That needs
`CAP_DAC_READ_SEARCH`.

## Moved directories

A moved directory used to get a second node id. The kernel then had two dentries for it, and only one was the root of the
chroot. A node id is now always the inode id. The price is that the kernel moves a dentry with trylocks, and gives `ESTALE`
if one fails. It retries once, so the mount moves the dentry at the start of that retry, when the caller holds no lock.

The first version failed two existing tests with `ESTALE`:

- It moved the dentry to the directory's current location. If the other mount moved the directory back, the retry failed again.
  It now moves the dentry to where the failed lookup saw it.
- It gave up after 250 ms while eight threads competed for the rename lock. A retry now waits 5 s.
- It tried the move during the permission check of a rename, which holds that lock itself.

## Directories in doubt

Only the caller's stack distinguished a permission check from `stat`. Without it, both wait or neither does. Waiting lets one
stopped shard block the whole mount if the root is in doubt. The last known attributes would be a stale answer that looks right.
After 3 s the mount reports the link count 1, the convention for an unknown count, and the present time.

## The random test

Ten threads of three users make calls on two mounts, in chroots and a bind mount too, while two others change the tree.

| Build | Seed | Violations with changing attributes | Violations with moving directories |
|---|---|---|---|
| Release 0.2.0 | 1 | 8 in 21,041 calls | 45 in 18,647 |
| Release 0.2.0 | 2 | 9 in 21,729 | 115 in 19,994 |
| First version of this design | 1 | 0 in 75,111 | 0 in 76,192, of which 7 gave `ESTALE` |
| Final version | 2 to 6 | 0 in 76,659 | 0 in 72,081, of which 2 gave `ESTALE` |

## Several moved directories on one path

The kernel moves a dentry during a lookup only if the rename lock is free, and retries the call once. While another thread renamed,
`stat` failed with `ESTALE` in 36 of 100 calls with two moved directories, and in 66 with three. Pausing the renaming threads was
rejected on paper, because the mount cannot see who holds that lock. During the retry it now lists each directory below the first
moved one and relocates its moved children. All 300 calls then succeeded.

## Removed directories and stale ancestors

A review found two faults that the random test cannot reach, because it neither removes a directory nor changes its depth.

Another client moves a working directory up, moves its old parent out of the chroot, and removes the working directory. The
service no longer knows the last parent, so `..` followed the old one out of the chroot. An audit also found that `fstat` of such a
directory missed a `chmod` that preceded the removal.

| Option | Result |
|---|---|
| Fail the getattr of the stale parent that follows | An `O_PATH` open of `..` sends none. |
| Allow one getattr after each `opendir` | A caller can spend it on a walk, any time later. |
| Fail every getattr of a directory that another client has removed (chosen) | `opendir` can now fail with `ESTALE` when a rename replaces the directory between its `open` and its `fstat`, so the race test repeats it once. |

A directory that this mount removes keeps working. If another client exchanges it between the kernel's lookup and the removal,
the mount takes the wrong one for removed until its next use.

The kernel also refuses a rename with `EINVAL` or `ENOTEMPTY` if its dentries show one operand above the other. The lookup of the
target now verifies those dentries, which costs requests only for a rename that the kernel is about to refuse. A sequential
comparison with a local tree covers both faults. Of its first 24 seeds with 1,500 steps each, one had a rename whose two paths
each needed the kernel's single retry. The test repeats such a call, as the manual advises.
