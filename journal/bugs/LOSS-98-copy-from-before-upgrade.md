# LOSS-98: a copy from before the upgrade revives abandoned state

Open, and without a test. No fix has been attempted.

**Found** by an independent tester of the operator's tools, in the code.

**Evidence.** Such a copy has no `register.bin`. If it is extracted over the agents' directories, `load_decided_state` merges the abandoned state. The other part of this
row, that `changelog register` could miss an added shard, is fixed with [LOSS-86](LOSS-86-register-hides-gap.md).
