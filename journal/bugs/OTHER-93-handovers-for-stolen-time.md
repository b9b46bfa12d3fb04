# OTHER-93: leaders hand over for stolen CPU time

Open, and without a test. No fix has been attempted.

**Found** by the measurements in [time-tables.md](../time-tables.md).

**Evidence.** The nightly with 3 billion files had 74 spurious elections at `28b5638a`.
