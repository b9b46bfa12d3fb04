# SECURITY-38: a read-only node took write locks, also on files that it could not read

**Found** by an independent tester who tried the suspicions of a review of the documents.

**Symptom.** Through `fs batch`, a `--read-only` node took an exclusive `fcntl` lock, and so stopped even the readers of an SQLite database. Any user could lock a file of mode 0600.

**Cause.** The library opened a lock's handle without any access, and a server admitted every lock of a read-only node.

**Fix.** The rules are those of Linux. The handle needs permission to read or write, and an exclusive `fcntl` lock permission to write. A server refuses such a lock from a read-only
node. A mount checks nothing itself, because the kernel has checked the descriptor.

**Cost.** The first exclusive `fcntl` lock of a handle costs a caller other than root one more open. A program that locked a file without those permissions now gets `EACCES`.

**Test.** tests/reproducers/suspected/read-only-node-blocks-writers-with-exclusive-lock.py.
