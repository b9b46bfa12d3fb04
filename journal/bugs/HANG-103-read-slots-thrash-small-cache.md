# HANG-103: a backlog with two read slots keeps rereading its blocks

Open. A sweep at `23adacb0` found it: seed 4104263, of the profile "full log and queues", gives `unexplained-timeout`.

**Symptom.** A burst leaves about 100,000 calls pending. The seed has `limits.pending_reads=2` and a block cache of 8 KiB. From 4 s on, the leader
executes nothing for 2 to 4 s at a time, and 11,914 calls time out. A trace of one stall shows about 12,000 disk reads a second, which repeat the same offsets up to 29 times in 0.1 s.

**Cause, by the code.** A task finishes only if all its blocks are cached at once, and the cache protects them only while its read is pending or recent. The waiters for a read slot run in
batches of eight, oldest first. But the lookup of a whole batch starts its reads before the oldest task runs. So younger tasks can take both slots, and the blocks of the waiting ones are evicted meanwhile.
The trace does not name the tasks, so this is not confirmed.

| The seed's `campaign.toml` | Result |
|---|---|
| Unchanged | `violation` |
| With 16 read slots | Passes; the slowest call takes 4.3 s |
| With the real limit of 2,048 | Passes; 4.4 s |
| With one slot and a tenth of the burst, seeds 1 to 3 | All pass |

**Not fixed.** It has shown only with fewer slots than a batch has tasks. Running the oldest waiter alone before each series of batches was not tried.

**Test.** None. The seed takes two minutes, and any change of the service changes it.
