# WRONG-116: pinned inodes outlast elections, and an unexplained ESTALE

Open, and without a test. No fix has been attempted.

**Found** by the promise audit.

**Evidence.** A stopped holder of a nearby inode number pinned a removed inode for 58 s, and for 89 s after a second election, because each leader restarts the 60 s. The
mechanism of [HANG-104](HANG-104-leases-time-out-frequent-failovers.md) could save that progress too. The `ESTALE` of a call by path was seen once, and not again in
108,000 calls.
