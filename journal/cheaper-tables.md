# Cheaper tables, restarts and bulk loads

## The problem

In `nightly-10x.toml` a server restarts every six seconds, and loads its [resident tables](resident-tables.md) each time. A profile of
two shards at 80,000 operations/s with 15 power losses gave the store half of the servers' 37 CPU seconds. Loading took 4.9 s, scans 3.7,
merges 3.1, the followers' indexing 1.5 and the comparison with the followers 0.7. Clearing new pages was 12% of the total.

## What changed

That machine was shared with builds, and the servers' total varied between 28 and 37 s for one binary. The table therefore has each part's share of the
servers' samples, from one profile before and one after the change. The layers above the store changed in between too.

| Change | Part | Before, % | After, % |
|---|---|---|---|
| A resident table is the table's own bytes, and a slot names a restart and a count of records | Indexing loaded tables, at twice the rate afterwards | 13.2 | 6.4 |
| A large read of the simulated drive's base shares the page cache | Submitting disk commands | 7.4 | 3.2 |
| The comparison bounds its page by the runs, and sorts only those keys | Comparison on the leader | 1.4 | 0.4 |
| Followers prefetch the versions that a batch replaces | Indexing applied writes | 3.5 | 3.0 |

The largest server has 183 MiB instead of 250.

`scripts/count-instructions --workload create --ops-per-s 50000 --duration-s 8` counted two more changes:

| Change | Instructions per create, before | After |
|---|---|---|
| A radix sort of the bytes that vary, instead of a comparison sort of prefixes | 1,850 to sort | 1,440 |
| A filter of one word for resident tables | 760 to test filters | Inlined, and not counted. Building it adds 190. |

Checkpoints and compactions as a whole took 5,300 before and 5,400 after those two, and the log another 1,050. A leader's total was 26,400, where the target is 8,000.

A resident table had complete keys, because "a key cannot be verified without the records before it". That is true, but those are at most 15
records in adjacent cache lines, and most are passed by their header. It costs about 200 instructions per found key, and saves the second encoding of every record.

## What failed or was rejected

| Option | Finding |
|---|---|
| Not loading the oldest run, or only on a leader | By estimate, a leader touches nearly all of its 40 MB within seconds, and blocks on demand cost almost twice as much as loading on every replica. |
| An allocator that never returns memory | Page faults took 3.3 s instead of 3.5. They come from growth, not from reuse. |
| Coding each key of a memtable by its first difference from one reference key of its directory, so that a search reads no key | Sorting for scans went from 3.5% to 3.1%, which is within the noise. The load derives its names from several files of a directory, so most codes are probably still equal. The code is in `abf1d89f`. Each leaf would need its own reference. |
| Larger checkpoints | Not tried. `checkpoint_bytes` also sets the headroom of a full disk, and existing clusters have stored it. |

## The bulk load

A file is two records, and took about 190 ns on one busy core. The tables have the same bytes after each step, as their digests show.

| Step | Instructions per file | ns per file |
|---|---|---|
| The generator's loops inlined into the builder, with a known shared length | 1,520 | 119 |
| Records encoded relative to their predecessors, with copies of constant length and integers packed on the stack | 1,080 | 97 |
| The values of 32 inodes computed in a loop of their own | Not counted | The inodes' share fell from 1.7 to 1.2 times the entries'. |

We had expected 700 instructions. What remains is mostly the generator: eight hashes and a division for each inode, which the namespace's definition fixes.
With the second step, six real machines loaded 187 million files each in 7.6 s at the median and 10 s at most, against 13.7 and 22 s before. Their disks need 7 s.

The final scan spent more time in the kernel than in Flushline, filling and evicting the page cache. It now reads a cold base directly. For three replicas of 90 million
files on one machine, the kernel's part fell from about 8 CPU seconds to 3.

## What stands in the way

| Part | Next step |
|---|---|
| A lookup finds a table and tests a filter in each of up to 14 runs | One filter over all newer runs. It must grow, and be rebuilt from the key digests after a restart. |
| A create writes five records, and a leader indexes each at about 430 instructions | Fewer writes, and no second parse of a batch that the leader has just encoded. |
| Tombstones reach the oldest run before they vanish, although most delete a record of the last seconds | Drop one in a checkpoint if no older run's filter has its key. That must hold beside damaged blocks too. |
| Followers hash and index every write, and then read almost none | Index a follower's memtable only when it is read. |
