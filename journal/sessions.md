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

The rule was later replaced: a request whose predecessor is lost is refused, and sent again after the saved loss.

## False replay conflicts

A `chmod` of a directory was lost, with 20 creates after it, because another client had created an unrelated name there.
Three causes were found.

| Cause | Options | Choice |
|---|---|---|
| The replay compared all attributes | Zero the fields that are not compared; return no attributes | No attributes. A zero is a wrong answer that still compiles, so the library's return type changed. |
| A cycle check that came to need another shard counted as a conflict | Record the loss in the decision; abort and let the origin record it | The second needs no new entry kind. |
| `after` meant both order and dependency, so mutations that overlapped a lost one were lost | Below | Cancellation by the client |

The options for the third were compared on paper. Sending a replay only when its concurrent predecessor is saved costs
a flush for each pipelined mutation, in every failover. Storing the first dependent sequence number in a lost record
fails later mutations for as long as that record is unacknowledged. Cancellation costs one more flush, and only after
a real conflict. Resending the survivors without `after` would be faster, but a delayed read could then miss a write
of its own client.

A rename whose target has disappeared stays a conflict, because its provisional reply named the replaced inode.

## Releasing sessions

20,000 one-shot commands added 19 MB to a leader, and their records stayed. Client ids are random, so a watermark over
ids does not exist.

| Option | Why not |
|---|---|
| A closing request | Killed clients never send it, and a late copy can follow it. |
| A watermark over the calls' wall-clock times | One wrong clock would break `exactly_once` or lock clients out. |
| Registering each session in the log | A flush before the first mutation on each shard. |
| Letting the client raise its LSN after a refusal | The refusal may be for a duplicate of an attempt that executed. |

So a mutation names a saved LSN, once. Comparing it with the shard's current watermark would refuse a live client that
has waited minutes for another shard, so each reply record stores the watermark at which its session began.

## Change times

With "the later of ctime and `t`", one call from a clock a year ahead froze a directory's times, and a slow clock never
changed them. Clamping to the leader's clock moves the problem to that clock, and makes a replay's result differ.
Always taking `t` moves times back under ordinary concurrency. The chosen rule adds 1 ns within 5 minutes and takes `t`
beyond. Time updates no longer commute, which is harmless because one shard applies all updates of a directory, and
readers of its times wait for those in doubt.

## Pauses

The first running-time clock also discarded injected clock jumps, which broke the scenario that expires a session with
one. A jump now counts as running time. The scenario for the deposed leader had relied on a pause to make a timer due,
and no longer detected its mutant; it now uses a jump.

## Fsync after a call that timed out

Fsync first covered only provisional replies, so it succeeded on a frozen shard right after a sync call had timed out.
The options were compared on paper. Naming the mutation for ever makes fsync useless to the session. Retrying it gives an
outcome, but an unlink could then execute long after its caller had given up and reused the name. The client sends
`Cancel` instead, which returns the reply record or saves the mutation as lost. If the shard has released the record, the
outcome stays unknown, and the session is not treated as evicted.
