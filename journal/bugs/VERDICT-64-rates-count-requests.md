# VERDICT-64: required rates counted other things than the load's operations

**Found by** an independent tester of the harness.

**Symptom.** A load of 1,437 operations/s with paths met `require.ops_per_s = 3000`. A run with 138 renames in 4 s measured 0 renames/s.

**Cause.** The rates came from the checker, which counts requests: each step of a resolution, each id grant and each renewal. From that count, they
subtracted the late results of all kinds.

**Fix.** The load counts its own completed operations and renames. The rates use the counts at the moment at which it stops, and
`operations.completed` those after the drain.

**Test.** `harness/path-components-inflate-rate.py`, `harness/rename-rate-subtracts-other-results.py`, and
`results_after_the_load_do_not_count_as_throughput`.

**Cost.** `completed` and `per_s` are lower than before by the clients' own requests.
