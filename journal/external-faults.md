# Checking a history whose faults come from outside

## Problem

The checker needs the label of every committed entry, by position. Servers write labels to a memory-mapped stream, which
survives a kill but not a real power loss. The liveness rule also needs to know when a shard was faulted, and nobody says.

## Where the labels come from

Only the last option was built; the others were rejected on reasoning.

| Option | Assessment |
|---|---|
| Flush the server's stream before each reply | Doubles the flushes. On a journaling filesystem, an fsync of one file can also save another, and hide the bug under test. |
| Derive the order from the positions in replies | Prepares, resolutions and operations that timed out have no reply. |
| Push labels to the controller | Those in flight are lost with the machine, so it needs a way to read them again anyway. |
| Poll them from the retained log | A label is exactly as durable as its entry, and servers do no extra I/O. Fails only if all replicas truncate 16 MiB unread. |

The pollers write ordinary server streams, so the checker has no second mode and `flushline check` works unchanged. The
cost is the send-time audit, which has no records to work on.

An outage is any period in which a shard is not healthy, so one that the service causes itself is excused too, up to the
recovery timeout. The counts that a campaign can require therefore rest on process ids that changed, not on outages.

## Results

`campaigns/external-faults.toml` with `min_healthy_s = 8`, on four agents of one shared 32-core machine, in
the dev profile. One to three server agents were killed at a time, half of the times after a silent stop of up to
3 s. A kill keeps the page cache, so these runs test the harness and not fsync.

| Seed | Agents killed | Counted restarts | Whole-shard outages | Failovers | Operations checked | Verdict |
|---|---|---|---|---|---|---|
| 1 | 32 | 32 | 24 | 37 | 358,865 | pass |
| 2, with 50% sync operations | 33 | 33 | 20 | 47 | 429,458 | pass |

Restoring older disk files on all replicas of a shard gives a `durability` violation.

## What went wrong

Stopping the controller until the replicas had truncated their logs was meant to confirm `inconclusive`. It found two
bugs that any run on several machines could have met:

- After a gap in the log, the final checks compared later notices with the truncated log, and reported 136 false
  `wrong-notice` violations. They are now skipped, also when a final status shows that the end of the log is missing.
- The second check after a growth of the clock uncertainty never ended. It waited on `mpsc::channel().1`, whose sender is
  a temporary that lives until the end of the statement.

## Runs on machines that drop unsynced writes

| Disk format | Server machines | Power losses | Failovers | Checked operations | Verdict |
|---|---|---|---|---|---|
| 1 | 3 | 48: 13 of all machines together, and 9 others | 65 | 1.09 million | Pass |
| 2, at 7c66f95 | 6 | 54: 9 of all machines together | 36 | 865,000 | Pass |
