# LOSS-24: an incomplete import exited with 0

**Found.** A reader of the journal and the documents. Both cases were then reproduced: an export without a middle line imported
with exit code 0, and so did a tree in which a file moved from a directory that was not listed yet into one that was.

**Cause.** An export marked only its two ends. The walk of a tree did not notice a rename.

**Fix.** The last record of an export has the number of records. A rename that hides an entry changes its old directory before
that one's listing ends, so the import reports each directory whose ctime is after its start. It also reports a changed file with
several names whose birth time cannot identify it. A walk cannot find the moved entry itself without a snapshot of the source.

**Test.** `export_with_a_gap_is_refused_unless_it_lacks_the_key_first` in crates/client/transfer/src/listing/mod.rs, and
`import_reports_the_directory_that_a_renamed_entry_has_left` in tests/fs/transfer.rs.

**Cost.** An import of a tree in which any directory changes before it is listed exits with 5. Earlier releases refuse the key
`count`.

**Second fix.** A reviewer reproduced a remainder. If the source's clock was behind, the old directory's ctime was before the start, and the import still exited with 0.
The new directory has been examined by then, so the walk now examines every directory again at its end, and compares the two ctimes.
On a local filesystem it reports only a new ctime that is before the start. The test is
tests/reproducers/clients/import-misses-rename-on-lagging-source.py. No test has a file server's own clock, or a changed file with
several names under a lagging clock.

**Its cost.** A second `stat` and about 80 bytes of memory for each directory. On a network or FUSE filesystem, any change of a
directory during the walk gives exit code 5.

**Third fix.** A ctime that stays equal, as within one second on a filesystem without nanoseconds, or that the kernel has cached, still hid the
change. The walk now keeps a digest of each listing. At its end it lists again each directory whose ctime is unchanged but has no nanoseconds, or
is not on a local filesystem, and reports one whose names differ. On a local filesystem it compares the inode numbers too, which reveals a rename onto
an existing name. The test is tests/reproducers/clients/import-misses-rename-within-one-lagging-second.py.

**Its cost and limit.** One more `readdir` of each such directory, and 24 bytes for every directory. No test has an NFS server. A client that
caches the listing too, as with `nocto`, still hides the change, and so does a rename onto an existing name whose ctime is cached.
