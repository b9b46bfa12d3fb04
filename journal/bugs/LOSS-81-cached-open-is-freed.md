# LOSS-81: a file that a live client had opened from its cache was freed

- **Found by:** an independent tester of the leases.
- **Symptom:** After another client's unlink, `fstat` gave `ENOENT`. That took an outage of 70 s on another shard, a flush stall of 96 s, or an
  eviction by another shard, within a second after the open.
- **Cause:** The request for the handle was an ordinary mutation of the session. It waited for the provisional mutations on other shards, was
  refused after any eviction, and its late success was closed as that of a timed-out open. Meanwhile the holder sent nothing, so the leader took it
  for silent and ended its pin.
- **Fix:** The request depends only on saved state, so it has no `after`, waits for no other shard, and is lost with nothing. Only an eviction by its
  own shard ends it. A late handle is kept. Until each open file has its handle, the holder sends an acknowledgement every 10 s.
  The checker exempts this request, which has no time, from the order of a client's mutations.
- **Not chosen:** Handles in the holder's own session. `cluster evict` of a session would then not release its files.
- **Cost:** One request to the shard every 10 s while a handle is late.
- **Tests:** Three reproducers in `leases/`, and three tests with this id in `crates/client/client-core/tests/scripted/leases.rs`.
