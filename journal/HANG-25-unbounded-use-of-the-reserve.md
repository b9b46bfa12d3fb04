# HANG-25: nothing bounded the use of a full shard's reserve

**Found.** A review of the journal, by argument. It has three parts, of which one is reproduced and partly fixed.

**Reply records.** In the simulator, 30,000 clients sent creates and `setattr` to a full 4 MiB shard. After about 19,000 calls every mutation timed out.
Each client's first mutation got a reply record even if it failed, so the records used up the reserve, and the log filled.

From 70% of the reserve on, a mutation that needs a new reply slot is now refused as overloaded, unless it is a removal or a replay.
That applies only with a session for each 256 bytes of the reserve. Without this condition, six clients timed out on a shard whose files filled
the reserve (seed 114 of `simulation-full-disks.toml`).
The store [keeps a part of the reserve](HANG-2-full-shard-with-large-records.md) for freeing space.

**Cost.** Such a mutation can end in a timeout instead of `ENOSPC`, until removals or the release of silent clients' records have freed space. The simulated
run above therefore still violates liveness with its creates, but the shard no longer stops.

**Test.** `reply_records_of_many_clients_leave_space_for_removals` in the replica crate. The remaining timeouts are the expected failure
`simulation/many-clients-time-out-on-full-shard.py`.

**Still open, and not tried.**

- Removals that fail still take a reply record each, if they come from new clients. Refusing them would stop a shard whose own data fills the reserve.
  Nothing bounds the decisions that peers cannot resolve either.
- The rings of three followers of five could fill if leaders that never commit overwrite each other's tails about four times.
- A follower that formats for a snapshot and restarts before its end abstains, so one more fault makes the shard wait for `cluster resume`.
