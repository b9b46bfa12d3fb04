# SECURITY-13: uid 0 without capabilities changed other users' files

**Found.** An independent tester of the mount. Its `fchmod` changed a file that another client had given away, and its rename
replaced a user's directory in a sticky directory. It also saw the names of `trusted.` attributes.

**Cause.** The service takes uid 0 for root. The kernel checks a descriptor's setattr against the owner that it last saw, and no
sticky bit for a target that the mount has hidden.

**Fix.** If such a caller lacks `CAP_FOWNER` or `CAP_CHOWN`, the mount checks the present owner before those two operations. A listing
of `trusted.` names needs `CAP_SYS_ADMIN`.

**Test.** tests/reproducers/mount/root-without-capabilities-passes-both-checks.py.

**Cost.** Those calls of uid 0 read its `status`. The check and the operation are two steps, so a change of the owner during the call
counts as following it. A caller that the mount cannot inspect still counts as root.
