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

The price of the switch is a copy of each packet through user space. Its throughput was not measured.

## Reaching the flush window

Each target runs into its next flush with pending writes, after a seeded number of them, and that flush does not complete. The
cut follows within two slow flushes. Withholding the first write instead would never leave a journal commit pending. On a single
etcd 3.4.16, which acknowledges before its flush (etcd issue 14370), the second power loss lost a key.

## The schedule

The first version had its own loop over five kinds of fault, one at a time. The campaign's `Scheduler` cannot replace it: it decides health from terms,
log positions and memberships, which another service does not report, and inventing those would hide errors in an adapter. Three parts of it need no status, and
are now shared: the queue with its timing keys, the validation of their combinations, and the network rules with their filter.

Faults overlap because each is an entry in a list with its own end, which every wait repairs when it is due. `background`, `random-sequence` and
`leader-then-successor` only add entries without waiting. The limits of the service run on a clock that stands while the list is not empty.

## The search for a linearization

All three releases of porcupine-rs have criterion as a normal dependency. Replacing criterion by a stub through `[patch]` would not survive packaging. So the search is our own,
in 180 lines, and porcupine-rs checks it in a test: the verdicts are equal on 20,000 random histories. It keeps only the operations in progress in its state, so it also
finds the line of a violation without a bisection, and decides about 50,000 operations of eight clients on one key twice in 0.4 s.

## An independent audit

A second engineer looked for states that no power loss leaves, and for runs that pass without evidence. Each row has a test that fails on the first version.

| Case | Verdict before | Now |
|---|---|---|
| A lock file in `/run` or `/dev/shm` survived the power loss, and the nodes shared it. | A failed start | Each boot has an overlay of both. |
| The tester was stopped for longer than the recovery timeout, as by Ctrl-Z. | `liveness` | A gap between two polls counts for 250 ms at most. |
| A replica was still catching up after 3 s. | `durability` | The timeout starts again with each progress. Its default is 15 s, because PostgreSQL and Valkey wait 5 s before they reconnect or resynchronize. |
| Something else, such as the OOM killer, sent SIGKILL. | `liveness` | `error` |
| Only the mount's own recovery had pending writes. | `pass` | `inconclusive` |
| A history of registers had no read. | `pass` | `inconclusive` |
| A partition separated nodes that never talk. | `pass` | The fault waits for a packet, and is otherwise `inconclusive`. |

The cut and the writeback gave no impossible state. A service that relies on `fsync` with renames, on `msync` and on SQLite's WAL, and verifies every byte, passed
65 faults with 199 disk crashes on each of ext4, ext4 with `data=writeback`, and XFS. Those included overlapping faults and a writeback before 70% of the cuts.

Valkey's refusal to start is real. On a plain loop device without Flushline, an append to a synced ext4 file and a wait of 7 s left the new length with zeros on the disk.

A node's content spills to a file beyond 64 MiB. One node that wrote 800 MiB on each of three boots took 301 MiB in all, where 1.5 GB on each had taken 4.5 GB.

## Results

The shipped examples with seed 3, a development build and three cores of a busy machine:

| Example | Power losses | Verdict | Disk crashes | With a pending write | With a lost write |
|---|---|---|---|---|---|
| etcd 3.4.23 | 100 | Pass | 230 | 199 | 146 |
| ZooKeeper 3.8.0 | 100 | Pass | 200 | 198 | 131 |
| PostgreSQL 15 | 100 | Pass | 150 | 101 | 78 |

The first version passed them too, with seeds 1 and 2. With seeds 1 to 3, each unsafe example failed at its first power loss: etcd without `fsync` after 7 to 27 s,
NATS 2.9.10 after 34 s, and Valkey 9.1.0 after 4 to 28 s. A lost key costs the 15 s of the catch-up timeout.

On 32 idle cores, the etcd example with four times its counts and `--jobs 32` passed 400 failovers in 45.5, 45.2 and 44.9 s with the first version, on seeds 111 to 113.
The present version has not been timed there.

## Flushline as the service

The campaigns never cut the power of an agent's own files. A failover test does: five agents on ext4 with three shards ran cross-shard renames, registers in file sizes,
and leadership transfers. Two operators read and wrote one setting of the cluster as a register, and a third of their commands were killed after 30 or 100 ms. Six seeds
passed, with 126 faults, 813 disk crashes and 48,706 linearizable operations. Four of them had witnesses, and four drained and added machines meanwhile.
A seventh, with bulk creates, kept 1.4 million names through 17 of its 21 faults, and was then interrupted by a time limit.

A separate script killed all of five or six agents with witnesses 122 times. In most of those outages one machine then returned with old or empty disks or an old directory, and in all another stayed down at first.
Some came during a drain, a change of `--max-witnesses` or the replacement of a witness. No listing lacked an acknowledged name, whereas one did after a rollback of all disks, as a control.
Neither test is part of the project.

## Wrong guesses

- `sync -f` does not leave the disk clean: its last writes follow its flush. The first crash of an idle service therefore had pending
  writes, and the run passed where it should have been inconclusive. An `fsync` of the root directory did not help, and one of the loop device did.
- Valkey with `everysec` was expected to lose keys. In two of three seeds it refused to start instead. An append inside an allocated
  block had raised the file's length, the journal was committed, and the data was not written, so the log ended with zeros.
- The test's own register service served reads from its page cache. The first run found that as a violation.
- The output of `ready` buried the reason why a server had exited, so probes have a log of their own.

## What remains

- There are no clock jumps, failing flushes or bit flips, although the drive has the last two.
- A violation after a fault that spared some nodes replays on the disks after the recovery, where it need not show again.
- `bundle` and `minimize` do not accept a failover test.
- A flush blocks the disk's later commands, because a loop device waits for it.
- A machine that starves the nodes but not the tester can still cause a `liveness` violation.
- A service that keeps its data outside its file system passes if it also syncs another file there.
