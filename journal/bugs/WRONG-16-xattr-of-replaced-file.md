# WRONG-16: extended attributes gave `ESTALE` during an atomic replace

**Found.** An independent tester of the mount. 0.2 to 4% of the calls failed.

**Cause.** The attributes of a replaced file were gone, and the kernel retries a call only once.

**Fix.** The call uses the deleted inode's last extended attributes (WRONG-8), as it would on a local filesystem. With
`--cache-timeout` it still resolves the path again.

**Test.** tests/reproducers/mount/xattr-of-replaced-file-gives-estale.py.
