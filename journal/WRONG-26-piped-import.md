# WRONG-26: a piped listing merged into the unfinished import of another

**Found.** An independent tester who followed up leads. The second import exited with 0, and the destination had the files and
modes of both trees.

**Cause.** The marker names the source, and every pipe had the name `-`.

**Fix.** A pipe is named by a digest of its first chunk, which is read before anything changes. The digest leaves out access
times, which `find` itself changes, and the default time. A listing that differs only after that chunk counts as the same source
after a change, like a file that was rewritten at its path; a corrected listing needs that.

**Test.** `piped_import_resumes_only_with_the_same_listing` in tests/fs/transfer.rs.

**Cost.** A piped import cannot resume if its first 2,048 entries have changed, or if an earlier release began it. The destination
must then be removed.
