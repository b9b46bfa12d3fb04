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

**Cause.** A later build printed each failed checkpoint of the same seed. Two stores repeated the same attempt until the run ended. Each had one run, so no compaction could free anything,
and a checkpoint must leave 16 KiB of the free space to pruning.

| Usable space | Merged size of the oldest 1, 2, 3, … memtables, KB | Attempt |
|---|---|---|
| 24 KiB | 23, 28, 19, 22, 23, 25, … 35 for all 13 | Six memtables. `count_merged_memtables` bounds them by the size of the oldest, and not by the free space. Three might have fitted. |
| 20 KiB | 19, 32, 35, … 88 for all 12 | One memtable. No prefix fits with its filters and indexes. |

So a better choice of the count cannot suffice. A checkpoint needs space for a whole memtable before any compaction frees the records that it overwrites. A fix must merge memtables into the oldest run
range by range, and recovery must then accept a tree that is ahead of its checkpoint in some ranges. That was not built.

**A failed attempt.** After a stall, every waiting request is old enough to take a new reply slot. Denying that to sessions with more than their share of the reserve caused 3,063 refusals, and the seed stopped
as before. With `load.leases=never`, seed 4 went from 255 timeouts to 4,229, and seeds 1, 2, 3, 5 and 6 passed either way.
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

**A temporary form.** At `23adacb0`, seed 4100212 of the same profile gives `unexplained-timeout` (758 calls), but no `not-idle`. Its backup repeats the cut, so the load lasts 28 s although
the faults end at 2.3 s. Shard s1 applies nothing for 3.7 s from 9.2 s on, and then for 5.7, 7.8, 7.6 and 5.6 s, with one burst of entries between these stalls. Its disks keep writing, and
their compactions end only at about 100 s. The final scan passes. The state of the store was not printed, so only the symptom and the profile attribute it to this bug.
Seed 4109524 has both forms: s1 stalls for 3.3, 5.3 and 5.4 s, and applies nothing after 34.5 s. It ends with 64 transactions in doubt.
