# A failover without 4,000 handshakes

On separate machines, only about 2,000 clients per second could connect to a new leader, so the nightly's busiest shard lost
its leader before all had arrived. On one machine, opening and closing connections took 11% of the CPU time, and sends 24%.

## Options

| Option | Assessment |
|---|---|
| Every client keeps a standby connection to every replica, and TLS tickets outlast a server process | Built in 8a3c8d4, removed in a068d67. Each restarted server needs all its connections again, and the nightly has 648 restarts for 400 failovers. Resumption saves the signature, but rustls still does the key exchange. |
| QUIC | Not built. It keeps a handshake for each client and server process, adds an acknowledgement to each lone reply, and would encrypt on loopback. |
| Datagrams with keys that outlast a server process | Not built. Nonces and replay protection would have to survive a restart, which needs a cryptographic protocol of our own. |
| **Datagrams with keys from an existing connection** | Chosen (e33e550). A client process already connects to every replica to follow its elections. rustls supplies the exporter and QUIC's packet protection. The connection also reports the death of either side, and carries what a datagram cannot. |

The service needed no change, because the simulator already loses, repeats and reorders its messages.

**The gain has a limit that the nightly does not show.** Its 4,000 clients run in a few processes, and those of a process share
the connection that holds the keys. With 4,000 separate processes, a restarted server would still get 4,000 handshakes. For
that case we kept standby connections for the process (b6b4d32): the handshakes then happen while the server is a follower. After
the loss of a whole shard they are still on the path of the recovery. We did not measure that configuration.

## Measurements

One build in three variants, run at the same time on a 32-core AMD EPYC machine that was overloaded by other work (load average
100 to 160). The figures are therefore comparable only within a row. Two shards, 500 clients, 2,500 operations/s and 12 power
losses of a leader; seeds 1, 2 and 3. Seed 1 with TLS was `inconclusive` for both TCP variants, and the other runs passed.

| Measure | TCP | Standby and resumption | Datagrams |
|---|---|---|---|
| With TLS: CPU per operation, µs | 517, 490, 559 | 552, 564, 554 | 460, 464, 427 |
| With TLS: p99 of all operations, s | 8.3, 4.4, 4.4 | 6.9, 3.1, 2.2 | 2.2, 0.9, 1.1 |
| Without TLS: CPU per operation, µs | 561, 531, 544 | 577, 537, 548 | 554, 546, 521 |
| Without TLS: healthy p50, ms | 4.6, 4.0, 4.0 | 4.6, 4.9, 3.9 | 3.6, 3.6, 3.3 |

With TLS, four shards, 4,000 clients and 20,000 operations/s, that machine starved all three, and seeds 1 and 2 were
`inconclusive`. TCP completed 101,000 and 205,000 operations, standby connections 144,000 and 209,000, and datagrams 288,000 and
577,000. We stopped seed 3. Without TLS, one pair of that size passed, with 171 µs per operation over TCP and 146 µs with datagrams.

On idle VMs the shortened nightly went from 159 to 164 µs to 145 to 166 µs, with a median of 146. Those were different VMs, and
other commits lie between the two builds. [nightly-cost.md](nightly-cost.md#shorter-delays) continues from there.

## Mistakes

- At first, requests that preceded the answer to a session's first ping used their client's own connection. Replays leave as soon as
  a leader is known, so they opened the connections that datagrams should avoid. They now use the shared connection.
- Sending every retransmission over TCP looked like a simple answer to blocked UDP. But during an outage every client retransmits,
  and all would have connected to the dead leader. It was rejected on paper.
- The size limit was first the kernel's path MTU. A tunnel that clamps the MSS and drops ICMP would pass pings and small replies, and lose
  a large reply at every attempt. The limit is now the connection's segment size. We did not test that on a real tunnel.
- The fallback to TCP had one timer for each route, which every small reply reset. After the path's MTU fell, a listing failed
  after 30 s. The age of the request now decides too. It needs no state, and it uses the shared connection, so an outage causes no
  handshakes. With a limit of 2 s, an idle leader took the repeated listings for lost replies and handed over, so the limit is 1 s,
  and only an older request can cause that handover. Each large reply on such a path still waits about 1.2 s; probing the path's size limit would avoid that, and was not built.

## What remains

- A lost datagram costs 400 to 600 ms, where TCP would retransmit after 200 ms.
- With an MTU of 1,500 bytes most `readdir` replies exceed a datagram, and take the connection of the process.
- A loopback send still takes about 8 µs with cold caches. We did not try `sendmmsg`, since io_uring had gained nothing.

## I/O threads

The first diagnosis of the runs on separate machines blamed the leader's socket writes, so e787a5c moves client sockets to other
threads. A profile there then showed that sends were only 7% of the leader's thread, and that the handshakes were the limit.
The threads stay for dense traffic, where they take decoding and encoding off the replica's thread. Their own gain in the
nightly was not measured. They are rarely active in it: in one shortened run on the overloaded machine they started once.

Two simpler designs were rejected on paper. Permanent threads would add two wakeups to every batch of 48 servers that share a
machine. Dividing each batch among threads and waiting for them would stall the replica whenever a helper lacks a core.

The same work changed how long input counts as having waited. It used to be the time since the socket was last empty, so a busy
connection was refused as overdue after 250 ms although none of its requests was old. The endpoint now notes how many bytes
were waiting at a given time, and advances the estimate when it has read them.
