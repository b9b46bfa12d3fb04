# HANG-99: a nearly full shard stops logging under sustained load

Open. A sweep found it, and the seeds below repeat it, but no test does yet.

**Symptom.** At `89c2a9e8`, `flushline sim --seed 3100835` selects the profile "exhausted reserve" and gives `unexplained-timeout`
(3,753 calls) and `not-idle`. Shard s1 applies its last entry at 24.7 s, and none until the run ends at 152 s. It has 64 waiters,
and s0 keeps 64 transactions in doubt that await their decisions. The faults ended at 2.4 s, but the load continues for a
backup that keeps repeating its cut.

**State of the store.** These values come from a temporary print in `Store::measure_space`. They were matched to the shards by their LSNs.

| Quantity | s1 at its last measurement |
|---|---|
| Tree, compacted to one run | 1,916,928 bytes, or 84% of the reserve; it started at 81% |
| Free space | 40,960 bytes |
| Memtables that wait for a checkpoint | 14 |
| LSN of the checkpoint, and of the last entry | 13,199 and 24,349 |
| `Store::is_full` | True |

Almost every mutation fails with `ENOSPC`, but still appends an entry. So the log fills about every 10 s. The checkpoint at
13,054 freed the whole log. The next one advanced by only 145 entries, and no other followed. A full log refuses decisions and
removals too, so no client can free space.

**Not established.** Why no further checkpoint fits. The candidate is that the live reply records and decisions in the waiting
memtables exceed the free space; see `count_merged_memtables` and the 94% row of the [limits](../../docs/spec/limits.md#free-space).
Neither a restart nor a larger disk was tried as a remedy.

**It predates leases.** The variations use the `campaign.toml` that `--output` writes for that seed.

| Run | Result |
|---|---|
| `0b00fd29`, seed 3100835 | The same two violations, also with 64 transactions in doubt |
| Seeds 0..21 | All pass |
| Seeds 0..21 with `load.leases=never` | Seeds 1 and 6 fail with both violations; seed 1 has 64 transactions in doubt |
| Seed 3100835 without `[backups]` | Passes, but the load lasts only 2 s |
| Seeds 0..8 without `[backups]`, with `schedule.min_healthy_s=8` | All pass |
| Seeds 0..32 without `[backups]`, with `schedule.min_healthy_s=10` and `load.leases=never` | 10 of the 31 that finished fail |

Of those ten, only seed 2 was read. It has `unexplained-timeout`, and `not-idle` with 5 leftover prepares, so its cause may differ.
Seed 3100835 passes with `load.leases=never`, in a run with a third of the operations.
