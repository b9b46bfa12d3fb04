# HANG-131: two seeds gave unexplained timeouts

Open, and without a test. No fix has been attempted.

**Found** by a sweep of 20,000 seeds.

**Evidence.** `flushline sim --seed 4213524` and `--seed 4214791`, both with the profile "replays", timed calls out at `10e73299`. A seed changes its meaning with the
code.
