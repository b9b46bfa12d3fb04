# VERDICT-13: `sim` met limits that it does not measure

**Found.** An independent tester of the harness. `max_server_rss_bytes=1` and `max_server_threads=1` passed with "measured 0".

**Cause.** Both maxima start at 0, and the simulator takes no sample.

**Fix.** No process has 0 threads or bytes, so 0 counts as no measurement, which misses the requirement.

**Test.** tests/reproducers/harness/simulation-meets-unmeasured-limits.py.
