# WRONG-80: An unreported write hid another mount's truncation

**Found.** An independent tester of the mount. `fstat` gave 100 after the other mount's truncation to 10.

**Cause.** Each reply raised the size to the end of the unreported writes, even if a truncation had removed them.

**Fix.** If those writes end beyond the service's size, a getattr or lookup first lowers their end to the object's length. It measures once for
each ctime, because each truncation changes that.

**Still open.** A report replaces a later mtime. The service does not store when the mtime was set, and the ctime cannot stand in, because a
`chmod` changes it too. Keeping the greater mtime would ignore a write after a `utimes` into the future. A fix needs a new field in the inode and the report.

**Test.** `unreported_write_does_not_hide_a_truncation_by_the_other_mount` in tests/mount/data.rs.
