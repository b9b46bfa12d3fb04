# OTHER-87: the report omitted or mislabelled figures

**Found by** an independent reader of the reports.

**Symptom.** A message said that a quorum had flushed less than its diagram showed, and the offending reply was not highlighted. The page lacked the longest
stall with its outage, the named phases, the added shards, the dropped arrivals, the core count and the faults of some crashes. The slowest operations had
no legend, net latency or mark of a timeout. The advice for `require.load.*` only restated its key, and periods below one sample had percentages.

**Cause.** The message described what the leader knew as what the disks held. Each of the others was left out when its figure was added to `report.json`.

**Fix.** The message says what the sender knew, and the page has each figure with its label. A crash belongs to a fault on its shard if none names its replica.

**Test.** `tests/report/figures.rs`, which also renders a report with several machines, an error and several broken rules.
