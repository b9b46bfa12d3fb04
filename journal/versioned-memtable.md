# A memtable of versions, and ranges of entries

## The problem

At `122832d0` a leader handled each write four times: it encoded it, indexed it as unsaved, hashed its object for the dependencies, and
copied it into the memtable when it was saved. Each entry was also a raft-rs `Entry`, a `Bytes` with a reference count, an element of
a frame and an element of each message.

## The design

A range of entries is one buffer, which the log, the messages and the memtable share. The memtable is a hash index of the writes in those
buffers, and a key's versions form a chain.

| Question | Choice | Rejected |
|---|---|---|
| Where does a memtable end, while it has unsaved versions? | At the frontier. The unsaved versions are unlinked, and indexed again in the next memtable. Repairs, snapshots and eras keep their rules, and an immutable memtable cannot hold an unsaved write. | At the last proposal, with a checkpoint that waits for the frontier. A lost leadership would have to change memtables that a merge thread reads. |
| What bounds a reader? | The number of a version. | An LSN. A repair inserts versions at the applied LSN, so a reader on another thread would see them or not, by timing. |
| What does a lookup depend on? | The newest version that is not an *update*. Every create rewrites its directory's inode, and with the newest version alone, every lookup in a busy directory would wait for a flush. | Keeping the hashes of changed objects, at about 500 instructions per create by estimate. |
| May a provisional reply be sent? | A walk of the unsaved versions of the observed keys, which ends at the first entry of another client. Writes pay nothing. | A client in each version. |
| Which ranges of tombstones may a scan skip? | One set for each visibility. | One set without the unsaved keys. Thousands of unsaved deletes would split it so finely that a scan made no progress. |

raft-rs numbers entries one by one, so it cannot hold a range whose entries keep their LSNs. We already counted quorums, ran the timers and
sent snapshots outside it. What remained (votes, log matching and the progress of a peer) is about as long as its adapter was.

## What it gained

By `scripts/count-instructions`, a leader needed 44,276 instructions per create at `122832d0`, and 40,559 afterwards. The mix went from 21,468
to 20,031 and a lookup from 16,857 to 14,407, partly by changes of other layers. The second run had half the rate and twice the duration. Consensus
and the log now take about 1,400 instructions of a create, of which the leader's apply is 280. The gain is smaller than their 35% of the time had suggested, because most
instructions were in searches and merges ([resident-tables.md](resident-tables.md)).

## What went wrong

- A checkpoint can overtake the log's write queue, and then replaces the queued entries. It must split a range at the checkpoint, or the
  rest of that range is lost. The model test also showed that the log's version must count entries, not ranges.
- One caller compared the frontier with an LSN for equality, which a range skips.
