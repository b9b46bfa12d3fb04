# A mutant that the check on nodes seemed to miss

`every_mutant_breaks_its_promise_within_500_seeds` once reported that windows of 400 ms miss `server-ignores-added-shards` in seed 12.

The checker was right. On that source, 100 of 100 checks with those windows found the violation. The machine's filesystem was full
during the failed test, and filling it during the recording reproduces the miss. `run_seed` then stops writing the history and
reports an error, which the test ignored. So the nodes checked a history that ended before the timeouts, and rightly reported only gaps.
400 ms is merely the first window that the test tries.

The test now fails with the recording's error, and prints the gaps of a miss.
