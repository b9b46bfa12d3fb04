# HANG-24: calls on the mount waited for a stopped shard

**Found.** An independent tester of the mount. Three calls did: `fstat` of a changed file while the root's shard was down, a
cached path through a striped directory, and a path through a directory whose move was in doubt.

**Cause.** The mount's refresh of a changed inode opens the mountpoint, which read the root's attributes. The other two calls
need a getattr of that directory, which may also be a `stat` or precede `..`.

**Fix.** That open now gets the root's recorded attributes. The other two waits remain, because no earlier reply is right
(WRONG-7). The manual no longer promises a limit of 3 s.

**Further attempts.** None keeps both promises without reading more of the caller than the manual allows (OTHER-30):

| Design | Result |
|---|---|
| Reply with the last known size and times if `/proc/PID/syscall` shows a call other than `stat` | Built. Opens, creates, renames and unlinks passed a stopped stripe, and `stat` of the directory stayed right. It breaks that promise, and does not help a `stat` of a path below. |
| Tell a walk from a `stat` by the kernel's retries | `filename_lookup` (fs/namei.c) retries `ESTALE` and `ECHILD` of a walk once more than `vfs_statx` does, but only a call that has failed shows the difference. |
| Return a symlink first, to see whether the name is the last | `stat` follows it in both positions. |

**Test.** tests/reproducers/mount/fstat-waits-for-unrelated-shard.py. Four expected failures there demand a reply within 10 s, as
their first versions did: path-waits-for-unneeded-stripe.py, cached-mount-blocks-on-stopped-stripe.py,
in-doubt-move-blocks-working-directory.py and in-doubt-mkdir-blocks-all-paths.py. The last three also fail CI on a wrong result after the wait.
