# WRONG-26: a piped listing merged into the unfinished import of another

**Found.** An independent tester who followed up leads. The second import exited with 0, and the destination had the files and
modes of both trees.

**Cause.** The marker names the source, and every pipe had the name `-`.

**Fix.** The marker of a pipe has digests of its first 128 inodes, which are read before anything changes, and a repetition must
have them all in its first chunk. They leave out access times, which `find` itself changes, and the default time. A listing that
differs only later counts as the same source after a change, like a file that was rewritten at its path; a corrected listing needs
that. One digest of the whole chunk was too strict (OTHER-25).

**Test.** `piped_import_resumes_only_with_the_same_listing` in tests/fs/transfer.rs.

**Cost.** A piped import cannot resume if one of its first 128 inodes has changed. The destination must then be removed.
