# Detecting a shard restored from an older copy

Restoring all three disks of one shard made it grant a lost directory's id again, while the root's entry still named
that id. The restart rule compares replicas with each other, so it saw nothing. The options were compared on paper.

| Option | Why not |
|---|---|
| Compare LSNs on ordinary transaction messages | The restored log soon grows past what peers know, and can repeat terms too. |
| Serve nothing until all shards have answered | One stopped shard would stop every shard that restarts. |
| Ask at every election | A round trip and a log entry for each shard, in every failover. |
| A random epoch for each restart, in every message | Changes stored proposals, and needs a growing list of epochs. |
| Skip a random range of ids at each restart | Hides the loss, and uses up the 52 bits. |

The chosen check runs only after a restart of the whole shard, and blocks only transactions with a peer that has not
answered, which need that peer anyway. It costs one small write in each entry that follows a transaction message.

Resuming automatically was rejected: the right remedy is often to put the current disks back. Raising only the id
counter is not enough either. Transaction ids are LSNs, and a peer takes a reused one for retired, so the shard appends
empty entries until it has passed what its peers know.

A deposed leader can get an answer that covers its successor's entries. A rollback is therefore reported only once the
entry that records it is saved.

Transactions alone missed a shard that had only created local files, and so reused their ids. Each grant is therefore
reported to the next shard too. The grant does not wait for that, since it would make one shard depend on another.

## Grants while a peer is absent

The first version resumed grants after 1.5 s, so with the knowing shard down it repeated ids before it found the loss.
Waiting for that shard would let it stop all creation on a healthy one. The leader therefore skips ids in just this case;
the check stays pending, so nothing is hidden. 2^38 ids are 16 million grants of the default size. A fixed count is not
enough: two restores of one copy would skip to the same number. Half of the 52 bits allow about 5,400 skips, and after
that grants wait.
