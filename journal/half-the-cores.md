# The nightly on half the cores

At `16b26a0` the nightly cost 177 to 256 µs of CPU per operation and needed more than 8 cores. The targets were half that cost
with a healthy p50 of 8 ms and p99 of 25 ms, and a pass on 6 cores in 100 s. [nightly-cost.md](nightly-cost.md) has the earlier rounds.

"Short" is the nightly with fault counts 48, 10, 10, 10, 6, 2 and 1, and seed 1. All figures are from VMs with 32 AMD EPYC cores
that ran nothing else. Their hosts differed by a factor of 1.5, and one host drifted by 10% within minutes. So only figures of one
group can be compared, and a gain below 5 µs is visible only in a profile or a counter.

## Profile and roofline

`perf record -g` of a short run with 10 ms batches, in rounded groups and scaled to 113 µs per operation:

| Work | Share | µs | Floor, estimated |
|---|---|---|---|
| Datagrams: 2.4 sends and receives per operation | 17% | 19 | 17. Each client has its own socket, so no two share a datagram. |
| Messages between servers, and waiting | 13% | 15 | 7, for one round per batch |
| Servers in user space, with their restarts | 33% | 37 | 20 |
| Load processes in user space | 12% | 14 | 8 |
| Checker | 13% | 15 | 9 |
| Agent: drives, crash records, status polls, bulk load and scan | 12% | 13 | 5 |

A *round* is an append with its flushes and answers. It wakes the three replicas about seven times, and costs about 0.4 ms however
few entries it has. A median of 8 ms allows batches of at most 10 ms, and a p99 of 25 ms needs a second round between two batches,
because transactions are 2.5% of the operations and wait for a poll at each hop. No function of ours has 1% of the samples.

## Changes

One run each. A row adds to the one above it within its group.

| Group | Variant | µs | In servers | Healthy p50, p99, ms |
|---|---|---|---|---|
| A | Clients every 2 ms, peers every 1 ms, as in `16b26a0` | 177 | 109 | 2.3, 15.3 |
| A | **Clients every 10 ms, peers every 2 ms** | 125 | 73 | 7.6, 17.2 |
| A | **Entries go at once only to the followers that a quorum needs** | 121 | 67 | 7.6, 18.8 |
| A | **Peers every 5 ms,** and load processes poll half as often | 111 | 63 | 8.7, 21.2 |
| B | **A follower's answer no longer makes the leader read other shards** | 114 | 59 | 8.4, 26.4 |
| B | Other shards only with each batch; not kept | 105 | 52 | 8.4, 34.3 |

The intervals are now 9 and 4.5 ms, which meets both latency targets. The other changes were each measured beside or next to a control.

| Change | Its own gain |
|---|---|
| The fifth row above, against its predecessor on one contended host | 70 against 75 µs in servers |
| Six load processes instead of ten, since clients no longer connect to every replica | 23.4 against 24.9 and 27.9 against 31.2 µs in load processes |
| Status polls every 30 ms instead of 10 during a fault. We kept 10 ms, and poll slowly only while the fault sleeps. | 8.7 against 11.7 µs in the agent; the kept variant was not separated from the noise |
| mimalloc without its pages for objects of 84 to 512 KiB | 7,156 huge page faults instead of 10,350, and 109 MiB instead of 123 |
| A reserved memtable, 1,024 applied entries per iteration and recovery reads of 256 KiB, together | 10,350 huge page faults instead of 10,782. The smaller reads were reverted, since each waits for a core. |

Clearing huge pages had been 9.5% of a run on a slow host. A restarted server touched 70 MiB to hold 25 MiB of data, because
each large size class got a page of 4 MiB. mimalloc 2 had 7,929 faults and 123 MiB. Without huge pages the run cost 168 µs
against 157. A purge delay of 10 s saved 6% of the faults, and was not kept because it holds freed memory.

## Result

The full nightly with seeds 201 to 203, alternating on one VM, with `taskset` for fewer cores. These are all the runs of that VM.

| Commit | Cores | To `pass`, s | CPU per operation, µs | In servers | Healthy p50; p99, ms | Slowest; net of outages, s |
|---|---|---|---|---|---|---|
| `baseline` | 32 | 116, 109, 116 | 291, 289, 296 | 145, 143, 147 | 1.4 to 2.2; 189 to 655 | 20.1, 16.6, 20.1 |
| `16b26a0` | 32 | 83.5, 83.7, 83.5 | 180, 174, 181 | 115, 111, 116 | 2.3 to 2.4; 12.7 to 14.0 | 5.8, 5.4, 4.8 |
| `5990ee3` | 32 | 84.8, 85.2, 85.2 | 108, 105, 110 | 60, 58, 61 | 7.6 to 7.7; 22.8 to 23.2 | 4.3, 5.7, 3.7; 1.4, 2.0, 2.3 |
| `5990ee3` | 8 | 94, 93, 107 | 91, 90, 101 | 50, 50, 54 | 14 to 20; 50 to 87 | 4.6, 4.9, 6.9; 2.0, 1.7, 2.4 |
| `5990ee3` | 6 | 113, 112, 113 | 81, 80, 80 | 43, 42, 43 | 27 to 29; 137 to 160 | 5.8, 7.2, 6.5; 3.9, 3.2, 2.9 |

**Both targets are missed.** The cost is 60 to 61% of that of `16b26a0`, within the latency targets. On 6 cores the nightly passes three
times in a row, but its load takes 91 s and most of the check follows it. The whole run needs about 575 CPU seconds, or 96 s of 6 cores.
A pass there needs a fast host: on a slow one, an earlier build cost 138 µs and was `inconclusive`. [speed-targets.md](speed-targets.md) has
further designs, and traces the net latencies above 1 s.

## What failed

- **Longer batches made the nightly `inconclusive`.** A follower now has no pending write most of the time, so only 46 to 53% of the
  crashes lost one, and 50% are required. A power loss now waits up to 20 ms for a write on each target, which gives 64 to 70%.
- **Credits raised the healthy p99 from 25 to 125 ms,** because new requests queued behind the backlog of an outage. We first blamed
  the hosts. New requests now pass that backlog.
- Staying in the batching mode during a backlog, and entering it at the first 50 requests, gained nothing: 147 against 147 µs, and 132
  against 133.
- Two runs side by side on 16 cores each cost 124 to 147 µs, and four on 6 cores each all collapsed. Virtual CPUs share their
  host's cores and caches, so that method compares nothing.

## Not built

- Entries that nobody awaits could wait for the next urgent round. That saves an estimated 40 of 185 rounds a second, or 3 µs.
- A restart could read the retained log on demand, for an estimated 5 µs. Reading only from the checkpoint on would be simple, but a
  restarted leader would then have to send snapshots to followers that are a second behind.
- `sendmmsg` could save at most the 0.7% that a server's sends spend outside `udp_sendmsg`.
