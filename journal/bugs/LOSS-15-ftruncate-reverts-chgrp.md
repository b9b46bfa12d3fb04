# LOSS-15: `ftruncate` undid another client's chgrp

**Found.** An independent tester of the mount. 7 of 100 confirmed group changes were reverted.

**Cause.** `ftruncate` needs no write permission, but setattr does. After `EACCES` the mount read the group and sent it back
with the size as root, so that setuid and setgid were cleared.

**Fix.** The operation `ftruncate` is a setattr of the size without the access check. It carries the caller's credentials and is
one step.

**Test.** tests/reproducers/mount/ftruncate-reverts-chgrp.py, and `service_checks_the_operations_of_a_mount` in
tests/mount/deleted_inodes.rs.

**Cost.** A new operation on the wire.
