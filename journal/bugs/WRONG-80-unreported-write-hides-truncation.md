# WRONG-80: An unreported write hid another mount's truncation

**Found.** An independent tester of the mount. `fstat` gave 100 after the other mount's truncation to 10.

**Cause.** Each reply raised the size to the end of the unreported writes, even if a truncation had removed them.

**Fix.** A getattr or lookup of an open file takes the size from the [object](../object-length.md).

A report also replaced a later mtime. A mount now sets the object's mtime before the service's. A write makes the object's mtime and ctime equal, so a writer that finds them
different reports that mtime. It measures again after its report, for a change that raced with it. A later write or truncation shows as a later mtime of the object.

**Still open.** A report replaces a later mtime of a client without the data directory. The service does not store when the mtime was set, and the ctime cannot stand in, because a
`chmod` changes it too. Keeping the greater mtime would ignore a write after a `utimes` into the future. A fix needs a new field in the inode and the report.
Two such designs were examined, and neither was built. If the inode stored when its mtime was set, a writer whose clock lags would lose the mtime of a write
that follows a `utimes`, which is worse. A counter like that of truncations tells the writer that the mtime was set, but not whether before or after its write.
A right fix lets `utimes` recall the unreported writes, as a lease would.

**Test.** `unreported_write_does_not_hide_a_truncation_by_the_other_mount` in tests/mount/data.rs, and tests/reproducers/mount/unreported-write-hides-remote-changes.py.
The open part has tests/reproducers/mount/report-replaces-mtime-of-library-client.py.
