# A credential for each client node

All clients shared one token that can act as root, and an evicted mount continued under a new client id. The only way to
lock out one machine was a rotation of all secrets. [The specification](../docs/spec/credentials.md) has the promise.

## Where a request's node is known

A request reaches its leader over TCP, in a datagram, through two relays, inside a combined read or as a stored prepare. Only the
first server has authenticated its sender. We built the last of these options, and rejected the others on paper.

| Option | Problem |
|---|---|
| Every server keeps a list of revoked tokens, and closes their connections | It needs all replicas and witnesses to confirm. One that was down serves or relays until it has the list. Parked requests and locks remain. |
| Client certificates with a revocation list | The same, and a cluster on loopback has no TLS. A resumed session presents no certificate. |
| A node field in each request, envelope, prepare and session record | Four formats change. A node could still use another node's client id, which `test_lock` reveals, and close its handles. |
| **The node is a prefix of its client ids** | A session id has 42 random bits instead of 64. |

With the prefix, the work has two independent parts:

- **The first server** checks that each id in a message has the prefix of the connection's token. That needs no state, so a
  stale or restarted relay is as good as a current one. One function, `Network::check_access`, sees all client input.
- **The leader** stores one record per node, and reads it when it loads a session. A fenced session fails the checks that
  evictions already had: requests, transactions, grants and reads on behalf of others. The log orders a fence, so it needs
  only a quorum of each shard.

The restrictions are two bits of the prefix. The first server rejects a message that breaks them, and the library never sends one.
Rewriting the caller in the leader would come too late, after reader threads and relays have used it.

The token is a keyed BLAKE3 hash of the cluster id and the prefix, so no server stores tokens. A rotation changes the key, and a restored
cluster has another id. A backup therefore needs no fences: all earlier tokens are invalid there.

If a node has 1,000 sessions that the shards remember, a new one collides with probability 2·10⁻¹⁰. That is computed, not measured.

## Transactions in doubt

A transaction that was prepared before the fence can commit after it. The deciding shard could abort it, but an origin that is not fenced yet
would then retry it in a loop. Instead, the origin confirms a fence only once those transactions are resolved.

## Cost

Instructions under callgrind, on an AMD EPYC machine. No throughput was measured.

**Without nodes.** `scripts/count-instructions --ops-per-s 20000 --set namespace.files=50000` counts a leader's instructions per operation. The builds are
`8cea658c`, and that commit with only the changes of `575aa501` and its parent. They ran alternately.

| Operation | Before | After | Difference of the means |
|---|---|---|---|
| Create | 23,792, 23,837, 23,909 | 23,946, 23,963, 23,829 | +0.3% |
| Lookup | 4,616, 4,329, 4,471 | 4,457, 4,348, 4,521 | −0.7% |

Both differences are within the spread of the runs. The count omits the network layer, which tests one empty map per batch.

**With nodes.** A server crashes under valgrind when `rustix` looks for the vDSO, also before this change. So a separate program ran only
the changed step on 128,000 creates, with the system's allocator: fill a `RequestBatch`, check it, and take its requests.

| Input | Shared token | Node | Added per request |
|---|---|---|---|
| Batches of 128 | 1,784 | 2,736 | 952 |
| Single requests | 2,053 | 2,947 | 894 |
| An envelope, at its first relay | No check | 1,782 | 1,782 |

About 900 instructions are 4% of the create above, and would be 20% of the lookup. The step decodes a batch into a queue before the core takes it. The I/O
threads of a busy server do that anyway, so only the comparisons should remain there; we did not measure that. A leader also reads one
record for each session that it loads.

`cluster fence` took 2.24 s on an idle cluster of two shards, of which 2.2 s is the wait for leases. With one replica powered off it took 4.28 s,
because the first request waits 2 s for that replica. Each is one run of a debug build.

## Wrong guesses

- **"Only applications act as root."** The client core reads attributes as root to place a directory, so a squashed client lost its connection
  at some `mkdir` calls. The core now squashes its own requests.
- **"A mount passes on its caller."** It reads as root and leaves the checks to the kernel. As 65534, it could not `stat` a private directory, and after
  another mount had moved one, `..` gave `ESTALE`. It now reads as the process that it serves, also from its internal threads.
  Two operations stay open to root. We compared 12 sequences of 300 random directory calls with tmpfs, as one user on a squashed and an
  ordinary mount. All 12 differed at first, 7 after the fix of the core, and none at the end.
- **"Every change checks a permission."** `ftruncate` and size reports trust their sender to have the file open. For a squashed node they
  now follow the rule of NFS.
- **"Every parked request checks its session again."** A read of a striped directory does not, so a fence interrupts all parked requests of its node.

## Tests

`campaigns/simulation-fences.toml` passed seeds 0 to 149, with 1,228 failovers and 848,894 checked operations. Of seeds 0 to 5, five detect
`cached-session-escapes-fence` and six detect `new-session-escapes-fence`. A third mutant kept the subscriptions of a fenced node. None of those seeds
detected it, so we removed it; a test of the leader covers that case. The simulator has no tokens, so only tests on real processes reach the first server's check.

## What remains

- A node with root squash gets no leases, because a grant has records that its caller may not read. Filtering the grants would restore its cache.
- Such a node cannot use a data directory, whose collector needs the changelog.
- Nothing completes a fence that a shard has missed. The operator must repeat the command.
- A fenced node can still open connections, and so use a server's CPU time.
- `add-client` and `fence` read all nodes from all shards, in pages of 128. The largest test has 130 nodes.
