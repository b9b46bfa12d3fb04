# VERDICT-16: a full output filesystem made the history unreadable

- **Found by** an independent tester of the harness. `check` and `history` refused `harness.stream` as damaged.
- **Cause.** The recorder released its last events with the watermark `u64::MAX`, which also marks a sealed stream. Sealing
  then failed.
- **Fix.** Only `StreamWriter::finish` stores that value, after it has sealed the last block and removed what a failed write
  left.
  A `report.json` that cannot be written whole is removed, since `check` would refuse it too.
- **Tests.** `unsealed_stream_is_readable_after_the_highest_watermark` and
  `tests/reproducers/harness/full-output-filesystem-ruins-history.py`.
