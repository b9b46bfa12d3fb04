# HANG-24: calls on the mount waited for a stopped shard

**Found.** An independent tester of the mount. Three calls did: `fstat` of a changed file while the root's shard was down, a
cached path through a striped directory, and a path through a directory whose move was in doubt.

**Cause.** The mount's refresh of a changed inode opens the mountpoint, which read the root's attributes. The other two calls
need a getattr of that directory, which may also be a `stat` or precede `..`.

**Fix.** That open now gets the root's recorded attributes. The other two waits remain, because no earlier reply is right
(WRONG-7). The manual no longer promises a limit of 3 s.

**Test.** tests/reproducers/mount/fstat-waits-for-unrelated-shard.py. cached-mount-blocks-on-stopped-stripe.py demanded a reply
within 10 s. It now demands the wait, and the right result after it. So did in-doubt-move-blocks-working-directory.py, which now
allows the wait and checks the results, also of `..`.
