# SECURITY-36: `report_size` let any user enlarge another's file

**Found** by an independent tester who tried the suspicions of a review of the documents.

**Symptom.** Through the Python library, a user set the size and the mtime of another's file of mode 0600, and used up its owner's quota.

**Cause.** The operation stands for a write through an open descriptor, so a shard checks a permission only for a node with root squash. The library offered it by path.

**Fix.** `Client::report_size`, on which C, Python and `fs batch` build, requires that the caller owns the file or may write it. The check is in the library, which is also what
states the caller: a client of the raw protocol without root squash can claim to be root anyway. A check in the shard would have turned the recorded histories of earlier
releases into violations.

**Cost.** A caller other than root pays one read, and one that is not the owner also an open. A mount reports as root.

**Test.** tests/reproducers/suspected/report-size-enlarges-file-of-another-user.py.
