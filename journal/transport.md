# Transport

## Problem

One thread must serve 4,000 client connections and its Raft peers, and no client may delay a heartbeat by anything near
the 250 ms election timeout. All figures are from a shared 32-core AMD EPYC machine at a load average of 50 to 95.

## System calls are the cost

`crates/service/transport/examples/echo.rs`, three runs: a request and its reply cost the listener 13 to 15 µs with 4,000
connections, and 0.24 to 0.30 µs when 64 share a read and a write. So framing is 2% and the rest is the kernel. The
endpoint therefore reads and writes a connection at most once per iteration, takes a short read as proof that the socket
is drained, and writes peers before clients. With one connection per client, only fewer system calls can gain more.
io_uring gained nothing ([nightly-cost.md](nightly-cost.md)).

Connections share one read buffer and free their own when empty. 12,000 idle connections raised a server's resident
memory from 23.5 to 31.1 MB, 630 bytes each, and its descriptor count returned to 12 after they closed.

## Wrong guess: a byte budget bounds an iteration

The first version read at most 64 KiB of client input per iteration. But that holds 2,500 `readdir` requests for 1,024
entries each. One client sent such a batch to a leader, alternately with both versions:

| Budget | Longest iteration | Peak memory | Pages received | Elections |
|---|---|---|---|---|
| 64 KiB | 202, 213, 627 ms | 415, 417, 317 MiB | 0: disconnected for unread output | 1 in 3 runs |
| 64 KiB or 4 ms (chosen) | 11, 14, 12 ms | 68, 88, 90 MiB | all 2,500 | 0 |

The time is checked before each frame, at the cost of a clock read. Unparsed frames return to their connection, which is
not read again until they are handled, so TCP passes the backpressure to the client.

## Wrong guess: the TLS defaults are fast

The echo benchmark never finished with 4,000 TLS connections. Stack samples showed P-384 arithmetic, the default of both
rustls and rcgen in these versions; the handshakes exceeded their 5 s timeout. A failover would have done the same.

| Signature and key exchange | Listener CPU per connection, alternating runs |
|---|---|
| P-384 | 2.33, 2.14, 1.80 ms |
| Ed25519 and X25519 (chosen) | 0.31, 0.32, 0.30 ms |

The two algorithms were changed together. Unauthenticated connections had also shared the peers' unbounded queue, since
any of them might be a peer. They now have their own, of which an iteration reads 64.

## Ports

Choosing a free port and binding it later races with other runs. Passing the server a listening socket avoids that, but
after a kill, connections would queue silently instead of being refused, and a refusal is what lets peers and clients
react in milliseconds. So the agent holds a socket that is bound but does not listen, and the server binds the same port
with `SO_REUSEADDR`. The first two designs were rejected by reasoning and not built.
