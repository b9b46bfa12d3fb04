# WRONG-15: `cd ..` gave `ESTALE` after the mount's own rmdir

**Found.** An independent tester of the mount. 162 of 600 rounds failed while another process called `stat`.

**Cause.** A concurrent lookup reset the flag by which the mount recognized its own removal.

**Fix.** The flag is gone. For every removed directory, the mount compares the kernel's parent with the last parent that the
leader reports (WRONG-8).

**Test.** tests/reproducers/mount/own-rmdir-gives-estale.py.
