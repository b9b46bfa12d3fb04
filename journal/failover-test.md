# Failover tests of other services

**Problem.** Testing a three-node etcd took a script of 399 lines around `disk serve`, and no order of its steps was faithful. With
the disks cut first, NATS acknowledged 336 writes from its page cache after the power was gone. With the processes stopped first,
none of 80 crashes had a pending write.

## The cut is one atomic store

Every packet passes through a switch in the tester, between TUN interfaces, and every disk command through its FUSE thread. Both
test one word, the set of nodes without power: the switch after it has read a packet, and the disk before each completion. After
that store, nothing that a target does can be observed, so the remaining steps need no hurry, only an order. The processes are killed
before the crash states release their held commands, and those commands then go to a private copy of the disk. So no I/O fails, and
the old mount can never reach the disk of the next boot. That copy also receives the page cache at the unmount, and comparing it with
the crash state names the files that lost writes, including those that never reached the disk.

`every_other_order_of_the_cut_is_observable` runs all six orders of isolate, kill and crash, with 200 ms after each step. Killing
first closes connections. Crashing first lets the service acknowledge after the cut. Crashing before the kill lets a flush return
whose data is lost. Only the right order shows none of these.

These options were rejected without a trial:

| Option | Reason |
|---|---|
| A bridge with veth pairs, cut by nftables or a port's state | The cut of several nodes is not one step with that of their disks, and waits for kernel locks that other clusters hold. |
| SIGSTOP as the barrier | A process whose main thread waits for the held disk does not take the signal, so its other threads keep running. |
| The cgroup freezer | A killed tester leaves its cgroups behind. |
| `nsenter` for `ready` and `is_leader` | It stops itself when its child is paused. A shell as process 1 starts them instead. |
| Opening a node's files from the tester, for the writeback | If it is killed in that call, its exit waits for its own FUSE threads. A hidden subcommand runs in the node. |
| The campaign's scheduler | It needs replica statuses and shards. Only its fault vocabulary is shared, and faults run one at a time. |

The price of the switch is a copy of each packet through user space. Its throughput was not measured.

## Reaching the flush window

Each target runs into its next flush with pending writes, after a seeded number of them, and that flush does not complete. The
cut follows within two slow flushes. Withholding the first write instead would never leave a journal commit pending. On a single
etcd 3.4.16, which acknowledges before its flush (etcd issue 14370), the second power loss lost a key.

## Results

The shipped examples, with a development build on three cores of a busy machine. Seed 1 ran before writes were kept in flight.

| Example | Seed | Power losses | Verdict | Disk crashes | With a pending write | With a lost write |
|---|---|---|---|---|---|---|
| etcd 3.4.23 | 1 | 100 | Pass | 230 | 203 | 142 |
| | 2 | 100 | Pass | 230 | 195 | 145 |
| ZooKeeper 3.8.0 | 1 | 100 | Pass | 200 | 184 | 118 |
| | 2 | 100 | Pass | 200 | 194 | 137 |
| PostgreSQL 15 | 1 | 100 | Pass | 150 | 100 | 66 |
| | 2 | 100 | Pass | 150 | 102 | 72 |

With seeds 1 to 3, NATS 2.9.10 and Valkey 9.1.0 failed at the first power loss, and etcd without `fsync` at the first, first and third.

The etcd example with four times its counts passed all 400 failovers twice: with `--jobs 10 --seed 101`, 749 of 920 disk crashes had a
pending write, and with `--jobs 16 --seed 102`, 743. A failover cost about 0.8 CPU seconds, with etcd and its clients included. Those runs
shared three cores with other work, and took longer for that. On 32 idle cores with `--jobs 32`, seeds 111 to 113 passed in 45.5, 45.2 and 44.9 s, and 808, 819 and 828 crashes had a pending write.

## Wrong guesses

- `sync -f` does not leave the disk clean: its last writes follow its flush. The first crash of an idle service therefore had pending
  writes, and the run passed where it should have been inconclusive. An `fsync` of the root directory did not help, and one of the loop device did.
- Valkey with `everysec` was expected to lose keys. In two of three seeds it refused to start instead. An append inside an allocated
  block had raised the file's length, the journal was committed, and the data was not written, so the log ended with zeros.
- The test's own register service served reads from its page cache. The first run found that as a violation.
- The output of `ready` buried the reason why a server had exited, so probes have a log of their own.

## What remains

- Faults do not overlap, and there are no lossy links, clock jumps, failing flushes or bit flips, although the drive has the last two.
- A violation after a fault that spared some nodes replays on the disks after the recovery, where it need not show again.
- `bundle` and `minimize` do not accept a failover test.
- A flush blocks the disk's later commands, because a loop device waits for it.
- A node's disk stays in memory. Writing 1.5 GB on each of three boots took 4.5 GB.
