# HANG-135: renames onto one name may time out on slow disks

Open, and without a test. No fix has been attempted.

**Found** by a review of the journal.

**Evidence.** The scripts of HANG-36 and HANG-52 timed out in CI at `57ce4bbc`, and now use a tmpfs. Later grouping of renames may have removed the cause. No later run
on real disks is recorded.
