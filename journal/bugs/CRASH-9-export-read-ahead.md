# CRASH-9: the read-ahead of export is not limited in bytes

Open, and without a test. No fix has been attempted.

**Found** by an independent tester of sizes.

**Evidence.** The read-ahead is limited only in entries. Files with large extended attributes took 1 GiB for 60,000, against 139 MiB for 6,000.
