# WRONG-30: two imports filled one directory

**Found.** An independent tester of the clients. Two imports of different trees that started together both filled one PATH, and a
private tree could end up below a root with mode 755.

**Cause.** Both saw an empty directory, and each then overwrote the other's marker. An import also took over an empty directory
that had another source's marker.

**Fix.** The marker is created exclusively, and the directory is checked again once it is held. Another source's marker is never
taken over, because its import may be running.

**Test.** `only_one_of_two_concurrent_imports_fills_the_destination` in tests/fs/transfer.rs.

**Cost.** To import another source after a failed attempt, the directory or its marker must be removed. Emptying it no longer
suffices.
