# LOSS-41: a directory that was restored in place kept a matching start record

**Found.** An independent tester of the [start records](LOSS-28-restored-shard-serves-before-check.md). The cluster repeated inode ids.

**Cause.** On a full filesystem the record was overwritten, which kept its identity. Without birth times, a later record could reuse its inode number.

**Fix.** A record that cannot be replaced is removed. Without birth times, its identity includes the change time of a second file.

**Test.** tests/reproducers/store/directory-restore-keeps-matching-record.py.

**Cost.** A restart before the record could be written counts as a restore.
