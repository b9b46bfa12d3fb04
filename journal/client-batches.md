# A client that works in batches

## The problem

At `122832d0` a load process needed 20,000 instructions per operation of the nightly's mix. With 40,000 clients and 640,000 operations/s on
32 cores, that was 7.5 µs of user time and 2.4 µs in the kernel. The aim was 1.5 µs. The profile was led by cache misses in the client core. Each of
a process's 5,000 sessions had about 500 bytes, a hash table and a timer, and was used only 20 times a second.

## The design

[A later design](client-state.md) replaces the first item, and extends the fourth.

- **An idle session is a record of 40 bytes.** An active one borrows the `Session` that was released last, whose tables are still in the cache
  and need no allocation. Replies, timers and failovers visit only the active sessions.
- **One scan replaces the timers of the sessions.** It runs every 200 ms and gives a timer only to the deadlines of the next 200 ms.
- **A request is encoded once,** into the batch of its route. The choice of the relay, the transport and the connection is made once per batch.
  The driver still copies the bytes into the connection's buffer, because the core does not know the transport.
- **Replies are handled in groups of 16.** Each step of their lookups runs for the whole group, so the cache misses overlap.
- **The recorder reads the core's outputs in place,** and the load process commits its records once per batch. The core now reports the ids that it
  sends and its late attempts, which the recorder used to read from the requests. It therefore also reports late attempts through relays.
- **`CallState` is what the caller was told, and `Stage` what the shard was sent.** They replace the options of a structure with 23 fields.

A lease cache belongs to the core and not to a session. It can answer in `ClientCore::submit_in_scope`, before a session becomes active.

## What each step gained

Callgrind ran a load process with 250 clients, 4,000 operations/s of the mix and 2 shards, for 20 s. The count depends on the size of the
batches, and so on the machine's load, by a few percent. It cannot show cache misses. Each row adds to the one above.

| Step | Instructions per operation |
|---|---|
| `122832d0`, with the new [batch interval](batch-interval.md) | 20,000 |
| Active sessions, the scan, batches of requests and the recorder, together with packed `readdir` pages | 17,700 |
| [Early copies](early-retransmission.md) and the prefetch of replies | 18,500 |
| Records in batches and fewer moves of an operation, together with a faster codec and zstd at level -1 | 15,500 |

A lookup of `flushline bench --interface driver` fell from 9,300 instructions to 5,900.

On 32 idle cores, 40,000 clients offered 640,000 operations/s to 16 shards, which nearly fills the machine. Each pair ran alternately on its own VM, and the
candidates also have the changes of the servers. The times are µs per operation in the load processes.

| Build | User | Kernel |
|---|---|---|
| `122832d0` | 7.7, 7.5, 7.4 | 2.2, 2.7, 2.5 |
| The third row, with a batch interval that aimed at a wait of 15% | 6.8, 7.0, 6.8 | 5.1, 5.0, 4.9 |
| `122832d0` | 8.0, 8.0, 7.8 | 1.8, 2.8, 2.9 |
| The fourth row, with the final batch interval | 6.4, 7.5, 6.8 | 2.3, 1.8, 2.5 |

**So the time fell by only about an eighth.** The kernel's part follows the size of the batches: a process writes to 16 connections. With three threads, `flushline bench` used
9.0 to 11.0 s of CPU time instead of 12.9 to 13.9 for two million creates, lookups and removals. It reached 253,000 to 308,000 creates/s and 1.0 to 1.1 million lookups/s.
We did not measure its own limit, which needs a faster shard.

Valgrind does not provide the vDSO that `rustix` finds through `prctl`, so a process crashes when it first reads the clock. We counted a copy of
the executable in which `check_elf_base` returns null.

## What stands in the way

**The aim is missed.** 1.5 µs are about 4,000 instructions on these VMs, and the last row divides as follows.

| Work | Instructions |
|---|---|
| The history: compression | 2,900 |
| The history: encoding and staging | 1,900 |
| Submission and the encoding of the request | 2,500 |
| Generation | 2,100 |
| Reply handling | 1,900 |
| The schedule, results, framing, the driver and the rest | 2,900 |
| Decoding replies | 1,300 |

The history alone exceeds the aim. A call is encoded twice, for the request and for its record, and a result is decoded and encoded again. Recording the
bytes of the wire would save both, but the record would then come from the code under test. The generator's draws are unchanged, so it
gained nothing; [load-cost.md](load-cost.md) has the earlier attempts.

A load process takes 80,000 arrivals/s, and so about 70% of a core. In one run of `nightly-10x.toml` on a saturated machine, the processes fell behind and dropped
11% of the arrivals. More processes would get more of the machine, but send smaller batches. That was not tried.

## Wrong guesses

- We expected the core to dominate the instructions, as it did the time. It had about a quarter of them.
- Reusing sessions helps only while latencies are short. In a backlog every session is active and cold again, and `handle_reply` alone then had
  13% of the samples. That led to the prefetch.
