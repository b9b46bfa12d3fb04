# Giving up records without a good copy

One block that was damaged on all three replicas stopped every snapshot and backup for good. Three decisions followed. The
options were compared on paper, and the last of each table was built.

| What remains of a lost range | Objection |
|---|---|
| Nothing | A block of a small, new run can span the whole tree, so one sector would cost the shard. |
| Whatever is readable without the block | Older runs bring back outdated modes and deleted names. |
| The records that a lookup still returns | The filter's false positives cost about 1% of the older records that the block spans. |

| How the replicas agree on it | Objection |
|---|---|
| Each drops its own blocks | Their tables differ, so their records would too. |
| A log entry with the range's content | It needs range deletes in the log, and their replay after a crash. |
| One replica answers its own repair request, and the others repair from it | An absent replica with a good copy must be told to replace it, which a log entry does. |

| How the namespace becomes consistent | Objection |
|---|---|
| The discard writes replacement records | It cannot reach records outside the range, such as the size of a directory that lost names. |
| The command unlinks the lost files as a client | It could remove a new file of the same name, and cannot name orphans. |
| `fsck --repair` logs corrections, guarded by the scanned LSN | It needs an idle cluster. It also serves `accept-rollback`. |

An era was the first way to fence that absent copy. It failed in one of three test runs: the paused replica found the new leader's
first append in its socket, its log matched, and it kept its records. Eras fence logs, and this difference is not in the log.

Snapshots now list their damaged ranges. The first version sent those to learners too, and an existing test showed the
loss: the learner was promoted, and replaced the member with the last good copy. A learner therefore still waits.

The second version sent them to any voter at any time, and passed 600 simulated seeds. A later sweep lost a range in seed 115678.
Receivers of a damaged snapshot can form a quorum while the good copies are paused, and those then fall behind the retained log,
so one damaged disk suffices. Without such snapshots the shard would merely have waited. The leader now needs evidence, from its
peers' own repair requests, that no good copy is left.

The third version lost data too, as a design review found. Its receiver distrusted the whole range, so the sender's survivors
were gone once the sender was replaced. One block of a small run spans thousands of them.

| Fix | Objection |
|---|---|
| Send nothing while the sender has a survivor in the range | That is the usual case, so one block would stop the snapshots again. |
| The receiver writes a block with a wrong checksum below the survivors | Scrubs would report damage to a healthy disk. |
| The sender omits what its lookups cannot read, and the receiver marks the range as incomplete | The receiver cannot prove a key absent. The manifest needs a second kind of range, which follows an empty range in the old list. |

The same review found that overlapping damage counted as shared, although the peer could hold the last good copy of the rest.
Requiring that the peer's damage covers the leader's would alone stop snapshots whenever block boundaries differ, because a repair
stopped at the first key without a good copy. A repair now splits its range at the end of each peer's request, so all replicas
converge on the intersection. Last, a discard took only one replica's survivors. Two replicas with damage in different runs lose
nothing together, so it now takes the survivors of all.

A test that crashes the store after each step of a discard then lost all survivors of its range. A repair drops its blocks before
the checkpoint of its corrections, and the manifest distrusts the range meanwhile, which is harmless only while a peer has a copy.
A discard now waits for that checkpoint, so on a disk without room for one it waits for space.

That wait covered only the last page, but peers copy each page as soon as it is compared, and then drop their own blocks. Every page
of a discard now stays pending until the manifest of its checkpoint is durable, which costs one checkpoint per 256 KiB.
That alone failed its test: a replacement that equals the record of an older run caused no correction. It is now always written.

A review then made a discard restore a removed file. The other replicas' survivors are read for the plan, and were stored wherever the
source could not read the key. A receiver of a snapshot cannot tell a lost key from one whose tombstone a compaction has dropped, and a
replica with wrong records trusts no newer write either.

| Fix | Objection |
|---|---|
| Keep tombstones while a range is incomplete | It does not cover wrong records, and keeps removals from freeing space. |
| Refuse replacements if anything was applied since their read | It needs an idle shard. |
| Look for later writes in the log | A busy shard truncates its log during the plan. |
| The source records the written keys from before the read, and skips their replacements | The set is in memory and bounded, so a restart or a million keys make the operator repeat the command. |

All those tests crashed one store. `discard_crashes.rs` runs three, stalls the peers' checkpoints, and cuts all power after each step of
the source. In a second pass the source restarts first and repairs from a peer. With damaged blocks on all three, 9 of 397 records remained,
namely those outside the range. A peer that has copied the range distrusts it until its checkpoint, and the source's copy was not safe either:

| Cause | Fix |
|---|---|
| The checkpoint of a page was durable, but its manifest still listed the whole range as wrong. | That manifest trusts the page. |
| A restarted source repaired its block from a peer in the ordinary way, so for a moment every manifest distrusted the range. | The manifest lists an interrupted discard as a range that lacks records. With a damaged block, such a range waits for its checkpoints. |
| A range took the worst kind of those that it overlapped, so one wrong record hid all survivors of a block. | A range lists its wrong parts. |
| Until the next checkpoint, only memory knew that records were wrong. A restarted source served them, and the peers replaced their survivors. | The report commits a manifest. |
| A plan has no replacement for what the source could read. A source that could read less by then discarded those records. | Every step needs the watch, which a restart and further damage end. |

The manifest's format is unchanged. We rejected two other fixes on paper. If every repair waits for its checkpoint, a full disk deadlocks. If the
source serves nothing before its whole range is durable, two sources of interrupted commands can wait for each other.

`fsck --repair` refused directories with two names and cycles, which a rollback of one shard leaves after a rename. It now removes
such entries, but only once no other correction remains: a stale parent pointer can show a cycle that the entries do not have.

The simulator has no fault that destroys all copies, because the checker's model cannot tell which records share a block. So
this path has no mutant. `tests/cluster/damage.rs` covers the commands on real disks, and the consensus tests cover the snapshots.
