# HANG-132: the first large rebuild on a machine falls behind

Open, and without a test. No fix has been attempted.

**Found** by the measurements in [table-copy.md](../table-copy.md).

**Evidence.** It happened in the first run on each of three machines, and not in later runs. The cause is unknown.
