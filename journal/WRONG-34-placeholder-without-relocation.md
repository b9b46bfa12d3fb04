# WRONG-34: `mkdir` below a moved directory gave `ESTALE`

**Found.** An independent tester of the mount, as a regression of the placeholders of WRONG-17. In a bind mount whose original
was unmounted, the call failed each time and could detach a submount. With `--cache-timeout`, two moved directories failed it once.

**Cause.** A placeholder keeps the kernel from moving the dentry, and uses up its only retry. The mount cannot move the dentry
without its mountpoint, and with caching it does not see the second directory in time.

**Fix.** In both states, a lookup returns the directory itself.

**Test.** tests/reproducers/mount/mkdir-below-moved-directory-gives-estale.py and mkdir-in-bind-mount-detaches-submount.py.

**Cost.** In those states, a `mkdir` of the moved name itself can give `ESTALE` in place of `EEXIST` while other calls lock the
parents, as in the previous release.
