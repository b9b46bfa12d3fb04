# Reply records and replay

## Failed mutations are logged

The starting design answered a failed mutation after a ReadIndex, with no log entry. That breaks exactly-once: attempt
1 of a create is delayed, attempt 2 fails with `EEXIST`, somebody unlinks the name, and attempt 1 then creates a file
that its client was told does not exist. Every mutation now takes a reply record. A failure costs a flush instead of a
read round.

## Where the records live

| Layout | Cost |
|---|---|
| One record per session, rewritten each time | Quadratic in the number of outstanding requests |
| One key per request, deleted on acknowledgement | Two writes per mutation, and a new leader scans the tombstones |
| Reused slots | One write per mutation, overwritten in the memtable |

Slots were chosen on these counts; the others were not built. Prepares and decisions use slots for the same reason.

## Replay compares results, not versions

Version numbers would cost bytes in each of 3 billion inodes. A replay instead carries its provisional result. Results
name each inode that was removed, moved or replaced, ids are never reused, and changed attributes come back whole. An
equal result at a later point is linearizable, because a provisional operation may take effect until its confirmation.

One hole was found on paper: a delayed first attempt has no expected result, and could execute differently under a
new leader. A provisional request therefore names the term for which it is meant.

## Saved confirmations are pushed

Piggybacking the frontier on later replies looks free. But a nightly client sends 20 operations a second across 16
shards, so nearly every provisional mutation would need its own query before the client's next mutation. A second
reply costs one message instead of two.

## A loss is state too

Simulation seed 20274 found a missed dependency. A replay was recorded as lost, and a read of the same client then
returned at the frontier, because it had observed no unsaved object. A power loss dropped the unsaved record, and the
next leader replayed the mutation successfully: the client had read past its own write. A read now waits for the entry
that records the loss of its predecessor.
