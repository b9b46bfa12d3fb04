# HANG-136: rare seeds with full logs violate liveness

Open, and without a test. No fix has been attempted.

**Found** by an independent sweep.

**Evidence.** At `8d901c25`, 3 of the 4,000 seeds from 7730000 are `liveness` violations, and 1 is `inconclusive`. 7731415 and 7733597 have the profile "full log and
queues". 7731878 and 7733495 have "exhausted reserve", and may be HANG-99.
