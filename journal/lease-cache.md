# The lease cache

[Leases](leases.md) has the protocol. This entry covers the client's side and the mount.

## Options

| Question | Option | Result |
|---|---|---|
| Who owns the cache? | The I/O thread | Each of the 19 FUSE requests of a `stat` would wake that thread and wait for it. Rejected on paper. |
| | The core, behind a mutex that any thread takes (chosen) | A hit reads one clock and takes one lock. The simulator and the load generator call the same cache through `ClientCore::read_cache`. |
| Who shares it? | The sessions of a connection group (chosen) | That is a process, or one isolated client of a load. It is created at the first read, and has state only for the shards that it has asked. |
| When does it renew? | On a timer | 40,000 idle clients would renew forever, and every failover would find holders. |
| | At a hit in the last second of a lease (chosen) | An idle cache is silent. Its next read misses once on each shard, and that grant renews everything. |
| Which reads ask for `Existence`? | All of a mount | Each holder would keep its record after a lapse, and an unlink beside a dead reader would pin the file. |
| | Those within 2 s after an open (chosen) | The first open of a file that a listing has cached takes one read. |
| Who holds the handle of a long open? | The holder's own session | `cluster evict` of the mount would not release it. |
| | The opener's session, one for all its opens of the inode (chosen) | An eviction and a keepalive work as before. |
| Who acknowledges a new term? | Every holder that has asked within 60 s | With 30% of the nightly's faults, the clients sent 49,000 `statfs` for leases, 2.3% of their operations. |
| | Unless the shard has saved a mutation from 5 s after its last request (chosen) | The removal of its record is then saved too. A holder that may have `Existence` always answers. A wrong guess delays a writer, and makes nothing stale. |
| Does a single `fs stat` ask? | Yes, and returns the leases | It logs markers and a record on each shard of its path, and waits for one more round trip, without any hit. |
| | Only a command with several paths (chosen) | |
| Do leases replace the `PathCache`? | No | It predicts the steps after the first miss, so a path after a lapse still takes one round trip and not one for each shard. Those steps bypass the lease cache, because only a leader's `is_unchanged` orders them. |

One review on paper found a stale read in the rules for own changes. A grant's `Name` record counted as a new lease on the directory, although the
record with its attributes had been refused because of another own change. Names now count only after their grant's own `Inode` record was accepted.
It missed a second one, which the checker found in 2 of 1,000 seeds: after an own `chmod` of a directory whose grant lacked `Contents`, the cache kept the old inode, to protect the size and times in it.

The simulator found a second one, in 2 of 1,000 seeds with `load.leases = "always"`. The grant for an own `setxattr` of a directory lacked its contents, and the cache
then kept the old inode, because such a record may precede an own create. It now drops the contents instead if the inode itself is suspended. The model has neither bug, because its objects share no record.

## The mount

`--cache-timeout` is removed, with `READDIRPLUS` and every branch that guessed which requests a caching kernel had omitted. It made a warm `stat` a call without any FUSE
request, which leases cannot match, but it showed stale results. The relocation of moved directories remains. A recall announces a move only while the mount holds that lease,
so a lapse, a failover, a backoff and `--no-leases` would still need all of it.

## Measurements

[Performance](mixed-commit-measurements.md#the-mount) has the comparison with ceph-fuse. These request counts are from the servers' metrics, on 4 shards:

| Calls | Reads | Mutations |
|---|---|---|
| 300 warm `stat` calls, or missing names, at depth 12 | 0 | 0 |
| First `ls -lR` of an imported tree with 95 directories and 1,501 entries | 146 | 0 |
| First open of each of its 1,406 files | 1,408 | 14 |
| 300 creates, renames or unlinks in a new directory | 0 or 1 | One each, since creates open under a lease; before, three for a create |
| A repeated `stat` at depth 12 through `fs batch` | 0.1 each, against 12 before | 0 |

Each change was switched off by itself in one build, which still polled. The cells are medians of three alternating runs of `scripts/measure-mount` on 32 idle cores. The library's
calls took 1.4 ms there.

| | All on | No polling | No leases across own changes | A logged open with each create |
|---|---|---|---|---|
| `stat`, nine components, µs | 822 | 743 | 811 | 801 |
| Create, two components, ms | 1.89 | 1.81 | 3.99 | 2.31 |
| Rename and unlink, ms | 2.14, 1.81 | 2.03, 1.82 | 4.23, 3.17 | 1.99, 1.72 |
| `cp -a --attributes-only`, s | 8.2 | 8.6 | 14.2 | 9.1 |
| First `ls -lR`, s | 2.82 | 2.76 | 2.81 | 2.59 |

- **Polling failed.** In `ed282d27`, one thread polled the device for 100 µs after a reply, and the others stayed parked until there was a backlog. It gained nothing, and was removed. A
  [later attempt](#one-polling-thread) found the cause.
- **Other thread counts failed.** That `stat` took 737, 666, 802 and 754 µs with 8, 16, 32 and 64 threads.
- **The first `ls -lR` after a copy refreshed every file.** The mount took the copy's own change of the mode for one that a late reply could hide, and made two internal `fstat` calls. A sole reader
  has applied all its earlier replies, so its own change needs none. Our first fix covered only `setattr` and gained nothing, because `cp` sets the mode through an ACL. With `setxattr` too, the FUSE replies fell from 44,140 to
  37,125, and the time from 1.1 to 0.7 times that of ceph-fuse.

mdtest 4.2.0+dev ran as `mpirun -np P mdtest -F -n $((1280/P)) [-u] -d DIR`, with everything on four cores of an overloaded machine, so only the ratios mean something. The cells are creates, `stat` calls and
removals per second, as medians of three alternating runs.

| Directory, P | Flushline | ceph-fuse |
|---|---|---|
| Private, 1 | 587, 8,354, 682 | 948, 2,777, 1,006 |
| Private, 4 | 997, 7,626, 1,127 | 1,434, 3,740, 1,265 |
| Shared, 1 | 615, 9,710, 619 | 1,077, 2,752, 991 |
| Shared, 4 | 508, 5,519, 512 | 925, 3,978, 870 |

## One polling thread

The first attempt at polling, above, never reached one reader. A thread was parked only after a request that it had received while another was polling, and the poller usually won that race. So the others slept in `read`,
and the kernel woke one of them in vain for each request. A trial build then served a mount with a fixed number of threads, on 32 idle cores. The cells are the three runs.

| Threads | `stat` of nine components, µs | First `ls -lR`, s |
|---|---|---|
| 16 | 764, 738, 730 | 1.64, 1.53, 1.53 |
| 2 | 1,467, 1,534, 902 | 2.19, 2.30, 2.43 |
| 1 | 1,622, 1,710, 1,865 | 2.95, 3.33, 3.22 |
| **1 that polls for 100 µs** | 435, 534, 601 | 1.39, 1.32, 1.53 |
| 1, pinned to one core together with the caller | 244, 201, 197 | 0.54, 0.57, 0.48 |

The last row is out of reach. The scheduler moves a woken caller to an idle core, unless the replying thread has the policy `SCHED_IDLE`, and such a thread could starve while it holds the mount's lock.
FUSE over io_uring has that effect, but the kernel disables it by default.

So a thread that finds no request now parks unless it is the last active one, which polls. A lasting backlog releases the others one at a time. All return before a read or write of file data, and after 4 ms without
progress. Nothing is parked or polled with fewer than two idle cores, because the poller would then take a caller's time.

With a release after 4 queued requests in a row, parallel callers made these `stat` calls per second. Few callers kept parking and releasing a second thread, so a release now takes 32.

| Callers | 2 | 4 | 16 | 48 |
|---|---|---|---|---|
| 16 threads | 1,431, 1,482, 1,616 | 2,114, 2,169, 2,311 | 3,157, 3,136, 3,819 | 5,329, 5,097, 5,538 |
| With parking | 1,584, 1,851, 2,464 | 1,901, 2,001, 2,393 | 5,537, 5,449, 6,367 | 5,333, 5,319, 6,092 |

## The last measurement

Commit `28b5638a` ran `scripts/measure-mount` on 4 shards and 32 idle cores, alternately with ceph-fuse and the example `bare_round_trips`. These are all the runs.

| | Flushline | ceph-fuse |
|---|---|---|
| First `ls -lR`, s | 1.01, 1.08, 1.05 | 2.12, 2.14, 2.34 |
| `find`, ms | 54, 42, 45 | 211, 201, 294 |
| `du -s`, ms | 177, 165, 168 | 562, 524, 702 |
| `rsync -an`, ms | 194, 245, 207 | 521, 490, 605 |
| Missing name, nine components, µs | 554, 495, 535 | 1,326, 1,260, 1,375 |
| `stat`, nine components, µs | 521, 631, 514 | 1,409, 1,435, 1,482 |
| `cp -a --attributes-only`, s | 7.26, 7.18, 7.19 | 3.18, 3.01, 3.54 |
| `rm -rf`, s | 2.30, 2.55, 3.10 | 1.97, 1.96, 2.75 |
| Create, two components; nine, ms | 1.63, 1.72, 1.80; 1.95, 1.97, 2.30 | 0.95, 0.90, 0.96; 1.93, 2.05, 2.63 |
| Rename | 1.72, 1.79, 1.87; 2.55, 2.44, 2.77 | 1.26, 1.23, 1.53; 3.31, 3.49, 4.22 |
| Unlink | 1.57, 1.61, 1.73; 1.82, 1.83, 2.06 | 0.85, 0.93, 1.26; 1.84, 1.92, 1.91 |

| Bare round trips | `ls -lR`, s | `stat`, µs |
|---|---|---|
| 16 threads | 0.94, 0.89, 1.17 | 380, 352, 432 |
| One that polls for 300 µs | 0.89, 0.72, 0.90 | 327, 365, 411 |

In the medians, every read-only row is at least twice as fast as ceph-fuse. The `ls -lR` has no margin, and one of its pairs is at 1.99.
The library's create, rename and unlink took 1.12, 1.14 and 1.09 ms. The mount needs 1.5 to 1.6 times that with two components, and 1.8, 2.2 and 1.7 times with nine. So **a deep rename misses the target of twice.**

## What stands in the way

- **FUSE round trips.** A `stat` of nine components takes 19, and the `ls -lR` about 37,000. ceph-fuse answers 10 and 14,500, because its kernel checks no permissions. With one polling thread, the bare round trips
  take 0.37 ms and 0.89 s, which is 70% and 85% of the mount's time. In an earlier build with its threads and the caller on one core, a request took 13.8 µs against a bare 10.8, so the mount's own code takes 3 µs.
  Serving each request on its caller's core, as FUSE over io_uring does, is the next thing to try: on one core that `stat` took 0.20 ms, and the `ls -lR` 0.54 s.
- **ACLs** add a third request for each directory on a path that the caller does not own. No row above has that.
- **A young object gets no lease.** For 2 s after another client's change, each call on it is a request. An `ls -l` of 1,000 files directly after their import sent 8,209 reads, and
  2 s later none. A lower age for the mount would end the promise that a busy directory never waits for its readers.
- **Mutations wait for their flush,** where ceph-fuse replies before it. `cp -a` makes three for each file.

## Leases that cost the nightly

With leases the nightly completed 307,000 to 425,000 operations beyond the offered ones ([time-tables.md](time-tables.md#with-leases-and-fair-shares)). In a quarter of it, 5,811 of 5,990 extra
operations were the `statfs` of holders, and `load.leases = "never"` left 172. Under a Zipf distribution every client repeats a read by chance. That made it a holder, with a logged record, and
with an acknowledgement that the next leader waits for.

| Rule for the reads by id | Result |
|---|---|
| Ask only while a quarter of the last 64 to 128 reads have repeated or hit (chosen) | See below. A new client still asks at its second read. |
| The same, without the repeats that keep missing | It was the first version. A read that keeps missing then stops asking, which an existing test forbids. |
| Stop looking for repeats for 10 s, if 131,072 misses came with fewer than 16,384 hits (chosen) | Thousands of clients on one cache pass the first rule, because they repeat reads of objects that change all the time. 2% of their operations hit, and the cache took 12% of a load process's profile. The pause was not timed by itself. |
| A budget of requests that hits refill | Rejected on paper: a program that cycles through 10,000 files would need several more passes until they are cached. |

The first version ran alternately with `8cea658c` on 32 idle AMD EPYC cores. The nightly had a quarter of its faults, and seeds 401 to 403. All six runs passed.

| | `8cea658c` | With the rule |
|---|---|---|
| Operations beyond the offered ones | 42,617, 40,668, 46,744 | 1,098, 950, 984 |
| Stall p50, ms | 138.0, 128.8, 128.3 | 125.2, 126.9, 125.5 |
| Healthy p50, ms | 2.8, 2.7, 2.7 | 2.6, 2.7, 2.6 |
| CPU time in servers, s | 178, 158, 160 | 154, 156, 152 |
| Largest server, MiB | 158, 175, 159 | 162, 146, 143 |

With both rules, `5d211938` ran alternately with `0b00fd29`, which has no leases, on another such VM with the same seeds.

| | `0b00fd29` | `5d211938` |
|---|---|---|
| Operations beyond the offered ones | 817, 793, 841 | 1,032, 905, 962 |
| Stall p50, ms | 126.1, 125.3, 126.9 | 125.8, 125.1, 126.7 |
| Healthy p50, ms | 3.2, 3.2, 3.4 | 2.6, 2.7, 2.7 |
| CPU time in servers, s | 143, 132, 139 | 151, 156, 161 |
| Largest server, MiB | 126, 130, 123 | 152, 154, 147 |
| Threads of a server | 8 | 11 |

So leases caused the extra operations and the longer stall. **The servers still use 12% more CPU time and 21% more memory,** although they now grant next to no lease. We did not isolate the causes.
The first suspect for the time is `c1a6090d`, which limits a batch to 2 ms while ten cores idle: it trades CPU time for the median latency, which had to fall below 3 ms. For the memory they are
the three further threads, each with a heap of its own, and `f437cbfb`, which loads tables earlier.
