# LOSS-68: a refused truncation on a read-only node destroyed the contents

**Found** by an independent tester of credentials, before any release.

**Symptom.** On the mount of a `--read-only` node with a data directory, `truncate(2)` and an `open` with `O_RDONLY | O_TRUNC` failed with `EROFS`, and
the file was empty on every mount.

**Cause.** A mount truncates the object first, and relies on the kernel's permission check. The kernel does not know that the node is read-only, and
these calls open nothing for writing.

**Fix.** The mount checks its credential before it touches the object.

**Test.** `refused_truncation_on_a_read_only_node_keeps_the_contents` in tests/mount/data.rs.
